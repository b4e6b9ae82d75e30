"""A gateway that lacks CPU time refuses the excess, instead of building a backlog."""

import base64
import contextlib
import hashlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.known_issues import assert_promise, mark_known_issue
from s3.endpoint import Endpoint, run_gateway
from s3.test_slow_transfers import read_response, start_request

BODY = b"<Delete>%s</Delete>" % b"".join(b"<Object><Key>%d</Key></Object>" % index for index in range(1000))
HEADERS = {"Content-Length": str(len(BODY)), "Content-MD5": base64.b64encode(hashlib.md5(BODY).digest()).decode()}
GET_COUNT = 10
PAUSES_PER_GET = 20
MAX_WAIT_WITHOUT_SHEDDING_S = 3  # With a request timeout of 20 s, shedding should begin at a wait of 1 s.


def measure_get_duration(endpoint):
    start_time = time.monotonic()
    assert endpoint.send_signed("GET", "/clips/absent", {})[0] in (404, 503)
    return time.monotonic() - start_time


def pause_gateway(pid):
    """Leaves the gateway a tenth of 50 ms."""
    os.kill(pid, signal.SIGSTOP)
    time.sleep(0.045)
    os.kill(pid, signal.SIGCONT)
    time.sleep(0.005)


@pytest.mark.long
@pytest.mark.cores(3)
@mark_known_issue("the backlog of a gateway seldom starts its client's load shedding", is_certain=False)
def test_gateway_sheds_a_flood_of_batch_deletes(start_cluster):
    cluster = start_cluster(nodes=3, groups=8, s3=True)
    Endpoint.from_cluster(cluster).create_client().create_bucket(Bucket="clips")
    with run_gateway(cluster, "--request-timeout-s=20") as (endpoint, pid):
        with contextlib.ExitStack() as stack, ThreadPoolExecutor(GET_COUNT) as pool:
            gets, connections = [], []
            for _ in range(GET_COUNT):
                gets.append(pool.submit(measure_get_duration, endpoint))
                for _ in range(PAUSES_PER_GET):
                    for _ in range(2):
                        connection = stack.enter_context(start_request(endpoint, "POST", "/clips?delete", HEADERS))
                        connection.sendall(BODY)
                        connections.append(connection)
                    pause_gateway(pid)
            max_wait_s = max(get.result() for get in gets)
            refusal_count = sum(b"SlowDown" in read_response(connection).read() for connection in connections)
    assert_promise(
        refusal_count > 0 or max_wait_s < MAX_WAIT_WITHOUT_SHEDDING_S,
        f"a get waited for {max_wait_s:.1f} s, and none of {len(connections)} batch deletes got SlowDown",
    )
