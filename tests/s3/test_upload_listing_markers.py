"""ListMultipartUploads with a `key-marker` that is a prefix of other keys."""

from urllib.parse import quote, unquote

from cluster.known_issues import assert_promise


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


def test_uploads_of_keys_with_zero_bytes_are_listed_in_order(endpoint, s3, bucket):
    keys = sorted("clip" + suffix for suffix in ("", "", "\0", "\0" * 1020, "\0/a", "\0/b", "\0\x7f", "\0\xe9", "\1"))
    for key in keys:
        assert endpoint.send_signed("POST", f"/{bucket}/{quote(key)}?uploads", {})[0] == 200

    def list_keys(**parameters):
        page = s3.list_multipart_uploads(Bucket=bucket, EncodingType="url", MaxUploads=1, **parameters)
        entries = page.get("Uploads", []) + page.get("CommonPrefixes", [])
        names = [unquote(entry.get("Key") or entry["Prefix"]) for entry in entries]
        if not page["IsTruncated"]:
            return names
        parameters.update(KeyMarker=unquote(page["NextKeyMarker"]), UploadIdMarker=page["NextUploadIdMarker"])
        return names + list_keys(**parameters)

    assert list_keys() == keys
    for marker in keys:
        assert list_keys(KeyMarker=marker) == [key for key in keys if key > marker]
        assert list_keys(Prefix=marker) == [key for key in keys if key.startswith(marker)]
    assert list_keys(Delimiter="/") == keys[:4] + ["clip\0/"] + keys[6:]
    assert list_keys(Delimiter="\0") == ["clip", "clip", "clip\0", "clip\1"]
