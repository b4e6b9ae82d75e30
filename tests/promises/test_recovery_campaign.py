"""Random S3 writes around the destruction of voters, and the runbooks after some of their disks have returned.

Every acknowledged version is readable at the end, and no acknowledged delete is undone, unless `quarantine restore`
reports a conflict for a key that was written after the fork. KASKADE_PROMISE_ROUNDS sets the number of rounds.
"""

import collections
import dataclasses
import time

from cluster.harness import wait_until
from cluster.status_codes import OK
from promises.faults import apply_faults
from s3.endpoint import MIB, get_outcome, start_upload
from s3.recovery import (
    declare_nodes_lost,
    enable_versioning,
    list_quarantine,
    list_s3_names,
    list_voters,
    read_object,
    replace_gateway,
    return_disk,
    run_restore,
)
from s3.test_lifecycle import make_rule

BUCKETS = ("plain", "versioned", "upgraded")  # The last has objects from before its versioning.
KEYS = [*(f"kept/{number}" for number in range(8)), "pruned/0", "pruned/1", "expiring/0"]
RULES = [
    make_rule("uploads", {"Prefix": ""}, AbortIncompleteMultipartUpload={"DaysAfterInitiation": 3}),
    make_rule("versions", {"Prefix": "pruned/"}, NoncurrentVersionExpiration={"NoncurrentDays": 1}),
    make_rule("objects", {"Prefix": "expiring/"}, Expiration={"Days": 2}),
]
SIZE_WEIGHTS = {(0,): 1, (3000,): 20, (300_000,): 3, (1_500_000,): 1}
PART_SIZE_WEIGHTS = {(3000,): 8, (300_000,): 2, (5 * MIB, 100): 1}


def put_rules(s3, bucket):
    s3.put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration={"Rules": RULES})


@dataclasses.dataclass
class KeyHistory:
    versions: dict = dataclasses.field(default_factory=dict)  # The bytes by ID, oldest first. A marker has None.
    deleted_ids: set = dataclasses.field(default_factory=set)
    phases: set = dataclasses.field(default_factory=set)  # In which the key was written or deleted.

    def add_version(self, version_id, body):
        self.versions[version_id] = body
        self.deleted_ids.discard(version_id)

    def delete_version(self, version_id):
        self.versions.pop(version_id, None)
        self.deleted_ids.add(version_id)


class Workload:
    """Sends requests, and records the history that the cluster would have without any loss."""

    def __init__(self, s3, generator):
        self.s3, self.generator = s3, generator
        self.histories = collections.defaultdict(KeyHistory)
        self.open_uploads = []
        self.phase = "common"
        for bucket in BUCKETS:
            s3.create_bucket(Bucket=bucket)
            put_rules(s3, bucket)
        enable_versioning(s3, "versioned")

    def get_history(self, bucket, key):
        print(self.phase, f"s3://{bucket}/{key}")
        self.histories[bucket, key].phases.add(self.phase)
        return self.histories[bucket, key]

    def generate_parts(self, weights):
        return [self.generator.randbytes(size) for size in self.generator.choices([*weights], [*weights.values()])[0]]

    def start_upload(self, bucket, key):
        parts = self.generate_parts(PART_SIZE_WEIGHTS)
        self.open_uploads.append((start_upload(self.s3, bucket, key, parts)[1], b"".join(parts)))

    def complete_uploads(self):
        while self.open_uploads:
            completion, body = self.open_uploads.pop()
            try:
                version_id = self.s3.complete_multipart_upload(**completion).get("VersionId", "null")
            except self.s3.exceptions.NoSuchUpload:
                continue  # It has expired.
            self.get_history(completion["Bucket"], completion["Key"]).add_version(version_id, body)

    def send_request(self, bucket, key):
        action = self.generator.choices(("put", "multipart", "delete", "delete-version"), (4, 4, 2, 2))[0]
        if action == "multipart":
            self.start_upload(bucket, key)
            return self.complete_uploads()
        history = self.get_history(bucket, key)
        if action == "put":
            (body,) = self.generate_parts(SIZE_WEIGHTS)
            history.add_version(self.s3.put_object(Bucket=bucket, Key=key, Body=body).get("VersionId", "null"), body)
        elif action == "delete-version" and history.versions and key.startswith("kept/"):
            version_id = self.generator.choice(list(history.versions))
            self.s3.delete_object(Bucket=bucket, Key=key, VersionId=version_id)
            history.delete_version(version_id)
        elif marker_id := self.s3.delete_object(Bucket=bucket, Key=key).get("VersionId"):
            history.add_version(marker_id, None)
        else:
            history.delete_version("null")

    def send_requests(self, count):
        for _ in range(count):
            self.send_request(self.generator.choice(BUCKETS), self.generator.choice(KEYS))

    def list_violations(self, bucket, key, conflicts):
        """`conflicts` has the kind of each write that `restore` has refused, by the ID of its version."""
        history = self.histories[bucket, key]
        newest = next(reversed(history.versions.values()), None)
        body = read_object(self.s3, bucket, key)
        # A lifecycle rule may have deleted the object, and any conflict in a versioned bucket may concern the newest.
        allows_other = conflicts and (bucket != "plain" or not key.startswith("kept/"))
        is_expired = key.startswith("expiring/") and body == "NoSuchKey"
        if body != ("NoSuchKey" if newest is None else newest) and not is_expired and not allows_other:
            yield f"GetObject gives {body[:30]!r}"
        if bucket == "plain" or not key.startswith("kept/"):
            return
        for version_id, expected in history.versions.items():
            body = read_object(self.s3, bucket, key, VersionId=version_id)
            if body != ("MethodNotAllowed" if expected is None else expected) and conflicts.get(version_id) != "put":
                yield f"the version {version_id} gives {body[:30]!r}"
        for version_id in history.deleted_ids:
            body = read_object(self.s3, bucket, key, VersionId=version_id)
            if body != "NoSuchVersion" and conflicts.get(version_id) != "delete":
                yield f"the deleted version {version_id} gives {body[:30]!r}"


