"""`kaskade quarantine` restores whole S3 buckets, objects and versions, and keeps what live objects need."""

import contextlib

import pytest

from cluster.harness import wait_until
from cluster.status_codes import CONDITION_FAILED, OK
from s3.endpoint import MIB, generate_bytes, get_outcome, list_part_data, start_upload
from s3.recovery import (
    declare_nodes_lost,
    enable_versioning,
    list_quarantine,
    list_s3_names,
    list_voters,
    lose_overwrite,
    lose_writes,
    put_parts,
    read_object,
    replace_gateway,
    return_disk,
    run_restore,
)
from s3.test_lifecycle import make_rule

PARTS = [generate_bytes(5 * MIB), b"end"]
FILM = b"".join(PARTS)


@pytest.fixture
def start_s3(start_cluster):
    """Yields a function that returns a cluster, and a client of its gateway."""
    with contextlib.ExitStack() as stack:

        def start(*gateway_options, nodes=3, groups=4):
            cluster = start_cluster(nodes=nodes, groups=groups, s3=True)
            s3 = stack.enter_context(replace_gateway(cluster, *gateway_options))
            s3.create_bucket(Bucket="clips")
            return cluster, s3

        yield start


def put_object(s3, key, body, bucket="clips"):
    return s3.put_object(Bucket=bucket, Key=key, Body=body).get("VersionId")


def list_history(s3):
    """Returns all that ListObjectVersions says of the versions and the delete markers."""
    listing = s3.list_object_versions(Bucket="clips")
    return listing.get("Versions", []), listing.get("DeleteMarkers", [])


def restore_and_discard(cluster):
    assert run_restore(cluster, "--all")[0] == OK
    cluster.run("quarantine", "discard", "--prefix", ".s3/", "--yes")
    assert list_quarantine(cluster) == []


def test_versions_and_markers_return_with_their_ids(start_s3):
    cluster, s3 = start_s3()
    put_parts(s3, "clips", "film", PARTS)
    put_object(s3, "poster", b"poster")
    enable_versioning(s3, "clips")
    deleted_id = put_object(s3, "script", b"draft")
    put_object(s3, "undeleted", b"kept")
    marker_id = s3.delete_object(Bucket="clips", Key="undeleted")["VersionId"]
    with lose_writes(cluster):
        for key in ("film", "poster"):
            s3.delete_object(Bucket="clips", Key=key)
        large_id = put_object(s3, "script", PARTS[0])
        put_parts(s3, "clips", "script", PARTS)
        s3.delete_object(Bucket="clips", Key="script", VersionId=deleted_id)
        s3.delete_object(Bucket="clips", Key="undeleted", VersionId=marker_id)
        history = list_history(s3)
    return_disk(cluster, 2)
    lost_history = list_history(s3)
    assert f"s3://clips/script (version {large_id})" in cluster.run("quarantine", "list").stdout.decode()
    assert {version["s3_name"] for version in list_quarantine(cluster, "s3://clips/film")} == {"s3://clips/film"}
    assert list_quarantine(cluster, "--prefix", "s3://clip") == []

    assert run_restore(cluster, "--all", "--dry-run")[0] == OK
    assert list_history(s3) == lost_history != history
    restore_and_discard(cluster)
    assert list_history(s3) == history
    wait_until(lambda: len(list_part_data(cluster)) == 2 * len(PARTS), "only the objects' parts are stored")
    assert read_object(s3, "clips", "film") == "NoSuchKey"
    assert read_object(s3, "clips", "film", VersionId="null") == FILM
    assert read_object(s3, "clips", "poster", VersionId="null") == b"poster"
    assert read_object(s3, "clips", "script") == FILM
    assert read_object(s3, "clips", "script", VersionId=large_id) == PARTS[0]
    assert read_object(s3, "clips", "undeleted") == b"kept"


def test_put_after_a_delete_of_the_null_version_is_restored(start_s3):
    cluster, s3 = start_s3()
    put_object(s3, "film", b"first")
    with lose_writes(cluster):
        s3.delete_object(Bucket="clips", Key="film", VersionId="null")
        put_object(s3, "film", b"second")
    return_disk(cluster, 2)
    restore_and_discard(cluster)
    assert read_object(s3, "clips", "film") == b"second"


