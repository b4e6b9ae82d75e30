"""The test bed changes only the directories that it has created."""

import json
import shutil

import pytest

from cluster.harness import run_kaskade
from cluster.known_issues import assert_promise
from cluster.releases import requires_release
from cluster.status_codes import INVALID_ARGUMENT

WORKLOAD = {"cluster": {"nodes": 3}, "load": {"duration_s": 1, "ops_per_s": 100, "mix": {"create": 1}}}


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def write_foreign_file(path):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("ab" * 32)


def assert_refused_without_change(cluster, *arguments):
    files = read_files(cluster.directory)
    result = run_kaskade(*arguments, check=False)
    assert_promise(result.returncode == INVALID_ARGUMENT and b"use another directory" in result.stderr, result)
    assert_promise(read_files(cluster.directory) == files, "a refused command changed files")


@pytest.fixture
def workload_path(tmp_path):
    (tmp_path / "workload.json").write_text(json.dumps(WORKLOAD))
    return tmp_path / "workload.json"


@pytest.mark.parametrize("name", ["node-2/identity", "node-0/data/identity", "etcd-1/member/db", "admin.key", "s3.env"])
def test_a_directory_with_foreign_files_is_refused(unstarted_cluster, workload_path, name):
    directory = unstarted_cluster.directory
    write_foreign_file(directory / name)
    assert_refused_without_change(unstarted_cluster, "cluster", "start", directory)
    assert_refused_without_change(unstarted_cluster, "bench", workload_path, "--directory", directory)


def test_a_foreign_directory_beside_a_local_cluster_is_kept(unstarted_cluster, workload_path):
    cluster, directory = unstarted_cluster, unstarted_cluster.directory
    cluster.run_bench(WORKLOAD)
    write_foreign_file(directory / "node-3/identity")
    assert_refused_without_change(cluster, "cluster", "start", directory, "--nodes", 4)
    cluster.run_bench(WORKLOAD)
    assert (directory / "node-3/identity").exists()

    shutil.rmtree(directory / "node-1")
    write_foreign_file(directory / "node-1/data/identity")
    assert_refused_without_change(cluster, "bench", workload_path, "--directory", directory)
    assert_refused_without_change(cluster, "cluster", "fault", directory, "wipe", "node:1")


def test_a_prepared_directory_is_used_but_never_deleted(unstarted_cluster, workload_path):
    cluster = unstarted_cluster
    (cluster.directory / "node-0/data/lost+found").mkdir(parents=True)
    cluster.run_bench(WORKLOAD)
    assert_refused_without_change(cluster, "bench", workload_path, "--directory", cluster.directory)
    cluster.start()
    assert cluster.run("ls").stdout


@requires_release
def test_a_cluster_of_the_released_test_bed_resumes(unstarted_cluster, select_release):
    unstarted_cluster.start(nodes=3)
    unstarted_cluster.put_object("key", b"value")
    unstarted_cluster.stop()
    select_release("new")
    unstarted_cluster.start()
    assert unstarted_cluster.get_object("key") == b"value"
