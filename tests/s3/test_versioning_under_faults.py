"""Concurrent writers of a few keys of a versioned bucket, on two gateways, through splits and faults."""

import collections
import hashlib
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from botocore.exceptions import BotoCoreError, ClientError

from cluster.harness import TIMEOUT_S, wait_until
from s3.endpoint import MIB, Endpoint, count_routed_records, list_part_data, run_gateway, start_upload
from s3.test_lifecycle import SHORT_DAYS, list_keys, make_rule
from s3.test_versioning import delete_versions, enable_versioning, list_versions, read_object

BUCKET = "clips"
NODE_COUNT = 4


def hash_bytes(data):
    return hashlib.sha256(data).digest()


class VersionHistory:
    """What clients were told about the versions of a bucket. Its methods are the requests of the workload."""

    def __init__(self):
        self.digests = {}  # By (key, version ID), for acknowledged writes. None is a delete marker.
        self.sent_digests = set()
        self.delete_attempts = set()
        self.deleted_versions = set()
        self.outcome_counts = collections.Counter()

    def generate_body(self, generator):
        data = generator.randbytes(generator.choice([8, 3000, 3000, 300_000, MIB + 1, 3 * MIB]))
        self.sent_digests.add(hash_bytes(data))
        return data

    def record_version(self, key, response, digest):
        version = key, response.get("VersionId", "null")
        assert version not in self.digests
        self.digests[version] = digest

    def choose_version(self, key, generator, has_payload=False):
        versions = [version for version, digest in self.digests.copy().items()
                    if version[0] == key and version not in self.deleted_versions and (digest or not has_payload)]
        return generator.choice(versions[-4:] + versions[:1]) if versions else None

    def put_object(self, s3, key, generator):
        data = self.generate_body(generator)
        self.record_version(key, s3.put_object(Bucket=BUCKET, Key=key, Body=data), hash_bytes(data))

    def complete_upload(self, s3, key, generator):
        data = self.generate_body(generator)
        response = s3.complete_multipart_upload(**start_upload(s3, BUCKET, key, [data])[1])
        self.record_version(key, response, hash_bytes(data))

    def add_marker(self, s3, key, generator):
        self.record_version(key, s3.delete_object(Bucket=BUCKET, Key=key), None)

    def copy_version(self, s3, key, generator):
        if version := self.choose_version(key, generator, has_payload=True):
            source = {"Bucket": BUCKET, "Key": key, "VersionId": version[1]}
            self.record_version(key, s3.copy_object(Bucket=BUCKET, Key=key, CopySource=source), self.digests[version])

    def delete_version(self, s3, key, generator):
        if version := self.choose_version(key, generator):
            self.delete_attempts.add(version)
            s3.delete_object(Bucket=BUCKET, Key=key, VersionId=version[1])
            self.deleted_versions.add(version)

    def read_version(self, s3, key, generator):
        if version := self.choose_version(key, generator, has_payload=True):
            try:
                assert hash_bytes(read_object(s3, BUCKET, key, VersionId=version[1])) == self.digests[version]
            except ClientError as error:
                assert error.response["Error"]["Code"] != "NoSuchVersion" or version in self.delete_attempts
                raise

    def read_current(self, s3, key, generator):
        deleted_versions = self.deleted_versions.copy()
        response = s3.get_object(Bucket=BUCKET, Key=key)
        version, digest = (key, response.get("VersionId", "null")), hash_bytes(response["Body"].read())
        assert version not in deleted_versions and digest in self.sent_digests
        assert digest == self.digests.get(version, digest)

    def list_key(self, s3, key, generator):
        existing_versions = {version for version in self.digests.copy() if version[0] == key}
        deleted_versions = self.deleted_versions.copy()
        listed = [entry[:2] for entry in list_versions(s3, BUCKET, Prefix=key)]
        assert len(listed) == len(set(listed)) and not deleted_versions.intersection(listed)
        assert existing_versions - self.delete_attempts.copy() <= set(listed)

    def run_request(self, s3, key, generator):
        request = generator.choice([
            self.put_object, self.complete_upload, self.add_marker, self.copy_version, *[self.delete_version] * 4,
            self.read_version, self.read_current, self.list_key,
        ])
        outcome = "OK"
        try:
            request(s3, key, generator)
        except ClientError as error:
            outcome = error.response["Error"]["Code"]
        except BotoCoreError as error:
            outcome = type(error).__name__
        self.outcome_counts[request.__name__, outcome] += 1

    def verify_bucket(self, s3):
        """Returns the listed versions. Requires that no write is running."""
        entries = list_versions(s3, BUCKET)
        listed = {entry[:2] for entry in entries}
        assert not self.digests.keys() - self.delete_attempts - listed
        assert not self.deleted_versions & listed
        for key, version_id, is_latest, is_marker in entries:
            digest = None if is_marker else hash_bytes(read_object(s3, BUCKET, key, VersionId=version_id))
            assert digest == self.digests.get((key, version_id), digest) and (is_marker or digest in self.sent_digests)
            if is_latest and not is_marker:
                assert s3.head_object(Bucket=BUCKET, Key=key)["VersionId"] == version_id
        assert list_keys(s3, BUCKET) == [key for key, _, is_latest, is_marker in entries if is_latest and not is_marker]
        return entries


