"""Kills a gateway during a multipart upload, and continues the upload through another one."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from botocore.exceptions import BotoCoreError

from s3.endpoint import MIB, format_header, generate_bytes, run_gateway

PARTS = [generate_bytes(5 * MIB, 1), generate_bytes(5 * MIB, 2), generate_bytes(1000, 3)]
OLD_DATA = b"the previous version"


@pytest.fixture
def upload(s3, bucket):
    """The arguments that name a new multipart upload of a key that already has an object."""
    s3.put_object(Bucket=bucket, Key="clip", Body=OLD_DATA)
    upload_id = s3.create_multipart_upload(Bucket=bucket, Key="clip")["UploadId"]
    return {"Bucket": bucket, "Key": "clip", "UploadId": upload_id}


def upload_part(client, upload, number):
    response = client.upload_part(**upload, PartNumber=number, Body=PARTS[number - 1])
    return {"PartNumber": number, "ETag": response["ETag"]}


def read_object(client, upload):
    return client.get_object(Bucket=upload["Bucket"], Key=upload["Key"])["Body"].read()


def test_kill_in_the_middle_of_a_part(s3_cluster, s3, upload):
    with run_gateway(s3_cluster, exit_code=-signal.SIGKILL) as (other, pid), other.connect() as connection:
        parts = [upload_part(other.create_client(), upload, 1)]
        target = f"/{upload['Bucket']}/clip?partNumber=2&uploadId={upload['UploadId']}"
        headers, _ = other.sign_request("PUT", target, {"Content-Length": str(len(PARTS[1])), "Expect": "100-continue"})
        connection.sendall(format_header("PUT", target, headers))
        assert connection.recv(100) == b"HTTP/1.1 100 Continue\r\n\r\n"
        connection.sendall(PARTS[1][:-1])
        os.kill(pid, signal.SIGKILL)

    assert [part["ETag"] for part in s3.list_parts(**upload)["Parts"]] == [parts[0]["ETag"]]
    assert read_object(s3, upload) == OLD_DATA
    parts += [upload_part(s3, upload, number) for number in (2, 3)]
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    assert read_object(s3, upload) == b"".join(PARTS)


@pytest.mark.parametrize("delay_ms", [0, 2, 4, 8, 16])
def test_kill_during_the_completion(s3_cluster, s3, upload, delay_ms):
    completion = {**upload, "MultipartUpload": {"Parts": [upload_part(s3, upload, number) for number in (1, 2, 3)]}}
    with run_gateway(s3_cluster, exit_code=-signal.SIGKILL) as (other, pid), ThreadPoolExecutor(1) as executor:
        client = other.create_client()
        client.list_parts(**upload)
        result = executor.submit(client.complete_multipart_upload, **completion)
        time.sleep(delay_ms / 1000)
        os.kill(pid, signal.SIGKILL)

    assert result.exception() is None or isinstance(result.exception(), BotoCoreError)
    allowed = [b"".join(PARTS), OLD_DATA] if result.exception() else [b"".join(PARTS)]
    assert read_object(s3, upload) in allowed
    s3.complete_multipart_upload(**completion)
    assert read_object(s3, upload) == b"".join(PARTS)
    assert "Uploads" not in s3.list_multipart_uploads(Bucket=upload["Bucket"])
