"""A proof file that a rollback of the disk could restore would vouch for that rollback, so a node refuses it."""

import subprocess

import pytest

from cluster.deployment import Deployment
from cluster.harness import wait_until
from cluster.known_issues import assert_promise


def is_in_tmpfs(path):
    return subprocess.check_output(["stat", "--file-system", "--format=%T", path]).strip() == b"tmpfs"


@pytest.fixture
def deployment():
    with Deployment() as new_deployment:
        new_deployment.create(group_count=1)
        (new_deployment.directory / "data-0").mkdir()
        yield new_deployment


def start_with_proof_file(deployment, path):
    """Returns the node's log, once it listens or has exited."""
    deployment.start_node(0, "--proof-file", path)
    process = deployment.processes["node-0"]
    wait_until(lambda: process.poll() is not None or "listening on" in deployment.read_log("node-0"), "the node starts")
    return deployment.read_log("node-0")


@pytest.mark.parametrize("path", ["data-0/proof", "link/proof", "/proc/proof"])
def test_proof_file_in_the_data_directory_or_outside_tmpfs_is_refused(deployment, path):
    (deployment.directory / "link").symlink_to("data-0")
    log = start_with_proof_file(deployment, path)
    assert_promise(f"--proof-file {path} must be in tmpfs and outside the data directory" in log, log)
    assert deployment.processes["node-0"].returncode == 3


def test_proof_file_in_tmpfs_is_accepted(deployment):
    if not is_in_tmpfs(deployment.directory):
        pytest.skip("the test directory is not in tmpfs")
    assert "listening on" in start_with_proof_file(deployment, "proof")