def inject_faults(cluster, generator, fault_count):
    for fault_index in range(fault_count):
        if fault_index % 4 == 2:
            cluster.run("split", "--all", "--force", f"--timeout-s={TIMEOUT_S}")
        node = f"node:{generator.randrange(NODE_COUNT)}"
        action, target = generator.choice([("kill", node), ("power-loss", node), ("pause", node), ("kill", "gateway")])
        time.sleep(generator.uniform(0.5, 1.5))
        cluster.apply_fault(action, target)
        time.sleep(generator.uniform(0, 1.5))
        cluster.apply_fault("resume" if action == "pause" else "restart", target)
        cluster.wait_until_clean()


def run_writers_through_faults(cluster, seed, writer_count, run_step):
    """Calls `run_step(s3, writer_index, generator)` in a loop on each writer, on two gateways of which one sweeps."""
    faults_ended = threading.Event()
    with run_gateway(cluster, *SHORT_DAYS, "--max-node-connections=0", thread_count=3) as (other_endpoint, _):
        clients = [endpoint.create_client() for endpoint in (Endpoint.from_cluster(cluster), other_endpoint)]

        def run_writer(index):
            generator = random.Random(f"{seed}-{index}")
            while not faults_ended.wait(0.01):
                run_step(generator.choice(clients), index, generator)

        with ThreadPoolExecutor(writer_count) as pool:
            writers = [pool.submit(run_writer, index) for index in range(writer_count)]
            try:
                inject_faults(cluster, random.Random(seed), 10)
            finally:
                faults_ended.set()
            for writer in writers:
                writer.result()


@pytest.mark.long
@pytest.mark.cores(3)
@pytest.mark.parametrize("seed", range(2))
def test_no_version_is_lost_or_resurrected(start_cluster, seed):
    cluster = start_cluster(nodes=NODE_COUNT, groups=8, s3=True, index_servers=seed % 2)
    s3, history, keys = Endpoint.from_cluster(cluster).create_client(), VersionHistory(), []
    s3.create_bucket(Bucket=BUCKET)
    for index in range(60):
        keys.append(f"clip-{index:02}")
        (history.put_object if index % 2 else history.complete_upload)(s3, keys[-1], random.Random(index))
    enable_versioning(s3, BUCKET)

    def run_step(client, _, generator):
        # All writers move to the next key together, so they compete to move its null version.
        history.run_request(client, keys[int(2 * time.monotonic()) % len(keys)], generator)

    run_writers_through_faults(cluster, seed, 8, run_step)
    print(sorted(history.outcome_counts.items()))
    with run_gateway(cluster, *SHORT_DAYS, "--upload-lifetime-s=1"):
        wait_until(lambda: "Uploads" not in s3.list_multipart_uploads(Bucket=BUCKET), "the end of open uploads")
        wait_until(lambda: count_routed_records(cluster, "g") == 0, "the collection of the parts")
        entries = history.verify_bucket(s3)
        for start in range(0, len(entries), 1000):
            delete_versions(s3, BUCKET, entries[start:start + 1000])
        s3.delete_bucket(Bucket=BUCKET)
        wait_until(lambda: not list_part_data(cluster), "the collection of all parts")


