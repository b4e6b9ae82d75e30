#!/usr/bin/env python3
"""Keeps a bucket at a second site current, from the output of `kaskade changes --json --print-cursor`.

docs/changes.md shows its use. Each site's credentials come from a profile of the AWS configuration.
"""

import argparse
import contextlib
import hashlib
import json
import os
import queue
import re
import sqlite3
import sys
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from types import SimpleNamespace
from typing import Any, Iterator

import boto3
import botocore.session
from boto3.s3.transfer import TransferConfig
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest, AWSResponse
from botocore.config import Config
from botocore.exceptions import ClientError

# The `state` of a row.
OBSOLETE = -1  # The source has deleted it, but has the key again, perhaps in a new bucket.
CURRENT = 0
UNCONFIRMED = 1  # It is deleted at the end of the rescan, unless the source shows it again.
POSSIBLY_LOST = 2  # This may be its only copy, and the source is showing what it has left.
KEPT = 3  # The source has shown `shown_version` or nothing instead, so any other change of the key is a new write.

# Each element upgrades the tables by one version. A row describes the newest version that the target may hold.
MIGRATIONS = [
    """CREATE TABLE IF NOT EXISTS objects (bucket, bucket_id, key, hash, version, state, PRIMARY KEY (bucket_id, key));
    CREATE INDEX IF NOT EXISTS by_hash ON objects (hash);
    CREATE INDEX by_key ON objects (key);
    CREATE INDEX obsolete_keys ON objects (key) WHERE state = -1;
    ALTER TABLE objects ADD etag DEFAULT '';  -- NULL if the target may lack `version`; empty if unknown.
    ALTER TABLE objects ADD modified_unix_us;  -- NULL if the key's times may decrease, as with versioning.
    ALTER TABLE objects ADD shown_version;
    CREATE TABLE tasks (kind, bucket_id, key, change, due_time, PRIMARY KEY (bucket_id, key));
    CREATE INDEX by_due_time ON tasks (due_time);
    CREATE TABLE loss_scans (first_hash, last_hash);""",
    # The last write of a key to the target, while it or an earlier one has an unknown outcome and may yet take effect.
    """CREATE TABLE writes (
        key PRIMARY KEY,
        abandon_time,  -- When an earlier write was found without a result; NULL if none was.
        change,
        result  -- The fingerprint that the last write has given the key; NULL until it has succeeded.
    );""",
    # A small retry for which `retry_pool` has no thread also gets attempts with a short timeout, in an overflow pool.
    """ALTER TABLE tasks ADD first_retry_time;
    ALTER TABLE tasks ADD overflow_due_time;  -- A Unix time; once that has passed, SMALL_DUE_TIME or LARGE_DUE_TIME.
    CREATE INDEX by_overflow_due_time ON tasks (overflow_due_time, first_retry_time);""",
]
IS_ROW = "bucket_id = :bucket_id AND key = :key"
IS_OF_OTHER_BUCKET = "bucket_id != :bucket_id AND key = :key"
IS_IN_RANGE = "hash BETWEEN :first_hash AND :last_hash"
IS_TASK_IN_RANGE = "json_extract(change, '$.hash') BETWEEN :first_hash AND :last_hash"
COPIED_HEADERS = ("cache-control", "content-disposition", "content-encoding", "content-language", "content-type",
                  "expires", "x-amz-meta-")
HEADERS_METADATA_NAME = "mirrored-headers"  # Carries them through boto3, which would recode or refuse some.
CHANGE_HEADER_NAME = "x-kaskade-change"
ABSENT_FINGERPRINT = "absent"
MULTIPART_THRESHOLD = 8 << 20
IS_LARGE_TASK = f"kind = 'check' OR kind = 'put' AND json_extract(change, '$.size') >= {MULTIPART_THRESHOLD}"
BATCH_SIZE = 1000
RETRY_INTERVAL_S = 10
# A signature is valid for 15 minutes, the clocks may differ by as much, and the request then has its timeout.
ABANDONED_WRITE_LIFETIME_S = 3600
# A task's `due_time` is one of these, or a Unix time.
SMALL_DUE_TIME, LARGE_DUE_TIME, CHECK_DUE_TIME, RETRY_DUE_TIME = range(4)

Change = dict[str, Any]


