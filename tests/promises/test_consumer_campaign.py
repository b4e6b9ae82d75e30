"""Kills the feed's consumers, and cuts their power, beside splits, purges, recreated buckets, losses and restores.

The consumers are an index server, `kaskade changes`, the mirror and the lifecycle cursors. Each must then equal the
source, or have reported the difference. KASKADE_PROMISE_ROUNDS sets the number of rounds.
"""

import contextlib
import itertools
import json
import time

import pytest

from cluster.bulk_client import BulkClient, count_codes, run_requests
from cluster.change_streams import repeat_puts
from cluster.harness import run_kaskade, wait_until
from cluster.index_servers import read_metric, set_tombstone_retention, wait_until_current, write_config_with_servers
from cluster.known_issues import assert_promise
from cluster.processes import kill_child
from cluster.status_codes import NOT_FOUND, OK
from promises.consumers import ChangeLog, Mirror, replay_changes
from promises.faults import apply_faults
from promises.test_cursor_continuity import NODES, restore_site, save_site
from s3.endpoint import Endpoint, get_outcome, is_listening
from s3.mirror_pipeline import BUCKET
from s3.test_lifecycle import SHORT_DAYS, list_keys, make_rule
from s3.test_second_site import read_bucket
from s3.test_second_site_after_loss import destroy_nodes

STEP_COUNT = 12
NATIVE_PREFIX = "native/"
NATIVE_KEYS = [f"{NATIVE_PREFIX}{index}-{'k' * 200}".encode() for index in range(300)]
MIRRORED_KEYS = [f"clip-{index}" for index in range(30)]
EXPIRING_BUCKET = "expiring"
RULES = [make_rule("objects", {"Prefix": "old/"}, Expiration={"Days": 1})]
CATCH_UP_TIMEOUT_S = 90


def list_versions(config_path):
    lines = run_kaskade("-c", config_path, "ls", NATIVE_PREFIX, "--json").stdout.splitlines()
    return {item["key"]: item["version"] for item in map(json.loads, lines)}


def assert_equal_versions(consumer_name, actual, expected):
    differences = {key[:12]: (actual.get(key), expected.get(key)) for key, _ in actual.items() ^ expected.items()}
    assert_promise(not differences, f"(version in {consumer_name}, version in the source) by key: {differences}")


