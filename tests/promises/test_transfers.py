"""Forwarded uploads, clients that only seem to have ended, and the client's memory budget."""

import concurrent.futures
import contextlib
import ctypes
import itertools
import multiprocessing
import os
import resource
import signal
import socket
import time
from pathlib import Path

import pytest

from cluster.processes import pause_process
from promises.blob_load import ALL_SIZES, KIB, MIB, BlobLoad, draw_size
from promises.clients import NativeClient
from promises.faults import (
    apply_faults,
    assert_no_damage_reports,
    assert_no_new_members,
    read_all_keys_without_each_node,
)
from promises.history import Outcome
from promises.markers import requires_rounds
from promises.recorder import Recorder
from promises.schedule import CRASH_ACTIONS, NETWORK_ACTIONS, FaultSchedule
from promises.streams import Upload

HOP_ACTIONS = (*CRASH_ACTIONS, *NETWORK_ACTIONS, "slow-disk", "limit-link")
DOWN_MARK_TIMES_S = (0.05, 0.2, 0.3, 1.0, 1.2, 3.1)  # Around the times at which the monitors mark a node down.
SYS_PIDFD_GETFD = 438


@contextlib.contextmanager
def record_transfers(record_load, node_count=3, **options):
    options = {"nodes": node_count, "racks": node_count, "capacity_bytes": 2**30, **options}
    with record_load(**options) as (cluster, recorder):
        recorder.size_weights = {100: 1, 4096: 1}
        yield cluster, recorder
        cluster.wait_until_clean()
        assert_no_damage_reports(cluster)


@requires_rounds
@pytest.mark.parametrize("uses_s3", [False, True])
def test_one_hop_fails_at_a_time(record_load, generator, uses_s3):
    node_count = generator.choice((3, 3, 5))
    with record_transfers(record_load, node_count, s3=uses_s3) as (cluster, recorder):
        schedule = FaultSchedule(cluster, generator, node_count)
        with BlobLoad(recorder, ALL_SIZES, 16).run() as load:
            for action in generator.sample(HOP_ACTIONS, len(HOP_ACTIONS)):
                node = generator.randrange(node_count)
                schedule.start_fault(node, action)
                time.sleep(generator.choice(DOWN_MARK_TIMES_S))
                recorder.wait_for_writes(10)
                schedule.end_fault(node)
                time.sleep(generator.choice((0, 0.3)))
        read_all_keys_without_each_node(cluster, recorder)
        load.assert_no_failures()
        assert_no_new_members(cluster)


def test_forwarded_uploads_have_two_durable_copies(record_load, generator):
    """Hops fail at random. Then all power is cut, and one disk is destroyed."""
    node_count = generator.choice((3, 4))
    with record_transfers(record_load, node_count, eviction_delay_ms=generator.choice((300, 30_000))) as pair:
        cluster, recorder = pair
        schedule = FaultSchedule(cluster, generator, node_count)
        with BlobLoad(recorder, (128 * KIB + 1, 16 * MIB), 16).run():
            # By rule O, a power loss beside an absent node would stop all writes until that node returns.
            schedule.run_steps(16, [action for action in HOP_ACTIONS if action != "power-loss"])
            for node in list(schedule.actions_by_node)[1:]:
                schedule.end_fault(node)
            recorder.wait_for_writes()
            cluster.apply_fault("power-loss", "all")
            apply_faults(cluster, "wipe", generator.randrange(node_count))
            recorder.is_load_suspended = True
            schedule.end_all_faults()
            recorder.read_all_keys()
            recorder.is_load_suspended = False


def close_connections(pid, host, generator):
    """Shuts down some or all TCP connections of the test's own process `pid` to `host`, and returns their number."""
    probability, closed_count = generator.choice((0.5, 1)), 0
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, process_descriptor := os.pidfd_open(pid))
        for name in os.listdir(f"/proc/{pid}/fd"):
            descriptor = ctypes.CDLL(None).syscall(SYS_PIDFD_GETFD, process_descriptor, int(name), 0)
            if descriptor < 0:
                continue
            stack.callback(os.close, descriptor)
            with contextlib.suppress(OSError):  # It may be no socket, or no longer connected.
                stack.callback((connection := socket.socket(fileno=descriptor)).detach)
                if connection.getpeername()[:1] == (host,) and generator.random() < probability:
                    connection.shutdown(socket.SHUT_RDWR)
                    closed_count += 1
    return closed_count


