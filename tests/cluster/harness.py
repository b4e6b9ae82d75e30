"""Drives the `kaskade` program and its local clusters.

KASKADE_BINARY names the program (default: the release build). KASKADE_TEST_DIRECTORY names the parent directory of the
clusters (default: /dev/shm).
"""

import collections
import contextlib
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Callable, ClassVar, Iterator, Optional, TypeVar

from cluster.processes import has_exited, kill_child, read_cpu_seconds

REPOSITORY = Path(__file__).resolve().parents[2]
TESTED_BINARY = Path(os.environ.get("KASKADE_BINARY", REPOSITORY / "build/release/bin/kaskade"))
BINARY = TESTED_BINARY  # The fixture `select_release` changes it.
TIMEOUT_S = 120
UNAVAILABLE_CAUSE = "cluster unavailable until the deadline; not applied"  # In a report's `failures_by_cause`.
DEFAULT_LOAD = {
    "ops_per_s": 300,
    "preload_objects": 200,
    "seed": 1,
    "mix": {"get": 0.5, "head": 0.05, "create": 0.1, "overwrite": 0.3, "delete": 0.05},
    "sizes": [{"bytes": 2000, "weight": 0.98}, {"bytes": 300_000, "weight": 0.02}],
    "popularity": {"zipf": 0.99, "recent_fraction": 0.2},
}

RECOVERY_ACTIONS = {
    "kill": "restart",
    "stop": "restart",
    "power-loss": "restart",
    "pause": "resume",
    "isolate": "heal",
    "slow-disk": "heal",
    "fill-disk": "heal",
}

T = TypeVar("T")
Completed = subprocess.CompletedProcess[bytes]


def run_kaskade(
    *arguments: object, stdin: bytes = b"", check: bool = True, timeout_s: float = TIMEOUT_S, **environment: str
) -> Completed:
    """Runs the program and captures its output as bytes. With `check`, asserts that it succeeds."""
    command = [str(BINARY), *map(str, arguments)]
    result = subprocess.run(command, input=stdin, capture_output=True, timeout=timeout_s, env=os.environ | environment)
    output = (result.stdout[-4000:] + result.stderr).decode(errors="replace")
    assert not check or result.returncode == 0, f"{' '.join(command)} exited with {result.returncode}:\n{output}"
    return result


def format_options(options: dict[str, object]) -> list[str]:
    """Turns {"sync_delay_ms": 8, "s3": True} into ["--sync-delay-ms=8", "--s3"]."""
    flags = {"--" + name.replace("_", "-"): value for name, value in options.items() if value is not False}
    return [flag if value is True else f"{flag}={value}" for flag, value in flags.items()]


def wait_until(get_value: Callable[[], Optional[T]], description: str, timeout_s: float = TIMEOUT_S) -> T:
    """Returns the first true value of `get_value`."""
    deadline = time.monotonic() + timeout_s
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"timeout after {timeout_s} s: {description}"
        time.sleep(0.05)
    return value


