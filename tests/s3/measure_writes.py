"""Measures the median latency of single S3 writes beside that of native ones, with 1 ms messages and 8 ms syncs.

Usage, in tests/: python3 -m s3.measure_writes [SAMPLE_COUNT]
"""

import base64
import ctypes
import hashlib
import http.client
import statistics
import sys
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

from cluster.c_api import load_library
from cluster.harness import Cluster
from s3.endpoint import Endpoint

BATCH_KEYS = [f"batch-{index}" for index in range(1000)]


class Measurement:
    """The durations of requests on one native client and one HTTP connection, without the time for signing."""

    def __init__(self, cluster: Cluster) -> None:
        self.endpoint = Endpoint.from_cluster(cluster)
        self.connection = http.client.HTTPConnection(*self.endpoint.get_address())
        self.client = ctypes.c_void_p()
        assert load_library().kaskade_open(bytes(cluster.config_path), ctypes.byref(self.client)) == 0
        self.durations_ms: dict[str, list[float]] = defaultdict(list)

    def put_natively(self, name: str, key: str, body: bytes) -> None:
        arguments = key.encode(), ctypes.c_size_t(len(key)), body, ctypes.c_size_t(len(body))
        start_time = time.perf_counter()
        assert load_library().kaskade_put(self.client, *arguments) == 0
        self.durations_ms[name].append(1000 * (time.perf_counter() - start_time))

    def send_request(self, name: str, method: str, target: str, headers: dict[str, str], body: bytes = b"") -> None:
        signed_headers, _ = self.endpoint.sign_request(method, target, headers)
        start_time = time.perf_counter()
        self.connection.request(method, target, body, signed_headers)
        response = self.connection.getresponse()
        content = response.read()
        self.durations_ms[name].append(1000 * (time.perf_counter() - start_time))
        assert response.status < 300 and b"<Error>" not in content, content

    def measure_key(self, key: str) -> None:
        target = f"/clips/{key}"
        for size_kib in 4, 128:
            body = bytes(size_kib * 1024)
            self.put_natively(f"native put, {size_kib} KiB", key, body)
            self.send_request(f"put, {size_kib} KiB", "PUT", target, {}, body)
        self.send_request("put with If-Match", "PUT", target, {"If-Match": hashlib.md5(body).hexdigest()}, bytes(4096))
        self.send_request("delete", "DELETE", target, {})
        self.send_request("put with If-None-Match", "PUT", target, {"If-None-Match": "*"}, bytes(4096))

    def measure_batch_delete(self) -> None:
        with ThreadPoolExecutor(32) as executor:
            statuses = executor.map(lambda key: self.endpoint.send_signed("PUT", f"/clips/{key}", {})[0], BATCH_KEYS)
            assert set(statuses) == {200}
        body = f"<Delete>{''.join(f'<Object><Key>{key}</Key></Object>' for key in BATCH_KEYS)}</Delete>".encode()
        headers = {"Content-MD5": base64.b64encode(hashlib.md5(body).digest()).decode()}
        self.send_request("DeleteObjects of 1,000 keys", "POST", "/clips?delete=", headers, body)


def main(sample_count: str = "200") -> None:
    with Cluster() as cluster:
        cluster.start(nodes=12, racks=4, groups=256, sync_delay_ms=8, network_delay_ms=1, s3=True)
        measurement = Measurement(cluster)
        for index in range(5):
            measurement.send_request("CreateBucket", "PUT", f"/empty-{index}", {})
            measurement.send_request("DeleteBucket", "DELETE", f"/empty-{index}", {})
        measurement.send_request("CreateBucket", "PUT", "/clips", {})
        for index in range(int(sample_count)):
            measurement.measure_key(str(index))
        for _ in range(5):
            measurement.measure_batch_delete()
        load_library().kaskade_close(measurement.client)
    for name, durations_ms in measurement.durations_ms.items():
        print(f"{name}: median {statistics.median(durations_ms):.1f} ms, maximum {max(durations_ms):.1f} ms")


if __name__ == "__main__":
    main(*sys.argv[1:])
