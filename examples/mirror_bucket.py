#!/usr/bin/env python3
"""Keeps a bucket at a second site current, from the output of `kaskade changes --json --print-cursor`.

docs/changes.md shows its use. Each site's credentials come from a profile of the AWS configuration.
"""

import argparse
import itertools
import json
import os
import sqlite3
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import boto3
from botocore.exceptions import ClientError

# The `state` of a copied object.
CURRENT = 0
UNCONFIRMED = 1  # It is deleted at the end of the rescan, unless the source shows it again.
POSSIBLY_LOST = 2  # This may be its only copy, so only a later put or delete of its key changes it.
COPIED_HEADERS = ["CacheControl", "ContentDisposition", "ContentEncoding", "ContentLanguage", "ContentType", "Metadata"]
THREAD_COUNT = 8
MAX_PENDING_COUNT = 1000

Change = dict[str, Any]


def parse_version(text: str) -> tuple[int, ...]:
    return tuple(map(int, text.split(".")))


class Mirror:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.source = create_client(arguments.source_profile, arguments.source_endpoint)
        self.target = create_client(arguments.target_profile, arguments.target_endpoint)
        self.target_bucket = arguments.target_bucket
        self.cursor_path = arguments.state_directory / "cursor"
        self.database = sqlite3.connect(arguments.state_directory / "objects.sqlite")
        self.database.executescript(
            "CREATE TABLE IF NOT EXISTS objects (bucket, bucket_id, key, hash, version, state,"
            " PRIMARY KEY (bucket_id, key)); CREATE INDEX IF NOT EXISTS by_hash ON objects (hash);"
        )
        self.pending_changes: dict[str, Change] = {}  # By key.

    def handle_change(self, change: Change) -> None:
        if change["change"] in ("put", "delete"):
            return self.handle_object(change)
        self.transfer_pending()
        if change["change"] == "cursor":
            return self.save_cursor(change["cursor"])
        in_range = f"hash BETWEEN {int(change['first_hash'])} AND {int(change['last_hash'])}"
        if change["change"] == "rescan":
            self.database.execute(f"UPDATE objects SET state = {UNCONFIRMED} WHERE {in_range} AND state = {CURRENT}")
        elif change["change"] == "loss":
            self.database.execute(f"UPDATE objects SET state = {POSSIBLY_LOST} WHERE {in_range}")
        else:
            query = f"SELECT bucket, bucket_id, key, state FROM objects WHERE {in_range} AND state != {CURRENT}"
            for bucket, bucket_id, key, state in self.database.execute(query).fetchall():
                if state == POSSIBLY_LOST:
                    print(f"kept, since the source may have lost it: {json.dumps(key)}", flush=True)
                else:
                    self.queue_transfer({"change": "delete", "bucket": bucket, "bucket_id": bucket_id, "key": key})

    def handle_object(self, change: Change) -> None:
        identity = (change["bucket_id"], change["key"])
        row = self.database.execute("SELECT version FROM objects WHERE bucket_id = ? AND key = ?", identity).fetchone()
        if row is None or parse_version(change["version"]) > parse_version(row[0]):
            self.queue_transfer(change)
        elif change["version"] == row[0]:
            self.database.execute(f"UPDATE objects SET state = {CURRENT} WHERE bucket_id = ? AND key = ?", identity)

    def queue_transfer(self, change: Change) -> None:
        if change["key"] in self.pending_changes or len(self.pending_changes) >= MAX_PENDING_COUNT:
            self.transfer_pending()
        self.pending_changes[change["key"]] = change

    def transfer_pending(self) -> None:
        changes = list(self.pending_changes.values())
        self.pending_changes.clear()
        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            outcomes = list(executor.map(self.transfer_object, changes))
        # The row of a delete that was not done stays, so that a rescan still finds the copy.
        for change in itertools.compress(changes, outcomes):
            if change["change"] == "delete":
                self.database.execute("DELETE FROM objects WHERE bucket_id = :bucket_id AND key = :key", change)
            else:
                values = f":bucket, :bucket_id, :key, :hash, :version, {CURRENT}"
                self.database.execute(f"REPLACE INTO objects VALUES ({values})", change)

    def transfer_object(self, change: Change) -> bool:
        """Returns False if the source has changed again, so that another line for the key will follow."""
        location = {"Bucket": change["bucket"], "Key": change["key"]}
        try:
            if change["change"] == "delete":
                # The key may exist in a new bucket of the same name, whose changes are in no order with this one.
                self.source.head_object(**location)
                return False
            response = self.source.get_object(**location, IfMatch=change.get("etag", "*"))
        except ClientError as error:
            if error.response["ResponseMetadata"]["HTTPStatusCode"] not in (404, 412):
                raise
            if change["change"] == "delete":
                self.target.delete_object(Bucket=self.target_bucket, Key=change["key"])
            return change["change"] == "delete"
        headers = {name: response[name] for name in COPIED_HEADERS if name in response}
        self.target.upload_fileobj(response["Body"], self.target_bucket, change["key"], ExtraArgs=headers)
        return True

    def save_cursor(self, cursor: str) -> None:
        """After a crash the changes since the stored cursor are repeated, which is harmless."""
        self.database.commit()
        temporary_path = self.cursor_path.with_suffix(".new")
        with temporary_path.open("w") as file:
            file.write(cursor)
            file.flush()
            os.fsync(file.fileno())
        temporary_path.replace(self.cursor_path)


def create_client(profile: str, endpoint: str) -> Any:
    return boto3.Session(profile_name=profile).client("s3", endpoint_url=endpoint)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ["source-profile", "source-endpoint", "target-profile", "target-endpoint", "target-bucket"]:
        parser.add_argument(f"--{name}", required=True)
    parser.add_argument("--state-directory", type=Path, required=True, help="receives the file `cursor`")
    mirror = Mirror(parser.parse_args())
    for line in sys.stdin:
        mirror.handle_change(json.loads(line))


if __name__ == "__main__":
    main()