def start_bench(log_path: Path, *arguments: object) -> subprocess.Popen[bytes]:
    """Starts the program, and returns its process once the load runs or the process has exited."""
    with log_path.open("wb") as log:
        process = subprocess.Popen([BINARY, *map(str, arguments)], stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    with contextlib.ExitStack() as stack:
        stack.callback(kill_child, process)
        wait_until(lambda: process.poll() is not None or "load started" in log_path.read_text(), "load start")
        stack.pop_all()
    return process


def fetch_metrics(address: str) -> str:
    """Returns the page of the metrics endpoint at `address`, which is HOST:PORT. It ignores proxy settings."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}/metrics", timeout=10) as response:
        return str(response.read().decode())


def read_environment_file(path: Path) -> dict[str, str]:
    return dict(line.split("=", 1) for line in path.read_text().splitlines())


def assert_no_errors(report: dict[str, Any], allow_no_space: bool = False, allow_outage: bool = False) -> None:
    """With `allow_outage`, listings may fail as unavailable, since they do not wait for a group."""
    counts = collections.Counter(report["failures_by_cause"])
    if allow_outage:
        counts[UNAVAILABLE_CAUSE] -= report["failed_listings"]
    failures = [cause for cause, count in counts.items() if count != 0 and not (allow_no_space and "space" in cause)]
    assert report["violations"] == 0 and not failures, (report["failures_by_cause"], report["errors"])


class Cluster:
    """A local cluster in a temporary directory. Leaving its context kills it and removes the directory."""

    open_clusters: ClassVar[list["Cluster"]] = []
    # With `keeps_aborted_clusters`, those that an exception has closed. Whoever sets it removes their directories.
    aborted_clusters: ClassVar[list["Cluster"]] = []
    keeps_aborted_clusters: ClassVar[bool] = False
    closed_cpu_seconds: ClassVar[float] = 0.0  # Of the servers that still ran when their cluster was closed.

    def __init__(self) -> None:
        parent = Path(os.environ.get("KASKADE_TEST_DIRECTORY", "/dev/shm"))
        parent.mkdir(parents=True, exist_ok=True)
        self.directory = Path(tempfile.mkdtemp(prefix="kaskade-", dir=parent))
        self.config_path = self.directory / "kaskade.toml"

    def __enter__(self) -> "Cluster":
        Cluster.open_clusters.append(self)
        return self

    def __exit__(self, *exception: object) -> None:
        Cluster.open_clusters.remove(self)
        if (self.directory / "cluster.json").exists():
            for name in self.list_process_names():
                with contextlib.suppress(OSError, ValueError):
                    Cluster.closed_cpu_seconds += read_cpu_seconds(self.get_pid(name))
            self.stop(kill=True)
        if exception[0] is not None and Cluster.keeps_aborted_clusters:
            Cluster.aborted_clusters.append(self)
        else:
            shutil.rmtree(self.directory)

    def start(self, primary: Optional[int] = None, **options: object) -> None:
        """In a new cluster, node `primary` becomes the first and the preferred primary of each group that it stores."""
        environment: dict[str, Any] = {} if primary is None else {"KASKADE_INITIAL_PRIMARY": str(primary)}
        arguments = ("cluster", "start", self.directory, *format_options(options))
        run_kaskade(*arguments, timeout_s=2 * TIMEOUT_S, **environment)

    def stop(self, **options: object) -> None:
        run_kaskade("cluster", "stop", self.directory, *format_options(options))

    def apply_fault(self, action: str, target: str, **options: object) -> None:
        run_kaskade("cluster", "fault", self.directory, action, target, *format_options(options))

    def replace_disk(self, node: int) -> None:
        """Kills `node`, and starts it with an empty data directory."""
        for action in ("kill", "wipe", "restart"):
            self.apply_fault(action, f"node:{node}")

    def run(self, *arguments: object, stdin: bytes = b"", check: bool = True) -> Completed:
        """Runs `kaskade -c CONFIG ARGUMENTS`, with `--admin` if they name an S3 key and the program has that flag."""
        if BINARY == TESTED_BINARY and any(".s3/" in str(argument) for argument in arguments):
            arguments = ("--admin", *arguments)
        return run_kaskade("-c", self.config_path, *arguments, stdin=stdin, check=check)

    def start_command(self, *arguments: object, **options: Any) -> subprocess.Popen[bytes]:
        """Starts `kaskade -c CONFIG ARGUMENTS`. `options` go to subprocess.Popen."""
        return subprocess.Popen([BINARY, "-c", self.config_path, *map(str, arguments)], **options)

    def run_json(self, *arguments: object) -> Any:
        return json.loads(self.run(*arguments, "--json").stdout)

    def explain_groups(self, group_count: int) -> list[Any]:
        """Returns the output of `explain` for each group. The commands run in parallel, as each waits for reports."""
        with ThreadPoolExecutor(16) as pool:
            return list(pool.map(lambda group: self.run_json("explain", group), range(group_count)))

    @contextlib.contextmanager
    def suspend_next_write(self, group: int, sync_delay_ms: int = 0) -> Iterator[Callable[[], object]]:
        """Blocks all syncs of the members of `group` during the `with` block, so that it commits nothing.

        Yields a function that waits until the primary has appended a new entry. Earlier releases cannot block a disk,
        so for them `sync_delay_ms` slows it.
        """

        def get_last_index() -> int:
            return int(max(member.get("last_index", 0) for member in self.run_json("explain", group)["members"]))

        targets = [f"node:{member['node']}" for member in self.run_json("explain", group)["members"]]
        for target in targets:
            if sync_delay_ms:
                self.apply_fault("slow-disk", target, sync_delay_ms=sync_delay_ms)
            else:
                self.apply_fault("block-disk", target)
        last_index = get_last_index()
        yield lambda: wait_until(lambda: get_last_index() > last_index, f"group {group} appends an entry")
        for target in targets:
            self.apply_fault("heal", target)

    def put_object(self, key: str, data: bytes) -> None:
        self.run("put", key, "-", stdin=data)

    def get_object(self, key: str) -> bytes:
        return self.run("get", key, "-").stdout

    def get_nodes(self) -> dict[int, dict[str, Any]]:
        """Returns the entries of `status` by node ID."""
        return {entry["id"]: entry for entry in self.run_json("status")["nodes"]}

    def get_node_status(self, node: int) -> dict[str, Any]:
        return self.get_nodes()[node]

    def wait_for_node(self, node: int, **expected: object) -> None:
        """Waits until the node's entry in `status` has the `expected` fields, such as up=False."""
        wait_until(lambda: expected.items() <= self.get_node_status(node).items(), f"node {node} has {expected}")

    def wait_until_clean(self) -> None:
        self.run("wait-clean", "--timeout-s", TIMEOUT_S - 10)

    def get_pid(self, name: str) -> int:
        """`name` is that of the process's directory, such as "node-3" or "monitor-0"."""
        return int((self.directory / name / "pid").read_text())

    def is_running(self, name: str) -> bool:
        """Whether the process exists and has not exited. A paused process counts as running."""
        return (self.directory / name / "pid").exists() and not has_exited(self.get_pid(name))

    def list_process_names(self) -> list[str]:
        return sorted(path.parent.name for path in self.directory.glob("*/pid"))

    def get_host(self) -> str:
        """Returns the cluster's own loopback address. Its ports from 10000 to 18999 are free for a test."""
        return str(json.loads((self.directory / "cluster.json").read_text())["host"])

    def read_s3_environment(self) -> dict[str, str]:
        return read_environment_file(self.directory / "s3.env") | {"AWS_EC2_METADATA_DISABLED": "true"}

    def read_log(self, name: str) -> str:
        return (self.directory / name / "log").read_text()

    def read_log_tails(self, line_count: int = 12) -> str:
        tails = []
        for path in sorted(self.directory.glob("*/log")):
            tails += [f"--- {path.parent.name}", *path.read_text(errors="replace").splitlines()[-line_count:]]
        return "\n".join(tails)

    def run_bench(self, workload: dict[str, Any], *arguments: object) -> dict[str, Any]:
        """Runs `workload` on a cluster that the benchmark starts in this directory, and returns its report."""
        workload_path, report_path = self.directory / "workload.json", self.directory / "report.json"
        workload_path.write_text(json.dumps(workload))
        timeout_s = workload["load"]["duration_s"] + 3 * TIMEOUT_S
        arguments += ("--directory", self.directory, "--json", report_path)
        run_kaskade("bench", workload_path, *arguments, timeout_s=timeout_s)
        return dict(json.loads(report_path.read_text()))

    @contextlib.contextmanager
    def run_verified_load(
        self, *arguments: str, allow_no_space: bool = False, allow_outage: bool = False, **load: object
    ) -> Iterator[dict[str, Any]]:
        """Keeps load on the cluster during the `with` block, and then asserts 0 violations and 0 failed requests.

        `arguments` go to `bench`, and `load` overrides fields of DEFAULT_LOAD. The yielded dictionary receives the
        report when the block ends.
        """
        directory = Path(tempfile.mkdtemp(prefix="load-", dir=self.directory))
        workload_path, report_path, log_path = directory / "workload.json", directory / "report.json", directory / "log"
        workload_path.write_text(json.dumps({"load": {"duration_s": 3600, **DEFAULT_LOAD, **load}}))
        process = start_bench(
            log_path, "-c", self.config_path, "bench", workload_path, "--json", report_path, *arguments
        )
        try:
            assert process.poll() is None, log_path.read_text()
            report: dict[str, Any] = {}
            yield report
            process.send_signal(signal.SIGINT)  # Ends the load early; the final read and the check still run.
            assert process.wait(2 * TIMEOUT_S) == 0, log_path.read_text()
            report.update(json.loads(report_path.read_text()))
            assert_no_errors(report, allow_no_space, allow_outage)
        finally:
            kill_child(process)
