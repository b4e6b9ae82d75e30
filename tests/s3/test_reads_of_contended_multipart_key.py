"""Reads that need the manifest of a key that completions keep replacing."""

import random
import re
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from s3.endpoint import Endpoint, start_upload
from s3.test_overlapping_requests import repeat_in_background

TARGET = "/clips/live"
COMPLETION = (b"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part>"
              b"</CompleteMultipartUpload>")
PART_ETAG = b"2063c1608d6e0baf80249c42e2be5804"  # Of b"value".


@pytest.mark.cores(2)
def test_completions_do_not_fail_a_read(start_cluster):
    endpoint = Endpoint.from_cluster(start_cluster(nodes=3, groups=4, s3=True, network_delay_ms=20))

    def replace_object():
        time.sleep(random.uniform(0, 0.3))  # Completions in phase would leave gaps.
        result = endpoint.send_signed("POST", f"{TARGET}?uploads=", {})[1].decode()
        upload_id = re.search("<UploadId>(.*)</UploadId>", result)[1]
        endpoint.send_signed("PUT", f"{TARGET}?partNumber=1&uploadId={upload_id}", {}, b"value")
        return endpoint.send_signed("POST", f"{TARGET}?uploadId={upload_id}", {}, COMPLETION % PART_ETAG)[0]

    def get_statuses(request):
        return {endpoint.send_signed(*request)[0] for _ in range(10)}

    assert endpoint.send_signed("PUT", "/clips", {})[0] == 200
    assert replace_object() == 200
    copy_id = start_upload(endpoint.create_client(), "clips", "copy", [])[0]["UploadId"]
    requests = [
        ("GET", TARGET, {"Range": "bytes=1-3"}),
        ("HEAD", f"{TARGET}?partNumber=1", {}),
        ("GET", f"{TARGET}?attributes=", {"x-amz-object-attributes": "ObjectSize"}),
        ("PUT", f"/clips/copy?partNumber=1&uploadId={copy_id}",
         {"x-amz-copy-source": TARGET, "x-amz-copy-source-range": "bytes=1-3"}),
    ]
    with repeat_in_background(replace_object, 100), ThreadPoolExecutor(len(requests)) as executor:
        assert list(executor.map(get_statuses, requests)) == [{206}, {206}, {200}, {200}]
