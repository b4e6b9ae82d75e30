"""For tests of this build together with a release.

KASKADE_RELEASED_BINARY names the `kaskade` program of 0.2.0, and KASKADE_RELEASED_BINARY_030 that of 0.3.0.
"""

import os
from pathlib import Path

import pytest

from cluster import harness

RELEASED_COMMIT = "34df209"
BINARIES = {
    "new": harness.BINARY,
    "old": Path(os.environ.get("KASKADE_RELEASED_BINARY", "")),
    "0.3.0": Path(os.environ.get("KASKADE_RELEASED_BINARY_030", "")),
}

requires_release = pytest.mark.skipif(
    "KASKADE_RELEASED_BINARY" not in os.environ, reason="KASKADE_RELEASED_BINARY is not set"
)
requires_release_030 = pytest.mark.skipif(
    "KASKADE_RELEASED_BINARY_030" not in os.environ, reason="KASKADE_RELEASED_BINARY_030 is not set"
)


def upgrade_monitors(cluster, select_release):
    select_release("new")
    for monitor in range(3):
        for action in ("stop", "restart"):
            cluster.apply_fault(action, f"monitor:{monitor}")
        cluster.wait_until_clean()
