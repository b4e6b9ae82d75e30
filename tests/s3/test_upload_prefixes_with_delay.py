"""A full page of ListMultipartUploads succeeds on a network with delay, with or without a delimiter."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.known_issues import assert_promise
from s3.endpoint import Endpoint

UPLOAD_COUNT = 1000


@pytest.mark.parametrize("query", ["uploads", "delimiter=%2F&uploads"])
def test_full_page_succeeds(start_cluster, query):
    cluster = start_cluster(nodes=3, s3=True)
    endpoint = Endpoint.from_cluster(cluster)
    assert endpoint.send_signed("PUT", "/clips", {})[0] == 200
    targets = [f"/clips/video-{index}/clip?uploads" for index in range(UPLOAD_COUNT)]
    with ThreadPoolExecutor(4) as pool:
        assert set(pool.map(lambda target: endpoint.send_signed("POST", target, {})[0], targets)) == {200}
    for node in range(3):
        cluster.apply_fault("slow-network", f"node:{node}", network_delay_ms=30)
    status, body = endpoint.send_signed("GET", f"/clips?{query}", {})
    assert_promise(status == 200 and body.count(b"video-") == UPLOAD_COUNT, (status, body[:300]))
