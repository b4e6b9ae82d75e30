"""A listing whose replies take seconds on a slow link is no listing of an unavailable group."""

from concurrent.futures import ThreadPoolExecutor

from cluster.known_issues import assert_promise
from s3.endpoint import Endpoint

KEY_COUNT = 1500
HEADERS = {"x-amz-meta-description": "x" * 2000}  # Each node's reply then has about 1 MiB.


def test_listing_succeeds_on_a_slow_link(start_cluster):
    cluster = start_cluster(nodes=3, racks=3, groups=12, s3=True)
    endpoint = Endpoint.from_cluster(cluster)
    assert endpoint.send_signed("PUT", "/clips", {})[0] == 200

    def put_clip(index):
        return endpoint.send_signed("PUT", f"/clips/clip-{index}", HEADERS, b"data")[0]

    with ThreadPoolExecutor(8) as executor:
        assert set(executor.map(put_clip, range(KEY_COUNT))) == {200}
    cluster.wait_until_clean()
    for node in range(3):
        cluster.apply_fault("limit-link", f"node:{node}", mbit_per_s=2)
    assert endpoint.send_signed("GET", "/clips/clip-0", {}) == (200, b"data")

    result = cluster.run("ls", ".s3/o/", "--timeout-s=100", check=False)
    assert_promise(result.returncode == 0 and result.stdout.count(b"\n") == KEY_COUNT, result.stderr)
