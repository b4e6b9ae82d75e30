"""Bucket policies that allow anonymous reads."""

import time

import boto3
import botocore
from botocore.config import Config

from cluster.harness import wait_until
from s3.endpoint import REGION, Endpoint, add_key, expect_error, format_public_policy, get_outcome, run_gateway
from s3.test_access_keys import DENIED, LISTINGS, run_object_operations

REVOCATION_LIMIT_S = 5


def get_status(endpoint, bucket, key):
    return endpoint.send_request("GET", f"/{bucket}/{key}", {})[0]


def test_policy_opens_only_reads_of_its_keys(endpoint, s3, bucket):
    config = Config(signature_version=botocore.UNSIGNED, proxies={})
    anonymous = boto3.Session("unused", "unused").client("s3", REGION, endpoint_url=endpoint.url, config=config)
    for key in ("public/clip", "public", "logo", "logo2"):
        s3.put_object(Bucket=bucket, Key=key, Body=b"data")
    assert get_status(endpoint, bucket, "public/clip") == get_status(endpoint, "absent", "clip") == 403
    with expect_error("NoSuchBucketPolicy"):
        s3.get_bucket_policy(Bucket=bucket)
    policy = format_public_policy(bucket, "public/*", "logo", Principal={"AWS": ["*"]})
    s3.put_bucket_policy(Bucket=bucket, Policy=policy)
    assert s3.get_bucket_policy(Bucket=bucket)["Policy"] == policy

    expected = {"public/clip": 200, "logo": 200, "public/absent": 404, "public": 403, "logo2": 403, "absent": 403,
                "public/../logo2": 404, "logo?response-content-type=text/html": 400, "logo?acl": 403, "logo?v=2": 200}
    assert {key: get_status(endpoint, bucket, key) for key in expected} == expected
    assert anonymous.get_object(Bucket=bucket, Key="logo", Range="bytes=1-2")["Body"].read() == b"at"
    assert run_object_operations(s3, anonymous, bucket, "public/clip") == ({"OK", "AccessDenied"}, {"AccessDenied"})
    for name in [*LISTINGS, "head_bucket", "get_bucket_policy", "delete_bucket_policy", "get_bucket_cors"]:
        assert get_outcome(getattr(anonymous, name), Bucket=bucket) in DENIED
    with expect_error("SignatureDoesNotMatch"):
        Endpoint(endpoint.url, endpoint.access_key, "wrong").create_client().get_object(Bucket=bucket, Key="logo")
    s3.delete_bucket_policy(Bucket=bucket)
    assert get_status(endpoint, bucket, "logo") == 403


def test_limited_key_reads_public_objects_but_changes_no_configuration(s3_cluster, s3, bucket):
    own_bucket = f"{bucket}-own"
    s3.create_bucket(Bucket=own_bucket)
    for key in ("public", "private"):
        s3.put_object(Bucket=bucket, Key=key, Body=b"data")
    s3.put_bucket_policy(Bucket=bucket, Policy=format_public_policy(bucket, "public"))
    limited_key = add_key(s3_cluster, "--bucket", own_bucket)
    with run_gateway(s3_cluster) as (gateway, _):
        client = Endpoint(gateway.url, *limited_key).create_client()
        for key, expected in [("public", "OK"), ("private", "AccessDenied")]:
            assert get_outcome(client.get_object, Bucket=bucket, Key=key) == expected
            assert get_outcome(client.copy_object, Bucket=own_bucket, Key="a", CopySource=f"{bucket}/{key}") == expected
        rules = {"CORSRules": [{"AllowedOrigins": ["*"], "AllowedMethods": ["GET"]}]}
        assert {
            get_outcome(client.put_bucket_policy, Bucket=own_bucket, Policy=format_public_policy(own_bucket, "*")),
            get_outcome(client.put_bucket_cors, Bucket=own_bucket, CORSConfiguration=rules),
            get_outcome(client.delete_bucket_policy, Bucket=own_bucket),
            get_outcome(client.delete_bucket_cors, Bucket=own_bucket),
            get_outcome(client.get_bucket_policy, Bucket=bucket),
            get_outcome(client.get_bucket_cors, Bucket=bucket),
        } == {"AccessDenied"}


def test_policy_that_would_not_be_enforced_in_full_is_refused(endpoint, s3, bucket):
    valid = format_public_policy(bucket, "*")
    unsupported = [format_public_policy(bucket, pattern) for pattern in ("*.mp4", "a?", "${aws:username}/*")]
    unsupported += [format_public_policy(bucket, "*", **change) for change in [
        {"Effect": "Deny"}, {"Action": "s3:*"}, {"Action": ["s3:GetObject", "s3:ListBucket"]}, {"NotResource": "a"},
        {"Principal": {"AWS": "arn:aws:iam::1:root"}}, {"Principal": {"Service": "*"}},
        {"Condition": {"IpAddress": {"aws:SourceIp": "10.0.0.0/8"}}}]]
    malformed = ["{", "[]", "{}", "[" * 10_000, valid + " " * 20_480, valid + "\0", format_public_policy(bucket),
                 format_public_policy(f"{bucket}2", "*"), format_public_policy(bucket, "*", Principal={}),
                 valid.replace('"Effect"', '"Effect": "Deny", "Effect"')]
    for policies, expected in [(unsupported, "NotImplemented"), (malformed, "MalformedPolicy")]:
        for policy in policies:
            assert get_outcome(s3.put_bucket_policy, Bucket=bucket, Policy=policy) == expected, policy[:300]
    assert get_status(endpoint, bucket, "a") == 403
    s3.put_bucket_policy(Bucket=bucket, Policy="\ufeff" + valid.replace(", ", ",\r\n"))
    assert get_status(endpoint, bucket, "a") == 404