def destroy_voters(cluster, workload, generator):
    """Returns the destroyed nodes. Each of their disks has every write that the cluster loses."""
    lost_nodes = list_voters(cluster, f"s3://{generator.choice(BUCKETS)}/{generator.choice(KEYS)}")
    generator.shuffle(lost_nodes)
    stale_node = lost_nodes.pop() if generator.random() < 0.7 else None
    cluster.wait_until_clean()
    for _ in range(3):
        workload.start_upload(generator.choice(BUCKETS), generator.choice(KEYS))
    if stale_node is not None:
        apply_faults(cluster, "stop", stale_node)
    workload.phase = "displaced"
    workload.complete_uploads()
    workload.send_requests(generator.choice((10, 60)))
    if stale_node is None:
        cluster.wait_until_clean()
    print(f"{lost_nodes=} {stale_node=}")
    plan = declare_nodes_lost(cluster, lost_nodes, stale_node)
    targets = [f"node:{node}" for node in lost_nodes]
    cluster.run("drain", *targets)
    # A survivor may have a record without its payload. Then its group is not clean until a disk returns.
    if not any(group["survivor"] and group["survivor"]["missing_count"] for group in plan["groups"]):
        cluster.wait_until_clean()
        cluster.run("remove", *targets)
    return lost_nodes


def restore_quarantine(cluster, workload, conflicts):
    """Adds the conflicts that remain to those of each key."""
    print(cluster.run("quarantine", "list", "--truncated").stdout.decode())
    exit_code, versions = run_restore(cluster, "--all")
    names = list_s3_names(versions, "conflict") | list_s3_names(versions, "failed")
    assert (exit_code == OK) == (not names), [version for version in versions if version["outcome"] == "failed"]
    for name in names:
        bucket, key = name.removeprefix("s3://").split("/", 1)
        key_versions = [version for version in versions if version.get("s3_name") == name]
        if key.startswith("kept/"):
            assert "failed" not in [version["outcome"] for version in key_versions], name
            if "later" not in workload.histories[bucket, key].phases:
                # Only the tombstone of an earlier term can look like a later delete.
                exit_code, key_versions = run_restore(cluster, name, "--create")
                assert exit_code == OK, key_versions
        for version in key_versions:
            if version["outcome"] in ("conflict", "failed"):
                conflicts[bucket, key][version.get("s3_version_id", "null")] = version["kind"]
                expected = workload.histories[bucket, key].versions.get(version.get("s3_version_id"))
                if version["kind"] == "put" and expected is not None and key.startswith("kept/"):
                    options = ("--version", version["version"], "--as", "copy", "--overwrite")
                    cluster.run("quarantine", "restore", name, *options)
                    assert cluster.get_object("copy") == expected
    print([(version.get("s3_name"), version["outcome"]) for version in versions])


def test_runbooks_recover_every_acknowledged_version(start_cluster, generator):
    cluster = start_cluster(nodes=6, groups=generator.choice((4, 12)), s3=True)
    with replace_gateway(cluster) as s3:
        workload = Workload(s3, generator)
        workload.send_requests(generator.choice((20, 60)))
        enable_versioning(s3, "upgraded")
        workload.send_requests(generator.choice((0, 20)))
        lost_nodes = destroy_voters(cluster, workload, generator)

        workload.phase = "later"
        wait_until(lambda: all(get_outcome(s3.head_bucket, Bucket=name) == "OK" for name in BUCKETS), "buckets", 20)
        for bucket in BUCKETS:  # Rules with too many replicas in restarted groups are not in force.
            if get_outcome(s3.get_bucket_lifecycle_configuration, Bucket=bucket) == "NoSuchLifecycleConfiguration":
                put_rules(s3, bucket)
        workload.send_requests(generator.choice((0, 10, 30)))
        wait_until(lambda: all("Uploads" not in s3.list_multipart_uploads(Bucket=name) for name in BUCKETS), "expiry")
        if generator.random() < 0.25:
            cluster.run("split", "--force", cluster.run_json("locate", f"s3://versioned/{KEYS[0]}")["group"])
        conflicts = collections.defaultdict(dict)
        for node in generator.sample(lost_nodes, generator.choice((1, 1, 2))):
            return_disk(cluster, node)
            restore_quarantine(cluster, workload, conflicts)
            print(cluster.run("quarantine", "discard", "--prefix", ".s3/", "--yes").stdout.decode())
            assert list_quarantine(cluster) == []

        time.sleep(2)  # The collection of garbage must not take a part of a restored object.
        violations = {name: list(workload.list_violations(*name, conflicts[name])) for name in workload.histories}
        assert {name: texts for name, texts in violations.items() if texts} == {}
