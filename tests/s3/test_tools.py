"""Debian's aws, rclone, ffprobe and s3fs, unchanged."""

import json
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.harness import wait_until
from s3.endpoint import MIB, Endpoint, generate_bytes, hash_directory


def write_media(directory, clip_count, thumbnail_count):
    for index in range(thumbnail_count):
        path = directory / f"video {index * clip_count // thumbnail_count:02}+é" / f"thumbnail-{index}.jpg"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(generate_bytes(4096 + 997 * (index % 64), index))
    for index, parent in enumerate(sorted(directory.iterdir())):
        (parent / "clip.mp4").write_bytes(generate_bytes((9 if index % 2 == 0 else 2) * MIB + index, -index - 1))


def test_aws_command_line(endpoint, tmp_path):
    write_media(tmp_path / "source", 2, 6)
    endpoint.run_aws("s3", "mb", "s3://media")
    endpoint.run_aws("s3", "sync", tmp_path / "source", "s3://media/a")
    assert endpoint.run_aws("s3", "sync", "--size-only", tmp_path / "source", "s3://media/a") == ""
    endpoint.run_aws("s3", "mv", "--recursive", "s3://media/a", "s3://media/b")
    assert endpoint.run_aws("s3", "ls", "s3://media/").split() == ["PRE", "b/"]
    endpoint.run_aws("s3", "sync", "s3://media/b", tmp_path / "copy")
    assert hash_directory(tmp_path / "copy") == hash_directory(tmp_path / "source")
    endpoint.run_aws("s3", "rb", "--force", "s3://media")


def test_rclone(endpoint, tmp_path):
    write_media(tmp_path / "source", 2, 6)
    endpoint.run_tool("rclone", "sync", "--s3-upload-cutoff=5M", tmp_path / "source", ":s3:rclone/a")
    endpoint.run_tool("rclone", "move", ":s3:rclone/a", ":s3:rclone/b")
    endpoint.run_tool("rclone", "check", tmp_path / "source", ":s3:rclone/b")
    endpoint.run_tool("rclone", "sync", ":s3:rclone/b", tmp_path / "copy")
    assert hash_directory(tmp_path / "copy") == hash_directory(tmp_path / "source")
    endpoint.run_tool("rclone", "purge", ":s3:rclone")
    assert "rclone" not in endpoint.run_tool("rclone", "lsd", ":s3:")


def test_ffprobe_reads_a_multipart_clip_through_a_presigned_url(endpoint, bucket, tmp_path):
    # The index of this file is at its end, so ffprobe needs range requests.
    clip = tmp_path / "clip.mov"
    endpoint.run_tool("ffmpeg", "-f", "lavfi", "-i", "testsrc=d=2:size=320x240:rate=25", "-c:v", "rawvideo", clip)
    endpoint.run_aws("s3", "cp", clip, f"s3://{bucket}/my clip.mov")
    assert endpoint.create_client().head_object(Bucket=bucket, Key="my clip.mov")["ETag"].endswith('-2"')
    url = endpoint.run_aws("s3", "presign", f"s3://{bucket}/my clip.mov").strip()
    report = endpoint.run_tool("ffprobe", "-count_frames", "-show_streams", "-of", "json", url)
    stream = json.loads(report)["streams"][0]
    assert (stream["width"], stream["nb_read_frames"]) == (320, "50")


@pytest.mark.cores(2)
def test_sync_without_retries_survives_power_loss_of_a_node_and_a_rack(start_cluster, tmp_path):
    cluster = start_cluster(nodes=9, racks=3, groups=48, sync_delay_ms=8, s3=True)
    endpoint = Endpoint.from_cluster(cluster)
    s3 = endpoint.create_client()
    s3.create_bucket(Bucket="media")
    write_media(tmp_path / "source", 16, 800)

    def count_objects():
        return s3.list_objects_v2(Bucket="media")["KeyCount"]

    with ThreadPoolExecutor(1) as pool:
        sync = pool.submit(endpoint.run_aws, "s3", "sync", "--quiet", tmp_path / "source", "s3://media")
        # Node 4 is in rack 1, so every group keeps two members.
        for object_count, target in ((30, "node:4"), (150, "rack:1")):
            wait_until(lambda: sync.done() or count_objects() >= object_count, f"{object_count} objects")
            cluster.apply_fault("power-loss", target)
        assert not sync.done(), f"the sync ended before the last fault: {sync.exception()}"
        sync.result()
    endpoint.run_aws("s3", "sync", "--quiet", "s3://media", tmp_path / "copy")
    assert hash_directory(tmp_path / "copy") == hash_directory(tmp_path / "source")


S3FS_SCRIPT = """
s3fs "$1" mount -f -o "passwd_file=password,url=$2,use_path_request_style,tmpdir=$PWD" &
trap 'umount mount; wait' EXIT
until mountpoint -q mount; do kill -0 $!; sleep 0.1; done
cp -p thumbnail clip mount/
chmod 640 mount/clip
touch -d 2020-01-01 mount/clip
mv mount/clip mount/renamed
"""


@pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK) or os.geteuid() != 0, reason="needs root and /dev/fuse")
def test_s3fs_copies_and_moves_files_with_their_attributes(endpoint, s3, bucket, tmp_path):
    files = {"thumbnail": generate_bytes(4096), "clip": generate_bytes(30 * MIB)}
    for name, data in {**files, "password": f"{endpoint.access_key}:{endpoint.secret_key}\n".encode()}.items():
        (tmp_path / name).write_bytes(data)
        (tmp_path / name).chmod(0o600)
    (tmp_path / "mount").mkdir()
    endpoint.run_tool("env", "-C", tmp_path, "unshare", "--mount", "sh", "-ec", S3FS_SCRIPT, "sh", bucket, endpoint.url)
    assert [entry["Key"] for entry in s3.list_objects_v2(Bucket=bucket)["Contents"]] == ["renamed", "thumbnail"]
    renamed = s3.get_object(Bucket=bucket, Key="renamed")
    assert renamed["Body"].read() == files["clip"] and int(renamed["Metadata"]["mode"]) & 0o777 == 0o640
