"""What operators use: the readiness endpoint, the access log and `locate`."""

import json
import os
import signal
from datetime import datetime, timezone
from urllib.parse import urlsplit

import pytest

from cluster.harness import wait_until
from s3.endpoint import Endpoint, add_key, get_outcome, run_gateway


def read_lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def test_readiness_follows_the_cluster(start_cluster):
    cluster = start_cluster(nodes=3, s3=True)
    endpoint = Endpoint.from_cluster(cluster)

    def wait_for_status(expected):
        wait_until(lambda: endpoint.send_request("GET", "/_ready", {})[0] == expected, f"status {expected}")

    wait_for_status(200)
    for node in (0, 1):
        cluster.apply_fault("pause", f"node:{node}")
    wait_for_status(503)
    cluster.apply_fault("resume", "node:1")
    wait_for_status(200)


def test_readiness_takes_any_host_but_hides_no_object(s3_cluster, s3, bucket):
    s3.put_object(Bucket=bucket, Key="_ready", Body=b"data")
    with run_gateway(s3_cluster, "--domain=s3.test") as (gateway, _):
        for host in ("s3.test", "balancer.example.com"):
            assert gateway.send_request("GET", "/_ready?probe=1", {"Host": host}) == (200, b"ready\n")
        assert gateway.send_request("HEAD", "/_ready", {}) == (200, b"")
        assert gateway.send_signed("GET", "/_ready", {"Host": f"{bucket}.s3.test"}) == (200, b"data")
        assert gateway.send_request("GET", "/_ready", {"Host": f"{bucket}.s3.test"})[0] == 403


def test_access_log_says_who_did_what(s3_cluster, bucket, tmp_path):
    path, key = tmp_path / "access.log", 'team/"é\n\\'
    access_key, secret = add_key(s3_cluster, "--bucket", f"{bucket}/team/")
    start_time = datetime.now(timezone.utc)
    with run_gateway(s3_cluster, "--access-log", path) as (gateway, _):
        client = Endpoint(gateway.url, access_key, secret).create_client()
        request_id = client.put_object(Bucket=bucket, Key=key, Body=b"data")["ResponseMetadata"]["RequestId"]
        url = urlsplit(client.generate_presigned_url("get_object", {"Bucket": bucket, "Key": key}))
        gateway.send_request("GET", f"{url.path}?{url.query}", {"X-Forwarded-For": "\xff"})
        get_outcome(client.delete_object, Bucket=bucket, Key="secret")
        client.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": key}, {"Key": "secret"}], "Quiet": True})
        get_outcome(client.get_bucket_website, Bucket=bucket)
        get_outcome(Endpoint(gateway.url, access_key, "wrong").create_client().head_bucket, Bucket=bucket)
        gateway.send_request("GET", "/_ready", {})
    lines = read_lines(path)
    assert [tuple(map(line.get, ["key_id", "operation", "object", "status", "error"])) for line in lines] == [
        (access_key, "PutObject", key, 200, None),
        (access_key, "GetObject", key, 200, None),
        (access_key, "DeleteObject", "secret", 403, "AccessDenied"),
        (access_key, "DeleteObjects", None, 200, None),
        (access_key, "GetBucketWebsite", None, 501, "NotImplemented"),
        (None, "HeadBucket", None, 403, "SignatureDoesNotMatch"),
    ]
    assert (lines[0]["request_id"], lines[1]["response_bytes"], lines[3]["objects"]) == (request_id, 4, [key])
    for line in lines:
        assert line["bucket"] == bucket and line["client"].startswith("127.")
        assert start_time <= datetime.fromisoformat(line["time"]) <= datetime.now(timezone.utc)
    assert url.query[-64:] not in path.read_text()


def test_sighup_reopens_the_access_log(s3_cluster, bucket, tmp_path):
    path = tmp_path / "access.log"
    with run_gateway(s3_cluster, "--access-log", path) as (gateway, pid):
        gateway.send_signed("HEAD", f"/{bucket}", {})
        wait_until(path.read_text, "the first line")
        rotated_path = path.rename(tmp_path / "access.log.1")
        os.kill(pid, signal.SIGHUP)
        wait_until(path.exists, "the new file")
        gateway.send_signed("GET", f"/{bucket}", {})
    assert [line["operation"] for line in read_lines(rotated_path) + read_lines(path)] == ["HeadBucket", "ListObjects"]


def test_stalled_access_log_drops_and_counts_lines(s3_cluster, tmp_path):
    path, request_count = tmp_path / "fifo", 1500
    os.mkfifo(path)
    with open(os.open(path, os.O_RDWR)) as reader, run_gateway(s3_cluster, "--access-log", path) as (gateway, _):
        for _ in range(request_count):
            assert gateway.send_request("GET", "/", {"X-Forwarded-For": "a" * 15_000})[0] == 403
        written_count = dropped_count = 0
        while written_count + dropped_count < request_count:
            line = json.loads(reader.readline())
            written_count += "status" in line
            dropped_count += line.get("dropped_lines", 0)
    assert written_count + dropped_count == request_count and dropped_count > 0


def test_locate_names_the_group_that_holds_an_s3_object(s3_cluster, s3, bucket):
    s3.put_object(Bucket=bucket, Key="a/b c", Body=b"data")
    location = s3_cluster.run_json("locate", f"s3://{bucket}/a/b c")
    assert s3_cluster.get_object(location["key"]) == b"data"
    assert location["group"] == s3_cluster.run_json("locate", location["key"])["group"]


@pytest.mark.parametrize("url, message", [("s3://absent/a", b"does not exist"), ("s3://clips", b"s3://BUCKET/KEY")])
def test_locate_refuses_a_url_that_names_no_object(s3_cluster, url, message):
    result = s3_cluster.run("locate", url, check=False)
    assert result.returncode != 0 and message in result.stderr