def test_later_writes_and_deletes_stay_in_effect(start_s3):
    cluster, s3 = start_s3()
    s3.create_bucket(Bucket="plain")
    enable_versioning(s3, "clips")
    with lose_writes(cluster):
        ids = {key: put_object(s3, key, b"lost") for key in ("replaced", "marked", "erased", "purged")}
        put_object(s3, "deleted", b"lost", bucket="plain")
        cluster.put_object("native", b"lost")
    put_object(s3, "replaced", b"later")
    s3.delete_object(Bucket="clips", Key="marked")
    s3.delete_object(Bucket="clips", Key="erased", VersionId=ids["erased"])
    s3.delete_object(Bucket="clips", Key="purged", VersionId=put_object(s3, "purged", b"later"))
    s3.delete_object(Bucket="plain", Key="deleted")
    cluster.run("rm", "native", check=False)
    return_disk(cluster, 2)

    exit_code, versions = run_restore(cluster, "--all")
    assert exit_code == CONDITION_FAILED
    assert list_s3_names(versions, "conflict") == {"s3://clips/erased", "s3://clips/purged", "s3://plain/deleted"}
    assert [version["outcome"] for version in versions if version["key"] == "native"] == ["conflict"]
    assert [read_object(s3, "clips", key) for key in ids] == [b"later", "NoSuchKey", "NoSuchKey", "NoSuchKey"]
    assert [read_object(s3, "clips", key, VersionId=ids[key]) for key in ("replaced", "marked")] == [b"lost"] * 2
    assert read_object(s3, "plain", "deleted") == "NoSuchKey"

    cluster.run("quarantine", "restore", "s3://clips/erased", "--as", "s3://plain/copy")
    assert read_object(s3, "plain", "copy") == b"lost"
    cluster.run("quarantine", "restore", "s3://plain/deleted", "--create")
    assert read_object(s3, "plain", "deleted") == b"lost"


def test_lost_buckets_return_unless_their_names_are_taken(start_s3):
    cluster, s3 = start_s3()
    with lose_writes(cluster):
        for bucket in ("absent", "recreated"):
            s3.create_bucket(Bucket=bucket)
        put_object(s3, "key", b"first", bucket="clips")
        enable_versioning(s3, "clips")
        for bucket in ("absent", "recreated", "clips"):
            put_parts(s3, bucket, "key", [bucket.encode()])
    wait_until(lambda: get_outcome(s3.head_bucket, Bucket="recreated") == "404", "the bucket is absent")
    s3.create_bucket(Bucket="recreated")
    return_disk(cluster, 2)

    exit_code, versions = run_restore(cluster, "--all")
    assert (exit_code, list_s3_names(versions, "conflict")) == (CONDITION_FAILED, {"s3://recreated/key"})
    assert read_object(s3, "recreated", "key") == "NoSuchKey"
    cluster.run("quarantine", "restore", "s3://recreated/key", "--as", "copy")
    assert cluster.get_object("copy") == b"recreated"
    assert run_restore(cluster, "--prefix", "s3://recreated", "--create")[0] == OK
    for bucket in ("absent", "recreated", "clips"):
        assert read_object(s3, bucket, "key") == bucket.encode()
    assert s3.get_bucket_versioning(Bucket="clips")["Status"] == "Enabled"
    assert read_object(s3, "clips", "key", VersionId="null") == b"first"


def find_key(cluster, prefix, is_suitable):
    """Returns an S3 key for whose voters `is_suitable` holds."""
    keys = (f"{prefix}-{number}" for number in range(1000))
    return next(key for key in keys if is_suitable(list_voters(cluster, f"s3://clips/{key}")))


def upload_with_voters(cluster, s3, key, predicates):
    """Returns the arguments of a completion. The voters of each part's bytes satisfy its predicate."""
    upload, completion = start_upload(s3, "clips", key, [])
    known_keys = set()
    for number, (data, is_suitable) in enumerate(zip(PARTS[-len(predicates):], predicates), 1):

        def upload_part():
            etag = s3.upload_part(**upload, PartNumber=number, Body=data)["ETag"]
            (data_key,) = set(list_part_data(cluster, upload["UploadId"])) - known_keys
            known_keys.add(data_key)
            return is_suitable(list_voters(cluster, data_key)) and etag

        etag = wait_until(upload_part, "a part is in a suitable group")
        completion["MultipartUpload"]["Parts"].append({"PartNumber": number, "ETag": etag})
    return completion


