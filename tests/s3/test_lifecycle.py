"""Lifecycle rules on a running cluster, with a second gateway whose days last a second."""

import pytest

from cluster.harness import run_kaskade, wait_until
from s3.endpoint import Endpoint, expect_error, find_free_port, generate_bytes, run_gateway, start_upload

SHORT_DAYS = ("--lifecycle-day-s=1", "--sweep-interval-s=1", "--reader-grace-period-s=1")


def make_rule(name, condition, **actions):
    return {"ID": name, "Status": "Enabled", "Filter": condition, **actions}


def list_keys(s3, bucket):
    return [item["Key"] for item in s3.list_objects_v2(Bucket=bucket).get("Contents", [])]


def test_configuration_is_stored_and_an_unsupported_one_changes_nothing(s3, bucket):
    with expect_error("NoSuchLifecycleConfiguration"):
        s3.get_bucket_lifecycle_configuration(Bucket=bucket)
    rules = [
        make_rule("logs", {"Prefix": "logs/<&>"}, Expiration={"Days": 30}),
        make_rule("uploads", {}, AbortIncompleteMultipartUpload={"DaysAfterInitiation": 2}),
    ]
    s3.put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration={"Rules": rules})
    tagged = make_rule("tagged", {"Tag": {"Key": "kind", "Value": "temporary"}}, Expiration={"Days": 1})
    with expect_error("NotImplemented"):
        s3.put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration={"Rules": [*rules, tagged]})
    assert s3.get_bucket_lifecycle_configuration(Bucket=bucket)["Rules"] == rules
    s3.delete_bucket_lifecycle(Bucket=bucket)
    with expect_error("NoSuchLifecycleConfiguration"):
        s3.get_bucket_lifecycle_configuration(Bucket=bucket)


@pytest.mark.cores(2)
def test_rules_expire_only_their_objects_and_uploads_and_free_the_parts(start_cluster):
    cluster = start_cluster(nodes=3, groups=6, s3=True)
    s3 = Endpoint.from_cluster(cluster).create_client()
    for bucket in ("clips", "other"):
        s3.create_bucket(Bucket=bucket)
    kept_keys = ["disabled/a", "large/small", "later/a", "tmp"]
    for key in [*kept_keys, "tmp/a", "tmp/b"]:
        for bucket in ("clips", "other"):
            s3.put_object(Bucket=bucket, Key=key, Body=b"1")
    s3.complete_multipart_upload(**start_upload(s3, "clips", "large/multipart", [generate_bytes(2000)])[1])
    for key in ("tmp/upload", "upload"):
        start_upload(s3, "clips", key, [b"part"])
    rules = [
        make_rule(
            "tmp", {"Prefix": "tmp/"}, Expiration={"Days": 2}, AbortIncompleteMultipartUpload={"DaysAfterInitiation": 2}
        ),
        make_rule("large", {"And": {"Prefix": "large/", "ObjectSizeGreaterThan": 1000}}, Expiration={"Days": 1}),
        make_rule("later", {"Prefix": "later/"}, Expiration={"Days": 10_000}),
        {**make_rule("disabled", {"Prefix": "disabled/"}, Expiration={"Days": 1}), "Status": "Disabled"},
    ]
    s3.put_bucket_lifecycle_configuration(Bucket="clips", LifecycleConfiguration={"Rules": rules})

    with run_gateway(cluster, *SHORT_DAYS):
        wait_until(lambda: len(list_keys(s3, "clips")) <= len(kept_keys), "the expiry")
        wait_until(lambda: len(cluster.run("ls", ".s3/n/").stdout.split()) <= 1, "the collection of the parts")
    assert list_keys(s3, "clips") == kept_keys
    assert len(list_keys(s3, "other")) == len(kept_keys) + 2
    assert [upload["Key"] for upload in s3.list_multipart_uploads(Bucket="clips")["Uploads"]] == ["upload"]


def test_short_days_are_refused_outside_a_test_cluster(s3_cluster):
    path = s3_cluster.config_path.with_name("production.toml")
    path.write_text(s3_cluster.config_path.read_text().split("[injection]")[0])
    address = f"{s3_cluster.get_host()}:{find_free_port(s3_cluster)}"
    result = run_kaskade("-c", path, "gateway", "--listen", address, *SHORT_DAYS, check=False)
    assert result.returncode != 0 and b"[injection]" in result.stderr
