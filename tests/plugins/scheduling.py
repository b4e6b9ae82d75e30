"""Runs the longest tests first, reserves cores for those that declare them, and records durations.

tests/durations.txt only decides the order. Each parallel run writes its own figures to build/durations.txt in the same
format: the seconds and the average cores of each test function's longest case.
"""

import collections
import fcntl
import os
import re
import time

import pytest

from cluster.harness import REPOSITORY, Cluster

UNKNOWN_DURATION_S = 60.0
CLUSTER_MODULE_FIXTURE = "start_module_cluster"


def get_function_id(node_id: str) -> str:
    """Removes the parameters and the xdist group from `node_id`."""
    return re.split(r"[\[@]", node_id)[0]


def read_durations() -> dict[str, float]:
    lines = (REPOSITORY / "tests/durations.txt").read_text().splitlines()
    return {function_id: float(seconds) for seconds, _, function_id in map(str.split, lines)}


def read_cpu_seconds() -> float:
    """Returns the CPU time of this process, its finished children, and the servers of the closed clusters."""
    return sum(os.times()[:4]) + Cluster.closed_cpu_seconds


class Worker:
    """A worker of xdist. Byte 0 of a shared file is the lock for reservations, and each further byte is one core."""

    def __init__(self, config: pytest.Config) -> None:
        self.core_count = config.workerinput["workercount"]  # type: ignore[attr-defined]
        self.lock_file = open(os.path.join(os.path.dirname(config.option.basetemp), "cores"), "wb")
        self.start_cpu_seconds = 0.0

    def reserve_cores(self, count: int) -> None:
        fcntl.lockf(self.lock_file, fcntl.LOCK_EX, 1, 0)
        reserved: set[int] = set()
        while True:
            for core in range(1, self.core_count + 1):
                try:
                    fcntl.lockf(self.lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, core)
                except BlockingIOError:
                    continue
                reserved.add(core)
                if len(reserved) == min(count, self.core_count):
                    fcntl.lockf(self.lock_file, fcntl.LOCK_UN, 1, 0)
                    return
            time.sleep(0.05)

    @pytest.hookimpl(tryfirst=True)  # Precedes the hook of xdist that reads the mark xdist_group.
    def pytest_collection_modifyitems(self, items: list[pytest.Function]) -> None:
        """The tests that share a cluster stay on one worker, and count as one."""
        durations = read_durations()
        units = collections.defaultdict(list)
        for item in items:
            shares_cluster = CLUSTER_MODULE_FIXTURE in item.fixturenames
            if shares_cluster:
                item.add_marker(pytest.mark.xdist_group(item.location[0]))
            units[item.location[0] if shares_cluster else item.nodeid].append(item)

        def estimate_duration(unit: list[pytest.Function]) -> float:
            return sum(durations.get(get_function_id(item.nodeid), UNKNOWN_DURATION_S) for item in unit)

        items[:] = [item for unit in sorted(units.values(), key=estimate_duration, reverse=True) for item in unit]

    @pytest.hookimpl(hookwrapper=True, tryfirst=True)  # The wait does not count toward the test's timeout.
    def pytest_runtest_protocol(self, item):
        mark = item.get_closest_marker("cores")
        self.reserve_cores(mark.args[0] if mark else 1)
        self.start_cpu_seconds = read_cpu_seconds()
        yield
        fcntl.lockf(self.lock_file, fcntl.LOCK_UN)

    @pytest.hookimpl(hookwrapper=True)
    def pytest_runtest_makereport(self):
        (yield).get_result().cpu_seconds = read_cpu_seconds() - self.start_cpu_seconds


class DurationRecorder:
    def __init__(self) -> None:
        self.seconds: dict[str, float] = collections.defaultdict(float)
        self.cpu_seconds: dict[str, float] = {}

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        self.seconds[report.nodeid] += report.duration
        self.cpu_seconds[report.nodeid] = getattr(report, "cpu_seconds", 0.0)  # Absent if the worker has crashed.

    def pytest_terminal_summary(self, terminalreporter) -> None:
        lines = {
            get_function_id(node_id): f"{seconds:.1f} {self.cpu_seconds[node_id] / max(seconds, 1):.1f}"
            for node_id, seconds in sorted(self.seconds.items(), key=lambda entry: entry[1])
        }
        (REPOSITORY / "build").mkdir(exist_ok=True)
        (REPOSITORY / "build/durations.txt").write_text("".join(f"{lines[name]} {name}\n" for name in sorted(lines)))
        seconds, cpu_seconds = sum(self.seconds.values()), sum(self.cpu_seconds.values())
        terminalreporter.write_line(f"The tests took {seconds:.0f} s and {cpu_seconds:.0f} core-seconds in all.")


def pytest_configure(config):
    if hasattr(config, "workerinput"):
        config.pluginmanager.register(Worker(config))
    elif config.getoption("numprocesses"):
        config.pluginmanager.register(DurationRecorder())
