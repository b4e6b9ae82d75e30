"""libkaskade.so, called through ctypes, on a running cluster."""

import concurrent.futures
import contextlib
import ctypes
import random
import re
import subprocess
from ctypes import POINTER, byref, c_size_t, c_uint64, c_void_p

import pytest

from cluster.c_api import (
    IF_ABSENT,
    IF_VERSION,
    LIBRARY_PATH,
    CListPage,
    CObjectInfo,
    CPair,
    CPutOptions,
    CVersion,
    load_library,
)
from cluster.harness import BINARY, REPOSITORY, wait_until
from cluster.status_codes import CONDITION_FAILED, INVALID_ARGUMENT, NOT_FOUND, OK, UNAVAILABLE

pytestmark = pytest.mark.skipif("release" not in BINARY.parts, reason="Python cannot load a sanitized library")


class Client:
    def __init__(self, config_path, timeout_ms=60_000):
        self.library = load_library()
        self.handle = c_void_p()
        self.open_code = self.library.kaskade_open_with_timeout(bytes(config_path), timeout_ms, byref(self.handle))

    def close(self):
        self.library.kaskade_close(self.handle)

    def call(self, name, key, *arguments):
        return getattr(self.library, "kaskade_" + name)(self.handle, key, c_size_t(len(key)), *arguments)

    def put(self, key, payload, options=None, version=None):
        if options is None:
            return self.call("put", key, payload, c_size_t(len(payload)))
        return self.call("put_with_options", key, payload, c_size_t(len(payload)), byref(options), version)

    def get(self, key, byte_range=None, info=None):
        """Returns the payload, or the code of a failure."""
        data, size = c_void_p(), c_size_t()
        if byte_range is None:
            code = self.call("get", key, byref(data), byref(size))
        else:
            code = self.call("get_range", key, *map(c_uint64, byte_range), byref(data), byref(size), info)
        assert (data.value is not None) == (code == OK)
        result = ctypes.string_at(data, size.value) if code == OK else code
        self.library.kaskade_free(data)
        return result

    def list_keys(self, prefix, limit):
        keys, truncated = [], True
        while truncated:
            page, cursor = POINTER(CListPage)(), keys[-1] if keys else b""
            assert self.call("list", prefix, cursor, c_size_t(len(cursor)), limit, byref(page)) == OK
            keys += [ctypes.string_at(info.key, info.key_size) for info in page[0].objects[:page[0].object_count]]
            truncated = page[0].truncated
            self.library.kaskade_free(page)
        return keys


@pytest.fixture
def client(shared):
    with contextlib.closing(Client(shared.config_path)) as opened:
        assert opened.open_code == OK
        yield opened


def test_library_exports_only_the_api_and_header_is_c():
    symbols = subprocess.check_output(["nm", "-DC", "--defined-only", "--format=just-symbols", LIBRARY_PATH], text=True)
    others = {re.split(r"[(\[@]", name)[0] for name in symbols.splitlines() if not name.lower().startswith("kaskade_")}
    expected_names = ("Client::Open", "DescribeStatusCode", "ChangeStream::Open", "GetKeyHash", "MakeRoutedKey",
                      "MakeGroupLocalKey", "AppendKeyVersion", "ParseKeyVersion")
    assert others == {f"kaskade::{name}" for name in expected_names}
    header = REPOSITORY / "include/kaskade/kaskade.h"
    subprocess.run(["cc", "-std=c99", "-Wall", "-Wpedantic", "-Werror", "-fsyntax-only", "-xc", header], check=True)