@dataclass
class Pool:
    """Runs the tasks whose `due_time` is in a range, oldest first."""

    min_due_time: float
    max_due_time: float
    thread_count: int
    source: Any
    target: Any

    def __post_init__(self) -> None:
        self.executor = ThreadPoolExecutor(self.thread_count)

    def get_query(self) -> str:
        return "SELECT * FROM tasks WHERE due_time BETWEEN ? AND ? ORDER BY due_time LIMIT ?"


@dataclass
class OverflowPool(Pool):
    """Runs the retries with its `overflow_due_time`, newest first, so that earlier failures delay no later one."""

    overflow_due_time: int

    def get_query(self) -> str:
        return ("SELECT * FROM tasks INDEXED BY by_overflow_due_time WHERE due_time BETWEEN ? AND ?"
                f" AND overflow_due_time = {self.overflow_due_time} ORDER BY first_retry_time DESC LIMIT ?")


@dataclass
class Attempt:
    pool: Pool
    change: Change
    has_later_line: bool = False  # Its task may have been replaced since the start.
    has_later_scan: bool = False


class ObsoleteAttempt(Exception):
    """A line has outdated what the attempt has read from the source."""


def parse_version(text: str) -> tuple[int, ...]:
    return tuple(map(int, text.split(".")))


def get_status(error: ClientError) -> int:
    return int(error.response["ResponseMetadata"]["HTTPStatusCode"])


def is_denial(error: Exception) -> bool:
    """Whether the source lacks the object, or has another one."""
    return isinstance(error, ClientError) and get_status(error) in (404, 412)


def get_copied_headers(response: dict[str, Any]) -> dict[str, str]:
    headers = response["ResponseMetadata"]["HTTPHeaders"]
    return {name: value for name, value in sorted(headers.items()) if name.startswith(COPIED_HEADERS)}


def format_fingerprint(etag: str, headers: dict[str, str]) -> str:
    return json.dumps([etag, headers])


def read_fingerprint(client: Any, bucket: str, key: str) -> str:
    try:
        response = client.head_object(Bucket=bucket, Key=key)
    except ClientError as error:
        if get_status(error) != 404:
            raise
        return ABSENT_FINGERPRINT
    return format_fingerprint(response["ETag"], get_copied_headers(response))


def has_object(client: Any, bucket: str, key: str) -> bool:
    return read_fingerprint(client, bucket, key) != ABSENT_FINGERPRINT


def get_first_due_time(kind: str, change: Change) -> int:
    return LARGE_DUE_TIME if kind == "put" and change.get("size", 0) >= MULTIPART_THRESHOLD else SMALL_DUE_TIME


class ByteSigner(S3SigV4Auth):
    """Signs header values as the bytes that their Latin-1 characters stand for."""

    def canonical_headers(self, headers: Any) -> str:
        values = {name: b" ".join(value.encode("latin-1").split()) for name, value in headers.items()}
        return "\n".join(f"{name}:{values[name].decode('latin-1')}" for name in sorted(values))

    def payload(self, request: Any) -> str:
        return str(request.context["payload_hash"])

    def string_to_sign(self, request: Any, canonical_request: str) -> str:
        digest = hashlib.sha256(canonical_request.encode("latin-1")).hexdigest()
        return "\n".join(["AWS4-HMAC-SHA256", request.context["timestamp"], self.credential_scope(request), digest])


