"""On full disks, a new lifecycle rule is stored or refused for lack of space."""

import os

from cluster.known_issues import assert_promise, mark_known_issue, parametrize_trigger
from s3.endpoint import MIB, Endpoint, get_outcome

RULE = {"ID": "rule", "Status": "Enabled", "Filter": {"Prefix": ""}, "Expiration": {"Days": 1}}


def fill_bucket(s3, size):
    outcomes = (
        get_outcome(s3.put_object, Bucket="logs", Key=f"{size}-{index}", Body=os.urandom(size))
        for index in range(10_000)
    )
    assert next(outcome for outcome in outcomes if outcome != "OK") == "InsufficientStorage"


@parametrize_trigger(mark_known_issue("each failed write of a bucket's document gives InternalError"))
def test_rule_that_would_free_space_gives_no_internal_error(start_cluster, has_trigger):
    s3 = Endpoint.from_cluster(start_cluster(nodes=3, groups=4, capacity_bytes=100 * MIB, s3=True)).create_client()
    s3.create_bucket(Bucket="logs")
    for size in (MIB, 100) if has_trigger else ():
        fill_bucket(s3, size)
    outcome = get_outcome(
        s3.put_bucket_lifecycle_configuration, Bucket="logs", LifecycleConfiguration={"Rules": [RULE]}
    )
    assert_promise(outcome in ("OK", "InsufficientStorage"), outcome)
