"""S3 requests of several steps race through gateways with different clocks, while gateways and nodes fail."""

import concurrent.futures
import contextlib
import hashlib
import os
import random
import signal
import threading
import time

import pytest

from cluster import harness
from cluster.processes import pause_process
from promises.blob_load import KIB, MIB, draw_size
from promises.clients import Reply, S3Client, create_payload
from promises.faults import apply_faults
from promises.gateways import CLOCK_OFFSETS_S, CLOCK_SOURCE, Gateway
from promises.history import ABSENT, Operation, Outcome
from promises.markers import requires_rounds
from promises.preload import compile_library
from promises.recorder import Recorder
from promises.schedule import CRASH_ACTIONS, FaultSchedule

KEYS = ("a", "b")
REQUEST_COUNT = 100  # For each client.


class RacingClient:
    """Sends each request to a random gateway. An absent bucket counts as one without keys."""

    def __init__(self, gateways, recorder, seed, has_large_objects=False):
        self.gateways, self.recorder, self.generator = gateways, recorder, random.Random(seed)
        self.values_by_etag = gateways[0].client.values_by_etag
        self.completed_uploads, self.has_large_objects = [], has_large_objects

    def send(self, method, convert=lambda response: Reply(Outcome.OK), **parameters):
        s3 = self.generator.choice(self.gateways).client.s3
        reply = S3Client.call(lambda: convert(getattr(s3, method)(Bucket=S3Client.BUCKET, **parameters)))
        if "(NoSuchBucket)" in reply.detail or "(NoSuchUpload)" in reply.detail or "(InvalidPart)" in reply.detail:
            is_read = method in ("get_object", "copy_object", "delete_object")
            reply.outcome = Outcome.NOT_FOUND if is_read else Outcome.NOT_APPLIED
        reply.detail = f"{method} {reply.detail}"
        return reply

    def create_value(self):
        if self.has_large_objects:
            size = draw_size(self.generator, (128 * KIB, 16 * MIB))
        else:
            size = self.generator.choice((100, 100, 300_000))
        value = f"{next(self.recorder.serial_numbers)}:{size}"
        data = create_payload(value)
        digest = hashlib.md5(data)
        for etag in (digest.hexdigest(), hashlib.md5(digest.digest()).hexdigest() + "-1"):
            self.values_by_etag[f'"{etag}"'] = value
        return value, data

    def get(self, key):
        """Returns the reply, and the header that makes a write conditional on it."""
        headers = {"If-None-Match": "*"}

        def convert(response):
            headers.clear()
            headers["If-Match"] = response["ETag"]
            return self.gateways[0].client.convert_etag(response, "ContentLength", response["Body"].read())

        return self.recorder.record("read", key, lambda: self.send("get_object", convert, Key=key)), headers

    def draw_condition(self, key):
        if self.generator.random() < 0.5:
            reply, headers = self.get(key)
            if reply.outcome in (Outcome.OK, Outcome.NOT_FOUND):
                return reply.value, headers
        return "", {}

    def record_write(self, kind, key, send, value, condition, headers):
        def send_and_convert():
            reply = send()
            # A copy onto itself gives a multipart object another ETag and the same value.
            if reply.outcome is Outcome.CONDITION_FAILED and "-" in headers.get("If-Match", ""):
                reply.outcome = Outcome.NOT_APPLIED
            return reply

        return self.recorder.record(kind, key, send_and_convert, value, condition)

    def put(self, key):
        (value, data), (condition, headers) = self.create_value(), self.draw_condition(key)
        parameters = {"Key": key, "Body": data, "ExtraHeaders": headers}
        self.record_write("put", key, lambda: self.send("put_object", **parameters), value, condition, headers)

    def delete(self, key):
        condition, headers = self.draw_condition(key)
        if condition != ABSENT:
            kind, parameters = "delete" if condition else "idempotent delete", {"Key": key, "ExtraHeaders": headers}
            self.record_write(kind, key, lambda: self.send("delete_object", **parameters), ABSENT, condition, headers)

    def copy_onto_itself(self, key):
        """It changes no bytes, so it is a read of the value whose ETag it returns."""
        parameters = {"Key": key, "CopySource": f"{S3Client.BUCKET}/{key}", "MetadataDirective": "REPLACE"}

        def convert(response):
            return self.gateways[0].client.convert_etag(response["CopyObjectResult"])

        self.recorder.record("read", key, lambda: self.send("copy_object", convert, **parameters))

    def copy_to_new_key(self, key):
        """It is a read of `key`, and the copy must have the bytes of the value whose ETag it returns."""
        target, s3_client = f"copy/{next(self.recorder.serial_numbers)}", self.gateways[0].client
        parameters = {"Key": target, "CopySource": f"{S3Client.BUCKET}/{key}"}
        start_s = time.monotonic()
        copy = self.send("copy_object", lambda reply: s3_client.convert_etag(reply["CopyObjectResult"]), **parameters)
        if copy.outcome in (Outcome.OK, Outcome.WRONG_ANSWER):
            for kind, name in (("read", key), ("put", target)):
                operation = Operation(kind, name, start_s, time.monotonic(), copy.outcome, copy.value)
                self.recorder.operations.append(operation)
            self.get(target)
        self.send("delete_object", Key=target)

    def upload(self, key):
        """Two completions and perhaps an abort race, and together are one put."""
        (value, data), target, part = self.create_value(), {"Key": key}, {"PartNumber": 1}

        def keep_field(fields, name):
            return lambda response: fields.update({name: response[name]}) or Reply(Outcome.OK)

        self.send("create_multipart_upload", keep_field(target, "UploadId"), **target)
        if "UploadId" in target:
            self.send("upload_part", keep_field(part, "ETag"), **target, **part, Body=data)
        if "ETag" not in part:
            return
        condition, headers = self.draw_condition(key)
        completion = {**target, "MultipartUpload": {"Parts": [part]}, "ExtraHeaders": headers}

        def race():
            with concurrent.futures.ThreadPoolExecutor(3) as pool:
                results = [pool.submit(self.send, "complete_multipart_upload", **completion) for _ in range(2)]
                time.sleep(self.generator.choice((0, 0.005, 0.02)))
                abort = self.send("abort_multipart_upload", **target) if self.generator.random() < 0.5 else None
            replies = {result.result().outcome: result.result() for result in results}
            if abort and abort.outcome is Outcome.OK:
                is_completed = Outcome.OK in replies
                return Reply(Outcome.WRONG_ANSWER if is_completed else Outcome.NOT_APPLIED, detail="aborted")
            precedence = (Outcome.WRONG_ANSWER, Outcome.OK, Outcome.UNKNOWN, *replies)
            return next(replies[outcome] for outcome in precedence if outcome in replies)

        if self.record_write("put", key, race, value, condition, headers).outcome is Outcome.OK:
            self.completed_uploads.append((target, completion))

    def repeat_old_request(self, _key):
        """Neither request may change any key."""
        if self.completed_uploads:
            target, completion = self.generator.choice(self.completed_uploads[-5:])
            self.send("complete_multipart_upload", **completion)
            assert self.send("abort_multipart_upload", **target).outcome is not Outcome.OK, "completed and aborted"

    def list_keys(self, _key):
        start_s, listed = time.monotonic(), {}

        def convert(response):
            for entry in response.get("Contents", []):
                listed[entry["Key"]] = self.gateways[0].client.convert_etag(entry, "Size")
            return Reply(Outcome.OK)

        if self.send("list_objects_v2", convert).outcome is Outcome.OK:
            self.record_reads(start_s, listed, "listing")

    def record_reads(self, start_s, replies_by_key, detail):
        for key in KEYS:
            reply = replies_by_key.get(key, Reply(Outcome.NOT_FOUND))
            read = Operation("read", key, start_s, time.monotonic(), reply.outcome, reply.value, detail=detail)
            self.recorder.operations.append(read)

    def recreate_bucket(self, _key):
        for key in KEYS:
            self.delete(key)
        start_s = time.monotonic()
        if self.send("delete_bucket").outcome is Outcome.OK:
            self.record_reads(start_s, {}, "delete_bucket")
        self.send("create_bucket")


