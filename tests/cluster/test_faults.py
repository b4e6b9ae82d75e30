"""Each fault action on real processes: it takes effect, answers stay right, and the cluster recovers by itself."""

import contextlib
import itertools
import random
import time

import pytest

from cluster.harness import wait_until
from cluster.status_codes import NO_SPACE, UNAVAILABLE


def put_objects(cluster, prefix, sizes):
    generator = random.Random(f"{prefix} {sizes}")
    objects = {f"{prefix}/{index}": generator.randbytes(size) for index, size in enumerate(sizes)}
    for key, data in objects.items():
        cluster.put_object(key, data)
    return objects


def assert_objects_intact(cluster, objects):
    assert [key for key, data in objects.items() if cluster.get_object(key) != data] == []


def wait_for_writes(cluster):
    """Returns when writes have been acknowledged in most groups, and so after some of the background load."""
    put_objects(cluster, "progress", [10] * 20)


@pytest.mark.parametrize(
    "action, options, effect, recovery",
    [
        ("kill", {}, {"up": False}, "restart"),
        ("stop", {}, {"up": False}, "restart"),
        ("power-loss", {}, {"up": False}, "restart"),
        ("pause", {}, {"up": False}, "resume"),
        ("isolate", {}, {"up": False}, "heal"),
        ("isolate", {"direction": "in"}, {"up": False}, "heal"),
        ("isolate", {"direction": "out"}, {"up": False}, "heal"),
        ("ignore-peers", {}, {"up": False}, "heal"),
        ("slow-disk", {"sync_delay_ms": 2000}, {"slow": True}, "heal"),
        ("fill-disk", {}, {"full": True}, "heal"),
    ],
    ids=lambda value: value if isinstance(value, str) else "-".join(map(str, value.values())),
)
def test_node_fault_under_load(start_cluster, action, options, effect, recovery):
    cluster = start_cluster(sync_delay_ms=2)
    with cluster.run_verified_load():
        cluster.apply_fault(action, "node:1", **options)
        assert cluster.is_running("node-1") == (action not in ("kill", "stop"))
        cluster.wait_for_node(1, **effect)
        wait_for_writes(cluster)
        cluster.apply_fault(recovery, "node:1")
        cluster.wait_for_node(1, up=True, slow=False, full=False, generation=1)
        cluster.wait_until_clean()


def test_rack_and_monitor_leader_lose_power(cluster):
    with cluster.run_verified_load():
        leader = cluster.run_json("status")["leader_index"]
        cluster.apply_fault("power-loss", "rack:1")
        cluster.apply_fault("power-loss", f"monitor:{leader}")
        for node in (1, 4):
            cluster.wait_for_node(node, up=False)
        wait_for_writes(cluster)
        cluster.apply_fault("restart", "all")
        cluster.wait_until_clean()


def test_restart_of_monitor_leader_means_the_one_that_was_killed(cluster):
    names = [f"{kind}-{index}" for index in range(3) for kind in ("monitor", "etcd")]
    cluster.apply_fault("kill", "monitor:leader")
    dead = [name for name in names if not cluster.is_running(name)]
    assert dead in (names[0:2], names[2:4], names[4:6])
    assert f"monitor-{cluster.run_json('status')['leader_index']}" not in dead
    cluster.apply_fault("restart", "monitor:leader")
    assert all(map(cluster.is_running, names))


def test_groups_serve_without_monitor_quorum_and_fail_over_when_it_returns(cluster):
    objects = put_objects(cluster, "before", [100] * 10)
    with cluster.run_verified_load():
        for monitor in (0, 1):
            cluster.apply_fault("kill", f"monitor:{monitor}")
        objects |= put_objects(cluster, "during", [100] * 10)
        cluster.apply_fault("kill", "node:2")
        time.sleep(1)  # Lets the load queue up at the groups that have lost their primary.
        cluster.apply_fault("restart", "monitor:0")
        cluster.wait_for_node(2, up=False)
        assert_objects_intact(cluster, objects)


@pytest.mark.parametrize("action", ["kill", "power-loss"])
def test_losing_every_process_under_load_loses_no_acknowledged_write(start_cluster, action):
    cluster = start_cluster(sync_delay_ms=8)
    with cluster.run_verified_load(ops_per_s=1000):
        for round_index in range(2):
            objects = put_objects(cluster, f"round{round_index}", [0, 100, 1_000_000])
            cluster.apply_fault(action, "all")
            cluster.start()
            assert_objects_intact(cluster, objects)
        cluster.wait_until_clean()


