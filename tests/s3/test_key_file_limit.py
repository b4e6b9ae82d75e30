"""`gateway-key` never leaves a file that gateways refuse, so revocations keep applying."""

import os
import signal

import pytest

from cluster.harness import wait_until
from cluster.status_codes import INVALID_ARGUMENT
from s3.endpoint import get_outcome, run_gateway

FILE_SIZE_LIMIT = 16 << 20
LINE_FORMAT = "{0:020x} {0:040x} read-write uploads/creators/{0:08}/\n"


def test_full_file_takes_no_key_and_still_revokes(s3_cluster, tmp_path):
    path, first_line = tmp_path / "s3.keys", (s3_cluster.directory / "s3.keys").read_text()
    line_count = (FILE_SIZE_LIMIT - len(first_line)) // len(LINE_FORMAT.format(0))
    other_lines = "".join(map(LINE_FORMAT.format, range(line_count)))
    path.write_text(first_line + other_lines)
    result = s3_cluster.run("gateway-key", "--credentials", path, "--bucket", "uploads/creators/new-user/", check=False)
    assert result.returncode == INVALID_ARGUMENT and str(FILE_SIZE_LIMIT).encode() in result.stderr
    assert path.read_text() == first_line + other_lines
    with run_gateway(s3_cluster, "--credentials", path) as (endpoint, pid):
        s3 = endpoint.create_client()
        assert get_outcome(s3.list_buckets) == "OK"
        path.write_text(other_lines)
        os.kill(pid, signal.SIGHUP)
        wait_until(lambda: get_outcome(s3.list_buckets) == "InvalidAccessKeyId", "the revocation applies")


@pytest.mark.parametrize("text", ["key without-a-mode\n", "#" * (FILE_SIZE_LIMIT + 1)], ids=["malformed", "oversized"])
def test_refused_file_takes_no_key(s3_cluster, tmp_path, text):
    path = tmp_path / "s3.keys"
    path.write_text(text)
    result = s3_cluster.run("gateway-key", "--credentials", path, check=False)
    assert result.returncode != 0 and result.stdout == b"" and path.read_text() == text
