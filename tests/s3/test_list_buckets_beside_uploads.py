"""ListBuckets does not wait for the memory of large uploads, whatever the number of buckets."""

import contextlib

from cluster.known_issues import assert_promise
from s3.endpoint import MIB, Endpoint, format_header, get_outcome, run_gateway

BUCKET_COUNT = 520  # Their listing needs more memory than a small request may reserve.
UPLOAD_COUNT = 8  # A budget of 64 MiB admits 4.


def test_many_buckets_are_listed_beside_uploads_that_wait_for_memory(start_cluster):
    cluster = start_cluster(nodes=3, groups=4, s3=True)
    for index in range(BUCKET_COUNT):
        assert Endpoint.from_cluster(cluster).send_signed("PUT", f"/clips-{index}", {})[0] == 200
    options = ("--memory-budget-mib=64", "--request-timeout-s=300", "--stall-timeout-s=300")
    with run_gateway(cluster, *options) as (endpoint, _), contextlib.ExitStack() as stack:
        headers = endpoint.sign_request("PUT", "/clips-0/clip", {"Content-Length": str(16 * MIB)})[0]
        for _ in range(UPLOAD_COUNT):
            stack.enter_context(endpoint.connect()).sendall(format_header("PUT", "/clips-0/clip", headers))
        # The uploads have reached their reservation by the end of a later request with more steps.
        assert get_outcome(endpoint.create_client().put_object, Bucket="clips-0", Key="small", Body=b"data") == "OK"
        status, body = endpoint.send_signed("GET", "/", {})
    assert_promise(status == 200 and body.count(b"<Bucket>") == BUCKET_COUNT, (status, body[:200]))
