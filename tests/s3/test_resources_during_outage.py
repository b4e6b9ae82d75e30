"""Requests that wait for an unavailable group leave connections and memory to those of available groups."""

import contextlib

import pytest

from cluster.harness import wait_until
from s3.endpoint import format_header, run_gateway_with_metrics, start_upload
from s3.measure_outage import BUCKET, start_outage


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=6, groups=32, s3=True)


@pytest.fixture(scope="module")
def outage(cluster):
    return start_outage(cluster, 80)


@contextlib.contextmanager
def start_gateway(cluster):
    """Yields the endpoint, a function that reads a metric, and one that starts a GET request."""
    def start_request(target):
        connection = connections.enter_context(endpoint.connect())
        connection.sendall(format_header("GET", target, endpoint.sign_request("GET", target, {})[0]))

    options = ("--memory-budget-mib=16", "--sweep-interval-s=3600")
    with run_gateway_with_metrics(cluster, *options) as (endpoint, _, read_metric):
        with contextlib.ExitStack() as connections:
            yield endpoint, read_metric, start_request


def test_waiting_requests_leave_memory_for_new_connections(cluster, outage):
    """The budget has room for 170 connections."""
    with start_gateway(cluster) as (endpoint, read_metric, start_request):
        for _ in range(168):
            start_request(f"/{BUCKET}/{min(outage.unavailable_keys)}")
        wait_until(lambda: read_metric("waiting_requests") > 0, "the requests to wait")
        wait_until(lambda: read_metric("connections") < 160, "waiting requests to be shed", timeout_s=15)
        assert endpoint.send_signed("GET", f"/{BUCKET}/{min(set(outage.keys) - outage.unavailable_keys)}", {})[0] == 200


def test_list_parts_does_not_wait_behind_listings(cluster, outage):
    key = min(set(outage.keys) - outage.unavailable_keys)
    with start_gateway(cluster) as (endpoint, read_metric, start_request):
        upload_id = start_upload(endpoint.create_client(), BUCKET, key, [])[0]["UploadId"]
        for _ in range(2):
            start_request(f"/{BUCKET}")
        wait_until(lambda: read_metric("memory_waiting_requests") == 1, "a listing to wait for the other")
        assert endpoint.send_signed("GET", f"/{BUCKET}/{key}?uploadId={upload_id}", {})[0] == 200
        assert read_metric("memory_waiting_requests") == 1
