"""This build on stores that KASKADE_RELEASED_BINARY has filled, and whose index files have no parity."""

import time

from cluster.bulk_client import BulkClient
from cluster.known_issues import assert_promise
from cluster.mounts import create_cluster_on_ext4
from cluster.releases import requires_release
from cluster.status_codes import OK
from cluster.full_stores import PAYLOAD, count_stored_bytes, delete_objects, fill_cluster, wait_for_promise

pytestmark = requires_release


def test_full_file_systems_serve_deletes_after_the_upgrade(select_release):
    with create_cluster_on_ext4({node: 48 for node in range(3)}) as cluster:
        cluster.start(nodes=3, groups=4)
        with BulkClient(cluster) as client:
            keys = fill_cluster(client, key_size=200)
        cluster.stop()
        select_release("new")
        cluster.start()
        with BulkClient(cluster) as client:
            delete_objects(client, keys)
            wait_for_promise(lambda: client.put_object(b"later", PAYLOAD) == OK, "the empty cluster takes no put")


def test_full_stores_stay_within_their_capacity_after_the_upgrade(select_release, start_cluster):
    capacity_bytes = 32_000_000
    cluster = start_cluster(nodes=3, groups=4, capacity_bytes=capacity_bytes)
    with BulkClient(cluster) as client:
        fill_cluster(client, key_size=1000)
    cluster.stop()
    old_bytes = count_stored_bytes(cluster, 0)
    select_release("new")
    cluster.start()
    time.sleep(5)  # Long enough to add parity to the whole index.
    cluster.stop()
    new_bytes = count_stored_bytes(cluster, 0)
    assert_promise(new_bytes <= max(old_bytes, capacity_bytes), (old_bytes, new_bytes))
