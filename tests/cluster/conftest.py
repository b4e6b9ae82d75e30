import pytest

from cluster.deployment import Deployment


@pytest.fixture
def deployment():
    with Deployment() as new_deployment:
        new_deployment.start_new_cluster(group_count=24)
        yield new_deployment
