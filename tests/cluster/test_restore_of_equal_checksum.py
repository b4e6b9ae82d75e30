"""Rule Q: an equal size and checksum do not make a quarantined put current."""

import struct

import pytest

from cluster.status_codes import CONDITION_FAILED, OK
from s3.recovery import lose_writes, return_disk, run_restore


def make_page(text):
    """Every value that ends with its own CRC32C has the same CRC32C."""
    content, checksum = text.ljust(4092), 0xFFFFFFFF
    for byte in content:
        checksum ^= byte
        for _ in range(8):
            checksum = (checksum >> 1) ^ (0x82F63B78 if checksum & 1 else 0)
    return content + struct.pack("<I", checksum ^ 0xFFFFFFFF)


@pytest.mark.parametrize(
    "later_text, exit_code, outcome",
    [(None, OK, "restored"), (b"lost", OK, "current"), (b"later", CONDITION_FAILED, "conflict")],
)
def test_restore_compares_the_bytes(start_cluster, later_text, exit_code, outcome):
    cluster = start_cluster(nodes=3, groups=1)
    cluster.put_object("page", make_page(b"first"))
    with lose_writes(cluster):
        cluster.put_object("page", make_page(b"lost"))
    if later_text:
        cluster.put_object("page", make_page(later_text))
    return_disk(cluster, 2)
    code, versions = run_restore(cluster, "--all")
    assert (code, [version["outcome"] for version in versions]) == (exit_code, [outcome])
    assert cluster.get_object("page") == make_page(later_text or b"lost")
