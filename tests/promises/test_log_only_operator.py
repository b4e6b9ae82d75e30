"""`trust-disks` and `declare-lost` in a group whose newest log is on a log-only voter (rules C and X)."""

import pytest

from cluster.bulk_client import BulkClient, count_codes, run_requests
from cluster.harness import wait_until
from cluster.index_servers import list_keys, put_keys
from promises.faults import apply_faults
from promises.test_log_only_voters import NETWORK_DELAY_MS, OLD_OBJECT_COUNT, OPTIONS, Scenario

pytestmark = pytest.mark.long

OLD_KEYS = [b"old/%d" % index for index in range(OLD_OBJECT_COUNT)]
NEW_KEYS = [b"new/%d" % index for index in range(8)]
DELETED_KEYS = OLD_KEYS[:4] + OLD_KEYS[-4:]
EXPECTED_KEYS = sorted(set(OLD_KEYS + NEW_KEYS) - set(DELETED_KEYS))


@pytest.fixture
def state(start_cluster, generator):
    """The last writes are only on `stand_in` and on `whole_voters[0]`. All three voters have lost power."""
    cluster = start_cluster(**OPTIONS | {"eviction_delay_ms": 3000})
    put_keys(cluster, OLD_KEYS)
    cluster.wait_until_clean()
    state = Scenario(cluster, None, generator)
    if cluster.run_json("explain", 0)["primary"] != state.whole_voters[0]:
        state.whole_voters.reverse()
    with BulkClient(cluster) as client:
        apply_faults(cluster, "power-loss", state.whole_voters[1])

        def write_key(key):
            return client.put_object(key, b"value") if key in NEW_KEYS else client.delete_object(key)

        assert count_codes(run_requests(write_key, NEW_KEYS + DELETED_KEYS)) == {0: 16}
        apply_faults(cluster, "power-loss", state.whole_voters[0], state.stand_in)
    return state


def restart_stand_in(state):
    apply_faults(state.cluster, "restart", state.stand_in)
    state.cluster.apply_fault("slow-network", f"node:{state.stand_in}", network_delay_ms=NETWORK_DELAY_MS)


def repeat_until_serving(cluster, *arguments):
    def is_serving():
        result = cluster.run(*arguments, "--yes", check=False)
        print(result.returncode, result.stdout.decode(), result.stderr.decode())
        return cluster.run("ls", "none", "--timeout-s", 2, check=False).returncode == 0

    wait_until(is_serving, "the group serves", timeout_s=60)


def assert_no_write_is_lost(cluster):
    assert list_keys(cluster) == EXPECTED_KEYS
    with BulkClient(cluster) as client:
        results = run_requests(lambda key: client.get_object(key) != b"value", EXPECTED_KEYS)
    assert count_codes(results) == {0: len(EXPECTED_KEYS)}


@pytest.mark.parametrize("command", ["trust-disks", "declare-lost"])
@pytest.mark.parametrize("is_stand_in_full", [False, True])
def test_restart_beside_a_lagging_whole_voter_loses_nothing(state, command, is_stand_in_full):
    cluster, absent_nodes = state.cluster, (state.victim, state.whole_voters[0])
    restart_stand_in(state)
    if is_stand_in_full:
        apply_faults(cluster, "fill-disk", state.stand_in)
    apply_faults(cluster, "restart", state.whole_voters[1])
    targets = [f"node:{node}" for node in absent_nodes] * (command == "declare-lost")
    if is_stand_in_full:
        for _ in range(8):
            result = cluster.run(command, *targets, "--yes", "--timeout-s", 5, check=False)
            print(result.returncode, result.stdout.decode(), result.stderr.decode())
            if cluster.run("ls", "none", "--timeout-s", 2, check=False).returncode == 0:
                break
        apply_faults(cluster, "heal", state.stand_in)
    repeat_until_serving(cluster, command, *targets)
    assert_no_write_is_lost(cluster)
    cluster.apply_fault("restart", "all")
    cluster.wait_until_clean()
    assert_no_write_is_lost(cluster)


@pytest.mark.parametrize("returns_first", [False, True])
def test_two_destroyed_voters_cost_no_surviving_version(state, returns_first):
    """The evicted voter has the old objects, and the stand-in has the new ones."""
    cluster = state.cluster
    apply_faults(cluster, "wipe", *state.whole_voters)
    apply_faults(cluster, "restart", *state.whole_voters, *[state.victim] * returns_first)
    restart_stand_in(state)
    repeat_until_serving(cluster, "declare-lost", *[f"node:{state.victim}"] * (not returns_first))
    cluster.apply_fault("restart", "all")
    cluster.wait_until_clean()

    def list_absent_keys():
        versions = cluster.run_json("quarantine", "list")["versions"]
        quarantined_keys = {version["key"].encode() for version in versions if version["has_payload"]}
        listed_keys = set(list_keys(cluster))
        print(len(listed_keys), "listed;", len(quarantined_keys), "quarantined")
        return set(EXPECTED_KEYS) - listed_keys - quarantined_keys

    wait_until(lambda: not list_absent_keys(), "each object is listed or quarantined", timeout_s=60)
