"""A gateway that lacks CPU time answers gets beside a backlog of batch deletes."""

import base64
import contextlib
import hashlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from s3.endpoint import Endpoint, run_gateway
from s3.test_slow_transfers import start_request

BODY = b"<Delete>%s</Delete>" % b"".join(b"<Object><Key>%d</Key></Object>" % index for index in range(1000))
HEADERS = {"Content-Length": str(len(BODY)), "Content-MD5": base64.b64encode(hashlib.md5(BODY).digest()).decode()}
GET_COUNT = 10
PAUSES_PER_GET = 20
MAX_WAIT_S = 3


def measure_get_duration(endpoint):
    start_time = time.monotonic()
    assert endpoint.send_signed("GET", "/clips/absent", {})[0] == 404
    return time.monotonic() - start_time


def pause_gateway(pid):
    """Leaves the gateway a tenth of 50 ms."""
    os.kill(pid, signal.SIGSTOP)
    time.sleep(0.045)
    os.kill(pid, signal.SIGCONT)
    time.sleep(0.005)


@pytest.mark.long
@pytest.mark.cores(3)
def test_gets_pass_a_flood_of_batch_deletes(start_cluster):
    cluster = start_cluster(nodes=3, groups=8, s3=True)
    Endpoint.from_cluster(cluster).create_client().create_bucket(Bucket="clips")
    with run_gateway(cluster, "--request-timeout-s=20") as (endpoint, pid):
        with contextlib.ExitStack() as stack, ThreadPoolExecutor(GET_COUNT) as pool:
            gets = []
            for _ in range(GET_COUNT):
                gets.append(pool.submit(measure_get_duration, endpoint))
                for _ in range(PAUSES_PER_GET):
                    for _ in range(2):
                        connection = stack.enter_context(start_request(endpoint, "POST", "/clips?delete", HEADERS))
                        connection.sendall(BODY)
                    pause_gateway(pid)
            max_wait_s = max(get.result() for get in gets)
    assert max_wait_s < MAX_WAIT_S
