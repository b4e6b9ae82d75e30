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
import sqlite3
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import boto3
import botocore.session
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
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
]
IS_ROW = "bucket_id = :bucket_id AND key = :key"
IS_OF_OTHER_BUCKET = "bucket_id != :bucket_id AND key = :key"
IS_IN_RANGE = "hash BETWEEN :first_hash AND :last_hash"
IS_TASK_IN_RANGE = "json_extract(change, '$.hash') BETWEEN :first_hash AND :last_hash"
COPIED_HEADERS = ("cache-control", "content-disposition", "content-encoding", "content-language", "content-type",
                  "expires", "x-amz-meta-")
HEADERS_METADATA_NAME = "mirrored-headers"  # Carries them through boto3, which would recode or refuse some.
THREAD_COUNT = 8
BATCH_SIZE = 1000
RETRY_INTERVAL_S = 10
CHECK_DUE_TIME = 1  # Other new tasks have 0, and so run first.

Change = dict[str, Any]


def parse_version(text: str) -> tuple[int, ...]:
    return tuple(map(int, text.split(".")))


def get_status(error: ClientError) -> int:
    return int(error.response["ResponseMetadata"]["HTTPStatusCode"])


def is_denial(error: Exception) -> bool:
    """Whether the source lacks the object, or has another one."""
    return isinstance(error, ClientError) and get_status(error) in (404, 412)


def has_object(client: Any, bucket: str, key: str) -> bool:
    try:
        client.head_object(Bucket=bucket, Key=key)
    except ClientError as error:
        if get_status(error) != 404:
            raise
        return False
    return True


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


def create_client(profile: str, endpoint: str) -> Any:
    core_session = botocore.session.get_session()
    core_session.get_component("response_parser_factory").set_parser_defaults(timestamp_parser=str)  # `Expires: never`
    session = boto3.Session(profile_name=profile, botocore_session=core_session)
    config = Config(signature_version="s3v4", retries={"total_max_attempts": 2}, max_pool_connections=100)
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

    client.meta.events.register("before-send.s3", expand_headers)
    return client


