"""Measures each request of multipart uploads, with 1 ms messages and 8 ms syncs.

Usage, in tests/: python3 -m s3.measure_multipart [FAULT_TARGET [PART_COUNT]]
Eight clients upload objects of one 256 KiB part. With a target such as node:0 or rack:0, that is isolated half way, and
the slowest requests before and after are compared. With PART_COUNT, it also completes uploads of that many parts of
5 MiB, or of KASKADE_PART_BYTES for a gateway that was built with a lower kMinPartSize.
"""

import http.client
import os
import re
import statistics
import sys
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from typing import NamedTuple

from cluster.harness import Cluster
from s3.endpoint import MIB, Endpoint

CLIENT_COUNT = 8
PHASE_S = 4
REQUEST_NAMES = ("create", "part", "complete")


class Sample(NamedTuple):
    name: str
    end_time: float
    duration_ms: float


class Uploader:
    """One connection. Any status but 200 raises, so no upload starts again unnoticed."""

    def __init__(self, endpoint: Endpoint) -> None:
        self.endpoint = endpoint
        self.connection = http.client.HTTPConnection(*endpoint.get_address())
        self.samples: list[Sample] = []

    def send_request(self, name: str, method: str, target: str, body: bytes = b"") -> str:
        """Returns the ETag, or else the body."""
        headers = self.endpoint.sign_request(method, target, {})[0]
        start_time = time.monotonic()
        self.connection.request(method, target, body, headers)
        response = self.connection.getresponse()
        text = response.read().decode()
        self.samples.append(Sample(name, time.monotonic(), (time.monotonic() - start_time) * 1000))
        assert response.status == 200, text
        return response.getheader("ETag") or text

    def create_upload(self, key: str) -> str:
        """Returns the target of its requests."""
        upload_id = re.findall("<UploadId>(.*?)<", self.send_request("create", "POST", f"/clips/{key}?uploads"))[0]
        return f"/clips/{key}?uploadId={upload_id}"

    def upload_part(self, target: str, number: int, size: int) -> str:
        return self.send_request("part", "PUT", f"{target}&partNumber={number}", bytes(size))

    def complete_upload(self, target: str, etags: list[str]) -> None:
        element = "<Part><PartNumber>{}</PartNumber><ETag>{}</ETag></Part>"
        parts = (element.format(number, etag) for number, etag in enumerate(etags, 1))
        document = f"<CompleteMultipartUpload>{''.join(parts)}</CompleteMultipartUpload>"
        self.send_request("complete", "POST", target, document.encode())


def upload_until(endpoint: Endpoint, end_time: float) -> list[Sample]:
    uploader = Uploader(endpoint)
    while time.monotonic() < end_time:
        target = uploader.create_upload(os.urandom(8).hex())
        uploader.complete_upload(target, [uploader.upload_part(target, 1, MIB // 4)])
    return uploader.samples


def measure_large_completion(endpoint: Endpoint, part_count: int) -> float:
    uploader = Uploader(endpoint)
    target = uploader.create_upload("large")
    size = int(os.environ.get("KASKADE_PART_BYTES", 5 * MIB))
    with ThreadPoolExecutor(16) as pool:
        etags = list(pool.map(lambda index: Uploader(endpoint).upload_part(target, index + 1, size), range(part_count)))
    uploader.complete_upload(target, etags)
    return uploader.samples[-1].duration_ms


def print_samples(phase: str, samples: list[Sample]) -> None:
    for name in REQUEST_NAMES:
        durations_ms = [sample.duration_ms for sample in samples if sample.name == name]
        median_ms, max_ms = statistics.median(durations_ms), max(durations_ms)
        print(f"{phase} {name}: {len(durations_ms)} requests, median {median_ms:.1f} ms, maximum {max_ms:.1f} ms")


def main(fault_target: str = "none", part_count: str = "0") -> None:
    with Cluster() as cluster, ProcessPoolExecutor(CLIENT_COUNT) as pool:
        cluster.start(nodes=9, racks=3, groups=96, s3=True, network_delay_ms=1, sync_delay_ms=8)
        endpoint = Endpoint.from_cluster(cluster)
        assert endpoint.send_signed("PUT", "/clips", {})[0] == 200
        start_time = time.monotonic() + PHASE_S  # After a warm-up.
        runs = [pool.submit(upload_until, endpoint, start_time + 2 * PHASE_S) for _ in range(CLIENT_COUNT)]
        time.sleep(start_time + PHASE_S - time.monotonic())
        fault_time = time.monotonic()
        if fault_target != "none":
            cluster.apply_fault("isolate", fault_target)
        samples = [sample for run in runs for sample in run.result() if sample.end_time > start_time]
        print_samples("before", [sample for sample in samples if sample.end_time < fault_time])
        print_samples("after", [sample for sample in samples if sample.end_time >= fault_time])
        if int(part_count):
            durations_ms = sorted(round(measure_large_completion(endpoint, int(part_count)), 1) for _ in range(5))
            print(f"completions of {part_count} parts: {durations_ms} ms")


if __name__ == "__main__":
    main(*sys.argv[1:])