def create_client(profile: str, endpoint: str, timeout_s: int = 60, attempt_count: int = 2) -> Any:
    core_session = botocore.session.get_session()
    core_session.get_component("response_parser_factory").set_parser_defaults(timestamp_parser=str)  # `Expires: never`
    session = boto3.Session(profile_name=profile, botocore_session=core_session)
    config = Config(signature_version="s3v4", retries={"total_max_attempts": attempt_count}, read_timeout=timeout_s,
                    max_pool_connections=250)
    client = session.client("s3", endpoint_url=endpoint, config=config)

    def expand_headers(request: Any, **_: Any) -> None:
        encoded = request.headers.pop(f"x-amz-meta-{HEADERS_METADATA_NAME}", None)
        if encoded is None:
            return
        headers = {name.lower(): value.decode("latin-1") if isinstance(value, bytes) else value
                   for name, value in request.headers.items()} | json.loads(bytes.fromhex(encoded.decode()))
        signed = AWSRequest(request.method, request.url, headers)
        signed.context["payload_hash"] = headers["x-amz-content-sha256"]
        ByteSigner(session.get_credentials().get_frozen_credentials(), "s3", client.meta.region_name).add_auth(signed)
        request.headers.update({name: value.encode("latin-1") for name, value in signed.headers.items()})

    def send_without_key_in_result(request: Any, **_: Any) -> Any:
        """boto3 cannot parse XML in which a key has a control character."""
        expand_headers(request)
        response = client._endpoint.http_session.send(request)
        body = re.sub(rb"<Key>[^<]*</Key>", b"", response.content)
        return AWSResponse(response.url, response.status_code, response.headers, SimpleNamespace(stream=lambda: [body]))

    client.meta.events.register("before-send.s3", expand_headers)
    for operation in ("CreateMultipartUpload", "CompleteMultipartUpload"):
        client.meta.events.register(f"before-send.s3.{operation}", send_without_key_in_result)
    client.meta.events.register("before-sign.s3.GetObject",
                                lambda request, **_: request.headers.add_header(CHANGE_HEADER_NAME, "1"))
    return client