@pytest.mark.parametrize("damage", ["wipe", "rollback"])
def test_old_or_empty_disk_waits_for_the_newest_write(start_cluster, damage):
    """Nodes 0 and 1 alone get the new versions. Then node 1 loses them, and comes back beside the outdated node 2."""
    cluster = start_cluster(nodes=3, groups=4)
    old_objects = put_objects(cluster, "key", [100, 200, 300_000])
    cluster.apply_fault("snapshot", "node:1")
    cluster.apply_fault("kill", "node:2")
    objects = put_objects(cluster, "key", [500, 600, 700_000])
    assert objects.keys() == old_objects.keys()
    cluster.apply_fault("stop", "node:1")
    cluster.apply_fault("kill", "node:0")
    cluster.apply_fault(damage, "node:1")
    for node in (1, 2):
        cluster.apply_fault("restart", f"node:{node}")
    cluster.wait_for_node(1, up=True, generation=2)
    cluster.wait_for_node(2, up=True)
    early_read = cluster.run("get", "key/0", "-", "--timeout-s=2", check=False)
    assert early_read.returncode == UNAVAILABLE, early_read

    cluster.apply_fault("restart", "node:0")
    cluster.wait_until_clean()
    cluster.apply_fault("kill", "node:0")
    assert_objects_intact(cluster, objects)


def test_corrupted_payloads_are_never_returned_and_are_repaired(start_cluster):
    cluster = start_cluster(nodes=3, groups=4)
    objects = put_objects(cluster, "key", [3000] * 12 + [400_000] * 4)
    cluster.wait_until_clean()

    def count_intact_copies():
        contents = [path.read_bytes() for path in (cluster.directory / "node-0/data").rglob("*") if path.is_file()]
        return sum(any(data in content for content in contents) for data in objects.values() if len(data) == 3000)

    assert count_intact_copies() == 12
    cluster.apply_fault("corrupt", "node:0", seed=1)
    assert count_intact_copies() < 12

    def read_and_count():
        assert_objects_intact(cluster, objects)
        return count_intact_copies() == 12

    wait_until(read_and_count, "the reads make node 0 repair its payloads")
    cluster.replace_disk(1)
    cluster.wait_until_clean()
    assert_objects_intact(cluster, objects)


def test_damaged_blobs_are_reported_by_their_reader_and_repaired(start_cluster):
    cluster = start_cluster(nodes=3, groups=3)
    objects = put_objects(cluster, "key", [200_000, 2_500_000] * 6)
    cluster.wait_until_clean()

    def count_intact_copies():
        contents = []
        for path in (cluster.directory / "node-0/data/blobs").glob("*/*"):
            with contextlib.suppress(FileNotFoundError):
                contents.append(path.read_bytes())
        return sum(any(data in content for content in contents) for data in objects.values())

    wait_until(lambda: count_intact_copies() == len(objects), "node 0 holds every blob")
    cluster.apply_fault("corrupt", "node:0", seed=1)
    assert count_intact_copies() == 0

    def read_and_count():
        assert_objects_intact(cluster, objects)
        return count_intact_copies() == len(objects)

    wait_until(read_and_count, "the readers' reports make node 0 repair its blobs")


def test_full_cluster_refuses_writes_and_recovers_after_deletes(start_cluster):
    cluster = start_cluster(nodes=3, groups=4, capacity_bytes=64 << 20)
    data = random.Random(1).randbytes(2 << 20)
    keys = []
    for index in itertools.count():
        assert index < 32, "the cluster accepted more than its capacity"
        result = cluster.run("put", f"key/{index}", "-", stdin=data, check=False)
        if result.returncode != 0:
            break
        keys.append(f"key/{index}")
    assert result.returncode == NO_SPACE, result.stderr
    assert cluster.run("ls").stdout.decode().count("key/") == len(keys) > 8
    assert_objects_intact(cluster, dict.fromkeys(keys, data))

    for key in keys[1:]:
        cluster.run("rm", key)
    wait_until(lambda: cluster.run("put", "new", "-", stdin=data, check=False).returncode == 0, "a put succeeds")
    assert_objects_intact(cluster, {keys[0]: data, "new": data})
    assert all(map(cluster.is_running, cluster.list_process_names()))
