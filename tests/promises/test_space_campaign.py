"""Drives clusters on ext4 and XFS between 60% and 100% full. After each round, deletes alone must bring puts back.

KASKADE_SPACE_SEEDS=FIRST:END selects other seeds. Each has ROUND_COUNT rounds.
"""

import contextlib
import functools
import hashlib
import itertools
import os
import random
import shutil
import time

import pytest

from cluster.bulk_client import BulkClient, count_codes, run_requests
from cluster.full_stores import wait_for_promise
from cluster.mounts import fill_file_system, get_data_directory, mount_ext4, mount_xfs
from cluster.status_codes import NO_SPACE, NOT_FOUND, OK, OUTCOME_UNKNOWN, UNAVAILABLE
from s3.endpoint import Endpoint, get_outcome

SEEDS = range(*map(int, os.environ.get("KASKADE_SPACE_SEEDS", "1:3").split(":")))
ROUND_COUNT = 5
NODE_COUNT = 3
DISK_MIB = 300
MAX_GROUP_COUNT = 32
KEPT_BYTES = 130 << 20  # About 60% of an XFS of that size.
PAYLOAD_SIZES = [0, 300, 4096, 30_000, 200_000, 3_000_000]
PAYLOAD_WEIGHTS = [[10, 10, 10, 10, 3, 0.1], [0, 0, 10, 10, 0, 0], [1, 1, 1, 1, 10, 1]]
VERSION_COUNT = 40  # Of each round.
BUCKET = "versions"


def make_payload(key, size):
    return hashlib.shake_128(key).digest(min(size, 1000)) * (size // 1000 or 1)


class Campaign:
    def __init__(self, cluster, client, seed):
        self.cluster, self.client, self.random = cluster, client, random.Random(seed)
        self.s3 = Endpoint.from_cluster(cluster).create_client()
        self.s3.create_bucket(Bucket=BUCKET)
        self.s3.put_bucket_versioning(Bucket=BUCKET, VersioningConfiguration={"Status": "Enabled"})
        self.key_numbers = itertools.count()
        self.sizes = {}  # Of the acknowledged objects.
        self.uncertain_keys = []
        self.fillers = []

    def put_objects(self, count=None):
        """Stops at the first failure."""
        weights, sizes = self.random.choice(PAYLOAD_WEIGHTS), {}

        def generate_keys():
            for number in itertools.islice(self.key_numbers, count):
                key = hashlib.shake_128(b"%d" % number).hexdigest(self.random.choice([8, 30, 200])).encode()
                [sizes[key]] = self.random.choices(PAYLOAD_SIZES, weights)
                yield key

        results = run_requests(lambda key: self.client.put_object(key, make_payload(key, sizes[key])), generate_keys())
        assert set(results) <= {OK, NO_SPACE, UNAVAILABLE, OUTCOME_UNKNOWN}, count_codes(results)
        self.sizes |= {key: sizes[key] for key in results.get(OK, [])}
        self.uncertain_keys += results.get(OUTCOME_UNKNOWN, [])
        print("puts:", count_codes(results))

    def put_versions(self):
        for _ in range(VERSION_COUNT):
            key, body = f"key-{self.random.randrange(8)}", os.urandom(self.random.choice([100, 50_000, 500_000]))
            write = self.random.choice([functools.partial(self.s3.put_object, Body=body)] * 3 + [self.s3.delete_object])
            if get_outcome(write, Bucket=BUCKET, Key=key) != "OK":
                return

    def split_groups(self):
        if self.cluster.run_json("status")["group_count"] < MAX_GROUP_COUNT:
            assert self.cluster.run("split", "--all", "--force", check=False).returncode in (OK, NO_SPACE)

    def replace_disk(self):
        node = self.random.randrange(NODE_COUNT)
        self.cluster.apply_fault("kill", f"node:{node}")
        for path in get_data_directory(self.cluster, node).iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        self.put_objects(300)
        self.cluster.apply_fault("restart", f"node:{node}")

    def fill_disks(self):
        for node in self.random.sample(range(NODE_COUNT), self.random.randint(1, NODE_COUNT)):
            self.fillers.append(fill_file_system(get_data_directory(self.cluster, node)))

    def delete_objects(self, kept_bytes):
        listing = self.s3.list_object_versions(Bucket=BUCKET)
        versions = listing.get("Versions", []) + listing.get("DeleteMarkers", [])
        for version in self.random.sample(versions, len(versions) * 3 // 4):
            self.s3.delete_object(Bucket=BUCKET, Key=version["Key"], VersionId=version["VersionId"])
        keys, self.uncertain_keys = self.uncertain_keys, []
        assert set(run_requests(self.client.delete_object, keys, stops_at_error=False)) <= {OK, NOT_FOUND}
        keys, stored_bytes = [], sum(self.sizes.values())
        for key in self.random.sample(sorted(self.sizes), len(self.sizes)):
            if stored_bytes > kept_bytes:
                stored_bytes -= self.sizes.pop(key)
                keys.append(key)
        results = run_requests(self.client.delete_object, keys)
        assert set(results) == {OK}, count_codes(results)

    def run_round(self):
        for path in self.fillers:
            path.unlink(missing_ok=True)
        self.fillers = []
        wait_for_promise(lambda: self.cluster.run_json("status")["clean"], "the cluster is not clean", 120)
        faults = [fault for fault in (self.replace_disk, self.split_groups) if self.random.random() < 0.4]
        steps = [self.put_versions, self.put_objects, *faults]
        self.random.shuffle(steps)
        if self.random.random() < 0.5:
            steps.insert(self.random.randint(steps.index(self.put_objects), len(steps)), self.fill_disks)
        for step in [functools.partial(self.put_objects, 2000), *steps]:
            print(time.strftime("%X"), getattr(step, "__name__", "start of the round"))
            step()
        self.delete_objects(min(KEPT_BYTES, sum(self.sizes.values()) * 6 // 10))
        for size in PAYLOAD_SIZES:
            wait_for_promise(lambda: self.client.put_object(b"probe", bytes(size)) == OK, f"no put of {size} bytes", 60)
        for key in self.random.sample(sorted(self.sizes), min(len(self.sizes), 300)):
            assert self.client.get_object(key) == make_payload(key, self.sizes[key]), key


@pytest.mark.long
@pytest.mark.cores(2)
@pytest.mark.parametrize("mount", [mount_ext4, mount_xfs])
@pytest.mark.parametrize("seed", SEEDS)
def test_deletes_bring_puts_back_after_each_round(unstarted_cluster, mount, seed):
    cluster = unstarted_cluster
    with contextlib.ExitStack() as stack:
        for node in range(NODE_COUNT):
            stack.enter_context(mount(get_data_directory(cluster, node), DISK_MIB))
        cluster.start(nodes=NODE_COUNT, groups=4, s3=True)
        campaign = Campaign(cluster, stack.enter_context(BulkClient(cluster, timeout_s=30)), seed)
        for _ in range(ROUND_COUNT):
            campaign.run_round()
