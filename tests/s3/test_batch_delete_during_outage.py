"""DeleteObjects while the groups of some of its keys are unavailable."""

import pytest

from cluster.known_issues import assert_promise
from s3.endpoint import run_gateway
from s3.measure_outage import BUCKET, start_outage


def delete_keys(cluster, keys):
    """Returns the keys that one DeleteObjects request reports as deleted."""
    with run_gateway(cluster, "--request-timeout-s=10") as (endpoint, _):
        objects = [{"Key": key} for key in keys]
        result = endpoint.create_client().delete_objects(Bucket=BUCKET, Delete={"Objects": objects})
    return {entry["Key"] for entry in result.get("Deleted", [])}


@pytest.mark.cores(3)
def test_batch_deletes_the_keys_of_available_groups(start_cluster):
    cluster = start_cluster(nodes=6, groups=24, s3=True)
    outage = start_outage(cluster, 1000)
    available_keys = [key for key in outage.keys if key not in outage.unavailable_keys]
    assert len(outage.unavailable_keys) > 40 and len(available_keys) > 200
    # Control: a few keys of unavailable groups block no others.
    assert delete_keys(cluster, [*outage.unavailable_keys][:8] + available_keys[:100]) == set(available_keys[:100])
    failed_keys = set(available_keys) - delete_keys(cluster, outage.keys)
    assert_promise(not failed_keys, f"{len(failed_keys)} of {len(available_keys)} keys of available groups remain")
