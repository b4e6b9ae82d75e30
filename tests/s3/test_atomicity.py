"""Requests that read an object before they write it."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from botocore.exceptions import ClientError

from s3.endpoint import MIB, expect_error


@pytest.mark.parametrize("size", [MIB // 2, 8 * MIB])
def test_copy_onto_itself_undoes_no_put_or_delete(s3, bucket, size):
    target = {"Bucket": bucket, "Key": "clip"}
    copy = {**target, "CopySource": f"{bucket}/clip", "MetadataDirective": "REPLACE", "ContentType": "video/mp4"}
    with ThreadPoolExecutor(4) as executor:
        for deletes in (False, True) * 3:
            s3.put_object(**target, Body=bytes(size))
            copies = [executor.submit(s3.copy_object, **copy) for _ in range(8)]
            copies[0].result()
            if deletes:
                s3.delete_object(**target)
            else:
                s3.put_object(**target, Body=b"newer")
            errors = [result.exception() for result in copies if result.exception()]
            assert all(deletes and isinstance(error, ClientError) for error in errors)
            assert {error.response["Error"]["Code"] for error in errors} <= {"NoSuchKey"}
            if deletes:
                with expect_error("NoSuchKey"):
                    s3.get_object(**target)
            else:
                assert s3.get_object(**target)["Body"].read() == b"newer"


@pytest.mark.parametrize(
    "headers, expected_status",
    [({"If-Match": "*"}, 404), ({"If-Match": '"0123"'}, 404), ({"x-amz-if-match-size": "1"}, 204), ({}, 204)],
)
def test_conditional_delete_of_an_absent_key(endpoint, bucket, headers, expected_status):
    assert endpoint.send_signed("DELETE", f"/{bucket}/absent", headers)[0] == expected_status