class Mirror:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.source = create_client(arguments.source_profile, arguments.source_endpoint)
        self.target = create_client(arguments.target_profile, arguments.target_endpoint)
        self.target_bucket = arguments.target_bucket
        self.cursor_path = arguments.state_directory / "cursor"
        self.has_input_ended = False
        self.lock = threading.Lock()  # For the database and the output.
        self.database = sqlite3.connect(arguments.state_directory / "objects.sqlite", check_same_thread=False)
        self.database.row_factory = sqlite3.Row
        self.execute("PRAGMA journal_mode = WAL")
        for version in range(self.execute("PRAGMA user_version")[0][0], len(MIGRATIONS)):
            self.database.executescript(f"BEGIN; {MIGRATIONS[version]} PRAGMA user_version = {version + 1}; COMMIT;")
        self.execute("UPDATE tasks SET due_time = 0")

    def execute(self, statement: str, parameters: Any = (), commits: bool = False) -> list[sqlite3.Row]:
        with self.lock:
            rows = self.database.execute(statement, parameters).fetchall()
            if commits:
                self.database.commit()
            return rows

    def report_key(self, text: str, key: str, file: Any = sys.stdout) -> None:
        with self.lock:
            print(f"{text}: {json.dumps(key)}", file=file, flush=True)

    def add_task(self, kind: str, change: Change) -> None:
        values = (kind, change["bucket_id"], change["key"], json.dumps(change))
        self.execute("REPLACE INTO tasks VALUES (?, ?, ?, ?, 0)", values)

    def handle_change(self, change: Change) -> None:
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
        if row["etag"] is None and not has_object(self.target, self.target_bucket, row["key"]):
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
            self.execute(f"INSERT OR IGNORE INTO tasks SELECT 'check', bucket_id, key, {fields}, {CHECK_DUE_TIME}"
                         f" FROM objects WHERE state = {CURRENT} AND ({IS_IN_RANGE} OR etag = '' OR etag LIKE '%-%')",
                         scan)

    def run_tasks(self, max_due_time: float) -> int:
        """Runs one batch, and returns its size."""
        tasks = self.execute(f"SELECT * FROM tasks WHERE due_time <= ? ORDER BY due_time LIMIT {BATCH_SIZE}",
                             (max_due_time,), commits=True)
        tasks_by_key: dict[str, list[sqlite3.Row]] = {}  # Buckets of one name share the target's keys.
        for task in tasks:
            tasks_by_key.setdefault(task["key"], []).append(task)
        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            list(executor.map(self.run_tasks_of_key, tasks_by_key.values()))
        self.database.commit()
        return len(tasks)

    def run_tasks_of_key(self, tasks: list[sqlite3.Row]) -> None:
        actions = {"put": self.copy_object, "delete": self.delete_object, "check": self.check_object}
        for task in sorted(tasks, key=lambda task: task["kind"] != "delete"):
            change = json.loads(task["change"])
            try:
                actions[task["kind"]](change)
                self.execute(f"DELETE FROM tasks WHERE {IS_ROW}", change)
            except sqlite3.Error:
                raise
            except Exception as error:
                # The line that explains a denial may be on its way, so only the retry reports it.
                if self.has_input_ended or task["due_time"] > CHECK_DUE_TIME or not is_denial(error):
                    text = f"a {task['kind']} failed and will be retried, {error!r}"
                    self.report_key(text, change["key"], sys.stderr)
                self.execute(f"UPDATE tasks SET due_time = {time.time() + RETRY_INTERVAL_S} WHERE {IS_ROW}", change)

    def open_object(self, change: Change, **options: Any) -> dict[str, Any]:
        return dict(self.source.get_object(Bucket=change["bucket"], Key=change["key"],
                                           IfMatch=change.get("etag") or "*", **options))

    def has_row_of_other_bucket(self, change: Change) -> bool:
        return bool(self.execute(f"SELECT 1 FROM objects WHERE {IS_OF_OTHER_BUCKET} AND state != {OBSOLETE}", change))

    def copy_object(self, change: Change) -> None:
        try:
            response = self.open_object(change)
        except ClientError as error:
            # The source has changed again, so another line for the key will follow. After a loss none may: the bucket's
            # record is in other groups. Such a task is retried until it succeeds or a line replaces it.
            if is_denial(error) and not change["is_survivor"]:
                return
            raise
        with contextlib.closing(response["Body"]) as body:
            # A loss may have brought back an earlier bucket of that name.
            if change["is_survivor"] and self.has_row_of_other_bucket(change):
                raise FileExistsError("the target holds the object of another bucket_id, which may be newer")
            # The table never shows an older version than the target has, whenever this process ends.
            values = {"etag": "", "time": None if "version_id" in change else change["modified_unix_us"]} | change
            self.execute("REPLACE INTO objects VALUES (:bucket, :bucket_id, :key, :hash, :version,"
                         f" {CURRENT}, NULL, :time, NULL)", values, commits=True)
            headers = response["ResponseMetadata"]["HTTPHeaders"]
            copied = json.dumps({name: value for name, value in headers.items() if name.startswith(COPIED_HEADERS)})
            options = {"Metadata": {HEADERS_METADATA_NAME: copied.encode().hex()}}
            self.target.upload_fileobj(body, self.target_bucket, change["key"], ExtraArgs=options)
        self.execute(f"UPDATE objects SET etag = :etag WHERE {IS_ROW}", values)
        self.execute(f"DELETE FROM objects WHERE {IS_OF_OTHER_BUCKET} AND state IN ({OBSOLETE}, {KEPT})", change)

    def delete_object(self, change: Change) -> None:
        if not self.has_row_of_other_bucket(change):
            # It may exist in a new bucket of the same name, whose changes are in no order with this one.
            if has_object(self.source, change["bucket"], change["key"]):
                self.execute(f"UPDATE objects SET state = {OBSOLETE} WHERE {IS_ROW}", change)
                return
            # After a crash the row must not claim that the target still holds its version.
            self.execute(f"UPDATE objects SET etag = NULL WHERE {IS_ROW}", change, commits=True)
            self.target.delete_object(Bucket=self.target_bucket, Key=change["key"])
        self.execute(f"DELETE FROM objects WHERE {IS_ROW}", change)

    def check_object(self, change: Change) -> None:
        """Reads the first byte of each part."""
        part_number, part_count = 1, 1
        try:
            while part_number <= part_count:
                response = self.open_object(change, PartNumber=part_number)
                with contextlib.closing(response["Body"]) as body:
                    body.read(1)
                part_number, part_count = part_number + 1, response.get("PartsCount", 1)
        except ClientError as error:
            if get_status(error) != 500:
                raise
            self.report_key("kept, since the source cannot serve it", change["key"])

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
        is_idle = mirror.run_tasks(time.time()) == 0
        with contextlib.suppress(queue.Empty):
            for count in range(BATCH_SIZE):
                line = lines.get(timeout=1 if is_idle and count == 0 else 0.01)
                if not line.endswith("\n"):  # Also the last line of a producer that was killed.
                    return
                mirror.handle_change(json.loads(line))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ["source-profile", "source-endpoint", "target-profile", "target-endpoint", "target-bucket"]:
        parser.add_argument(f"--{name}", required=True)
    parser.add_argument("--state-directory", type=Path, required=True, help="receives the file `cursor`")
    mirror = Mirror(parser.parse_args())
    follow_input(mirror)
    mirror.has_input_ended = True
    mirror.execute("UPDATE tasks SET due_time = 0")
    end_time = time.time()
    while mirror.run_tasks(end_time) != 0:
        pass
    if count := mirror.execute("SELECT count(*) FROM tasks")[0][0]:
        sys.exit(f"{count} objects have failed; the next run retries them")


if __name__ == "__main__":
    main()
