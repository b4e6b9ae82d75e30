"""ListMultipartUploads does not return the common prefix of an upload that has ended."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

from cluster.known_issues import assert_promise
from s3.endpoint import Endpoint, run_gateway, start_upload


def test_completed_upload_has_no_common_prefix(start_cluster):
    cluster = start_cluster(nodes=3, groups=1, s3=True)
    s3 = Endpoint.from_cluster(cluster).create_client()
    s3.create_bucket(Bucket="clips")
    s3.put_object(Bucket="clips", Key="2027/clip", Body=b"old")
    upload, completion = start_upload(s3, "clips", "2027/clip", [b"part"])
    with run_gateway(cluster, exit_code=-signal.SIGKILL) as (endpoint, pid), ThreadPoolExecutor(1) as pool:
        other = endpoint.create_client()
        other.list_parts(**upload)
        with cluster.suspend_next_write(0) as wait_for_append:
            pool.submit(other.complete_multipart_upload, **completion)
            wait_for_append()
            os.kill(pid, signal.SIGKILL)
    s3.complete_multipart_upload(**completion)
    assert "Uploads" not in s3.list_multipart_uploads(Bucket="clips")
    prefixes = s3.list_multipart_uploads(Bucket="clips", Delimiter="/").get("CommonPrefixes")
    assert_promise(not prefixes, f"the bucket has no upload, but the listing has {prefixes}")
