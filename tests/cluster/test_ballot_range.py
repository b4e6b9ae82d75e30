"""A group keeps failing over without monitors, far past the 1,022 ballots of a term of release 34df209."""

import contextlib

import pytest

from cluster import c_api, harness
from cluster.releases import BINARIES, requires_release
from promises.clients import NativeClient
from promises.history import Outcome

FIRST_WIDE_EPOCH = 9 << 58
EPOCH_STRIDE = 1 << 22
BALLOT_INCREMENT = 300_000
TAKEOVER_COUNT = 6


@pytest.mark.parametrize("client_release", ["new", pytest.param("old", marks=requires_release)])
def test_group_fails_over_at_high_ballots(start_cluster, monkeypatch, client_release):
    monkeypatch.setattr(c_api, "LIBRARY_PATH", BINARIES[client_release].parents[1] / "lib/libkaskade.so")
    monkeypatch.setattr("promises.clients.load_library", c_api.load_library.__wrapped__)
    monkeypatch.setenv("KASKADE_BALLOT_INCREMENT", str(BALLOT_INCREMENT))
    # An older client works only in a cluster that has been upgraded, until `finish-upgrade`.
    monkeypatch.setattr(harness, "BINARY", BINARIES[client_release])
    cluster = start_cluster(nodes=3, groups=1)
    if client_release == "old":
        cluster.stop()
        monkeypatch.setattr(harness, "BINARY", BINARIES["new"])
        cluster.start()
        harness.wait_until(lambda: cluster.run_json("locate", "key")["term"] >= FIRST_WIDE_EPOCH, "a wide term")
    cluster.wait_until_clean()
    with contextlib.closing(NativeClient(cluster.config_path, timeout_ms=20_000)) as client:
        assert client.put("key", "first:100", None).outcome is Outcome.OK
        row = cluster.run_json("locate", "key")
        for monitor in range(3):
            cluster.apply_fault("kill", f"monitor:{monitor}")

        def write_and_read(value):
            """Returns the ballot of the write."""
            reply = client.put("key", value, None)
            assert reply.outcome is Outcome.OK, reply
            assert client.get("key").value == value
            return reply.version[0] % EPOCH_STRIDE

        for index in range(TAKEOVER_COUNT):
            ballot = write_and_read(f"before-{index}:100")
            target = f"node:{row['voters'][ballot % 3] if ballot else row['primary']}"
            is_last = index == TAKEOVER_COUNT - 1
            cluster.apply_fault("kill" if is_last else "pause", target)
            assert write_and_read(f"after-{index}:100") >= ballot + BALLOT_INCREMENT
            if not is_last:
                cluster.apply_fault("resume", target)
