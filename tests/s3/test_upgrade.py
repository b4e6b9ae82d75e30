"""Data that the gateway of KASKADE_RELEASED_BINARY stored, and the switch from that gateway to this one."""

import contextlib
import itertools
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import unquote

import pytest
from botocore.exceptions import BotoCoreError, ClientError

from cluster.bulk_client import BulkClient
from cluster.full_stores import fill_cluster
from cluster.harness import wait_until
from cluster.releases import BINARIES, requires_release, upgrade_monitors
from s3.endpoint import (
    MIB,
    Endpoint,
    count_routed_records,
    expect_error,
    get_outcome,
    list_part_data,
    run_gateway,
    start_upload,
)
from s3.stored_uploads import FAST_SWEEP, NO_SWEEP, assert_uploads_are_converted, write_uploads

pytestmark = requires_release


def prepare_completion(s3, key):
    return start_upload(s3, "clips", key, [key.encode()])[1]


def read_bucket(s3):
    keys = [entry["Key"] for entry in s3.list_objects_v2(Bucket="clips").get("Contents", [])]
    return {key: s3.get_object(Bucket="clips", Key=key)["Body"].read() for key in keys}


def upgrade_servers(cluster, select_release):
    upgrade_monitors(cluster, select_release)
    for node in range(3):
        for action in ("stop", "restart"):
            cluster.apply_fault(action, f"node:{node}")
        cluster.wait_until_clean()
    wait_until(lambda: cluster.run_json("status")["cluster_version"] == 2, "cluster version 2")


def is_ready(endpoint):
    return endpoint.send_request("GET", "/_ready", {})[0] == 200


def test_a_new_gateway_waits_for_the_end_of_the_upgrade_and_then_serves_all_buckets(select_release, start_cluster):
    cluster = start_cluster(nodes=3, s3=True)
    old = Endpoint.from_cluster(cluster).create_client()
    old.create_bucket(Bucket="clips")
    old.create_bucket(Bucket="idle", CreateBucketConfiguration={"LocationConstraint": "eu-west-1"})
    old.put_object(Bucket="clips", Key="single", Body=b"single")
    upgrade_servers(cluster, select_release)
    stored_keys = cluster.run("ls", ".s3/").stdout
    with run_gateway(cluster, *FAST_SWEEP) as (endpoint, _), ThreadPoolExecutor(1) as pool:
        new = endpoint.create_client()
        waiting_put = pool.submit(new.put_object, Bucket="clips", Key="waiting", Body=b"waiting")
        with run_gateway(cluster, "--request-timeout-s=2") as (other_endpoint, _):
            with pytest.raises(ClientError, match="ServiceUnavailable.*kaskade finish-upgrade"):
                other_endpoint.create_client().put_object(Bucket="clips", Key="refused", Body=b"")
        status, body = endpoint.send_request("GET", "/_ready", {})
        assert status == 503 and b"kaskade finish-upgrade" in body
        assert cluster.run("ls", ".s3/").stdout == stored_keys
        old.create_bucket(Bucket="later")
        completion = prepare_completion(old, "multi")
        buckets = old.list_buckets()["Buckets"]

        cluster.run("finish-upgrade", "--yes")
        waiting_put.result()
        wait_until(lambda: is_ready(endpoint), "the new gateway is ready")
        assert new.list_buckets()["Buckets"] == buckets
        assert new.get_bucket_location(Bucket="idle")["LocationConstraint"] == "eu-west-1"
        new.complete_multipart_upload(**completion)
        new.create_bucket(Bucket="newer")
        new.delete_bucket(Bucket="idle")
        with expect_error("NoSuchBucket"):
            new.put_object(Bucket="idle", Key="key", Body=b"")
        wait_until(lambda: len(cluster.run("ls", ".s3/c/").stdout.split()) == 3 * 8, "the copies of all buckets")
        assert read_bucket(new) == {key: key.encode() for key in ("single", "multi", "waiting")}


@pytest.mark.long
def test_uploads_of_the_release_are_converted(select_release, start_cluster, monkeypatch):
    cluster = start_cluster(nodes=3, groups=1, s3=True)
    wait_until(lambda: cluster.run("ls", ".s3/sweep").stdout, "the first sweep, which needs no interval")
    cluster.apply_fault("kill", "gateway")
    with monkeypatch.context() as patch:
        patch.setattr("s3.endpoint.BINARY", BINARIES["old"])
        with run_gateway(cluster, NO_SWEEP) as (endpoint, _):
            write_uploads(cluster, endpoint.create_client())
    assert b"s3.tentative".hex() in cluster.run("ls", ".s3/o/", "--json").stdout.decode()
    upgrade_servers(cluster, select_release)
    cluster.run("finish-upgrade", "--yes")
    with run_gateway(cluster, NO_SWEEP) as (endpoint, _):
        assert_uploads_are_converted(cluster, endpoint.create_client())


