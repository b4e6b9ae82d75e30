"""A client that uploads the parts of an open upload again, in parallel."""

import collections
from concurrent.futures import ThreadPoolExecutor

from cluster.known_issues import assert_promise
from s3.endpoint import run_gateway, start_upload

PART_COUNT = 256


def test_replacements_of_different_parts_do_not_time_each_other_out(start_cluster):
    cluster = start_cluster(nodes=3, s3=True, sync_delay_ms=100)
    with run_gateway(cluster, "--request-timeout-s=20") as (endpoint, _), ThreadPoolExecutor(PART_COUNT) as pool:
        s3 = endpoint.create_client()
        s3.create_bucket(Bucket="clips")
        upload_id = start_upload(s3, "clips", "clip", [])[0]["UploadId"]
        targets = [f"/clips/clip?partNumber={index + 1}&uploadId={upload_id}" for index in range(PART_COUNT)]

        def upload_parts():
            return collections.Counter(pool.map(lambda path: endpoint.send_signed("PUT", path, {}, b"x")[0], targets))

        assert set(upload_parts()) == {200}
        statuses = upload_parts()
        assert_promise(set(statuses) == {200}, statuses)
