"""Multipart uploads in every state that an earlier release can leave, and the check of their conversion."""

import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Callable

from cluster.harness import Cluster, wait_until
from s3.endpoint import MIB, get_outcome, list_part_data, run_gateway, start_upload

BUCKET = "clips"
NO_SWEEP = "--sweep-interval-s=3600"
FAST_SWEEP = ("--sweep-interval-s=1", "--reader-grace-period-s=1")
COMPLETED_KEYS = ("completed", "replaced", "deleted", "deleted-later")
OPEN_KEYS = ("open", "open space", "aborted-later")
# By the number of writes after which the completion's gateways were killed.
INTERRUPTED_KEYS = {"interrupted-1": 1, "interrupted-2": 2, "interrupted-3": 3}


def make_parts(key: str) -> list[bytes]:
    return [key.encode().ljust(5 * MIB, b"."), key.encode()]


def read_object(s3: Any, key: str) -> bytes:
    return bytes(s3.get_object(Bucket=BUCKET, Key=key)["Body"].read())


def name_upload(completion: dict[str, Any]) -> dict[str, Any]:
    return {name: completion[name] for name in ("Bucket", "Key", "UploadId")}


def kill_after_next_write(cluster: Cluster, send_request: Callable[[Any], object]) -> None:
    with run_gateway(cluster, NO_SWEEP, exit_code=-signal.SIGKILL) as (endpoint, pid), ThreadPoolExecutor(1) as pool:
        s3 = endpoint.create_client()
        s3.head_bucket(Bucket=BUCKET)
        with cluster.suspend_next_write(0, sync_delay_ms=3000) as wait_for_append:
            pool.submit(send_request, s3)
            wait_for_append()
            os.kill(pid, signal.SIGKILL)
    cluster.wait_until_clean()


def apply_next_write(cluster: Cluster, send_request: Callable[[Any], object]) -> None:
    """The entry that is appended first may be that of a takeover, which the slow disks cause."""

    def list_versions() -> list[bytes]:
        return [cluster.run("ls", prefix, "--json").stdout for prefix in (".s3/m/", ".s3/o/")]

    versions = list_versions()
    while list_versions() == versions:
        kill_after_next_write(cluster, send_request)


def write_uploads(cluster: Cluster, s3: Any) -> None:
    """Requires: `cluster` has one group, and no gateway sweeps it. The object "state" tells the check what it wrote."""
    s3.create_bucket(Bucket=BUCKET)
    keys = (*COMPLETED_KEYS, *OPEN_KEYS, *INTERRUPTED_KEYS, "aborted")
    completions = {key: start_upload(s3, BUCKET, key, make_parts(key))[1] for key in keys}
    for key in ("completed", "open"):  # Each leaves the bytes of a replaced part.
        s3.upload_part(**name_upload(completions[key]), PartNumber=2, Body=make_parts(key)[1])
    for key in COMPLETED_KEYS:
        s3.complete_multipart_upload(**completions[key])
    s3.put_object(Bucket=BUCKET, Key="replaced", Body=b"newer")
    s3.delete_object(Bucket=BUCKET, Key="deleted")
    s3.abort_multipart_upload(**name_upload(completions["aborted"]))
    for key, write_count in INTERRUPTED_KEYS.items():
        for _ in range(write_count):
            apply_next_write(cluster, lambda client: client.complete_multipart_upload(**completions[key]))
    head = s3.head_object(Bucket=BUCKET, Key="completed")
    state = {"completions": completions, "etag": head["ETag"], "modified": head["LastModified"].timestamp()}
    s3.put_object(Bucket=BUCKET, Key="state", Body=json.dumps(state).encode())


def assert_uploads_are_converted(cluster: Cluster, s3: Any) -> None:
    """`s3` is a client of a gateway of this build that runs no background pass."""
    state = json.loads(read_object(s3, "state"))
    completions = state["completions"]
    assert read_object(s3, "completed") == b"".join(make_parts("completed"))
    assert get_outcome(s3.get_object, Bucket=BUCKET, Key="interrupted-1") == "NoSuchKey"
    parts = s3.list_parts(**name_upload(completions["open"]))["Parts"]
    expected_parts = completions["open"]["MultipartUpload"]["Parts"]
    assert [part["ETag"] for part in parts] == [part["ETag"] for part in expected_parts]
    page = s3.list_multipart_uploads(Bucket=BUCKET, EncodingType="url")
    assert [upload["Key"] for upload in page["Uploads"]] == ["aborted-later", "interrupted-1", "open", "open%20space"]
    s3.upload_part(**name_upload(completions["open"]), PartNumber=2, Body=make_parts("open")[1])
    s3.abort_multipart_upload(**name_upload(completions["aborted-later"]))
    kept_keys = ("completed", "open", "open space", *INTERRUPTED_KEYS)
    for key in kept_keys:
        s3.complete_multipart_upload(**completions[key])
    assert get_outcome(s3.complete_multipart_upload, **completions["aborted"]) == "NoSuchUpload"

    with run_gateway(cluster, *FAST_SWEEP):
        wait_until(lambda: len(list_part_data(cluster)) == 2 * (len(kept_keys) + 1), "the collection of old garbage")
        wait_until(lambda: len(cluster.run("ls", ".s3/m/").stdout.split()) == 2 * len(kept_keys) + 1, "the conversion")
        head = s3.head_object(Bucket=BUCKET, Key="completed")
        assert (head["ETag"], head["LastModified"].timestamp()) == (state["etag"], state["modified"])
        s3.delete_object(Bucket=BUCKET, Key="deleted-later")
        wait_until(lambda: len(list_part_data(cluster)) == 2 * len(kept_keys), "the collection of a converted object")
        for key in COMPLETED_KEYS:
            s3.complete_multipart_upload(**completions[key])
        assert read_object(s3, "replaced") == b"newer"
        for key in kept_keys:
            assert read_object(s3, key) == b"".join(make_parts(key))
            s3.put_object(Bucket=BUCKET, Key=key, Body=b"")
        wait_until(lambda: not list_part_data(cluster), "the collection of all parts")
    assert not cluster.run("ls", ".s3/m/").stdout and not cluster.run("ls", ".s3/u/").stdout
