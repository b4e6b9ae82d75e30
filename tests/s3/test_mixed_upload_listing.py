"""Gateways of KASKADE_RELEASED_BINARY and of this build list each other's uploads of keys with a zero byte."""

from urllib.parse import unquote

from cluster.known_issues import assert_promise
from cluster.releases import requires_release
from promises.markers import requires_rounds
from s3.endpoint import Endpoint, run_gateway

pytestmark = [requires_release, requires_rounds]


def test_both_releases_find_all_uploads_by_a_prefix_with_a_zero_byte(select_release, start_cluster):
    cluster = start_cluster(nodes=3, s3=True)
    old = Endpoint.from_cluster(cluster)
    old.create_client().create_bucket(Bucket="clips")
    select_release("new")
    with run_gateway(cluster) as (new, _):
        for endpoint, key in ((new, "clip%00z1"), (old, "clip%00z2")):
            assert endpoint.send_signed("POST", f"/clips/{key}?uploads", {})[0] == 200
        for endpoint in (new, old):
            page = endpoint.create_client().list_multipart_uploads(Bucket="clips", Prefix="clip\0z", EncodingType="url")
            keys = [unquote(upload["Key"]) for upload in page.get("Uploads", [])]
            assert_promise(keys == ["clip\0z1", "clip\0z2"], keys)