@requires_rounds
@pytest.mark.parametrize("has_node_faults", [False, True])
def test_uploads_whose_client_seems_to_have_ended(record_load, generator, has_node_faults):
    """Nodes delete staged bytes 5 s after a close. Only an upload that is disconnected and stopped may fail."""
    with record_transfers(record_load) as (cluster, recorder), contextlib.ExitStack() as stack:
        schedule, uploads = FaultSchedule(cluster, generator, 3), []
        for is_disconnected, stop_time_s, _ in itertools.product((True, False), (0, 4.5, 5.5, 6, 8), range(2)):
            size = draw_size(generator, (MIB + 1, 16 * MIB))
            upload = stack.enter_context(contextlib.closing(Upload(cluster, recorder, size)))
            upload.advance(generator.randrange(MIB, size))
            uploads.append((stop_time_s, is_disconnected, upload))
        uploads.sort(key=lambda item: item[0])
        closed_count = 0
        for _, is_disconnected, upload in reversed(uploads):
            if generator.random() < 0.3:  # The stop then meets the last chunks or the write.
                upload.send_rest()
            pause_process(upload.process.pid)
            if is_disconnected:
                closed_count += close_connections(upload.process.pid, cluster.get_host(), generator)
        assert closed_count > 0, "no connection was closed; pidfd_getfd may be refused"
        start_s = time.monotonic()
        for stop_time_s, _, upload in uploads:
            while (remaining_s := start_s + stop_time_s - time.monotonic()) > 0:
                if has_node_faults:
                    schedule.start_fault(node := generator.randrange(3), generator.choice(("stop", *NETWORK_ACTIONS)))
                time.sleep(min(remaining_s, 1.2))
                if has_node_faults:
                    schedule.end_fault(node)
            os.kill(upload.process.pid, signal.SIGCONT)
        puts = [(stop_time_s, is_disconnected, upload.finish()) for stop_time_s, is_disconnected, upload in uploads]
        for stop_time_s, is_disconnected, put in puts:
            print(f"{stop_time_s=} {is_disconnected=} {put}")
            assert put.outcome is Outcome.OK or is_disconnected and stop_time_s > 0, put
        read_all_keys_without_each_node(cluster, recorder)


@requires_rounds
def test_connections_of_a_busy_client_close_repeatedly(record_load, generator):
    with record_transfers(record_load) as (cluster, recorder):
        schedule = FaultSchedule(cluster, generator, 3)
        with BlobLoad(recorder, ALL_SIZES, 16).run() as load:
            closed_count, end_s = 0, time.monotonic() + 12
            while time.monotonic() < end_s:
                closed_count += close_connections(os.getpid(), cluster.get_host(), generator)
                schedule.run_steps(1, HOP_ACTIONS)
            schedule.end_all_faults()
        assert closed_count > 0, "no connection was closed; pidfd_getfd may be refused"
        read_all_keys_without_each_node(cluster, recorder)
        load.assert_no_failures()


@pytest.mark.long
def test_writes_that_arrive_around_the_expiry_of_their_blobs(record_load, generator):
    """Each client is stopped while slow disks complete its blob, and continues 295 to 312 s later amid faults."""
    with record_transfers(record_load, groups=4) as (cluster, recorder), contextlib.ExitStack() as stack:
        schedule, recorder.is_load_suspended = FaultSchedule(cluster, generator, 3), True
        for node in range(3):
            cluster.apply_fault("slow-disk", f"node:{node}", sync_delay_ms=500)
        uploads = []
        for _ in range(40):
            size = draw_size(generator, (128 * KIB + 1, 4 * MIB))
            uploads.append(stack.enter_context(contextlib.closing(Upload(cluster, recorder, size, timeout_s=400))))
            uploads[-1].send_rest()
            time.sleep(0.1)
            pause_process(uploads[-1].process.pid)
        schedule.end_all_faults()
        time.sleep(295)
        recorder.is_load_suspended = False
        for upload in reversed(uploads):
            schedule.run_steps(1, HOP_ACTIONS if generator.random() < 0.2 else NETWORK_ACTIONS)
            time.sleep(0.25)
            os.kill(upload.process.pid, signal.SIGCONT)
        schedule.end_all_faults()
        recorder.is_load_suspended = True
        for upload in uploads:
            print(upload.finish())
        recorder.is_load_suspended = False
        read_all_keys_without_each_node(cluster, recorder)


def run_client_with_small_budget(config_path: Path, seed: str, duration_s: float):
    """The first client of a process derives the budgets from its limit: here 32 MiB of buffers and an 8 MiB window."""
    limits = resource.getrlimit(resource.RLIMIT_DATA)
    resource.setrlimit(resource.RLIMIT_DATA, (256 * MIB, limits[1]))
    clients = [NativeClient(config_path, timeout_ms) for timeout_ms in (60_000, 700)]
    resource.setrlimit(resource.RLIMIT_DATA, limits)
    recorder = Recorder(seed, clients[0], {})
    recorder.serial_numbers = itertools.count(10**9)
    with BlobLoad(recorder, ALL_SIZES, 16).run([clients[0]] * 24 + [clients[1]] * 8) as load:
        time.sleep(duration_s)
    for client in clients:
        client.close()
    return recorder.operations, load.failures


@requires_rounds
def test_transfers_exceed_the_memory_budget_of_their_client(record_load, generator):
    with record_transfers(record_load, capacity_bytes=2**31) as (cluster, recorder):
        schedule = FaultSchedule(cluster, generator, 3)
        with concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
            result = pool.submit(run_client_with_small_budget, cluster.config_path, recorder.seed, 10)
            with BlobLoad(recorder, ALL_SIZES, 16).run([recorder.client]) as load:
                end_s = time.monotonic() + 10
                while time.monotonic() < end_s:
                    schedule.run_steps(1, HOP_ACTIONS)
                schedule.end_all_faults()
            operations, failures = result.result()
        recorder.operations += operations
        load.failures += failures
        assert sum(operation.outcome is Outcome.OK for operation in operations) > 32
        load.assert_no_failures()
