"""P23, P39: concurrent gets of one object through one gateway all succeed if only a former member holds it."""

import collections
import contextlib
import http.client
import os
import time
from concurrent.futures import ThreadPoolExecutor

from cluster.known_issues import assert_promise
from promises.test_former_members import leave_payloads_on_former_member, put_objects
from s3.endpoint import Endpoint

READER_COUNT = 512
NETWORK_DELAY_MS = 50
OBJECT_SIZE = 500_000
REQUEST_TIMEOUT_S = 40  # The gateway answers with 503 after 50 s.


def test_concurrent_gets_of_one_object_succeed_through_a_former_member(start_cluster):
    cluster = start_cluster(groups=1, s3=True)
    endpoint = Endpoint.from_cluster(cluster)
    s3 = endpoint.create_client()
    data = os.urandom(OBJECT_SIZE)
    s3.create_bucket(Bucket="bucket")
    s3.put_object(Bucket="bucket", Key="key", Body=data)
    put_objects(cluster, 4, 1 << 20)
    former_voter = leave_payloads_on_former_member(cluster)
    cluster.apply_fault("slow-network", f"node:{former_voter}", network_delay_ms=NETWORK_DELAY_MS)
    time.sleep(0.5)  # The node reads its injected faults periodically.
    assert s3.get_object(Bucket="bucket", Key="key")["Body"].read() == data
    headers, _ = endpoint.sign_request("GET", "/bucket/key", {})

    def get_object(_index):
        connection = http.client.HTTPConnection(*endpoint.get_address(), timeout=REQUEST_TIMEOUT_S)
        try:
            with contextlib.closing(connection):
                connection.request("GET", "/bucket/key", headers=headers)
                response = connection.getresponse()
                return "ok" if response.read() == data else response.status
        except (OSError, http.client.HTTPException) as error:
            return type(error).__name__

    with ThreadPoolExecutor(READER_COUNT) as executor:
        outcomes = collections.Counter(executor.map(get_object, range(READER_COUNT)))
    assert_promise(outcomes == {"ok": READER_COUNT}, outcomes)
