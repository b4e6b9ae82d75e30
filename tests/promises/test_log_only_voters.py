"""Faults while a stand-in votes without the older records (rule C), under reads and conditional writes of those."""

import contextlib
import time

import pytest

from cluster.harness import RECOVERY_ACTIONS, wait_until
from cluster.index_servers import set_tombstone_retention
from promises.clients import NativeClient, Reply
from promises.faults import apply_faults, damage_file
from promises.history import ANSWERS, Outcome
from promises.recorder import NATIVE_SIZES, Recorder
from promises.stores import list_segments

OPTIONS = {"nodes": 5, "racks": 5, "groups": 1, "eviction_delay_ms": 300, "capacity_bytes": 2**30}
OLD_OBJECT_COUNT = 5000
NETWORK_DELAY_MS = 60  # A page has 128 records, so a backfill takes about 5 s.
TRANSIENT_ACTIONS = ("kill", "power-loss", "stop", "pause", "isolate")


def find_log_only_voter(cluster):
    row = cluster.run_json("explain", 0)
    nodes = [member["node"] for member in row["members"] if "log-only" in member.get("description", "")]
    return next((row for node in nodes if node in row["voters"]), None)


class Scenario:
    """One group whose voter `victim` is down, and whose `stand_in` votes during its backfill."""

    def __init__(self, cluster, recorder, generator):
        self.cluster, self.recorder, self.generator = cluster, recorder, generator
        voters = cluster.run_json("explain", 0)["voters"]
        self.spare_nodes = [node for node in range(OPTIONS["nodes"]) if node not in voters]
        self.victim = generator.choice(voters)
        self.whole_voters = generator.sample([node for node in voters if node != self.victim], 2)
        self.delay_spare_nodes()
        apply_faults(cluster, generator.choice(("kill", "power-loss")), self.victim)
        self.stand_in = wait_until(lambda: find_log_only_voter(cluster), "a log-only voter", 60)["stand_in"]

    def find_node(self, role):
        return {"victim": self.victim, "whole voter": self.whole_voters[0], "stand-in": self.stand_in}.get(role)

    def delay_spare_nodes(self):
        for node in self.spare_nodes:
            self.cluster.apply_fault("slow-network", f"node:{node}", network_delay_ms=NETWORK_DELAY_MS)

    def apply_fault(self, action, node):
        print(time.strftime("%H:%M:%S"), action, node, f"(stand-in {self.stand_in}, victim {self.victim})")
        apply_faults(self.cluster, action, node)

    def wait_briefly(self):
        time.sleep(self.generator.choice((0, 0.05, 0.3, 1)))

    def run_transient_faults(self, nodes):
        faults = [(self.generator.choice(TRANSIENT_ACTIONS), node) for node in nodes]
        for action, node in faults:
            self.apply_fault(action, node)
            self.wait_briefly()
        for action, node in self.generator.sample(faults, len(faults)):
            self.apply_fault(RECOVERY_ACTIONS[action], node)
            self.wait_briefly()

    def run_random_faults(self):
        for _ in range(3):
            nodes = self.generator.sample([self.stand_in, *self.whole_voters], self.generator.randint(1, 3))
            self.run_transient_faults(nodes)
            self.delay_spare_nodes()


def send_request_for_old_key(recorder, client, generator):
    """Chooses among the keys that the backfill copies last."""
    key = generator.choice(recorder.unique_keys[OLD_OBJECT_COUNT - generator.choice((50, 2000)):OLD_OBJECT_COUNT])
    kind = generator.choice(("get", "get", "swap", "create", "delete", "delete-if-unchanged"))
    if kind == "create":
        recorder.put(client, key, 100, Reply(Outcome.NOT_FOUND))
    elif kind == "delete":
        recorder.delete(client, key)
    elif (expected := recorder.get(client, key)).outcome in ANSWERS and kind == "swap":
        recorder.put(client, key, 100, expected)
    elif expected.outcome is Outcome.OK and kind == "delete-if-unchanged":
        recorder.delete(client, key, expected)


