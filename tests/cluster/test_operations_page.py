"""The shell examples of docs/operations.md run as they are written, one after another."""

import os
import re
import signal
import subprocess

import pytest

from cluster.harness import BINARY, REPOSITORY


@pytest.mark.long
def test_examples_set_up_change_and_fill_a_cluster(network, unstarted_cluster):
    directory = unstarted_cluster.directory
    (directory / "media").mkdir()
    (directory / "media/clip").write_text("frames")
    (directory / "rclone.conf").write_text(f"[old]\ntype = alias\nremote = {directory}\n")
    examples = re.findall(r"(?s)```sh\n(.*?)```", (REPOSITORY / "docs/operations.md").read_text())
    checks = "kaskade get greeting - > greeting\nrclone cat new:media/clip > clip\n"
    environment = {
        "PATH": f"{BINARY.parent}:{os.environ['PATH']}",
        "RCLONE_CONFIG": str(directory / "rclone.conf"),
        "AWS_EC2_METADATA_DISABLED": "true",
    }
    command = ["bash", "-exc", "".join(examples) + checks]
    with subprocess.Popen(command, cwd=directory, env=environment, start_new_session=True) as shell:
        try:
            assert shell.wait(600) == 0
        finally:
            os.killpg(shell.pid, signal.SIGKILL)
    assert (directory / "greeting").read_text() == "hello\n"
    assert (directory / "clip").read_text() == "frames"