def test_revocation_reaches_another_gateway_in_time(s3_cluster, s3, bucket):
    s3.put_object(Bucket=bucket, Key="clip", Body=b"data")
    s3.put_bucket_policy(Bucket=bucket, Policy=format_public_policy(bucket, "*"))
    with run_gateway(s3_cluster) as (other, _):
        assert get_status(other, bucket, "clip") == 200
        s3.put_bucket_policy(Bucket=bucket, Policy=format_public_policy(bucket, "other/*"))
        time.sleep(REVOCATION_LIMIT_S)  # Without requests, nothing refreshes the cached policy.
        assert get_status(other, bucket, "clip") == 403


def test_recreated_bucket_is_private_at_once(s3_cluster, s3, bucket):
    s3.put_bucket_policy(Bucket=bucket, Policy=format_public_policy(bucket, "*"))
    with run_gateway(s3_cluster) as (other, _):
        assert get_status(other, bucket, "clip") == 404
        s3.delete_bucket(Bucket=bucket)
        s3.create_bucket(Bucket=bucket)
        s3.put_object(Bucket=bucket, Key="clip", Body=b"secret")
        assert get_status(other, bucket, "clip") == 403


def test_sweeper_deletes_the_policy_of_a_deleted_bucket(start_cluster):
    cluster = start_cluster(nodes=3, s3=True)
    cluster.apply_fault("stop", "gateway")
    with run_gateway(cluster, "--sweep-interval-s=1") as (gateway, _):
        s3 = gateway.create_client()
        for bucket in ("deleted", "kept"):
            s3.create_bucket(Bucket=bucket)
            s3.put_bucket_policy(Bucket=bucket, Policy=format_public_policy(bucket, "*"))
        s3.delete_bucket(Bucket="deleted")
        wait_until(lambda: not cluster.run("ls", ".s3/p/deleted/").stdout, "the sweep")
        assert get_status(gateway, "kept", "a") == 404


def test_unavailable_group_stops_only_its_own_objects(start_cluster):
    cluster = start_cluster(nodes=12, racks=3, groups=96, s3=True)
    endpoint = Endpoint.from_cluster(cluster)
    s3 = endpoint.create_client()
    s3.create_bucket(Bucket="clips")
    s3.put_bucket_policy(Bucket="clips", Policy=format_public_policy("clips", "*"))
    for index in range(20):
        s3.put_object(Bucket="clips", Key=str(index), Body=b"data")

    def get_voters(key):
        return set(cluster.run_json("locate", key)["voters"])

    wait_until(lambda: len(cluster.run("ls", ".s3/p/").stdout.split()) == 9, "all replicas of the policy")
    replica_keys = cluster.run("ls", ".s3/p/").stdout.decode().split()
    replica_voters = [get_voters(key) for key in replica_keys]
    cors_voters = [get_voters(key.replace("/policy/", "/cors/")) for key in replica_keys]
    dead_nodes = next(nodes for nodes in (set(sorted(voters)[:2]) for voters in replica_voters)
                      if all(sum(nodes <= voters for voters in lists) <= 3 for lists in (replica_voters, cors_voters)))
    key = next(str(index) for index in range(20) if not get_voters(f"s3://clips/{index}") & dead_nodes)
    for node in dead_nodes:
        cluster.apply_fault("kill", f"node:{node}")
    with run_gateway(cluster) as (new_gateway, _):
        assert get_status(new_gateway, "clips", key) == 200
        s3.delete_bucket_policy(Bucket="clips")
        wait_until(lambda: get_status(new_gateway, "clips", key) == 403, "the revocation")


def test_gateway_that_cannot_confirm_a_policy_serves_nothing(start_cluster):
    cluster = start_cluster(nodes=3, s3=True)
    with run_gateway(cluster, "--request-timeout-s=3600") as (gateway, _):
        s3 = gateway.create_client()
        s3.create_bucket(Bucket="clips")
        s3.put_bucket_policy(Bucket="clips", Policy=format_public_policy("clips", "*"))
        assert get_status(gateway, "clips", "a") == 404
        for node in (0, 1):
            cluster.apply_fault("pause", f"node:{node}")
        time.sleep(REVOCATION_LIMIT_S)
        status, body = gateway.send_request("GET", "/clips/a", {})
        assert status == 503 and b"policy" in body
