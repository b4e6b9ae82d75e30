"""The text of `kaskade changes` for a bucket that was created again, beside an outage and after a clock step."""

from cluster.change_streams import follow_changes
from cluster.harness import wait_until
from promises.faults import apply_faults
from promises.preload import compile_library
from s3.endpoint import Endpoint
from s3.test_clock_step import CLOCK_SOURCE

KEYS = [f"clip-{index}" for index in range(60)]


def fill_bucket(s3, keys):
    s3.create_bucket(Bucket="clips")
    for key in keys:
        s3.put_object(Bucket="clips", Key=key, Body=b"value")


def delete_bucket(s3):
    s3.delete_objects(Bucket="clips", Delete={"Objects": [{"Key": key} for key in KEYS]})
    s3.delete_bucket(Bucket="clips")


def read_changes(cluster):
    return cluster.run("changes", "--cursor", cluster.directory / "cursor").stdout.splitlines()


def list_existing_keys(lines):
    last_kinds = {name: kind for kind, name in (line.decode().split(" ", 1) for line in lines)}
    return {name.removeprefix("s3://clips/") for name, kind in last_kinds.items() if kind == "put"}


def test_unavailable_successor_delays_no_other_group(start_cluster):
    cluster = start_cluster(nodes=9, groups=24, s3=True)
    s3 = Endpoint.from_cluster(cluster).create_client()
    fill_bucket(s3, KEYS)
    lines = read_changes(cluster)
    delete_bucket(s3)
    fill_bucket(s3, KEYS[::2])
    failed_nodes = set(cluster.run_json("locate", "s3://clips/clip-0")["voters"])
    native_key = next(
        key for key in map(str, range(1000)) if len(failed_nodes & set(cluster.run_json("locate", key)["voters"])) < 2
    )
    apply_faults(cluster, "kill", *failed_nodes)
    with follow_changes(cluster, "--print-cursor", "--cursor", cluster.directory / "cursor") as follower:
        follower.wait_for_kind(b"put")
        cluster.put_object(native_key, b"value")
        follower.wait_for_line(f"put {native_key}".encode())
        wait_until(lambda: follower.read_lines()[-1].startswith(b"cursor "), "a cursor follows the put")
        output = follower.read_lines()
    # The next run continues with the deferred deletes of that cursor.
    cursor_index = max(index for index, line in enumerate(output) if line.startswith(b"cursor "))
    (cluster.directory / "cursor").write_bytes(output[cursor_index].split()[1])
    apply_faults(cluster, "restart", *failed_nodes)
    lines += output[:cursor_index] + read_changes(cluster)
    assert list_existing_keys(lines) == {native_key, *KEYS[::2]}


def test_last_line_of_each_name_is_its_state_after_a_clock_step(start_cluster, tmp_path, monkeypatch):
    with monkeypatch.context() as environment:
        environment.setenv("LD_PRELOAD", str(compile_library(CLOCK_SOURCE, tmp_path / "clock.so")))
        environment.setenv("CLOCK_STEP_FILE", str(tmp_path / "step"))
        cluster = start_cluster(nodes=3, groups=16, s3=True)
    s3 = Endpoint.from_cluster(cluster).create_client()
    fill_bucket(s3, KEYS)
    lines = read_changes(cluster)
    (tmp_path / "step").touch()
    delete_bucket(s3)
    fill_bucket(s3, KEYS[10:])
    lines += read_changes(cluster)
    assert list_existing_keys(lines) == set(KEYS[10:])
    s3.delete_object(Bucket="clips", Key=KEYS[10])
    assert read_changes(cluster) == [f"delete s3://clips/{KEYS[10]}".encode()]
