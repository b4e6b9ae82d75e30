"""A completion beside continuous conditional puts, with a round trip of 240 ms."""

import hashlib

from cluster.known_issues import assert_promise
from s3.endpoint import Endpoint, run_gateway, start_upload
from s3.test_overlapping_requests import repeat_in_background

TARGET = "/clips/clip"
CONDITION = {"If-Match": f'"{hashlib.md5(b"put").hexdigest()}"'}


def test_conditional_puts_do_not_starve_a_completion(start_cluster):
    cluster = start_cluster(nodes=3, groups=4, s3=True, sync_delay_ms=5, network_delay_ms=120)
    writer = Endpoint.from_cluster(cluster)
    assert writer.send_signed("PUT", "/clips", {})[0] == 200
    assert writer.send_signed("PUT", TARGET, {}, b"put")[0] == 200
    completion = start_upload(writer.create_client(), "clips", "clip", [b"part"])[1]
    part = f"<Part><PartNumber>1</PartNumber><ETag>{completion['MultipartUpload']['Parts'][0]['ETag']}</ETag></Part>"
    document = f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>".encode()
    target = f"{TARGET}?uploadId={completion['UploadId']}"

    def put_object():
        assert writer.send_signed("PUT", TARGET, CONDITION, b"put")[0] in (200, 412)

    with run_gateway(cluster, "--request-timeout-s=22") as (endpoint, _), repeat_in_background(put_object, 3):
        status, body = endpoint.send_signed("POST", target, {}, document)
    assert status in (200, 500, 503), body
    assert_promise(status == 200, body)