def test_upload_of_the_release_is_found_by_a_prefix_with_a_zero_byte(select_release, start_cluster):
    cluster = start_cluster(nodes=3, s3=True)
    old = Endpoint.from_cluster(cluster)
    old.create_client().create_bucket(Bucket="clips")
    for key in ("clip", "clip%00z2"):
        assert old.send_signed("POST", f"/clips/{key}?uploads", {})[0] == 200
    upgrade_servers(cluster, select_release)
    cluster.run("finish-upgrade", "--yes")
    with run_gateway(cluster) as (new, _):
        assert new.send_signed("POST", "/clips/clip%00z1?uploads", {})[0] == 200
        page = new.create_client().list_multipart_uploads(Bucket="clips", Prefix="clip\0z", EncodingType="url")
    assert [unquote(upload["Key"]) for upload in page["Uploads"]] == ["clip\0z1", "clip\0z2"]


@pytest.mark.long
@pytest.mark.cores(3)
def test_uploads_that_the_end_of_the_upgrade_interrupts_complete_and_leak_no_part(select_release, start_cluster):
    cluster = start_cluster(nodes=3, groups=6, s3=True, sync_delay_ms=10)
    old = Endpoint.from_cluster(cluster).create_client()
    old.create_bucket(Bucket="clips")
    upgrade_servers(cluster, select_release)
    completions = {}

    def upload_until_failure(key):
        """Each object replaces the previous one, and has a replaced part."""
        with contextlib.suppress(BotoCoreError, ClientError):
            for number in itertools.count():
                data = f"{key} {number}".encode()
                upload, completion = start_upload(old, "clips", key, [data])
                old.upload_part(**upload, PartNumber=1, Body=data)
                completions[key] = completion, data
                old.complete_multipart_upload(**completion)

    def count_old_keys():
        return len(cluster.run("ls", ".s3/m/").stdout.split())

    keys = [f"clip-{index}" for index in range(24)]
    with run_gateway(cluster, *FAST_SWEEP) as (endpoint, _), run_gateway(cluster, *FAST_SWEEP):
        with ThreadPoolExecutor(len(keys)) as pool:
            results = pool.map(upload_until_failure, keys)
            wait_until(lambda: len(list_part_data(cluster)) > 10 * len(keys), "several uploads of each key")
            cluster.run("finish-upgrade", "--yes")
            wait_until(lambda: is_ready(endpoint), "the new gateway is ready")
            cluster.apply_fault("kill", "gateway")
            list(results)
        new = endpoint.create_client()
        for completion, _ in completions.values():
            assert get_outcome(new.complete_multipart_upload, **completion) == "OK", completion

        def abort_uploads():
            """An upload whose creation was interrupted appears only once a pass has converted it."""
            for upload in new.list_multipart_uploads(Bucket="clips").get("Uploads", []):
                new.abort_multipart_upload(Bucket="clips", Key=upload["Key"], UploadId=upload["UploadId"])

        wait_until(lambda: abort_uploads() or count_old_keys() <= len(keys), "the collection of the garbage")
        assert read_bucket(new) == {key: completions[key][1] for key in keys}
        new.delete_objects(Bucket="clips", Delete={"Objects": [{"Key": key} for key in keys]})
        wait_until(lambda: count_old_keys() == 0, "the collection of the converted objects")


@pytest.mark.long  # The refused request waits for the gateway's timeout.
def test_an_old_gateway_serves_at_version_2_and_names_the_cause_at_version_3(select_release, start_cluster):
    cluster = start_cluster(nodes=3, s3=True)
    old = Endpoint.from_cluster(cluster).create_client()
    old.create_bucket(Bucket="clips")
    completion = prepare_completion(old, "multi")
    upgrade_servers(cluster, select_release)
    old.complete_multipart_upload(**completion)
    old.put_object(Bucket="clips", Key="single", Body=b"single")
    expected = {key: key.encode() for key in ("single", "multi")}
    assert read_bucket(old) == expected

    assert len(cluster.run_json("finish-upgrade", "--yes")["refused_clients"]) == 1
    cluster.wait_until_clean()

    def get_refusal_cause():
        """Returns None if the watchdog of release 0.2.0 precedes its client's timeout, which has the same duration."""
        with pytest.raises(ClientError) as raised:
            old.put_object(Bucket="clips", Key="single", Body=b"refused")
        return None if "no progress for" in str(raised.value) else str(raised.value)

    cause = wait_until(get_refusal_cause, "the timeout of the client")
    assert any(f"runs release 0.2.0, but cluster version {version} needs 0.3.0" in cause for version in (3, 4))
    with run_gateway(cluster) as (endpoint, _):
        assert read_bucket(endpoint.create_client()) == expected


