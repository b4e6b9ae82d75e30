"""Listings and usage through index servers, while those servers and the nodes fail."""

import re
import time

import pytest

from cluster.bulk_client import BulkClient, make_keys
from cluster.harness import assert_no_errors, run_kaskade
from cluster.index_servers import assert_contents, delete_keys, list_keys, put_keys, read_metric, wait_until_current
from cluster.status_codes import UNAVAILABLE


@pytest.fixture
def cluster(start_cluster):
    new_cluster = start_cluster(nodes=4, racks=4, groups=24, index_servers=4)
    wait_until_current(new_cluster)
    return new_cluster


def test_pages_merge_the_slices(cluster):
    keys = make_keys(2500, 20)
    put_keys(cluster, keys)
    delete_keys(cluster, keys[:300])
    assert_contents(cluster, keys[300:])
    assert list_keys(cluster, "a", "--start-after=a8") == sorted(key for key in keys[300:] if b"a8" < key < b"b")
    page_counts = [read_metric(cluster, server, "pages_total") for server in range(4)]
    assert min(page_counts[:2]) > 0


def test_listing_shows_each_acknowledged_write_at_once(start_cluster):
    cluster = start_cluster(nodes=3, groups=6, index_servers=1, sync_delay_ms=4, network_delay_ms=1)
    wait_until_current(cluster)
    with BulkClient(cluster) as client:
        for key in make_keys(60, 8):
            assert client.put_object(key, b"") == 0 and client.list_keys() == [key]
            assert client.delete_object(key) == 0 and client.list_keys() == []
    assert read_metric(cluster, 0, "pages_total") == 120


@pytest.mark.parametrize("action", ["kill", "pause", "isolate"])
def test_other_server_and_then_the_nodes_answer(cluster, action):
    keys = make_keys(600, 20)
    put_keys(cluster, keys[:300])
    cluster.apply_fault(action, "index:0")
    put_keys(cluster, keys[300:])
    assert_contents(cluster, keys)
    assert read_metric(cluster, 2, "pages_total") > 0
    assert re.search(rb"3 of 4 servers current\n  down +index server 0", cluster.run("status").stdout)

    cluster.apply_fault(action, "index:2")
    delete_keys(cluster, keys[:100])
    assert list_keys(cluster) == sorted(keys[100:])
    assert b"SLICE 0 HAS NO SERVER" in cluster.run("status").stdout
    usage = cluster.run("usage", check=False)
    assert usage.returncode == UNAVAILABLE and b"slice 0 has no server" in usage.stderr


@pytest.mark.parametrize("damage", ["none", "wipe", "rollback", "corrupt"])
def test_returning_server_answers_rightly_from_its_first_page(start_cluster, damage):
    cluster = start_cluster(nodes=3, groups=12, index_servers=1)
    keys = make_keys(3000, 20)
    put_keys(cluster, keys[:1000])
    assert_contents(cluster, keys[:1000])
    cluster.apply_fault("snapshot", "index:0")
    put_keys(cluster, keys[1000:2000])
    cluster.apply_fault("kill", "index:0")
    put_keys(cluster, keys[2000:])
    delete_keys(cluster, keys[::2])
    if damage == "corrupt":
        for path in (cluster.directory / "index-0/data").glob("MANIFEST-*"):
            path.write_bytes(bytes(byte ^ 0xFF for byte in path.read_bytes()))
    elif damage != "none":
        cluster.apply_fault(damage, "index:0")
    cluster.apply_fault("restart", "index:0")
    assert_contents(cluster, keys[1::2])
    assert ("erasing the index" in cluster.read_log("index-0")) == (damage == "corrupt")


def test_listing_needs_no_monitor_and_no_primary_and_names_an_unavailable_group(cluster):
    keys = make_keys(200, 20)
    put_keys(cluster, keys)
    with BulkClient(cluster) as client:
        for monitor in range(3):
            cluster.apply_fault("kill", f"monitor:{monitor}")
        cluster.apply_fault("pause", "node:0")
        assert client.list_keys() == sorted(keys)
        cluster.apply_fault("pause", "node:1")
        start_time = time.monotonic()
        with pytest.raises(OSError, match=r"group \d+ is unavailable"):
            client.list_keys()
        assert time.monotonic() - start_time < 30, "it waited for the timeout of 60 s"
        cluster.apply_fault("resume", "node:1")
        assert client.list_keys() == sorted(keys)


def test_servers_keep_their_data_when_the_slices_change(cluster):
    keys = make_keys(900, 20)
    put_keys(cluster, keys)
    assert_contents(cluster, keys)
    for count, first_index in ((6, 300), (1, 600)):
        cluster.start(index_servers=count)
        delete_keys(cluster, keys[first_index - 300:first_index])
        assert_contents(cluster, keys[first_index:])
    assert not cluster.is_running("index-1")


def test_client_with_another_list_of_servers_gets_the_whole_page(cluster):
    keys = make_keys(100, 20)
    put_keys(cluster, keys)
    other_path = cluster.directory / "other.toml"
    setting = f'index_servers = ["{cluster.get_host()}:19100"]'
    other_path.write_text(re.sub(r"index_servers = \[[^]]*\]", setting, cluster.config_path.read_text()))
    assert run_kaskade("-c", other_path, "ls").stdout.split() == sorted(keys)
    assert b"runs with another setting index_servers" in run_kaskade("-c", other_path, "status").stdout


def test_server_refuses_a_foreign_directory_and_an_unknown_index(cluster, tmp_path):
    (tmp_path / "file").touch()
    cluster.apply_fault("kill", "index:0")
    result = cluster.run("index", "--index=0", "--data", tmp_path, check=False)
    assert b"is not the directory of an index server" in result.stderr
    assert [path.name for path in tmp_path.iterdir()] == ["file"]
    assert b"has 4 addresses" in cluster.run("index", "--index=4", "--data", tmp_path, check=False).stderr


@pytest.mark.cores(2)
def test_sizing_rule_decides_the_default_and_status_asks_for_it(start_cluster):
    cluster = start_cluster(nodes=9, groups=30)
    cluster.put_object("key", b"value")
    assert cluster.run_json("status")["index_servers"] == [] and b"index " not in cluster.run("status").stdout
    assert_contents(cluster, [b"key"])
    cluster.start(nodes=10)
    assert len(cluster.run_json("status")["index_servers"]) == 2
    cluster.start(index_servers=0)
    assert b"NO INDEX SERVERS" in cluster.run("status").stdout


def test_bench_starts_the_index_servers_that_its_faults_name(unstarted_cluster):
    faults = [(1, "kill", "index:0"), (1.5, "wipe", "index:0"), (2, "restart", "index:0"), (3, "pause", "index:1")]
    load = {"duration_s": 5, "ops_per_s": 200, "preload_objects": 2000, "mix": {"list": 1, "create": 2, "delete": 2}}
    workload = {"load": load, "faults": [dict(zip(("at_s", "action", "target"), fault)) for fault in faults]}
    report = unstarted_cluster.run_bench(workload)
    assert_no_errors(report)
    assert report["listings"] > 0 and report["index_cores"] > 0
