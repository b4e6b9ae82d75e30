"""Uploads, expiry and bucket deletions beside faults. Afterwards exactly the parts of the live objects are stored."""

import collections
import contextlib
import itertools
import os
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from botocore.exceptions import BotoCoreError, ClientError
from urllib3.exceptions import HTTPError

from cluster.harness import wait_until
from cluster.processes import pause_process
from promises.gateways import CLOCK_OFFSETS_S, CLOCK_SOURCE, Gateway
from promises.preload import compile_library
from promises.schedule import CRASH_ACTIONS, NETWORK_ACTIONS, FaultSchedule
from s3.endpoint import MIB, count_routed_records, list_part_data

NODE_COUNT = 5
FAULT_DURATION_S = 40
EXPIRY_AGE_S = 4
GRACE_PERIOD_S = 10
UNKNOWN = "InternalError"
TRANSIENT_ERRORS = (UNKNOWN, "ServiceUnavailable", "SlowDown")


class Client:
    """Owns its keys and buckets, so it knows the correct answer to each request."""

    def __init__(self, gateways, name, seed):
        self.gateways, self.name, self.generator = gateways, name, random.Random(seed)
        self.serial_numbers = itertools.count()
        self.allowed_values, self.counts = {}, collections.Counter()
        self.choose_new_names()

    def choose_new_names(self):
        """A write with an unknown outcome may take effect at any later time, so its key or bucket is not used again."""
        self.key = self.own_bucket = f"{self.name}-{next(self.serial_numbers)}"
        self.allowed_values[self.key] = [None]

    def send_once(self, method, **parameters):
        """Returns "OK" or the error's code, and the response. A lost connection counts as UNKNOWN."""
        s3 = self.generator.choice(self.gateways).client.s3
        try:
            response = getattr(s3, method)(**{"Bucket": "clips", **parameters})
            outcome = "OK"
            if "Body" in response:
                response["Body"] = response["Body"].read()
        except ClientError as error:
            outcome, response = error.response["Error"]["Code"], None
        except (BotoCoreError, HTTPError):
            outcome, response = UNKNOWN, None
        self.counts[method, outcome] += 1
        return outcome, response

    def send_idempotent(self, method, **parameters):
        def get_definite_reply():
            reply = self.send_once(method, **parameters)
            return reply[0] not in TRANSIENT_ERRORS and reply

        return wait_until(get_definite_reply, f"a definite reply to {method}")

    def send_together(self, *requests):
        """Returns the outcome of each request, which is a method's name and its parameters."""

        def send_delayed(request):
            time.sleep(self.generator.choice((0, 0, 0.002, 0.01, 0.03)))
            return self.send_once(request[0], **request[1])[0]

        with ThreadPoolExecutor(len(requests)) as pool:
            return list(pool.map(send_delayed, requests))

    def generate_data(self, sizes=(100, 100, 200_000)):
        return self.generator.randbytes(self.generator.choice(sizes))

    def read_value(self, key, bucket="clips"):
        """Returns the bytes and the ETag, or None twice."""
        outcome, response = self.send_idempotent("get_object", Bucket=bucket, Key=key)
        assert outcome in ("OK", "NoSuchKey"), (key, outcome)
        return (response["Body"], response["ETag"]) if response else (None, None)

    def check_key(self, key):
        value, etag = self.read_value(key)
        is_allowed = value in self.allowed_values[key]
        assert is_allowed, f"{key} has an unexpected value with the ETag {etag}"
        return etag

    def draw_condition(self):
        """Returns the headers of a condition on the current key, and the outcome that a write with them must have."""
        etag = self.check_key(self.key)
        return self.generator.choice(
            [
                ({}, "OK"),
                ({"If-None-Match": "*"}, "PreconditionFailed" if etag else "OK"),
                ({"If-Match": etag or "*"}, "OK" if etag else "NoSuchKey"),
                ({"If-Match": etag or "*"}, "OK" if etag else "NoSuchKey"),
                ({"If-Match": '"0123"'}, "PreconditionFailed" if etag else "NoSuchKey"),
            ]
        )

    def record_write(self, outcome, expected_outcome, value):
        assert outcome in (expected_outcome, *TRANSIENT_ERRORS), (self.key, outcome, expected_outcome)
        if outcome == "OK":
            self.allowed_values[self.key] = [value]
        elif outcome == UNKNOWN and expected_outcome == "OK":
            self.allowed_values[self.key].append(value)
        if outcome == UNKNOWN or self.generator.random() < 0.1:
            self.choose_new_names()

    def put_object(self):
        (headers, expected_outcome), data = self.draw_condition(), self.generate_data()
        outcome, _ = self.send_once("put_object", Key=self.key, Body=data, ExtraHeaders=headers)
        self.record_write(outcome, expected_outcome, data)

    def delete_object(self):
        self.record_write(self.send_once("delete_object", Key=self.key)[0], "OK", None)

    def copy_onto_itself(self):
        value, source = self.allowed_values[self.key][0], f"clips/{self.key}"
        outcome, _ = self.send_once("copy_object", Key=self.key, CopySource=source, MetadataDirective="REPLACE")
        self.record_write(outcome, "NoSuchKey" if value is None else "OK", value)

    def prepare_completion(self, bucket, key):
        """Uploads used, unused and replaced parts. Returns the upload, its completion and the object's bytes."""
        upload = {"Bucket": bucket, "Key": key}
        upload["UploadId"] = self.send_idempotent("create_multipart_upload", **upload)[1]["UploadId"]
        used_parts = {1: self.generate_data([5 * MIB])} if self.generator.random() < 0.05 else {}
        used_parts[self.generator.choice((7, 8, 10_000))] = self.generate_data()
        unused_parts = {number: b"unused" for number in self.generator.choice(([], [2], range(9, 21)))}
        repeated_parts = self.generator.choice(([], list(used_parts.items())[-1:]))
        etags = {}
        for number, data in [*used_parts.items(), *unused_parts.items(), *repeated_parts]:
            outcome, response = self.send_idempotent("upload_part", **upload, PartNumber=number, Body=data)
            assert outcome == "OK", (upload, outcome)
            etags[number] = response["ETag"]
        parts = [{"PartNumber": number, "ETag": etags[number]} for number in used_parts]
        return upload, {**upload, "MultipartUpload": {"Parts": parts}}, b"".join(used_parts.values())

    def race_completion(self):
        upload, completion, data = self.prepare_completion("clips", self.key)
        completion["ExtraHeaders"], expected_outcome = self.draw_condition()
        last_number = completion["MultipartUpload"]["Parts"][-1]["PartNumber"]
        rival, excluding_error = self.generator.choice(
            [
                (("complete_multipart_upload", completion), None),
                (("upload_part", {**upload, "PartNumber": 3, "Body": b"late"}), None),
                (("upload_part", {**upload, "PartNumber": last_number, "Body": b"replacement"}), "InvalidPart"),
                (("abort_multipart_upload", upload), "NoSuchUpload"),
            ]
        )
        first_outcome, rival_outcome = self.send_together(("complete_multipart_upload", completion), rival)
        outcome, _ = self.send_idempotent("complete_multipart_upload", **completion)
        details = (upload, rival[0], first_outcome, rival_outcome, outcome)
        assert first_outcome in (expected_outcome, excluding_error, *TRANSIENT_ERRORS), details
        assert first_outcome != "OK" or outcome == "OK", details
        if excluding_error and (rival_outcome == "OK" or (rival_outcome, outcome) == (UNKNOWN, excluding_error)):
            assert outcome == excluding_error, details
        else:
            self.record_write(outcome, expected_outcome, data)

    def overwrite_expiring_object(self):
        """The overwrite falls at about the time at which the previous version expires."""
        key = f"expiring/{self.name}/{self.generator.randrange(6)}"
        _, completion, data = self.prepare_completion("clips", key)
        start_s = time.monotonic()
        assert self.send_idempotent("complete_multipart_upload", **completion)[0] == "OK"
        time.sleep(self.generator.uniform(0, 1))
        is_current = self.read_value(key)[0] == data
        assert is_current or time.monotonic() - start_s >= EXPIRY_AGE_S, f"{key} has expired early"

    def race_bucket_deletion(self):
        target = {"Bucket": self.own_bucket, "Key": "clip"}
        bucket = {"Bucket": target["Bucket"]}
        if self.send_once("create_bucket", **bucket)[0] not in ("OK", "BucketAlreadyOwnedByYou"):
            return self.choose_new_names()
        assert self.read_value("clip", target["Bucket"])[0] is None, target
        if self.generator.random() < 0.5:
            _, completion, data = self.prepare_completion(target["Bucket"], "clip")
            write = ("complete_multipart_upload", completion)
        else:
            data = self.generate_data((100, 3 * MIB))
            write = ("put_object", {**target, "Body": data})
        outcomes = self.send_together(write, ("delete_bucket", bucket))
        self.counts["race", tuple(outcomes)] += 1
        assert outcomes != ["OK", "OK"], target
        if outcomes[0] == "OK":
            is_stored = self.read_value("clip", target["Bucket"])[0] == data
            assert is_stored, target
            outcomes.append(self.send_once("delete_object", **target)[0])
        if set(outcomes) & set(TRANSIENT_ERRORS):
            return self.choose_new_names()
        assert outcomes[:2] in (["OK", "BucketNotEmpty"], ["NoSuchBucket", "OK"]), (target, outcomes)

    def run_requests(self, has_ended):
        requests = [self.put_object, self.delete_object, self.copy_onto_itself, self.overwrite_expiring_object]
        requests += [self.race_completion] * 4 + [self.race_bucket_deletion] * 2
        while not has_ended.is_set():
            self.generator.choice(requests)()


