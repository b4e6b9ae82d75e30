"""For tests of this build together with the release whose `kaskade` program KASKADE_RELEASED_BINARY names."""

import os
from pathlib import Path

import pytest

from cluster import harness

RELEASED_COMMIT = "34df209"
BINARIES = {"new": harness.BINARY, "old": Path(os.environ.get("KASKADE_RELEASED_BINARY", ""))}

requires_release = pytest.mark.skipif(
    "KASKADE_RELEASED_BINARY" not in os.environ, reason="KASKADE_RELEASED_BINARY is not set"
)


def upgrade_monitors(cluster, select_release):
    select_release("new")
    for monitor in range(3):
        for action in ("stop", "restart"):
            cluster.apply_fault(action, f"monitor:{monitor}")
        cluster.wait_until_clean()
