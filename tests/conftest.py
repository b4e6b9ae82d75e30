"""Fixtures for the tests that drive real clusters. Tests may run in parallel: each cluster has its own address."""

import contextlib

import pytest

from cluster import harness
from cluster.harness import Cluster
from cluster.namespaces import Network, enter_network_namespace
from cluster.releases import BINARIES

pytest_plugins = ["plugins.seeds", "plugins.failures", "plugins.scheduling"]


def create_cluster_factory():
    with contextlib.ExitStack() as stack:

        def start(**options):
            new_cluster = stack.enter_context(Cluster())
            new_cluster.start(**{"nodes": 6, "racks": 3, "groups": 24, **options})
            return new_cluster

        yield start


@pytest.fixture
def start_cluster():
    """Yields a function that starts a cluster with the given options of `cluster start`, such as nodes=4, s3=True."""
    yield from create_cluster_factory()


@pytest.fixture(scope="module")
def start_module_cluster():
    """Like start_cluster, for clusters that the tests of one file share."""
    yield from create_cluster_factory()


@pytest.fixture
def cluster(start_cluster):
    """A running cluster of 6 nodes, 3 racks and 24 groups."""
    return start_cluster()


@pytest.fixture
def unstarted_cluster():
    """An empty directory for a cluster, cleaned up like that of a running one."""
    with Cluster() as new_cluster:
        yield new_cluster


@pytest.fixture
def network():
    """Runs the test in a network namespace of its own. It must precede the fixtures that start processes."""
    with enter_network_namespace():
        yield Network()


@pytest.fixture
def select_release(monkeypatch):
    """Returns a function that selects the programs of later commands and starts. The old release comes first."""
    monkeypatch.setattr(harness, "BINARY", BINARIES["old"])
    return lambda release: monkeypatch.setattr(harness, "BINARY", BINARIES[release])
