import pytest

from cluster.deployment import Deployment


@pytest.fixture
def deployment():
    with Deployment() as new_deployment:
        new_deployment.start_new_cluster(group_count=24)
        yield new_deployment


@pytest.fixture(scope="module")
def shared(start_module_cluster):
    """One cluster for the tests of a file."""
    return start_module_cluster()
