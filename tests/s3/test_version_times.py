"""Clients such as rclone order the versions and the delete markers of a key by their times."""

import time

from s3.test_versioning import enable_versioning


def test_versions_and_markers_of_one_second_have_increasing_times(endpoint, bucket):
    s3 = endpoint.create_client()
    name = {"Bucket": bucket, "Key": "index"}
    enable_versioning(s3, bucket)
    s3.put_object(**name, Body=b"first")
    time.sleep(1)  # The first time of a primary may lead its clock by that much.
    version_ids = []
    for method in (s3.delete_object, s3.put_object) * 3:
        version_ids.append(method(**name)["VersionId"])
        time.sleep(0.002)
    listing = s3.list_object_versions(Bucket=bucket)
    time_by_id = {entry["VersionId"]: entry["LastModified"] for entry in listing["Versions"] + listing["DeleteMarkers"]}
    times = [time_by_id[version_id] for version_id in version_ids]
    assert times == sorted(set(times))
    assert times[-1].replace(microsecond=0) == s3.head_object(**name)["LastModified"]

    listed_time = times[-1].isoformat(timespec="milliseconds").replace("+00:00", "Z")
    s3.meta.events.register(
        "before-sign.s3.DeleteObject",
        lambda request, **_: request.headers.add_header("x-amz-if-match-last-modified-time", listed_time),
    )
    assert s3.delete_object(**name)["DeleteMarker"]
