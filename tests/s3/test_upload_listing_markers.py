"""ListMultipartUploads with a `key-marker` that is a prefix of other keys."""

from urllib.parse import unquote

from cluster.known_issues import assert_promise, mark_known_issue


@mark_known_issue("key-marker=K skips the uploads of keys that start with K and a zero byte", is_certain=False)
def test_key_marker_keeps_keys_that_extend_it_with_a_zero_byte(endpoint, s3, bucket):
    for key in ("clip", "clip%00a", "clip-b"):
        status, body = endpoint.send_signed("POST", f"/{bucket}/{key}?uploads", {})
        assert status == 200, body

    def list_keys(**parameters):
        uploads = s3.list_multipart_uploads(Bucket=bucket, EncodingType="url", **parameters).get("Uploads", [])
        return {unquote(upload["Key"]) for upload in uploads}

    assert list_keys() == {"clip", "clip\0a", "clip-b"}
    keys = list_keys(KeyMarker="clip")
    assert_promise(keys == {"clip\0a", "clip-b"}, keys)
