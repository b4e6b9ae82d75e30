"""For tests of this build together with the release whose `kaskade` program KASKADE_RELEASED_BINARY names."""

import os
from pathlib import Path

import pytest

from cluster import harness

BINARIES = {"new": harness.BINARY, "old": Path(os.environ.get("KASKADE_RELEASED_BINARY", ""))}

requires_release = pytest.mark.skipif(
    "KASKADE_RELEASED_BINARY" not in os.environ, reason="KASKADE_RELEASED_BINARY is not set"
)