def inject_faults(cluster, gateways, generator):
    schedule, end_s = FaultSchedule(cluster, generator, NODE_COUNT), time.monotonic() + FAULT_DURATION_S
    while time.monotonic() < end_s:
        schedule.run_steps(2, (*CRASH_ACTIONS, *NETWORK_ACTIONS, "slow-disk"))
        for node in list(schedule.actions_by_node)[1:]:
            schedule.end_fault(node)
        gateway = generator.choice(gateways)
        pause_process(gateway.process.pid)
        time.sleep(generator.choice((0.02, 0.2, 1)))
        if generator.random() < 0.4:
            gateway.kill()
            gateway.start()
        else:
            os.kill(gateway.process.pid, signal.SIGCONT)
        time.sleep(generator.uniform(0, 2))
        if generator.random() < 0.1:
            schedule.end_all_faults()
            cluster.wait_until_clean()
            if generator.random() < 0.5:
                cluster.replace_disk(generator.randrange(NODE_COUNT))
            else:
                cluster.apply_fault("power-loss", "all")
                schedule.end_all_faults()
            cluster.wait_until_clean()
            cluster.apply_fault("kill", "gateway")
    schedule.end_all_faults()
    cluster.apply_fault("kill", "gateway")  # The test bed's own has other options.


def abort_uploads_and_count_parts(s3):
    """Returns the number of parts of all objects."""
    part_count = 0
    for bucket in (entry["Name"] for entry in s3.list_buckets()["Buckets"]):
        for upload in s3.list_multipart_uploads(Bucket=bucket).get("Uploads", []):
            s3.abort_multipart_upload(Bucket=bucket, Key=upload["Key"], UploadId=upload["UploadId"])
        for entry in s3.list_objects_v2(Bucket=bucket).get("Contents", []):
            part_count += int(entry["ETag"].strip('"').partition("-")[2] or 0)
    return part_count