@pytest.mark.long
@pytest.mark.cores(3)
def test_expiry_of_versions_and_markers_keeps_the_current_state(start_cluster):
    cluster = start_cluster(nodes=NODE_COUNT, groups=8, s3=True)
    s3, history, writer_count = Endpoint.from_cluster(cluster).create_client(), VersionHistory(), 6
    s3.create_bucket(Bucket=BUCKET)
    enable_versioning(s3, BUCKET)
    rule = make_rule("trim", {}, NoncurrentVersionExpiration={"NoncurrentDays": 1},
                     Expiration={"ExpiredObjectDeleteMarker": True})
    s3.put_bucket_lifecycle_configuration(Bucket=BUCKET, LifecycleConfiguration={"Rules": [rule]})
    current_digests, uncertain_keys, verified_keys = {}, set(), []

    def verify_key(client, key):
        try:
            digest = hash_bytes(read_object(client, BUCKET, key))
        except client.exceptions.NoSuchKey:
            digest = None
        assert digest == current_digests.get(key), key
        verified_keys.append(key)

    def run_step(client, writer_index, generator):
        key = f"{writer_index}-{generator.randrange(60)}"
        if key in uncertain_keys:
            return
        try:
            verify_key(client, key)
            uncertain_keys.add(key)
            generator.choice([history.put_object, history.complete_upload, history.add_marker])(client, key, generator)
        except (ClientError, BotoCoreError):
            return
        current_digests[key] = [digest for version, digest in history.digests.copy().items() if version[0] == key][-1]
        uncertain_keys.remove(key)

    run_writers_through_faults(cluster, 3, writer_count, run_step)
    with run_gateway(cluster, *SHORT_DAYS):
        wait_until(lambda: all(entry[2:] == (True, False) for entry in list_versions(s3, BUCKET)), "the expiry")
        wait_until(lambda: count_routed_records(cluster, "g") == 0, "the collection of the parts")
    for key in current_digests.keys() - uncertain_keys:
        verify_key(s3, key)
    print(f"{len(history.digests)} writes, {len(verified_keys)} reads, {len(uncertain_keys)} uncertain keys")
    assert len(verified_keys) > writer_count


@pytest.mark.cores(2)
def test_enabling_beside_writers_keeps_the_last_unversioned_write_and_all_later_ones(s3_cluster, s3, bucket):
    is_enabled, first_writes = threading.Event(), threading.Barrier(7, timeout=TIMEOUT_S)

    def run_writer(index):
        generator, key, expected_bodies, later_count = random.Random(index), str(index), {}, 0
        while later_count < 4:
            client, was_enabled = generator.choice(clients), is_enabled.is_set()
            data = generator.randbytes(generator.choice([8, 300_000, 2 * MIB]))
            try:
                if index % 2:
                    response = client.put_object(Bucket=bucket, Key=key, Body=data)
                else:
                    response = client.complete_multipart_upload(**start_upload(client, bucket, key, [data])[1])
            except ClientError as error:
                assert error.response["Error"]["Code"] == "SlowDown" and not was_enabled
                continue
            assert "VersionId" in response or not was_enabled
            if not expected_bodies:
                first_writes.wait()
            expected_bodies[response.get("VersionId", "null")] = data
            later_count += was_enabled
        version_ids = [entry[1] for entry in list_versions(s3, bucket, Prefix=key)]
        assert {name: read_object(s3, bucket, key, VersionId=name) for name in version_ids} == expected_bodies

    with run_gateway(s3_cluster, thread_count=3) as (other_endpoint, _), ThreadPoolExecutor(6) as pool:
        clients = [s3, other_endpoint.create_client()]
        writers = [pool.submit(run_writer, index) for index in range(6)]
        try:
            first_writes.wait()
            enable_versioning(s3, bucket)
        finally:
            is_enabled.set()
        for writer in writers:
            writer.result()
