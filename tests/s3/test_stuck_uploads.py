"""Large puts that cannot make progress must not block the large puts of groups that serve."""

import contextlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from cluster.harness import fetch_metrics, wait_until
from cluster.known_issues import assert_promise
from s3.endpoint import MIB, Endpoint, find_free_port, format_header, generate_bytes, run_gateway

BUCKET = "clips"
REQUEST_TIMEOUT_S = 50
STUCK_COUNT = 100
PAYLOAD = generate_bytes(MIB)


def find_voters_by_key(cluster, endpoint):
    keys = [f"clip-{index}" for index in range(24)]
    assert endpoint.send_signed("PUT", f"/{BUCKET}", {})[0] == 200
    assert {endpoint.send_signed("PUT", f"/{BUCKET}/{key}", {}, b"old")[0] for key in keys} == {200}
    cluster.wait_until_clean()
    native_keys = cluster.run("ls", ".s3/o/").stdout.decode().split()
    return {key.split("/")[-1]: set(cluster.run_json("locate", key)["voters"]) for key in native_keys}


def kill_nodes(cluster, nodes):
    pids = [cluster.get_pid(f"node-{node}") for node in nodes]
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in pids:
            os.kill(pid, signal_number)
    for node in nodes:
        cluster.wait_for_node(node, up=False)


def test_puts_to_an_unavailable_group_do_not_block_other_puts(start_cluster):
    cluster = start_cluster(nodes=9, racks=3, groups=48, s3=True)
    voters_by_key = find_voters_by_key(cluster, Endpoint.from_cluster(cluster))
    stuck_key = "clip-0"
    killed_nodes = voters_by_key[stuck_key]
    serving_key = min(voters_by_key, key=lambda key: len(voters_by_key[key] & killed_nodes))
    assert len(voters_by_key[serving_key] & killed_nodes) <= 1
    metrics_address = f"{cluster.get_host()}:{find_free_port(cluster)}"
    options = (f"--request-timeout-s={REQUEST_TIMEOUT_S}", "--metrics-address", metrics_address)
    with contextlib.ExitStack() as stack:
        endpoint, pid = stack.enter_context(run_gateway(cluster, *options, exit_code=-signal.SIGKILL))
        kill_nodes(cluster, killed_nodes)
        assert endpoint.send_signed("PUT", f"/{BUCKET}/{serving_key}", {}, PAYLOAD)[0] == 200

        def start_stuck_put(_):
            target = f"/{BUCKET}/{stuck_key}"
            headers = endpoint.sign_request("PUT", target, {"Content-Length": str(len(PAYLOAD))})[0]
            connection = endpoint.connect()
            connection.sendall(format_header("PUT", target, headers) + PAYLOAD)
            return connection

        with ThreadPoolExecutor(4) as executor:
            for connection in executor.map(start_stuck_put, range(STUCK_COUNT)):
                stack.enter_context(connection)
        waiting_line = f"kaskade_s3_waiting_requests {STUCK_COUNT}\n"
        wait_until(lambda: waiting_line in fetch_metrics(metrics_address), "the puts to wait")
        assert endpoint.send_signed("PUT", f"/{BUCKET}/{serving_key}", {}, b"inline")[0] == 200

        start_time = time.monotonic()
        status, body = endpoint.send_signed("PUT", f"/{BUCKET}/{serving_key}", {}, PAYLOAD)
        duration_s = time.monotonic() - start_time
        os.kill(pid, signal.SIGKILL)
    assert_promise(status == 200 and duration_s < REQUEST_TIMEOUT_S / 2, (status, duration_s, body))
