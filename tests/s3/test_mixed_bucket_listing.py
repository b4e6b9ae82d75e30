"""ListBuckets on a gateway of this build, after a gateway of KASKADE_RELEASED_BINARY has created a bucket."""

from botocore.exceptions import ClientError

from cluster.harness import wait_until
from cluster.known_issues import assert_promise, mark_known_issue
from cluster.releases import requires_release
from promises.faults import apply_faults
from s3.endpoint import Endpoint, run_gateway

pytestmark = requires_release


@mark_known_issue("a gateway of the previous release does not add its buckets to the index", is_certain=False)
def test_list_buckets_omits_no_bucket_while_a_group_is_unavailable(select_release, start_cluster):
    cluster = start_cluster(nodes=9, groups=48, s3=True)
    old = Endpoint.from_cluster(cluster).create_client()
    old.create_bucket(Bucket="first")
    select_release("new")
    with run_gateway(cluster, "--request-timeout-s=5") as (endpoint, _):
        new = endpoint.create_client()
        wait_until(lambda: len(cluster.run("ls", ".s3/c/first/").stdout.split()) == 8, "the first sweep")
        old.create_bucket(Bucket="second")
        stopped_nodes = cluster.run_json("locate", "unrelated")["voters"][:2]
        apply_faults(cluster, "kill", *stopped_nodes)
        try:
            names = [bucket["Name"] for bucket in new.list_buckets()["Buckets"]]
        except ClientError as error:
            assert error.response["ResponseMetadata"]["HTTPStatusCode"] == 503
            names = None
        apply_faults(cluster, "restart", *stopped_nodes)
    assert_promise(names in (None, ["first", "second"]), f"ListBuckets succeeded with {names}")
