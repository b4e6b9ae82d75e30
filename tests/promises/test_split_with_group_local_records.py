"""A split must not copy more group-local records than the disks can take."""

import os

from cluster.bulk_client import BulkClient, run_requests
from cluster.full_stores import delete_objects, fill_cluster, wait_for_promise
from cluster.status_codes import NO_SPACE, OK

GROUP_LOCAL_KEY_PREFIX = b"\xff\xffkaskade-local/"


def test_forced_split_of_full_disks_is_refused_until_the_records_fit(start_cluster):
    cluster = start_cluster(nodes=3, groups=1, capacity_bytes=40_000_000)
    with BulkClient(cluster) as client:
        keys = [GROUP_LOCAL_KEY_PREFIX + b"%d" % index + bytes(8) for index in range(500)]
        assert set(run_requests(lambda key: client.put_object(key, b"", os.urandom(2000)), keys)) == {OK}
        stored_keys = fill_cluster(client, 16, os.urandom(30_000))
        result = cluster.run("split", "--all", "--force", check=False)
        assert result.returncode == NO_SPACE and b"group-local" in result.stderr, result
        delete_objects(client, stored_keys)
        wait_for_promise(lambda: not cluster.run("split", "--all", check=False).returncode, "no split after deletes")
