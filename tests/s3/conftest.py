import os
import uuid

import pytest

from s3.endpoint import Endpoint

os.environ.update(AWS_EC2_METADATA_DISABLED="true", AWS_CONFIG_FILE=os.devnull, AWS_SHARED_CREDENTIALS_FILE=os.devnull)


@pytest.fixture(scope="module")
def s3_cluster(start_module_cluster):
    return start_module_cluster(s3=True)


@pytest.fixture(scope="module")
def endpoint(s3_cluster):
    return Endpoint.from_cluster(s3_cluster)


@pytest.fixture(scope="module")
def s3(endpoint):
    return endpoint.create_client()


@pytest.fixture
def bucket(s3):
    name = f"test-{uuid.uuid4().hex}"
    s3.create_bucket(Bucket=name)
    return name
