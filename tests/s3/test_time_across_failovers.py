"""With correct clocks, failovers put the Last-Modified of a hot key no further ahead."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster.known_issues import assert_promise
from s3.endpoint import Endpoint, get_outcome

TARGET = {"Bucket": "live", "Key": "playlist"}
FAILOVER_COUNT = 6


def test_last_modified_of_a_hot_key_follows_the_clock(start_cluster):
    cluster = start_cluster(nodes=3, groups=1, s3=True)
    s3 = Endpoint.from_cluster(cluster).create_client()
    s3.create_bucket(Bucket="live")
    stop_event, leads_s = threading.Event(), []

    def replace_object():
        while not stop_event.wait(0.05):
            s3.put_object(**TARGET, Body=b"data")
            leads_s.append(s3.head_object(**TARGET)["LastModified"].timestamp() - time.time())

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(replace_object)
        try:
            for _ in range(FAILOVER_COUNT):
                time.sleep(2)  # The monitors appoint the winner of a ballot after 1 s.
                target = f"node:{cluster.run_json('locate', 'key')['primary']}"
                cluster.apply_fault("pause", target)
                s3.put_object(**TARGET, Body=b"completes after the failover")
                cluster.apply_fault("resume", target)
        finally:
            stop_event.set()
        future.result()
    assert_promise(max(leads_s) <= 1, f"Last-Modified was {max(leads_s):.2f} s ahead")
    assert get_outcome(s3.get_object, **TARGET, IfUnmodifiedSince=time.time() + 1) == "OK"
