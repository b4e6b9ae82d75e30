"""Measures an S3 gateway that runs on this machine, Kaskade's or another.

Usage, in tests/: python3 -m s3.benchmark S3_ENV_FILE GATEWAY_PID [CONNECTIONS]
"""

import json
import sys
import uuid
from pathlib import Path

from cluster.harness import BINARY, read_environment_file
from cluster.processes import read_cpu_seconds
from s3.endpoint import MIB, Endpoint


def main(environment_file: str, pid: str, connection_count: str = "96") -> None:
    endpoint = Endpoint.from_environment(read_environment_file(Path(environment_file)))
    host, port = endpoint.get_address()
    bucket = f"load-{uuid.uuid4().hex[:8]}"
    assert endpoint.send_signed("PUT", f"/{bucket}", {})[0] == 200

    def measure(method: str, size: int, connections: object, object_count: int, seconds: float) -> None:
        cpu_seconds = read_cpu_seconds(pid)
        result = json.loads(endpoint.run_tool(
            BINARY.with_name("s3_load_benchmark"), f"--host={host}", f"--port={port}", f"--method={method}",
            f"--path-prefix=/{bucket}/{size}-", f"--size={size}", f"--connections={connections}",
            f"--objects={object_count}", f"--seconds={seconds}"))
        cpu_us = (read_cpu_seconds(pid) - cpu_seconds) * 1e6 / result["requests"]
        rate = result["requests"] / result["seconds"]
        print(f"{method} {size} bytes, {connections} connections: {rate:.0f} requests/s, {rate * size / 1e6:.0f} MB/s, "
              f"{cpu_us:.0f} us of gateway CPU a request", flush=True)

    measure("PUT", 4096, connection_count, 5000, 4)
    measure("GET", 4096, connection_count, 5000, 4)
    measure("PUT", 64 * MIB, 1, 4, 0)
    measure("GET", 64 * MIB, 1, 4, 2)


if __name__ == "__main__":
    main(*sys.argv[1:])
