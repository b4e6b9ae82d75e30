import pytest

from cluster.deployment import Deployment


@pytest.fixture
def deployment():
    with Deployment() as new_deployment:
        new_deployment.create(group_count=24)
        new_deployment.start_etcd()
        new_deployment.start_servers()
        new_deployment.wait_until_clean()
        yield new_deployment