class Mirror:
    """A thread holds `lock` except during its requests. A key has at most one attempt, whatever its `bucket_id`."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        source, target = ([getattr(arguments, f"{site}_{name}") for name in ("profile", "endpoint")]
                          for site in ("source", "target"))
        self.completed_etags: dict[str, str] = {}  # By key; `upload_fileobj` returns nothing.
        # Only `retry_pool` has a long timeout, so objects of unavailable groups soon leave all other threads.
        # boto3 repeats no put or delete, since that would hide a write with an unknown outcome.
        # Parts have the long timeout in every pool, since a slow target would otherwise get each many times.
        self.multipart_target = self.create_multipart_client(target)
        clients = create_client(*source, 3, 1), create_client(*target, 3, 1)
        retry_range = RETRY_DUE_TIME, float("inf")
        self.retry_pool = Pool(*retry_range, 16, create_client(*source), create_client(*target, 60, 1))
        self.pools = [Pool(SMALL_DUE_TIME, SMALL_DUE_TIME, 64, *clients),
                      Pool(LARGE_DUE_TIME, CHECK_DUE_TIME, 8, *clients), self.retry_pool,
                      OverflowPool(*retry_range, 32, *clients, SMALL_DUE_TIME)]
        self.target_bucket = arguments.target_bucket
        self.cursor_path = arguments.state_directory / "cursor"
        self.attempts: dict[str, Attempt] = {}  # By key.
        self.input_end_time: float | None = None
        self.failed_keys: set[str] = set()  # Since the end of the input.
        self.lock = threading.Condition(threading.Lock())  # Notified at the end of an attempt.
        self.database = sqlite3.connect(arguments.state_directory / "objects.sqlite", check_same_thread=False)
        self.database.row_factory = sqlite3.Row
        self.execute("PRAGMA journal_mode = WAL")
        for version in range(self.execute("PRAGMA user_version")[0][0], len(MIGRATIONS)):
            self.database.executescript(f"BEGIN; {MIGRATIONS[version]} PRAGMA user_version = {version + 1}; COMMIT;")
        self.expedite_retries()

    def create_multipart_client(self, site: list[str]) -> Any:
        """It repeats requests, since an upload completes once, however often that is requested."""
        client = create_client(site[0], site[1])
        events = client.meta.events
        events.register("before-parameter-build.s3.CompleteMultipartUpload",
                        lambda params, context, **_: context.update(key=params["Key"]))
        events.register("after-call.s3.CompleteMultipartUpload",
                        lambda parsed, context, **_: self.completed_etags.update({context["key"]: parsed.get("ETag")}))
        return client

    def execute(self, statement: str, parameters: Any = (), commits: bool = False) -> list[sqlite3.Row]:
        rows = self.database.execute(statement, parameters).fetchall()
        if commits:
            self.database.commit()
        return rows

    @contextlib.contextmanager
    def release_lock(self) -> Iterator[None]:
        self.lock.release()
        try:
            yield
        finally:
            self.lock.acquire()

    def report_key(self, text: str, key: str, file: Any = sys.stdout) -> None:
        print(f"{text}: {json.dumps(key)}", file=file, flush=True)

    def expedite_retries(self) -> None:
        self.execute(f"UPDATE tasks SET due_time = {RETRY_DUE_TIME}, overflow_due_time = {RETRY_DUE_TIME}"
                     f" WHERE due_time >= {RETRY_DUE_TIME}")

    def outdate_attempt(self, key: str) -> None:
        if key in self.attempts:
            self.attempts[key].has_later_line = True

    def add_task(self, kind: str, change: Change, due_time: float | None = None) -> None:
        values = change | {"kind": kind, "text": json.dumps(change), "has_attempt": change["key"] in self.attempts,
                           "due_time": due_time or get_first_due_time(kind, change), "retry_time": due_time}
        # `rowid` orders the tasks of one `due_time`. A waiting task passes it on, or a hot key would starve.
        rowid = f"(SELECT rowid FROM tasks WHERE {IS_ROW} AND due_time = :due_time AND NOT :has_attempt)"
        self.execute("REPLACE INTO tasks (rowid, kind, bucket_id, key, change, due_time, first_retry_time,"
                     f" overflow_due_time) VALUES ({rowid}, :kind, :bucket_id, :key, :text, :due_time, :retry_time,"
                     " :retry_time)", values)
        if kind != "verify":
            self.outdate_attempt(change["key"])

    def handle_change(self, change: Change) -> None:
        if "first_hash" in change:
            for attempt in self.attempts.values():
                attempt.has_later_scan |= change["first_hash"] <= attempt.change.get("hash", -1) <= change["last_hash"]
        if change["change"] in ("put", "delete"):
            self.handle_object(change)
        elif change["change"] == "cursor":
            self.save_cursor(change["cursor"])
        elif change["change"] == "rescan":
            state = f"CASE WHEN state >= {POSSIBLY_LOST} THEN {POSSIBLY_LOST} ELSE {UNCONFIRMED} END"
            self.execute(f"UPDATE objects SET state = {state} WHERE {IS_IN_RANGE}", change)
            self.execute("UPDATE tasks SET change = json_set(change, '$.is_unconfirmed', 1)"
                         f" WHERE kind = 'put' AND {IS_TASK_IN_RANGE}", change)
        elif change["change"] == "loss":
            self.execute(f"UPDATE objects SET state = {POSSIBLY_LOST}, shown_version = NULL WHERE {IS_IN_RANGE}",
                         change)
            self.execute(f"DELETE FROM tasks WHERE {IS_TASK_IN_RANGE}", change)
            self.execute("INSERT INTO loss_scans VALUES (:first_hash, :last_hash)", change)
        else:
            self.end_scan(change)

    def handle_object(self, change: Change) -> None:
        if self.execute(f"SELECT 1 FROM objects WHERE {IS_ROW} AND state >= {POSSIBLY_LOST} AND etag IS NULL", change):
            self.lock.wait_for(lambda: change["key"] not in self.attempts)  # It may be uploading the last copy.
        rows = self.execute(f"SELECT * FROM objects WHERE {IS_ROW}", change)
        row = rows[0] if rows else None
        if row is not None and not self.is_newer(change, row):
            if change["change"] == "delete":
                self.execute(f"DELETE FROM tasks WHERE {IS_ROW} AND kind = 'put'", change)
            if change["version"] == row["version"] and row["etag"] in ("", change.get("etag")):
                self.execute(f"UPDATE objects SET state = {CURRENT} WHERE {IS_ROW}", change)
            elif row["state"] == POSSIBLY_LOST:
                self.execute(f"UPDATE objects SET shown_version = :version WHERE {IS_ROW}", change)
        elif change["change"] == "put":
            # In these states the end of a scan would replace the task by a delete.
            self.execute(f"UPDATE objects SET state = {CURRENT} WHERE {IS_ROW}"
                         f" AND state IN ({UNCONFIRMED}, {OBSOLETE})", change)
            is_survivor = self.execute("SELECT 1 FROM loss_scans WHERE :hash BETWEEN first_hash AND last_hash", change)
            # A later rescan shows a survivor again, and it is then no new write either.
            is_survivor += self.execute(f"SELECT 1 FROM tasks WHERE {IS_ROW} AND json_extract(change, '$.is_survivor')"
                                        " AND json_extract(change, '$.version') = :version", change)
            self.add_task("put", change | {"is_survivor": bool(is_survivor)})
        elif row is not None:
            self.add_task("delete", change)
        else:
            self.execute(f"DELETE FROM tasks WHERE {IS_ROW}", change)
            self.outdate_attempt(change["key"])
            self.retry_obsolete_rows("key = :key", change)

    def retry_obsolete_rows(self, condition: str, change: Change) -> None:
        """The object that was to replace such a row may be gone without a line for its put."""
        for row in self.execute(f"SELECT * FROM objects WHERE state = {OBSOLETE} AND {condition}", change):
            self.add_task("delete", dict(row))

    def is_newer(self, change: Change, row: sqlite3.Row) -> bool:
        """Whether `change` is proven to follow all that the target may hold for `row`."""
        version = parse_version(change["version"])
        if version > parse_version(row["version"]) or (change["version"] == row["version"] and row["etag"] is None):
            return True
        if row["state"] < POSSIBLY_LOST:
            return False
        if row["etag"] is None and not has_object(self.retry_pool.target, self.target_bucket, row["key"]):
            return True
        # After a restore a new write may have a lower version. No earlier write of the key has a later time.
        if row["modified_unix_us"] is not None and change.get("modified_unix_us", 0) > row["modified_unix_us"]:
            return True
        return row["state"] == KEPT and version > parse_version(row["shown_version"] or "0.0")

    def end_scan(self, scan: Change) -> None:
        self.execute(f"DELETE FROM tasks WHERE json_extract(change, '$.is_unconfirmed') AND {IS_TASK_IN_RANGE}", scan)
        self.retry_obsolete_rows("TRUE", scan)
        for row in self.execute(f"SELECT * FROM objects WHERE {IS_IN_RANGE} AND state = {UNCONFIRMED}", scan):
            self.add_task("delete", dict(row))
        has_task = "(bucket_id, key) IN (SELECT bucket_id, key FROM tasks)"
        is_kept = f"{IS_IN_RANGE} AND state = {POSSIBLY_LOST}"
        for row in self.execute(f"SELECT key FROM objects WHERE {is_kept} AND NOT {has_task}", scan):
            self.report_key("kept, since the source may have lost it", row["key"])
        self.execute(f"UPDATE objects SET state = {KEPT} WHERE {is_kept}", scan)
        overlaps = "first_hash <= :last_hash AND last_hash >= :first_hash"
        losses = self.execute(f"DELETE FROM loss_scans WHERE {overlaps} RETURNING *", scan)
        for first_hash, last_hash in losses:  # A split divides a scan.
            for rest in ((first_hash, scan["first_hash"] - 1), (scan["last_hash"] + 1, last_hash)):
                if rest[0] <= rest[1]:
                    self.execute("INSERT INTO loss_scans VALUES (?, ?)", rest)
        if losses:  # The parts of an object are in any group, and a record may have survived without its bytes.
            fields = "json_object('bucket', bucket, 'bucket_id', bucket_id, 'key', key, 'hash', hash, 'etag', etag)"
            self.execute("INSERT OR IGNORE INTO tasks (kind, bucket_id, key, change, due_time)"
                         f" SELECT 'check', bucket_id, key, {fields}, {CHECK_DUE_TIME}"
                         f" FROM objects WHERE state = {CURRENT} AND ({IS_IN_RANGE} OR etag = '' OR etag LIKE '%-%')",
                         scan)

    def start_attempts(self) -> None:
        now = time.time()
        self.execute(f"UPDATE tasks SET overflow_due_time = IIF({IS_LARGE_TASK}, {LARGE_DUE_TIME}, {SMALL_DUE_TIME})"
                     f" WHERE overflow_due_time BETWEEN {RETRY_DUE_TIME} AND ?", (now,))
        for pool in self.pools:
            free_count = pool.thread_count - sum(attempt.pool is pool for attempt in self.attempts.values())
            bounds = (pool.min_due_time, min(pool.max_due_time, self.input_end_time or now))
            tasks = self.execute(pool.get_query(), (*bounds, free_count and free_count + len(self.attempts)))
            for task in tasks:
                if free_count != 0 and task["key"] not in self.attempts:
                    free_count -= 1
                    self.attempts[task["key"]] = Attempt(pool, json.loads(task["change"]))
                    pool.executor.submit(self.run_thread, task, self.attempts[task["key"]])

    def run_thread(self, task: sqlite3.Row, attempt: Attempt) -> None:
        with self.lock:
            try:
                self.run_attempt(task, attempt)
                del self.attempts[task["key"]]
                self.start_attempts()
                self.lock.notify()
            except Exception:  # The database or the output has failed.
                try:
                    traceback.print_exc()
                finally:
                    os._exit(1)

    def run_attempt(self, task: sqlite3.Row, attempt: Attempt) -> None:
        actions = {"put": self.copy_object, "delete": self.delete_object, "check": self.check_object,
                   "verify": self.verify_write}
        is_task = f"{IS_ROW} AND kind = '{task['kind']}'"
        try:
            if isinstance(attempt.pool, OverflowPool) and task["kind"] in ("put", "delete"):
                with self.release_lock():  # Spares an unavailable key a further write with an unknown outcome.
                    has_object(attempt.pool.target, self.target_bucket, task["key"])
            actions[task["kind"]](attempt)
            if not attempt.has_later_line:
                self.execute(f"DELETE FROM tasks WHERE {is_task}", attempt.change)
            self.schedule_verification(task["key"])
        except ObsoleteAttempt:
            pass
        except sqlite3.Error:
            raise
        except Exception as error:
            has_input_ended, due_time = self.input_end_time is not None, time.time() + RETRY_INTERVAL_S
            # The line that explains a denial may be on its way, so only the retry after that interval reports it.
            awaits_line = is_denial(error) and not has_input_ended and task["due_time"] <= RETRY_DUE_TIME
            if is_denial(error) and attempt.has_later_line:
                return
            if isinstance(attempt.pool, OverflowPool) and not awaits_line:
                due_time = task["due_time"]  # Keeps its position in the queue of `retry_pool`.
            elif attempt.pool is not self.retry_pool and not awaits_line:
                due_time = min(time.time(), self.input_end_time or float("inf"))
            elif not awaits_line:
                self.report_key(f"a {task['kind']} failed and will be retried, {error!r}", task["key"], sys.stderr)
                if has_input_ended:
                    self.failed_keys.add(task["key"])
            now = time.time()
            first_retry_time = task["first_retry_time"] or now
            overflow_due_time = max(due_time, now + max((now - first_retry_time) / 2, 1))  # Exponential backoff.
            self.execute(f"UPDATE tasks SET due_time = {due_time}, first_retry_time = {first_retry_time},"
                         f" overflow_due_time = {overflow_due_time} WHERE {is_task}", attempt.change)

    def open_object(self, attempt: Attempt, **options: Any) -> dict[str, Any]:
        with self.release_lock():
            return dict(attempt.pool.source.get_object(Bucket=attempt.change["bucket"], Key=attempt.change["key"],
                                                       **options))

    def open_version(self, attempt: Attempt) -> tuple[dict[str, Any], Change]:
        """Opens the version of `attempt`, or a later one of the same bucket_id. Returns it and its change."""
        change = attempt.change
        try:
            return self.open_object(attempt, IfMatch=change.get("etag") or "*"), change
        except ClientError as error:
            if get_status(error) != 412:
                raise
            # A key that is replaced faster than its lines arrive would never be copied otherwise.
            response = self.open_object(attempt)
            bucket_id, version, modified_time = response["ResponseMetadata"]["HTTPHeaders"][CHANGE_HEADER_NAME].split()
            if bucket_id != change["bucket_id"] or parse_version(version) <= parse_version(change["version"]):
                response["Body"].close()
                raise
        fields = {"version": version, "modified_unix_us": int(modified_time), "etag": response["ETag"],
                  "size": response["ContentLength"]}
        return response, change | fields | ({"version_id": response["VersionId"]} if "VersionId" in response else {})

    def has_row_of_other_bucket(self, change: Change) -> bool:
        return bool(self.execute(f"SELECT 1 FROM objects WHERE {IS_OF_OTHER_BUCKET} AND state != {OBSOLETE}", change))

    def copy_object(self, attempt: Attempt) -> None:
        try:
            response, change = self.open_version(attempt)
        except ClientError as error:
            # The source has changed again, so another line for the key will follow. After a loss none may: the bucket's
            # record is in other groups. Such a task is retried until it succeeds or a line replaces it.
            if is_denial(error) and not attempt.change["is_survivor"]:
                return
            raise
        with contextlib.closing(response["Body"]) as body:
            tasks = self.execute(f"SELECT change FROM tasks WHERE {IS_ROW} AND kind = 'put'", change)
            if attempt.has_later_scan or not tasks:
                raise ObsoleteAttempt
            # A loss may have brought back an earlier bucket of that name.
            if change["is_survivor"] and self.has_row_of_other_bucket(change):
                raise FileExistsError("the target holds the object of another bucket_id, which may be newer")
            # No task may copy an earlier version over this one.
            if parse_version(json.loads(tasks[0]["change"])["version"]) <= parse_version(change["version"]):
                self.execute(f"UPDATE tasks SET change = :text WHERE {IS_ROW}", change | {"text": json.dumps(change)})
                attempt.has_later_line = False
            # The table never shows an older version than the target has, whenever this process ends.
            values = {"etag": "", "time": None if "version_id" in change else change["modified_unix_us"]} | change
            self.execute("REPLACE INTO objects VALUES (:bucket, :bucket_id, :key, :hash, :version,"
                         f" {CURRENT}, NULL, :time, NULL)", values)
            self.begin_write(change)
            with self.release_lock():
                fingerprint = self.upload_object(attempt.pool, change["key"], response, body)
        self.end_write(change, fingerprint)
        self.execute(f"UPDATE objects SET etag = :etag WHERE {IS_ROW}", values)
        self.execute(f"DELETE FROM objects WHERE {IS_OF_OTHER_BUCKET} AND state IN ({OBSOLETE}, {KEPT})", change)

    def upload_object(self, pool: Pool, key: str, response: dict[str, Any], body: Any) -> str:
        """Returns the fingerprint of the copy."""
        headers = get_copied_headers(response)
        options = {"Metadata": {HEADERS_METADATA_NAME: json.dumps(headers).encode().hex()}}
        if response["ContentLength"] < MULTIPART_THRESHOLD:
            result = pool.target.put_object(Bucket=self.target_bucket, Key=key, Body=body.read(), **options)
            return format_fingerprint(result["ETag"], headers)
        has_object(pool.target, self.target_bucket, key)  # No part is uploaded if the key is unavailable.
        self.multipart_target.upload_fileobj(body, self.target_bucket, key, ExtraArgs=options,
                                             Config=TransferConfig(multipart_threshold=MULTIPART_THRESHOLD))
        return format_fingerprint(self.completed_etags.pop(key), headers)

    def delete_object(self, attempt: Attempt) -> None:
        change = attempt.change
        if not self.has_row_of_other_bucket(change):
            # It may exist in a new bucket of the same name, whose changes are in no order with this one.
            with self.release_lock():
                exists = has_object(attempt.pool.source, change["bucket"], change["key"])
            if attempt.has_later_line or attempt.has_later_scan:
                raise ObsoleteAttempt
            if exists:
                self.execute(f"UPDATE objects SET state = {OBSOLETE} WHERE {IS_ROW}", change)
                return
            # After a crash the row must not claim that the target still holds its version.
            self.execute(f"UPDATE objects SET etag = NULL WHERE {IS_ROW}", change)
            self.delete_copy(attempt.pool.target, change)
        elif attempt.has_later_line or attempt.has_later_scan:
            raise ObsoleteAttempt
        self.execute(f"DELETE FROM objects WHERE {IS_ROW}", change)

    def delete_copy(self, target: Any, change: Change) -> None:
        self.begin_write(change)
        with self.release_lock():
            target.delete_object(Bucket=self.target_bucket, Key=change["key"])
        self.end_write(change, ABSENT_FINGERPRINT)

    def begin_write(self, change: Change) -> None:
        self.execute("INSERT INTO writes VALUES (:key, NULL, :text, NULL) ON CONFLICT (key) DO UPDATE SET"
                     " abandon_time = CASE WHEN result IS NULL THEN :now ELSE abandon_time END,"
                     " change = :text, result = NULL",
                     {"key": change["key"], "text": json.dumps(change), "now": time.time()}, commits=True)

    def end_write(self, change: Change, fingerprint: str) -> None:
        self.execute("DELETE FROM writes WHERE key = :key AND abandon_time IS NULL", change)
        self.execute("UPDATE writes SET result = ? WHERE key = ?", (fingerprint, change["key"]))

    def schedule_verification(self, key: str) -> None:
        for row in self.execute("SELECT abandon_time FROM writes WHERE key = ? AND result IS NOT NULL", (key,)):
            interval_s = min(max((time.time() - row["abandon_time"]) / 4, 2), 60)
            self.add_task("verify", {"bucket_id": "", "key": key}, time.time() + interval_s)

    def verify_write(self, attempt: Attempt) -> None:
        """Repeats the key's last write if an abandoned one has taken effect after it."""
        key, start_time = attempt.change["key"], time.time()
        for write in self.execute("SELECT * FROM writes WHERE key = ?", (key,)):
            if write["result"] is None and self.execute("SELECT 1 FROM objects WHERE key = ?", (key,)):
                break  # Another task or a line will write the key. Without a row, the delete below has failed.
            change = json.loads(write["change"]) | {"is_unconfirmed": False}
            with self.release_lock():
                fingerprint = read_fingerprint(attempt.pool.target, self.target_bucket, key)
            if fingerprint == write["result"]:
                self.execute("DELETE FROM writes WHERE key = ? AND abandon_time < ?",
                             (key, start_time - ABANDONED_WRITE_LIFETIME_S))
            elif write["result"] in (None, ABSENT_FINGERPRINT):
                self.delete_copy(attempt.pool.target, change)
            else:
                for row in self.execute(f"UPDATE objects SET etag = NULL WHERE {IS_ROW} RETURNING state", change):
                    if not self.execute(f"SELECT 1 FROM tasks WHERE {IS_ROW} AND kind != 'check'", change):
                        self.add_task("put", change | {"is_survivor": row["state"] >= POSSIBLY_LOST})
        attempt.has_later_line = False  # No line replaces this kind of task.

    def check_object(self, attempt: Attempt) -> None:
        """Reads the first byte of each part."""
        part_number, part_count = 1, 1
        try:
            while part_number <= part_count:
                response = self.open_object(attempt, IfMatch=attempt.change["etag"] or "*", PartNumber=part_number)
                with contextlib.closing(response["Body"]) as body, self.release_lock():
                    body.read(1)
                part_number, part_count = part_number + 1, response.get("PartsCount", 1)
        except ClientError as error:
            if get_status(error) != 500:
                raise
            self.report_key("kept, since the source cannot serve it", attempt.change["key"])

    def finish_tasks(self) -> None:
        """Runs each task until it has succeeded, or has failed in `retry_pool`."""
        self.input_end_time = time.time()
        self.expedite_retries()
        self.start_attempts()
        while self.attempts:
            self.lock.wait(timeout=1)
            self.start_attempts()
        self.database.commit()

    def save_cursor(self, cursor: str) -> None:
        """After a crash the changes since the stored cursor are repeated, which is harmless."""
        self.database.commit()
        temporary_path = self.cursor_path.with_suffix(".new")
        with temporary_path.open("w") as file:
            file.write(cursor)
            file.flush()
            os.fsync(file.fileno())
        temporary_path.replace(self.cursor_path)


