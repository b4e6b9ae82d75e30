"""The request timeout of a large put to an unavailable group, while other uploads use the same connections."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from cluster.known_issues import assert_promise
from s3.endpoint import generate_bytes, run_gateway

PAYLOAD = generate_bytes(200_000)
TIMEOUT_S = 3


@pytest.mark.parametrize("has_other_uploads", [False, True])
def test_put_to_an_unavailable_group_times_out(start_cluster, has_other_uploads):
    cluster = start_cluster(nodes=4, racks=4, groups=32, s3=True)
    with run_gateway(cluster, f"--request-timeout-s={TIMEOUT_S}") as (endpoint, _), ThreadPoolExecutor(1) as executor:
        assert endpoint.send_signed("PUT", "/clips", {})[0] == 200
        for index in range(40):
            assert endpoint.send_signed("PUT", f"/clips/{index}", {}, b"data")[0] == 200
        cluster.wait_until_clean()
        targets = {}  # By whether the group will be unavailable.
        for key in cluster.run("ls", ".s3/o/").stdout.decode().split():
            targets[{0, 1} <= set(cluster.run_json("locate", key)["voters"])] = f"/clips/{key.split('/')[-1]}"
        cluster.run("maintenance", "on")
        for node in (0, 1):
            cluster.apply_fault("kill", f"node:{node}")
            cluster.wait_for_node(node, up=False)
        put = executor.submit(endpoint.send_signed, "PUT", targets[True], {}, PAYLOAD)
        for _ in range(20 * TIMEOUT_S):
            if has_other_uploads:
                endpoint.send_signed("PUT", targets[False], {}, PAYLOAD)
            wait([put], timeout=0.4)
        has_ended = put.done()
        assert put.result()[0] in (500, 503)
    assert_promise(has_ended, f"no response after 8 request timeouts of {TIMEOUT_S} s")
