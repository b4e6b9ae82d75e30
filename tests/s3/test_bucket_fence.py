"""DeleteBucket beside writes through another gateway, on full disks, and for more buckets than there are fences."""

import collections
import contextlib
import http.client
import itertools
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.bulk_client import BulkClient
from cluster.full_stores import fill_cluster
from cluster.harness import wait_until
from cluster.mounts import get_data_directory, keep_file_systems_full, mount_tmpfs
from cluster.processes import pause_process
from s3.endpoint import MIB, Endpoint, format_header, generate_bytes, get_outcome, run_gateway, start_upload
from s3.test_overlapping_requests import repeat_in_background

FENCE_COUNT = 1024


@pytest.mark.parametrize("is_recreated", [False, True])
@pytest.mark.parametrize("size", [1000, 3 * MIB])
def test_put_of_a_paused_gateway_misses_a_deleted_bucket(s3_cluster, s3, bucket, size, is_recreated):
    data = generate_bytes(size)
    with run_gateway(s3_cluster) as (other, pid), other.connect() as connection:
        _, completion = start_upload(other.create_client(), bucket, "multipart", [b"part"])
        headers = {"Content-Length": str(size), "Expect": "100-continue"}
        headers, _ = other.sign_request("PUT", f"/{bucket}/clip", headers)
        connection.sendall(format_header("PUT", f"/{bucket}/clip", headers))
        assert connection.recv(100) == b"HTTP/1.1 100 Continue\r\n\r\n"
        connection.sendall(data[:-1])
        pause_process(pid)
        s3.delete_bucket(Bucket=bucket)
        if is_recreated:
            s3.create_bucket(Bucket=bucket)
        os.kill(pid, signal.SIGCONT)
        connection.sendall(data[-1:])
        response = http.client.HTTPResponse(connection)
        response.begin()
        completion_outcome = get_outcome(other.create_client().complete_multipart_upload, **completion)
    is_stored = is_recreated and size < MIB  # A buffered body goes to the new bucket.
    assert response.status == (200 if is_stored else 404)
    assert completion_outcome == ("NoSuchUpload" if is_recreated else "NoSuchBucket")
    assert len(s3_cluster.run("ls", f".s3/o/{bucket}/").stdout.split()) == is_stored
    assert not is_stored or s3.get_object(Bucket=bucket, Key="clip")["Body"].read() == data


@pytest.mark.long
@pytest.mark.cores(3)
def test_writes_continue_while_deletions_raise_every_fence(start_cluster):
    cluster = start_cluster(nodes=3, groups=4, s3=True)
    endpoint, statuses, serial_numbers = Endpoint.from_cluster(cluster), collections.Counter(), itertools.count()
    live_buckets = [f"live-{index}" for index in range(20)]
    assert {endpoint.send_signed("PUT", f"/{bucket}", {})[0] for bucket in live_buckets} == {200}

    def put_twice():
        number = next(serial_numbers)
        target = f"/{live_buckets[number % len(live_buckets)]}/{number}"
        statuses[tuple(other.send_signed("PUT", target, {"If-None-Match": "*"}, b"data")[0] for _ in range(2))] += 1

    def put_after_deletion(index):
        steps = [(other, "PUT", ""), (other, "HEAD", ""), (endpoint, "DELETE", ""), (other, "PUT", "/clip")]
        return tuple(gateway.send_signed(method, f"/deleted-{index}{key}", {})[0] for gateway, method, key in steps)

    with run_gateway(cluster) as (other, _), repeat_in_background(put_twice, 2), ThreadPoolExecutor(4) as pool:
        assert set(pool.map(put_after_deletion, range(3 * FENCE_COUNT))) == {(200, 200, 204, 404)}
    assert set(statuses) == {(200, 412)}
    assert not cluster.run("ls", ".s3/o/deleted-").stdout


@pytest.mark.long
def test_many_buckets_can_be_deleted_on_full_disks(start_cluster):
    """Most of the deletions add a fence to each group."""
    cluster = start_cluster(nodes=3, groups=4, s3=True, capacity_bytes=32 * MIB)
    endpoint, targets = Endpoint.from_cluster(cluster), [f"/bucket-{index}" for index in range(100)]
    assert {endpoint.send_signed("PUT", target, {})[0] for target in targets} == {200}
    with BulkClient(cluster) as client:
        fill_cluster(client, 16, bytes(60_000))
    assert {endpoint.send_signed("DELETE", target, {})[0] for target in targets} == {204}


def test_new_gateway_deletes_behind_a_raised_fence_on_exhausted_disks(unstarted_cluster):
    """The group refuses the gateway's first delete, and that of an absent key. Neither entry frees space."""
    cluster = unstarted_cluster
    with contextlib.ExitStack() as stack:
        directories = [stack.enter_context(mount_tmpfs(get_data_directory(cluster, node), 128)) for node in range(3)]
        cluster.start(nodes=3, racks=3, groups=1, s3=True)
        s3 = Endpoint.from_cluster(cluster).create_client()
        for method in (s3.create_bucket, s3.delete_bucket, s3.create_bucket):
            method(Bucket="clips")
        s3.put_object(Bucket="clips", Key="clip", Body=b"data")
        reserves = [directory / "reserve" for directory in directories]
        wait_until(lambda: all(path.exists() and path.stat().st_size for path in reserves), "the reserve files")
        stack.enter_context(keep_file_systems_full(directories))
        wait_until(lambda: get_outcome(s3.put_object, Bucket="clips", Key="clip") == "InsufficientStorage", "a 507")
        with run_gateway(cluster) as (endpoint, _):
            for target in ("/clips/clip", "/clips/absent", "/clips"):
                assert endpoint.send_signed("DELETE", target, {})[0] == 204, target