def follow_input(mirror: Mirror) -> None:
    lines: queue.Queue[str] = queue.Queue(BATCH_SIZE)

    def read_lines() -> None:
        for line in sys.stdin:
            lines.put(line)
        lines.put("")

    threading.Thread(target=read_lines, daemon=True).start()
    while True:
        batch: list[str] = []
        with contextlib.suppress(queue.Empty):
            batch.append(lines.get(timeout=1))
            deadline = time.monotonic() + 0.05
            while len(batch) < BATCH_SIZE and time.monotonic() < deadline:
                batch.append(lines.get(timeout=0.01))
        with mirror.lock:
            for line in batch:
                if not line.endswith("\n"):  # Also the last line of a producer that was killed.
                    return
                mirror.handle_change(json.loads(line))
            mirror.database.commit()
            mirror.start_attempts()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ["source-profile", "source-endpoint", "target-profile", "target-endpoint", "target-bucket"]:
        parser.add_argument(f"--{name}", required=True)
    parser.add_argument("--state-directory", type=Path, required=True, help="receives the file `cursor`")
    mirror = Mirror(parser.parse_args())
    try:
        follow_input(mirror)
        with mirror.lock:
            mirror.finish_tasks()
    except BaseException:  # A normal exit would wait for the threads, which keep starting attempts.
        traceback.print_exc()
        os._exit(1)
    if mirror.failed_keys:
        sys.exit(f"{len(mirror.failed_keys)} objects have failed; the next run retries them")


if __name__ == "__main__":
    main()
