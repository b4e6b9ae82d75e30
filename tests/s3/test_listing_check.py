"""`bench` checks each key of each page, natively and through S3."""

import contextlib
import json
import signal

import pytest

from cluster.harness import DEFAULT_LOAD, assert_no_errors, run_kaskade, start_bench, wait_until
from cluster.index_servers import read_metric
from cluster.processes import kill_child
from cluster.status_codes import CORRUPTED
from s3.endpoint import Endpoint

PREFIX = "bench/0000002a/"


@pytest.mark.parametrize("index_servers", [0, 4])
@pytest.mark.parametrize("interface", ["native", "s3"])
def test_right_pages_pass_and_cover_each_key(start_cluster, tmp_path, interface, index_servers):
    cluster = start_cluster(nodes=3, groups=12, s3=interface == "s3", index_servers=index_servers)
    load = {
        "duration_s": 2,
        "preload_objects": 1200,
        "mix": {"list": 1, "create": 2, "create_multipart": 0.2, "overwrite": 4, "delete": 2},
        "sizes": [{"bytes": size, "weight": 1} for size in (0, 100, 70_000)],
    }
    (tmp_path / "workload").write_text(json.dumps({"load": DEFAULT_LOAD | load}))
    outputs = ("--history", tmp_path / "history", "--json", tmp_path / "report")
    cluster.run("bench", tmp_path / "workload", "--interface", interface, *outputs)
    assert_no_errors(json.loads((tmp_path / "report").read_text()))
    lines = [line.split() for line in (tmp_path / "history").read_text().splitlines()[1:-1]]
    assert {line[0] for line in lines if line[1] == "list"} >= {line[0] for line in lines if line[1] == "put"}
    run_kaskade("check", tmp_path / "history")


@contextlib.contextmanager
def expect_violations(cluster, directory, interface, keys):
    """Runs only listings during the `with` block. It yields a function that waits for a page that starts later."""
    load = {"duration_s": 3600, "concurrency": 1, "preload_objects": 1, "mix": {"list": 1}}
    (directory / "workload").write_text(json.dumps({"load": load}))
    options = ("--run-id=42", f"--interface={interface}", f"--history={directory}/history", f"--json={directory}/json")
    process = start_bench(directory / "log", "-c", cluster.config_path, "bench", directory / "workload", *options)

    def wait_for_page():
        count = read_metric(cluster, 0, "pages_total")
        wait_until(lambda: read_metric(cluster, 0, "pages_total") >= count + 3, "three more pages")

    try:
        yield wait_for_page
        process.send_signal(signal.SIGINT)
        assert process.wait(120) == CORRUPTED
    finally:
        kill_child(process)
    errors = json.loads((directory / "json").read_text())["errors"]
    assert [error.split(":")[0] for error in errors] == [f"violation on {key}" for key in keys]
    assert all(" list " in error for error in errors)
    assert run_kaskade("check", directory / "history", check=False).returncode == CORRUPTED


def test_native_page_with_a_key_that_nobody_wrote_is_a_violation(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, index_servers=1)
    key = PREFIX + "00000900"
    with expect_violations(cluster, tmp_path, "native", [key]) as wait_for_page:
        cluster.put_object(key, b"")
        wait_for_page()
        cluster.run("rm", key)


@pytest.mark.parametrize("is_omitted", [True, False])
def test_s3_page_that_omits_a_key_or_has_another_etag_is_a_violation(start_cluster, tmp_path, is_omitted):
    cluster = start_cluster(nodes=3, s3=True, index_servers=1)
    s3 = Endpoint.from_cluster(cluster).create_client()
    name = {"Bucket": "kaskade-bench", "Key": PREFIX + "00000000"}
    with expect_violations(cluster, tmp_path, "s3", [name["Key"]]) as wait_for_page:
        original = s3.get_object(**name)
        body = original["Body"].read()
        if is_omitted:
            s3.delete_object(**name)
        else:
            s3.put_object(**name, Body=bytes(len(body)))
        wait_for_page()
        s3.put_object(**name, Body=body, Metadata=original["Metadata"])