@pytest.fixture(scope="module")
def clock_library(tmp_path_factory):
    return compile_library(CLOCK_SOURCE, tmp_path_factory.mktemp("clock") / "clock.so")


@pytest.mark.parametrize(
    "deletes_bucket, memory_budget_mib",
    [(False, None), (True, None), *(pytest.param(False, budget, marks=requires_rounds) for budget in (32, 1024))],
)
def test_s3_races(start_cluster, generator, clock_library, deletes_bucket, memory_budget_mib, monkeypatch, request):
    """With a memory budget the objects have 128 KiB to 16 MiB. One of 32 MiB admits 2 large uploads at a time."""
    has_large_objects = memory_budget_mib is not None
    gateway_options = [f"--memory-budget-mib={memory_budget_mib}"] * has_large_objects
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    cluster = start_cluster(nodes=4, groups=12, s3=True, sync_delay_ms=generator.choice((0, 3)), capacity_bytes=2**31)
    schedule = FaultSchedule(cluster, generator, 4)
    with contextlib.ExitStack() as stack:
        gateways = []
        for index in range(len(CLOCK_OFFSETS_S)):
            gateways.append(Gateway(cluster, index, clock_library, gateway_options))
            stack.callback(gateways[-1].kill)
            gateways[-1].client.values_by_etag = gateways[0].client.values_by_etag
        gateways[0].client.s3.create_bucket(Bucket=S3Client.BUCKET)
        recorder = Recorder(request.node.name, gateways[0].client, {})

        def run_client(index):
            client = RacingClient(gateways, recorder, f"{request.node.name}/{index}", has_large_objects)
            requests = [client.put, client.get, client.get, client.delete, client.copy_onto_itself, client.upload]
            requests += [client.upload, client.repeat_old_request, client.list_keys]
            requests += [client.recreate_bucket] * 2 * deletes_bucket
            requests += [client.copy_to_new_key, client.put] * has_large_objects
            for _ in range(REQUEST_COUNT // (2 if has_large_objects else 1)):
                client.generator.choice(requests)(client.generator.choice(KEYS))

        client_count = 12 if has_large_objects else 6
        with concurrent.futures.ThreadPoolExecutor(client_count) as pool:
            results = [pool.submit(run_client, index) for index in range(client_count)]
            while not all(result.done() for result in results):
                schedule.run_steps(2, (*CRASH_ACTIONS, "pause", "slow-disk"))
                for node in list(schedule.actions_by_node)[1:]:
                    schedule.end_fault(node)
                gateway = generator.choice(gateways)
                pause_process(gateway.process.pid)
                time.sleep(generator.choice((0.02, 0.2)))
                os.kill(gateway.process.pid, signal.SIGCONT)
                if generator.random() < 0.3 and not schedule.actions_by_node:
                    gateway.kill()
                    gateway.start()
            schedule.end_all_faults()
            for result in results:
                result.result()
        client = RacingClient(gateways, recorder, "final")
        for key in KEYS:
            assert client.get(key)[0].outcome in (Outcome.OK, Outcome.NOT_FOUND)
        recorder.assert_no_violations()


def test_overtaken_puts_are_linearizable(start_cluster, generator, clock_library, monkeypatch, request):
    """Puts of one key overlap on the threads of one gateway, which is killed, and whose commits time out."""
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    cluster = start_cluster(nodes=3, groups=4, s3=True, sync_delay_ms=20)
    gateway = Gateway(cluster, 0, clock_library, ["--request-timeout-s=1"], thread_count=4)
    with contextlib.ExitStack() as stack:
        stack.callback(gateway.kill)
        recorder, has_ended = Recorder(request.node.name, gateway.client, {}), threading.Event()
        owner = RacingClient([gateway], recorder, "owner")
        harness.wait_until(lambda: owner.send("create_bucket").outcome is Outcome.OK, "the bucket")

        def run_client(index):
            client = RacingClient([gateway], recorder, f"{request.node.name}/{index}")
            while not has_ended.wait(0.02):
                client.generator.choice([client.put] * 6 + [client.get] * 3 + [client.delete])("a")

        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            results = [pool.submit(run_client, index) for index in range(8)]
            try:
                for _ in range(3):
                    time.sleep(generator.uniform(0.5, 1.5))
                    gateway.kill()
                    gateway.start()
                    time.sleep(1)
                    apply_faults(cluster, "pause", 0, 1)
                    time.sleep(1.5)
                    apply_faults(cluster, "resume", 0, 1)
            finally:
                has_ended.set()
            for result in results:
                result.result()
        harness.wait_until(lambda: owner.get("a")[0].outcome in (Outcome.OK, Outcome.NOT_FOUND), "the final read")
        assert any(operation.kind == "put" and operation.outcome is Outcome.OK for operation in recorder.operations)
        recorder.assert_no_violations()