class Campaign:
    def __init__(self, source, target, generator, directory, stack):
        self.source, self.generator = source, generator
        self.s3, self.target_s3 = Endpoint.from_cluster(source).create_client(), target.create_client()
        self.direct_config_path = write_config_with_servers(source, "direct.toml", [])
        self.sequence_numbers = itertools.count()
        self.has_snapshot = self.has_loss = False
        self.latest_bodies = {}  # Of the keys whose last acknowledged write is a put.
        self.copied_keys = set()  # The target was seen with their latest bodies.
        self.exact_keys = set()  # Put after the last loss.
        self.gateway = stack.enter_context(contextlib.ExitStack())
        source.apply_fault("kill", "gateway")
        self.restart_gateway()
        self.create_buckets()
        self.target_s3.create_bucket(Bucket=BUCKET)
        self.change_log = stack.enter_context(contextlib.closing(ChangeLog(directory / "log", source, NATIVE_PREFIX)))
        self.mirror = stack.enter_context(contextlib.closing(Mirror(directory / "mirror", source, target, BUCKET)))

    def restart_gateway(self):
        self.gateway.close()
        address = Endpoint.from_cluster(self.source).get_address()
        process = self.source.start_command("gateway", "--listen", "%s:%d" % address, "--threads=1", *SHORT_DAYS)
        self.gateway.callback(kill_child, process)
        wait_until(lambda: is_listening(address), "the gateway listens")

    def create_buckets(self):
        """Replaces only what is absent, since a new rule would start its cursors anew."""
        for bucket in (BUCKET, EXPIRING_BUCKET):
            wait_until(lambda: get_outcome(self.s3.create_bucket, Bucket=bucket) in ("OK", "BucketAlreadyOwnedByYou"),
                       f"the creation of the bucket {bucket}")
        if get_outcome(self.s3.get_bucket_lifecycle_configuration, Bucket=EXPIRING_BUCKET) != "OK":
            self.s3.put_bucket_lifecycle_configuration(Bucket=EXPIRING_BUCKET, LifecycleConfiguration={"Rules": RULES})

    def delete_mirrored_object(self, key):
        print("delete", key)
        self.s3.delete_object(Bucket=BUCKET, Key=key)
        self.latest_bodies.pop(key, None)
        self.copied_keys.discard(key)
        self.exact_keys.discard(key)

    def write_objects(self, native_key_count=None):
        keys = self.generator.sample(NATIVE_KEYS, native_key_count or self.generator.choice((5, 100)))
        deleted_keys = set(keys[::3])
        with BulkClient(self.source) as client:
            codes = run_requests(
                lambda key: client.delete_object(key) if key in deleted_keys else client.put_object(key, b"value"),
                keys, stops_at_error=False)
        assert set(codes) <= {OK, NOT_FOUND}, count_codes(codes)
        for key in self.generator.sample(MIRRORED_KEYS, 6):
            if self.generator.random() < 0.3:
                self.delete_mirrored_object(key)
                continue
            self.latest_bodies[key] = b"%d" % next(self.sequence_numbers)
            print("put", key, self.latest_bodies[key])
            self.s3.put_object(Bucket=BUCKET, Key=key, Body=self.latest_bodies[key])
            self.copied_keys.discard(key)
            self.exact_keys.add(key)
        self.s3.put_object(Bucket=EXPIRING_BUCKET, Key=f"old/{next(self.sequence_numbers)}", Body=b"")

    def crash_consumer(self, consumer):
        """The crash follows the consumer's first write by up to the interval of its cursor."""
        write_time = consumer.get_last_write_time()
        consumer.start()
        self.write_objects()
        deadline = time.monotonic() + 5
        while consumer.get_last_write_time() == write_time and time.monotonic() < deadline:
            time.sleep(0.005)
        time.sleep(self.generator.choice((0, 0.1, 1.2)) * self.generator.random())
        crash = self.generator.choice((consumer.kill, consumer.cut_power))
        print(crash.__name__)
        crash()
        if self.generator.random() < 0.5:
            print("start")
            consumer.start()

    def crash_change_log(self):
        self.crash_consumer(self.change_log)

    def crash_mirror(self):
        self.crash_consumer(self.mirror)

    def crash_index_server(self):
        self.source.apply_fault("restart", "index:0")
        self.write_objects()
        self.source.apply_fault(self.generator.choice(("kill", "power-loss")), "index:0")
        if self.generator.random() < 0.5:
            self.source.apply_fault("restart", "index:0")

    def locate_random_group(self):
        return self.source.run_json("locate", self.generator.choice(MIRRORED_KEYS))

    def split_group(self):
        self.source.wait_until_clean()
        self.source.run("split", self.locate_random_group()["group"], "--force")

    def recreate_bucket(self):
        for key in list_keys(self.s3, BUCKET):
            self.delete_mirrored_object(key)
        self.s3.delete_bucket(Bucket=BUCKET)
        self.create_buckets()

    def record_copied_keys(self):
        self.copied_keys |= {key for key in self.latest_bodies if self.read_copy(key) == self.latest_bodies[key]}

    def read_copy(self, key):
        with contextlib.suppress(self.target_s3.exceptions.NoSuchKey):
            return self.target_s3.get_object(Bucket=BUCKET, Key=key)["Body"].read()

    @contextlib.contextmanager
    def record_loss(self):
        self.record_copied_keys()
        yield
        self.has_loss = True
        self.exact_keys.clear()
        self.source.wait_until_clean()
        self.create_buckets()

    def destroy_voters(self):
        self.source.wait_until_clean()
        lost_nodes = self.locate_random_group()["voters"]
        stale_nodes = [lost_nodes.pop()] if self.generator.random() < 0.7 else []
        apply_faults(self.source, "stop", *stale_nodes)
        self.write_objects()
        with self.record_loss():
            apply_faults(self.source, "kill", *lost_nodes)
            apply_faults(self.source, "restart", *stale_nodes)
            destroy_nodes(self.source, lost_nodes)

    def save_or_restore_site(self):
        if self.has_snapshot:
            with self.record_loss():
                restore_site(self.source)
        else:
            save_site(self.source)
        self.has_snapshot = not self.has_snapshot

    def check_change_log_beside_distant_nodes(self):
        nodes = self.generator.sample(self.locate_random_group()["voters"], 2)
        for node in nodes:
            self.source.apply_fault("slow-network", f"node:{node}", network_delay_ms=self.generator.choice((40, 200)))
        with repeat_puts(self.source, b"busy"):
            self.check_change_log()
        apply_faults(self.source, "heal", *nodes)

    def check_change_log(self):
        """A running process must catch up without a restart."""
        expected, deadline = list_versions(self.direct_config_path), time.monotonic() + CATCH_UP_TIMEOUT_S
        while self.change_log.is_running and (actual := replay_changes(self.change_log.read_changes())) != expected:
            if time.monotonic() > deadline:
                assert_equal_versions("the log of the running process", actual, expected)
            time.sleep(0.2)
        self.change_log.catch_up()
        if self.generator.random() < 0.5:
            self.change_log.cut_power()
            self.change_log.catch_up()
        changes = self.change_log.read_changes()
        assert_equal_versions("the change log", replay_changes(changes), expected)
        assert_promise(self.has_loss or all(change["change"] != "loss" for change in changes), "a false loss")

    def check_index_server(self):
        self.source.apply_fault("restart", "index:0")
        wait_until_current(self.source)
        expected, page_count = list_versions(self.direct_config_path), read_metric(self.source, 0, "pages_total")

        def has_served_listing():
            """A client lists directly if the server is not ready."""
            assert_equal_versions("the index server", list_versions(self.source.config_path), expected)
            return read_metric(self.source, 0, "pages_total") > page_count

        wait_until(has_served_listing, "the index server serves a page")

    def check_mirror(self):
        kept_keys, failed_keys = self.mirror.catch_up()
        originals, copies = read_bucket(self.s3, BUCKET), read_bucket(self.target_s3, BUCKET)
        print(f"{originals=}\n{copies=}\n{kept_keys=}\n{failed_keys=}")
        assert_promise(self.has_loss or not (kept_keys | failed_keys), "the mirror reports keys without a loss")
        destroyed_keys = {key for key in self.copied_keys if copies.get(key) != self.latest_bodies[key]}
        assert_promise(not destroyed_keys, f"the mirror has replaced or deleted the latest bodies of {destroyed_keys}")
        different_keys = {key for key, _ in originals.items() ^ copies.items()}
        wrong_keys = different_keys - (kept_keys - self.exact_keys) - failed_keys
        assert_promise(not wrong_keys, f"the mirror has not reported that {wrong_keys} differ from the source")
        self.record_copied_keys()

    def check_expiry(self):
        deadline = time.monotonic() + CATCH_UP_TIMEOUT_S
        while keys := list_keys(self.s3, EXPIRING_BUCKET):
            assert_promise(time.monotonic() < deadline, f"{keys} have not expired after {CATCH_UP_TIMEOUT_S} s")
            time.sleep(0.2)

    def run(self):
        weights = {
            self.crash_change_log: 4, self.crash_mirror: 4, self.crash_index_server: 3, self.restart_gateway: 1,
            self.split_group: 1, self.recreate_bucket: 1, self.destroy_voters: 2, self.save_or_restore_site: 4,
            self.check_change_log_beside_distant_nodes: 1, self.check_mirror: 1,
        }
        checks = [self.check_change_log, self.check_index_server, self.check_mirror, self.check_expiry]
        for step in self.generator.choices([*weights], [*weights.values()], k=STEP_COUNT):
            print(time.strftime("%T"), step.__name__)
            step()
            self.write_objects()
        for check in checks:
            print(time.strftime("%T"), check.__name__)
            check()


@pytest.mark.long
@pytest.mark.cores(2)
def test_each_consumer_equals_the_source_or_reports_the_difference(start_cluster, generator, tmp_path):
    options = {"s3": True, "index_servers": 1}
    source = start_cluster(nodes=len(NODES), groups=generator.choice((1, 4)), index_memory_mb=16, **options)
    set_tombstone_retention(source, generator.choice((1, 50, 65_536)), **options)
    target = Endpoint.from_cluster(start_cluster(nodes=3, groups=1, s3=True))
    with contextlib.ExitStack() as stack:
        Campaign(source, target, generator, tmp_path, stack).run()
