"""Another program takes all free space of the nodes' file systems, again whenever a node frees some."""

import contextlib
import os
import time
from subprocess import DEVNULL

from cluster.bulk_client import BulkClient, make_keys, run_requests
from cluster.known_issues import assert_promise
from cluster.mounts import create_cluster_on_ext4, get_data_directory, keep_file_systems_full, mount_tmpfs
from cluster.status_codes import NOT_FOUND, OK, OUTCOME_UNKNOWN

NODES = range(3)


def test_keys_with_uncommitted_deletes_are_readable(unstarted_cluster):
    cluster = unstarted_cluster
    with contextlib.ExitStack() as stack:
        directories = [stack.enter_context(mount_tmpfs(get_data_directory(cluster, node), 64)) for node in NODES]
        cluster.start(nodes=len(NODES), groups=1)
        keys = make_keys(1000, 1024)
        with BulkClient(cluster) as client:
            assert set(run_requests(lambda key: client.put_object(key, b"value"), keys)) == {OK}
        cluster.wait_until_clean()
        with BulkClient(cluster, timeout_s=5) as client, keep_file_systems_full(directories):
            uncommitted_keys = run_requests(client.delete_object, keys).get(OUTCOME_UNKNOWN, [])
            requests = [("get", key.decode(), os.devnull) for key in uncommitted_keys] + [("ls",)]
            commands = [cluster.start_command(*request, "--timeout-s", 5, stdout=DEVNULL) for request in requests]
            codes = [command.wait() for command in commands]
        assert_promise(set(codes) <= {OK, NOT_FOUND}, f"the gets, and lastly the listing, exit with {codes}")


def test_an_unchanged_prefix_can_be_listed():
    with create_cluster_on_ext4(dict.fromkeys(NODES, 100)) as cluster:
        cluster.start(nodes=len(NODES), groups=12)
        cluster.put_object("kept/key", b"value")
        keys = make_keys(5000, 200)
        with BulkClient(cluster) as client:
            assert set(run_requests(lambda key: client.put_object(key, bytes(4096)), keys)) == {OK}
        cluster.wait_until_clean()
        directories = [get_data_directory(cluster, node) for node in NODES]
        with BulkClient(cluster, timeout_s=5) as client, keep_file_systems_full(directories, interval_s=0.002):
            time.sleep(5)  # The monitors mark the nodes as full.
            run_requests(client.delete_object, keys)
            listing = cluster.run("ls", "kept/", "--timeout-s", 10, check=False)
        assert_promise(listing.stdout.split() == [b"kept/key"], listing.stderr)
