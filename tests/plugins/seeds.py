"""Derives the placement of each test's clusters from the test's name and KASKADE_TEST_SEED (default 1)."""

import os
import zlib

import pytest

TEST_SEED = int(os.environ.get("KASKADE_TEST_SEED", 1))


def compute_placement_seed(node: pytest.Item | pytest.Module) -> int:
    return zlib.crc32(f"{TEST_SEED} {node.path.name} {node.name}".encode())


@pytest.fixture(scope="module", autouse=True)
def seed_module_placement(request):
    """Seeds the clusters that the tests of a file share, so that they do not depend on which test comes first."""
    with pytest.MonkeyPatch.context() as environment:
        environment.setenv("KASKADE_PLACEMENT_SEED", str(compute_placement_seed(request.node)))
        yield


@pytest.fixture(autouse=True)
def seed_placement(request):
    with pytest.MonkeyPatch.context() as environment:
        environment.setenv("KASKADE_PLACEMENT_SEED", str(compute_placement_seed(request.node)))
        yield