@pytest.mark.long
@pytest.mark.cores(4)
def test_faults_lose_no_object_and_leak_no_part(start_cluster, generator, tmp_path, monkeypatch, request):
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    options = {"sync_delay_ms": generator.choice((0, 3)), "eviction_delay_ms": generator.choice((2000, 30_000))}
    options["index_servers"] = generator.choice((0, 1, 1))
    cluster = start_cluster(nodes=NODE_COUNT, racks=NODE_COUNT, groups=10, s3=True, **options)
    cluster.apply_fault("kill", "gateway")
    clock_library = compile_library(CLOCK_SOURCE, tmp_path / "clock.so")
    with contextlib.ExitStack() as stack:
        gateways = []
        for index in range(len(CLOCK_OFFSETS_S)):
            gateways.append(Gateway(cluster, index, clock_library, ["--lifecycle-day-s=1"], 2, GRACE_PERIOD_S))
            stack.callback(gateways[-1].kill)
        s3 = gateways[0].client.s3
        s3.create_bucket(Bucket="clips")
        rule = {"Status": "Enabled", "Filter": {"Prefix": "expiring/"}, "Expiration": {"Days": EXPIRY_AGE_S}}
        s3.put_bucket_lifecycle_configuration(Bucket="clips", LifecycleConfiguration={"Rules": [rule]})
        clients = [Client(gateways, f"client{index}", f"{request.node.name}/{index}") for index in range(8)]
        has_ended = threading.Event()
        with ThreadPoolExecutor(len(clients)) as pool:
            results = [pool.submit(client.run_requests, has_ended) for client in clients]
            try:
                inject_faults(cluster, gateways, generator)
            finally:
                has_ended.set()
            for result in results:
                result.result()
        counts = sum((client.counts for client in clients), collections.Counter())
        print(counts)
        assert counts["complete_multipart_upload", "OK"] > 0 and counts["delete_bucket", "OK"] > 0

        for node in range(NODE_COUNT):  # Every record then has passed through a rebuild.
            cluster.wait_until_clean()
            cluster.replace_disk(node)
        cluster.wait_until_clean()
        wait_until(lambda: "Contents" not in s3.list_objects_v2(Bucket="clips", Prefix="expiring/"), "the expiry")
        part_count = abort_uploads_and_count_parts(s3)
        wait_until(lambda: count_routed_records(cluster, "u") + count_routed_records(cluster, "g") == 0, "collection")
        assert len(list_part_data(cluster)) == count_routed_records(cluster, "a") == part_count
        for client in clients:
            for key in client.allowed_values:
                client.check_key(key)
