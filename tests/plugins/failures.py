"""Keeps the cluster directories of a failed test, with its report and the command that repeats it.

KASKADE_FAILURE_DIRECTORY names their parent directory (default: build/failures).
"""

import itertools
import os
import re
import shlex
import shutil
import subprocess
from pathlib import Path

import pytest

from cluster.harness import REPOSITORY, Cluster
from plugins.seeds import TEST_SEED

FAILURE_DIRECTORY = Path(os.environ.get("KASKADE_FAILURE_DIRECTORY", REPOSITORY / "build/failures")).resolve()
MAX_KEPT_BYTES = 2**30  # Of one cluster.


def copy_smallest_files(source: Path, destination: Path) -> None:
    """Copies the regular files under `source` in the order of their sizes, up to MAX_KEPT_BYTES in all."""
    command = ["find", source.name, "-type", "f", "-printf", r"%s %p\0"]
    listing = subprocess.run(command, cwd=source.parent, capture_output=True).stdout
    files = sorted((int(size), path) for size, path in re.findall(rb"(\d+) ([^\0]*)\0", listing))
    total_sizes = itertools.accumulate(size for size, _ in files)
    paths = [path for (_, path), total_size in zip(files, total_sizes) if total_size <= MAX_KEPT_BYTES]
    # The processes may still run and delete files, so errors are ignored.
    command = ["xargs", "-0r", "cp", "--parents", "--sparse=always", "-t", str(destination)]
    subprocess.run(command, cwd=source.parent, input=b"\0".join(paths), stderr=subprocess.DEVNULL)


def keep_failure(item: pytest.Item, report: pytest.TestReport) -> None:
    test_id = f"{item.path.relative_to(REPOSITORY)}::{item.name}"
    directory = FAILURE_DIRECTORY / re.sub(r"[^\w.]+", "-", f"{item.path.stem}.{item.name}.{report.when}")[:200]
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    for cluster in Cluster.open_clusters + Cluster.aborted_clusters:
        copy_smallest_files(cluster.directory, directory)
        report.sections.append((f"logs of {cluster.directory}", cluster.read_log_tails()))
    command = f"KASKADE_TEST_SEED={TEST_SEED} /usr/bin/python3 -m pytest -m '' {shlex.quote(test_id)}"
    (directory / "report").write_text(f"{command}\n\n{report.longreprtext}\n\n{report.capstdout}")
    report.sections.append(("reproduction", f"{command}\nThe files of its clusters are in {directory}"))


def pytest_configure():
    Cluster.keeps_aborted_clusters = True


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport(item):
    report = (yield).get_result()
    if report.failed:
        keep_failure(item, report)
    while Cluster.aborted_clusters:
        shutil.rmtree(Cluster.aborted_clusters.pop().directory, ignore_errors=True)