def test_parts_of_live_objects_are_restored_and_never_discarded(start_s3):
    cluster, s3 = start_s3(nodes=6, groups=6)
    lost_nodes = list_voters(cluster, "key")
    keys = [find_key(cluster, prefix, lost_nodes.__ne__) for prefix in ("whole", "incomplete")]
    for key, predicates in zip(keys, ([lost_nodes.__eq__], [lost_nodes.__ne__, lost_nodes.__eq__])):
        completion = upload_with_voters(cluster, s3, key, predicates)
        s3.complete_multipart_upload(**completion)
    # No disk keeps the first part of the second object.
    for data_key in list_part_data(cluster, completion["UploadId"]):
        if list_voters(cluster, data_key) != lost_nodes:
            cluster.run("rm", data_key, check=False)  # A replaced attempt may have been collected.
    cluster.wait_until_clean()
    declare_nodes_lost(cluster, lost_nodes)
    return_disk(cluster, lost_nodes[0])
    assert read_object(s3, "clips", keys[0]) == "InternalError"

    versions = list_quarantine(cluster)
    result = cluster.run("quarantine", "discard", "--prefix", ".s3/", "--yes", check=False)
    assert result.returncode == CONDITION_FAILED and b"2 S3 objects are unreadable" in result.stderr
    assert list_quarantine(cluster) == versions
    assert len(list_quarantine(cluster, f"s3://clips/{keys[0]}")) == 1
    result = cluster.run("quarantine", "restore", "--all", check=False)
    assert result.returncode != OK and f"s3://clips/{keys[1]} is unreadable" in result.stderr.decode()
    assert read_object(s3, "clips", keys[0]) == PARTS[-1]
    s3.delete_object(Bucket="clips", Key=keys[1])
    restore_and_discard(cluster)
    assert read_object(s3, "clips", keys[0]) == PARTS[-1]


@pytest.mark.parametrize("ending", ["expiry", "abort"])
def test_upload_that_is_open_again_keeps_the_parts_of_its_object(start_s3, ending):
    cluster, s3 = start_s3()
    upload, completion = start_upload(s3, "clips", "film", PARTS)
    with lose_writes(cluster):
        etag = s3.complete_multipart_upload(**completion)["ETag"]
    if ending == "abort":
        s3.abort_multipart_upload(**upload)
    else:
        rules = [make_rule("uploads", {"Prefix": ""}, AbortIncompleteMultipartUpload={"DaysAfterInitiation": 1})]
        s3.put_bucket_lifecycle_configuration(Bucket="clips", LifecycleConfiguration={"Rules": rules})
        wait_until(lambda: "Uploads" not in s3.list_multipart_uploads(Bucket="clips"), "the upload expires")
        # With --lifecycle-day-s=1, the rule would also abort the restore's own upload after 1 s.
        s3.delete_bucket_lifecycle(Bucket="clips")
    return_disk(cluster, 2)
    restore_and_discard(cluster)
    assert (read_object(s3, "clips", "film"), s3.head_object(Bucket="clips", Key="film")["ETag"]) == (FILM, etag)
    assert list_part_data(cluster, upload["UploadId"]) == []


def test_explain_names_the_versions_that_a_voter_lacks(start_s3):
    cluster, s3 = start_s3(groups=1)
    enable_versioning(s3, "clips")
    version_ids = [put_object(s3, "public/film.mp4", PARTS[0]) for _ in range(3)]
    cluster.run("throttle", "200KB")
    cluster.replace_disk(2)
    lines = [f"lacks s3://clips/public/film.mp4 (version {version_id})\n" for version_id in version_ids]
    wait_until(lambda: any(line in cluster.run("explain", 0).stdout.decode() for line in lines), "explain", 20)


@pytest.mark.parametrize("is_versioned", [False, True])
def test_restore_previous_takes_an_s3_name(start_s3, is_versioned):
    cluster, s3 = start_s3("--request-timeout-s=2", "--sweep-interval-s=3600", groups=1)
    if is_versioned:
        enable_versioning(s3, "clips")
    put_object(s3, "film", b"previous")
    cluster.wait_until_clean()
    assert cluster.run("restore-previous", "s3://clips/film", check=False).returncode == CONDITION_FAILED
    lose_overwrite(cluster, s3, "clips", "film")
    wait_until(lambda: b"lacks s3://clips/film" in cluster.run("explain", 0).stdout, "explain names the object")
    assert cluster.run_json("restore-previous", "s3://clips/film", "--dry-run")["size"] == len(b"previous")
    cluster.run("restore-previous", "s3://clips/film")
    assert read_object(s3, "clips", "film") == b"previous"
