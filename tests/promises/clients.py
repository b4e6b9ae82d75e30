"""The C API and S3 behind one interface that verifies every byte. A value is the text "NAME:SIZE"."""

import ctypes
import dataclasses
import hashlib
import random
from ctypes import POINTER, byref, c_size_t, c_uint64, c_void_p
from pathlib import Path
from typing import Any, Callable, Optional

import boto3
import botocore.config
import botocore.exceptions
import urllib3

from cluster import status_codes
from cluster.c_api import (
    ALWAYS,
    IF_ABSENT,
    IF_VERSION,
    CListPage,
    CObjectInfo,
    CPair,
    CPutOptions,
    CVersion,
    load_library,
    read_key,
)
from promises.history import ABSENT, Outcome, Version


@dataclasses.dataclass
class Reply:
    outcome: Outcome
    value: str = ABSENT
    version: Optional[Version] = None
    detail: str = ""


Listing = tuple[Reply, list[tuple[str, Reply]]]


def get_size(value: str) -> int:
    return int(value.rpartition(":")[2])


def create_payload(value: str) -> bytes:
    size = get_size(value)
    block = hashlib.shake_128(value.encode()).digest(min(size, 4099))  # A prime, so that misplaced chunks differ.
    return (block * (size // 4099 + 1))[:size]


def verify_read(reply: Reply, size: int, data: Optional[bytes] = None, offset: int = 0, length: int = 2**40) -> Reply:
    if size != get_size(reply.value) or data is not None and data != create_payload(reply.value)[offset:][:length]:
        return Reply(Outcome.WRONG_ANSWER, detail=f"size {size} or the bytes at {offset} differ from {reply.value}")
    return reply


OUTCOMES_BY_CODE = {
    status_codes.OK: Outcome.OK,
    status_codes.NOT_FOUND: Outcome.NOT_FOUND,
    status_codes.CONDITION_FAILED: Outcome.CONDITION_FAILED,
    status_codes.OUTCOME_UNKNOWN: Outcome.UNKNOWN,
    **dict.fromkeys((status_codes.UNAVAILABLE, status_codes.NO_SPACE, status_codes.CORRUPTED), Outcome.NOT_APPLIED),
}


def encode_text(text: str) -> tuple[bytes, c_size_t]:
    return text.encode(), c_size_t(len(text.encode()))


class NativeClient:
    DELETE_KIND = "delete"

    def __init__(self, config_path: Path, timeout_ms: int) -> None:
        self.library, self.handle = load_library(), c_void_p()
        code = self.library.kaskade_open_with_timeout(bytes(config_path), timeout_ms, byref(self.handle))
        assert code == 0, self.library.kaskade_last_error()

    def close(self) -> None:
        self.library.kaskade_close(self.handle)

    def call(self, function: str, key: str, *arguments: object) -> Reply:
        code = getattr(self.library, "kaskade_" + function)(self.handle, *encode_text(key), *arguments)
        detail = f"{function}: code {code}: {self.library.kaskade_last_error().decode()}" if code else function
        return Reply(OUTCOMES_BY_CODE.get(code, Outcome.WRONG_ANSWER), detail=detail)

    def put(self, key: str, value: str, expected: Optional[Reply]) -> Reply:
        options = CPutOptions(ALWAYS, CVersion(), ctypes.pointer(CPair(b"value", 5, *encode_text(value))), 1)
        if expected is not None:
            options.kind = IF_VERSION if expected.version else IF_ABSENT
            options.version = CVersion(*expected.version or ())
        data, version = create_payload(value), CVersion()
        reply = self.call("put_with_options", key, data, c_size_t(len(data)), byref(options), byref(version))
        reply.version = (version.term, version.index) if reply.outcome is Outcome.OK else None
        return reply

    def delete(self, key: str, expected: Optional[Reply]) -> Reply:
        if expected is not None and expected.version is not None:
            return self.call("delete_if_version", key, CVersion(*expected.version))
        return self.call("delete", key)

    @staticmethod
    def convert_info(info: Any, detail: str) -> Reply:
        return Reply(Outcome.OK, info.metadata[0].value.decode(), (info.version.term, info.version.index), detail)

    def get(self, key: str, offset: int = 0, length: int = 2**40) -> Reply:
        data, size, info = c_void_p(), c_size_t(), POINTER(CObjectInfo)()
        reply = self.call("get_range", key, c_uint64(offset), c_uint64(length), byref(data), byref(size), byref(info))
        if reply.outcome is Outcome.OK:
            payload = ctypes.string_at(data, size.value)
            reply = verify_read(self.convert_info(info[0], "get"), info[0].size, payload, offset, length)
        self.library.kaskade_free(data)
        self.library.kaskade_free(info)
        return reply

    def get_range(self, key: str, generator: random.Random) -> Reply:
        return self.get(key, generator.choice((0, 7, 131_000, 524_280)), generator.choice((0, 1, 5000, 600_000)))

    def head(self, key: str) -> Reply:
        info = POINTER(CObjectInfo)()
        reply = self.call("head", key, byref(info))
        if reply.outcome is Outcome.OK:
            reply = verify_read(self.convert_info(info[0], "head"), info[0].size)
        self.library.kaskade_free(info)
        return reply

    def list_objects(self, prefix: str, page_size: int) -> Listing:
        entries: list[tuple[str, Reply]] = []
        while True:
            page = POINTER(CListPage)()
            reply = self.call("list", prefix, *encode_text(entries[-1][0] if entries else ""), page_size, byref(page))
            if reply.outcome is not Outcome.OK:
                return reply, []
            for info in page[0].objects[:page[0].object_count]:
                entries.append((read_key(info).decode(), verify_read(self.convert_info(info, "list"), info.size)))
            is_truncated = page[0].truncated
            self.library.kaskade_free(page)
            if not is_truncated:
                return reply, entries


class S3Client:
    """Never retries, so that each request is one operation. The ETags stand in for versions."""

    DELETE_KIND = "idempotent delete"
    BUCKET = "promises"
    PART_SIZE = 5 * 2**20

    def __init__(self, environment: dict[str, str]) -> None:
        self.s3 = boto3.session.Session().client(
            "s3",
            endpoint_url=environment["AWS_ENDPOINT_URL"],
            aws_access_key_id=environment["AWS_ACCESS_KEY_ID"],
            aws_secret_access_key=environment["AWS_SECRET_ACCESS_KEY"],
            region_name=environment["AWS_DEFAULT_REGION"],
            config=botocore.config.Config(retries={"total_max_attempts": 1}, max_pool_connections=32, proxies={}),
        )
        # Debian's boto3 predates conditional writes, so their headers are added by hand.
        self.s3.meta.events.register("before-parameter-build.s3", self.extract_headers)
        self.s3.meta.events.register("before-call.s3", self.add_headers)
        self.values_by_etag: dict[str, str] = {}
        self.etags_by_value: dict[str, str] = {}

    @staticmethod
    def extract_headers(params: dict[str, Any], context: dict[str, Any], **_: object) -> None:
        context["extra_headers"] = params.pop("ExtraHeaders", {})

    @staticmethod
    def add_headers(params: dict[str, Any], context: dict[str, Any], **_: object) -> None:
        params["headers"].update(context["extra_headers"])

    def close(self) -> None:
        self.s3.close()

    @staticmethod
    def call(send_request: Callable[[], Reply]) -> Reply:
        try:
            return send_request()
        except botocore.exceptions.ClientError as error:
            outcomes = {404: Outcome.NOT_FOUND, 412: Outcome.CONDITION_FAILED, 500: Outcome.UNKNOWN}
            outcomes |= dict.fromkeys((409, 503, 507), Outcome.NOT_APPLIED)
            outcome = outcomes.get(error.response["ResponseMetadata"]["HTTPStatusCode"], Outcome.WRONG_ANSWER)
            is_missing_parent = error.response["Error"]["Code"] in ("NoSuchBucket", "NoSuchUpload")
            return Reply(Outcome.WRONG_ANSWER if is_missing_parent else outcome, detail=str(error))
        except botocore.exceptions.EndpointConnectionError as error:
            return Reply(Outcome.NOT_APPLIED, detail=str(error))
        except (botocore.exceptions.BotoCoreError, urllib3.exceptions.HTTPError) as error:
            return Reply(Outcome.UNKNOWN, detail=str(error))

    def format_condition(self, expected: Optional[Reply]) -> dict[str, str]:
        if expected is None:
            return {}
        return {"If-None-Match": "*"} if expected.value == ABSENT else {"If-Match": self.etags_by_value[expected.value]}

    def put(self, key: str, value: str, expected: Optional[Reply]) -> Reply:
        """A value of odd size is written as a multipart upload."""
        data, target = create_payload(value), {"Bucket": self.BUCKET, "Key": key}
        parts = [data[offset:][:self.PART_SIZE] for offset in range(0, len(data), self.PART_SIZE)]
        is_multipart = len(data) % 2 == 1
        digests = b"".join(hashlib.md5(part).digest() for part in parts)
        suffix = f"-{len(parts)}" if is_multipart else ""
        etag = f'"{hashlib.md5(digests if is_multipart else data).hexdigest()}{suffix}"'
        self.values_by_etag[etag], self.etags_by_value[value] = value, etag

        def send_request() -> Reply:
            headers = self.format_condition(expected)
            if not is_multipart:
                return self.convert_etag(self.s3.put_object(**target, Body=data, ExtraHeaders=headers))
            target["UploadId"] = self.s3.create_multipart_upload(**target)["UploadId"]
            uploaded = [
                {"PartNumber": number, "ETag": self.s3.upload_part(**target, PartNumber=number, Body=part)["ETag"]}
                for number, part in enumerate(parts, 1)
            ]
            manifest = {"Parts": uploaded}
            response = self.s3.complete_multipart_upload(**target, MultipartUpload=manifest, ExtraHeaders=headers)
            return self.convert_etag(response)

        return self.call(send_request)

    def delete(self, key: str, expected: Optional[Reply]) -> Reply:
        def send_request() -> Reply:
            self.s3.delete_object(Bucket=self.BUCKET, Key=key)
            return Reply(Outcome.OK)

        return self.call(send_request)

    def convert_etag(self, response: dict[str, Any], size_field: str = "", data: Optional[bytes] = None) -> Reply:
        if response["ETag"] not in self.values_by_etag:
            return Reply(Outcome.WRONG_ANSWER, detail=f"no put has the ETag {response['ETag']}")
        reply = Reply(Outcome.OK, self.values_by_etag[response["ETag"]])
        return verify_read(reply, response[size_field], data) if size_field else reply

    def get(self, key: str) -> Reply:
        def send_request() -> Reply:
            response = self.s3.get_object(Bucket=self.BUCKET, Key=key)
            return self.convert_etag(response, "ContentLength", response["Body"].read())

        return self.call(send_request)

    def get_range(self, key: str, generator: random.Random) -> Reply:
        """The range is a suffix, so that every object that is not empty satisfies it."""
        length = generator.choice((1, 5000, 600_000, 6_000_000))

        def send_request() -> Reply:
            response = self.s3.get_object(Bucket=self.BUCKET, Key=key, Range=f"bytes=-{length}")
            reply, data = self.convert_etag(response), response["Body"].read()
            size = int(response["ContentRange"].rpartition("/")[2])
            return verify_read(reply, size, data, max(0, size - length)) if reply.outcome is Outcome.OK else reply

        return self.call(send_request)

    def head(self, key: str) -> Reply:
        return self.call(lambda: self.convert_etag(self.s3.head_object(Bucket=self.BUCKET, Key=key), "ContentLength"))

    def list_objects(self, prefix: str, page_size: int) -> Listing:
        entries: list[tuple[str, Reply]] = []

        def send_requests() -> Reply:
            paginator = self.s3.get_paginator("list_objects_v2")
            for page in paginator.paginate(Bucket=self.BUCKET, Prefix=prefix, PaginationConfig={"PageSize": page_size}):
                entries.extend((entry["Key"], self.convert_etag(entry, "Size")) for entry in page.get("Contents", []))
            return Reply(Outcome.OK)

        return self.call(send_requests), entries