@pytest.fixture
def scenario(start_cluster, generator, request):
    """Afterwards it ends all faults, and reads and lists every key, also beside a dead voter."""
    cluster = start_cluster(**OPTIONS)
    set_tombstone_retention(cluster, generator.choice((1, 1, 65_536)), **OPTIONS)
    with contextlib.ExitStack() as stack:
        clients = [NativeClient(cluster.config_path, timeout_ms) for timeout_ms in (60_000, 700, 300)]
        for client in clients:
            stack.callback(client.close)
        recorder = Recorder(request.node.name, clients[0], NATIVE_SIZES)
        recorder.create_objects(OLD_OBJECT_COUNT, 100)

        def send_request(client, generator):
            if generator.random() < 0.3:
                recorder.send_random_request(client, generator)
            else:
                send_request_for_old_key(recorder, client, generator)

        @contextlib.contextmanager
        def run():
            with contextlib.ExitStack() as checks:
                checks.callback(recorder.assert_no_violations)
                yield from run_load()

        def run_load():
            with recorder.run_load(clients * 3, send_request):
                yield Scenario(cluster, recorder, generator)
                cluster.apply_fault("restart", "all")
                cluster.apply_fault("heal", "all")
                recorder.wait_for_writes()
            recorder.read_all_keys()
            cluster.wait_until_clean()
            assert all(map(cluster.is_running, cluster.list_process_names())), "a process has crashed"
            for node in cluster.run_json("explain", cluster.run_json("locate", "key")["group"])["voters"][:2]:
                cluster.wait_until_clean()
                apply_faults(cluster, "kill", node)
                assert recorder.list_objects(recorder.client, "", recorder.unique_keys, 1000)
                apply_faults(cluster, "restart", node)

        yield run


def test_writes_and_old_keys_survive_the_next_failure(scenario):
    with scenario() as state:
        state.apply_fault("kill", state.whole_voters[0])
        state.recorder.wait_for_writes()
        state.apply_fault("heal", state.stand_in)
        state.recorder.read_all_keys()


@pytest.mark.long
def test_stand_in_that_lost_power_becomes_the_only_source(scenario):
    with scenario() as state:
        cluster, (first_voter, second_voter) = state.cluster, state.whole_voters
        state.apply_fault("power-loss", state.stand_in)
        state.apply_fault("restart", state.stand_in)
        cluster.wait_for_node(state.stand_in, up=True)

        def has_whole_voter():
            row = cluster.run_json("explain", 0)
            descriptions = [member.get("description", "") for member in row["members"]]
            return len(row["voters"]) == 3 and not any("log-only" in text for text in descriptions)

        wait_until(has_whole_voter, "the backfill ends")
        state.apply_fault("stop", first_voter)
        wait_until(lambda: first_voter not in cluster.run_json("explain", 0)["voters"], "an eviction")
        state.apply_fault("stop", second_voter)
        wait_until(lambda: cluster.run_json("explain", 0)["primary"] not in state.whole_voters, "a new primary")
        state.apply_fault("restart", first_voter)
        state.recorder.read_all_keys()


@pytest.mark.long
@pytest.mark.parametrize("destroyed_role", ["none", "victim", "whole voter", "stand-in"])
def test_transient_faults_and_one_destroyed_disk(scenario, generator, destroyed_role):
    with scenario() as state:
        node = state.find_node(destroyed_role)
        if generator.random() < 0.5:
            state.run_transient_faults([state.whole_voters[1]])
        if node is not None:
            for action in ("kill", "wipe", "restart")[:generator.choice((2, 3))]:
                state.apply_fault(action, node)
        if destroyed_role == "none" and generator.random() < 0.5:
            state.apply_fault("restart", state.victim)
        state.cluster.apply_fault("restart", f"node:{state.stand_in}")
        state.cluster.apply_fault("restart", f"node:{state.whole_voters[0]}")
        state.run_random_faults()


@pytest.mark.long
@pytest.mark.parametrize("damaged_role", ["whole voter", "stand-in"])
def test_damaged_journal(scenario, generator, damaged_role):
    with scenario() as state:
        node = state.find_node(damaged_role)
        state.wait_briefly()
        state.apply_fault(generator.choice(("kill", "power-loss", "stop")), node)
        paths = [path for path in list_segments(state.cluster, node) if path.stat().st_size]
        assert paths
        for path in generator.sample(paths, min(2, len(paths))):
            damage_file(path, generator)
        state.apply_fault("restart", node)
        state.run_random_faults()


@pytest.mark.long
@pytest.mark.parametrize("full_role", ["whole voter", "stand-in"])
def test_full_disk(scenario, full_role):
    with scenario() as state:
        state.apply_fault("fill-disk", state.find_node(full_role))
        state.run_random_faults()


@pytest.mark.long
def test_drain(scenario, generator):
    with scenario() as state:
        state.cluster.run("drain", f"node:{generator.choice([state.stand_in, *state.whole_voters])}")
        state.run_random_faults()


@pytest.mark.long
def test_no_whole_copy_may_stop_or_be_destroyed(scenario):
    with scenario() as state:
        for node in (state.victim, *state.whole_voters):
            commands = ["safe-to-destroy"] + ["ok-to-stop"] * (node != state.victim)
            for command in commands:
                result = state.cluster.run(command, f"node:{node}", check=False)
                print(command, node, result.returncode, result.stdout, result.stderr)
                assert result.returncode != 0 or not find_log_only_voter(state.cluster), result
