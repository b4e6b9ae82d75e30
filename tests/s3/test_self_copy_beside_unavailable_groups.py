"""A copy of an object onto itself while other groups are unavailable."""

import time

from cluster.known_issues import assert_promise
from s3.endpoint import Endpoint
from s3.test_overlapping_requests import repeat_in_background


def copy_beside_puts(endpoint, target):
    """Returns the status of a self-copy of `target`, which gets 10 puts a second."""

    def put_object():
        assert endpoint.send_signed("PUT", target, {}, b"data")[0] == 200
        time.sleep(0.1)

    headers = {"x-amz-copy-source": target, "x-amz-metadata-directive": "REPLACE"}
    with repeat_in_background(put_object, 1):
        return endpoint.send_signed("PUT", target, headers)[0]


def test_self_copy_needs_only_the_group_of_its_object(start_cluster):
    cluster = start_cluster(nodes=4, racks=4, groups=32, s3=True)
    endpoint = Endpoint.from_cluster(cluster)
    assert endpoint.send_signed("PUT", "/clips", {})[0] == 200
    for index in range(60):
        assert endpoint.send_signed("PUT", f"/clips/{index}", {}, b"data")[0] == 200
    cluster.wait_until_clean()

    def is_available(key):
        return not {0, 1} <= set(cluster.run_json("locate", key)["voters"])

    keys = list(filter(is_available, cluster.run("ls", ".s3/o/").stdout.decode().split()))
    cluster.run("maintenance", "on")
    for node in (0, 1):
        cluster.apply_fault("kill", f"node:{node}")
        cluster.wait_for_node(node, up=False)
    statuses = [copy_beside_puts(endpoint, f"/clips/{key.split('/')[-1]}") for key in keys]
    assert_promise(set(statuses) == {200}, statuses)
