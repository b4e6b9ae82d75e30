"""A download that resumes with If-Range never continues in another version."""

from email.utils import format_datetime
from datetime import timezone

from cluster.harness import wait_until


def test_if_range_does_not_match_a_replacement_of_the_same_second(endpoint, s3, bucket):
    versions = []

    def replace_within_one_second():
        for body in (b"first", b"newer"):
            s3.put_object(Bucket=bucket, Key="clip", Body=body)
            versions.append(s3.head_object(Bucket=bucket, Key="clip"))
        return versions[-2]["LastModified"] == versions[-1]["LastModified"]

    def resume_download(validator):
        return endpoint.send_signed("GET", f"/{bucket}/clip", {"Range": "bytes=2-", "If-Range": validator})

    wait_until(replace_within_one_second, "two versions with one date")
    first, newer = versions[-2:]
    assert resume_download(format_datetime(first["LastModified"].astimezone(timezone.utc), True)) == (200, b"newer")
    assert resume_download(first["ETag"]) == (200, b"newer")
    assert resume_download(newer["ETag"]) == (206, b"wer")
