"""A running node whose store files are deleted does not go on counting as a complete copy."""

import shutil
import time

import pytest

from cluster.known_issues import assert_promise


@pytest.mark.parametrize("deleted", ["everything", "files", "segments"])
def test_a_running_node_whose_files_are_deleted_does_not_count(start_cluster, deleted):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object("old", b"value")
    cluster.wait_until_clean()
    directory = cluster.directory / "node-0/data"
    if deleted == "files":  # As `find DIRECTORY -type f -delete` does.
        for path in [path for path in directory.rglob("*") if path.is_file()]:
            path.unlink()
    else:
        shutil.rmtree(directory if deleted == "everything" else directory / "segments")
    time.sleep(5)  # The store checks its files once a second.
    cluster.put_object("new", b"value")
    approvals = [words for words in (("wait-clean", "--timeout-s=3"), ("ok-to-stop", "node:1"))
                 if cluster.run(*words, check=False).returncode == 0]
    assert_promise(not approvals, approvals)
