"""On a saturated link uploads slow down, but none fails while every group serves and its timeout has not passed."""

import collections
import threading
from concurrent.futures import ThreadPoolExecutor

from cluster.known_issues import assert_promise
from s3.endpoint import MIB, generate_bytes, run_gateway

UPLOAD_COUNT = 16
CLIP = generate_bytes(3 * MIB)
POSTER = generate_bytes(300_000)  # Above the limit of the class of small requests.


def test_uploads_on_a_saturated_link_succeed_beside_downloads(start_cluster):
    """The uploads reserve over half of the share of their class, and all of them fit."""
    cluster = start_cluster(nodes=3, racks=3, groups=12, s3=True)
    with run_gateway(cluster, "--memory-budget-mib=128") as (endpoint, _):
        assert endpoint.send_signed("PUT", "/clips", {})[0] == 200
        assert endpoint.send_signed("PUT", "/clips/poster", {}, POSTER)[0] == 200
        targets = [f"/clips/clip-{index}" for index in range(UPLOAD_COUNT)]
        assert {endpoint.send_signed("PUT", target, {}, CLIP)[0] for target in targets} == {200}
        for node in range(3):
            cluster.apply_fault("limit-link", f"node:{node}", mbit_per_s=40)
        uploads_ended = threading.Event()

        def download_posters():
            while not uploads_ended.wait(0.3):
                endpoint.send_signed("GET", "/clips/poster", {})

        def upload_clip(target):
            return endpoint.send_signed("PUT", target, {}, CLIP)[0]

        with ThreadPoolExecutor(UPLOAD_COUNT + 1) as executor:
            executor.submit(download_posters)
            try:
                statuses = collections.Counter(executor.map(upload_clip, targets))
            finally:
                uploads_ended.set()
    assert_promise(set(statuses) == {200}, statuses)