def finish_upgrade_on_full_disks(cluster, select_release):
    upgrade_servers(cluster, select_release)
    cluster.apply_fault("kill", "gateway")
    with BulkClient(cluster) as client:
        fill_cluster(client, 16, bytes(60_000))
    cluster.run("finish-upgrade", "--yes")


@pytest.mark.long
def test_open_uploads_of_the_release_can_be_aborted_on_full_disks(select_release, start_cluster):
    cluster = start_cluster(nodes=3, groups=2, s3=True, capacity_bytes=64 * MIB)
    old = Endpoint.from_cluster(cluster).create_client()
    old.create_bucket(Bucket="clips")
    completion = prepare_completion(old, "kept")
    uploads = [start_upload(old, "clips", f"clip-{index}", [bytes(MIB // 2)] * 20)[0] for index in range(2)]
    finish_upgrade_on_full_disks(cluster, select_release)
    with run_gateway(cluster, NO_SWEEP) as (endpoint, _):
        new = endpoint.create_client()
        assert get_outcome(new.put_object, Bucket="clips", Key="new") == "InsufficientStorage"
        new.abort_multipart_upload(**uploads[0])
        assert [upload["Key"] for upload in new.list_multipart_uploads(Bucket="clips")["Uploads"]] == ["clip-1", "kept"]
        assert len(new.list_parts(**uploads[1])["Parts"]) == 20
        new.abort_multipart_upload(**uploads[1])
        with run_gateway(cluster, *FAST_SWEEP):
            wait_until(lambda: len(list_part_data(cluster)) == 1, "the collection of the aborted uploads")
        wait_until(lambda: get_outcome(new.complete_multipart_upload, **completion) == "OK", "a completion")
        assert read_bucket(new) == {"kept": b"kept"}


@pytest.mark.long
def test_deleted_objects_of_the_release_free_a_cluster_that_was_full_at_the_upgrade(select_release, start_cluster):
    cluster = start_cluster(nodes=3, groups=2, s3=True, capacity_bytes=64 * MIB)
    old = Endpoint.from_cluster(cluster).create_client()
    old.create_bucket(Bucket="clips")
    keys = [f"clip-{index}" for index in range(20)]
    for key in keys:
        old.complete_multipart_upload(**start_upload(old, "clips", key, [bytes(MIB)])[1])
    finish_upgrade_on_full_disks(cluster, select_release)
    with run_gateway(cluster, *FAST_SWEEP) as (endpoint, _):
        new = endpoint.create_client()
        assert get_outcome(new.put_object, Bucket="clips", Key="new") == "InsufficientStorage"
        new.delete_objects(Bucket="clips", Delete={"Objects": [{"Key": key} for key in keys[1:]]})
        wait_until(lambda: len(list_part_data(cluster)) == 1, "the collection of the deleted objects")
        wait_until(lambda: get_outcome(new.put_object, Bucket="clips", Key="new") == "OK", "a put")
        assert read_bucket(new) == {keys[0]: bytes(MIB), "new": b""}


def test_objects_of_the_release_become_null_versions_after_the_conversion(select_release, start_cluster):
    cluster = start_cluster(nodes=3, s3=True)
    old = Endpoint.from_cluster(cluster).create_client()
    old.create_bucket(Bucket="clips")
    old.put_object(Bucket="clips", Key="single", Body=b"single")
    old.complete_multipart_upload(**prepare_completion(old, "multi"))
    cluster.apply_fault("kill", "gateway")
    upgrade_servers(cluster, select_release)
    cluster.run("finish-upgrade", "--yes")
    request = {"Bucket": "clips", "VersioningConfiguration": {"Status": "Enabled"}}
    with run_gateway(cluster, NO_SWEEP) as (endpoint, _), expect_error("InvalidBucketState"):
        endpoint.create_client().put_bucket_versioning(**request)
    with run_gateway(cluster, *FAST_SWEEP) as (endpoint, _):
        new = endpoint.create_client()
        wait_until(lambda: get_outcome(new.put_bucket_versioning, **request) == "OK", "the conversion")
        marker_ids = {key: new.delete_object(Bucket="clips", Key=key)["VersionId"] for key in ("single", "multi")}
    cluster.run("rm", ".s3/conversion")
    with run_gateway(cluster, *FAST_SWEEP) as (endpoint, _):
        new = endpoint.create_client()
        wait_until(lambda: cluster.run("ls", ".s3/conversion").stdout, "the repeated conversion")
        wait_until(lambda: count_routed_records(cluster, "g") == 0, "the end of all garbage records")
        for key, marker_id in marker_ids.items():
            new.delete_object(Bucket="clips", Key=key, VersionId=marker_id)
        assert read_bucket(new) == {key: key.encode() for key in marker_ids}