@pytest.mark.parametrize("size", [0, 4096, 200_000, 70 << 20])
def test_round_trip(client, size):
    key, payload = b"binary\0\xff%d" % size, random.Random(size).randbytes(size)
    assert client.get(key) == NOT_FOUND
    assert client.put(key, payload) == OK
    assert client.get(key) == payload
    assert client.get(key, (size // 3, size // 2)) == payload[size // 3:size // 3 + size // 2]
    assert [client.call("delete", key), client.call("delete", key), client.get(key)] == [OK, NOT_FOUND, NOT_FOUND]


def test_conditions_metadata_and_head(client):
    version, info = CVersion(), POINTER(CObjectInfo)()
    options = CPutOptions(IF_ABSENT, CVersion(), (CPair * 1)(CPair(b"type", 4, b"clip", 4)), 1)
    assert client.put(b"guarded", b"123456789", options, byref(version)) == OK
    assert client.put(b"guarded", b"other", options) == CONDITION_FAILED
    assert client.call("head", b"guarded", byref(info)) == OK
    assert (info[0].size, info[0].crc32c, bytes(info[0].version)) == (9, 0xE3069283, bytes(version))
    assert [(pair.name, pair.value) for pair in info[0].metadata[:info[0].metadata_count]] == [(b"type", b"clip")]
    client.library.kaskade_free(info)
    assert client.call("delete_if_version", b"guarded", CVersion(version.term, version.index + 1)) == CONDITION_FAILED
    assert client.call("delete_if_version", b"guarded", version) == OK


def test_bad_arguments_are_refused(client, tmp_path):
    assert client.put(b"", b"x") == client.put(b"k" * 2049, b"x") == INVALID_ARGUMENT
    assert b"2048" in client.library.kaskade_last_error()
    assert client.call("put", b"key", None, c_size_t(1)) == INVALID_ARGUMENT
    assert client.call("put", b"key", b"x", c_size_t(1 << 60)) == INVALID_ARGUMENT
    assert client.call("get", b"key", None, None) == INVALID_ARGUMENT
    assert client.put(b"key", b"x", CPutOptions(kind=9)) == INVALID_ARGUMENT
    assert client.get(b"key") == NOT_FOUND
    assert client.library.kaskade_strerror(256) == b"unknown status code"
    missing = Client(tmp_path / "missing.toml")
    assert missing.open_code != OK and not missing.handle and b"missing.toml" in client.library.kaskade_last_error()


def test_listing_pages(client):
    keys = sorted(b"list/%d" % index for index in range(500))
    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        assert set(pool.map(lambda key: client.put(key, b""), keys + [b"list", b"list0"])) == {OK}
    assert client.list_keys(b"list/", 37) == client.list_keys(b"list/", 10_000) == keys


def test_readers_of_a_changing_large_object_get_whole_versions(client):
    size = 1_500_000
    assert client.put(b"changing", bytes(size)) == OK
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        writes = pool.submit(lambda: {client.put(b"changing", bytes([number]) * size) for number in range(1, 40)})
        newest = 0
        while not writes.done():
            payload = client.get(b"changing")
            assert payload == payload[:1] * size and payload[0] >= newest
            newest = payload[0]
    assert writes.result() == {OK}


def test_increments_apply_once_through_failovers(cluster):
    def increment_until_done(faults):
        success_count = 0
        while not faults.done():
            info = POINTER(CObjectInfo)()
            value = int(client.get(b"counter", (0, 100), byref(info)))
            code = client.put(b"counter", b"%d" % (value + 1), CPutOptions(IF_VERSION, info[0].version))
            client.library.kaskade_free(info)
            assert code in (OK, CONDITION_FAILED)
            success_count += code == OK
        return success_count

    def fail_primaries():
        for action, undo in [("kill", "restart"), ("pause", "resume"), ("power-loss", "restart")]:
            primary = cluster.run_json("locate", "counter")["primary"]
            cluster.apply_fault(action, f"node:{primary}")
            wait_until(lambda: cluster.run_json("locate", "counter")["primary"] != primary, "a new primary")
            cluster.apply_fault(undo, f"node:{primary}")
            cluster.wait_until_clean()

    with contextlib.closing(Client(cluster.config_path)) as client, concurrent.futures.ThreadPoolExecutor(4) as pool:
        assert client.put(b"counter", b"0") == OK
        faults = pool.submit(fail_primaries)
        success_count = sum(pool.map(increment_until_done, [faults] * 3))
        faults.result()
        assert int(client.get(b"counter")) == success_count > 0


def test_open_client_outlives_all_monitors(cluster):
    with contextlib.closing(Client(cluster.config_path)) as client:
        for monitor in range(3):
            cluster.apply_fault("kill", f"monitor:{monitor}")
        for key in (b"key%d" % index for index in range(50)):
            assert client.put(key, key) == OK and client.get(key) == key
        assert Client(cluster.config_path, timeout_ms=500).open_code == UNAVAILABLE
        assert b"monitor" in client.library.kaskade_last_error()
