"""Sends many requests through the C API."""

import collections
import concurrent.futures
import ctypes
import hashlib
import threading
from typing import Callable, Iterable, Optional

from cluster.c_api import ALWAYS, CListPage, CPair, CPutOptions, load_library, read_key
from cluster.harness import Cluster


def make_keys(count: int, key_size: int, prefix: bytes = b"") -> list[bytes]:
    """Returns distinct keys that do not compress below half their size."""
    return [prefix + hashlib.shake_128(b"%d" % index).hexdigest(key_size // 2).encode() for index in range(count)]


def run_requests(
    send_request: Callable[[bytes], int], keys: Iterable[bytes], stops_at_error: bool = True, thread_count: int = 16
) -> dict[int, list[bytes]]:
    """Returns the keys that were sent, by result code."""
    keys_by_code: dict[int, list[bytes]] = collections.defaultdict(list)
    iterator, lock = iter(keys), threading.Lock()

    def take_key() -> Optional[bytes]:
        with lock:
            return None if stops_at_error and any(keys_by_code) else next(iterator, None)

    def send_requests() -> None:
        while (key := take_key()) is not None:
            code = send_request(key)
            with lock:
                keys_by_code[code].append(key)

    with concurrent.futures.ThreadPoolExecutor(thread_count) as pool:
        for future in [pool.submit(send_requests) for _ in range(thread_count)]:
            future.result()
    return dict(keys_by_code)


def count_codes(keys_by_code: dict[int, list[bytes]]) -> dict[int, int]:
    return {code: len(keys) for code, keys in keys_by_code.items()}


class BulkClient:
    """Each request returns its result code."""

    def __init__(self, cluster: Cluster, timeout_s: int = 60) -> None:
        self.library, self.handle = load_library(), ctypes.c_void_p()
        code = self.library.kaskade_open_with_timeout(
            bytes(cluster.config_path), timeout_s * 1000, ctypes.byref(self.handle)
        )
        assert code == 0, self.library.kaskade_last_error()

    def __enter__(self) -> "BulkClient":
        return self

    def __exit__(self, *exception: object) -> None:
        self.library.kaskade_close(self.handle)

    def put_object(self, key: bytes, data: bytes, metadata: bytes = b"") -> int:
        pair = CPair(b"m", 1, metadata, len(metadata))
        options = CPutOptions(kind=ALWAYS, metadata=ctypes.pointer(pair), metadata_count=1 if metadata else 0)
        arguments = (key, ctypes.c_size_t(len(key)), data, ctypes.c_size_t(len(data)), ctypes.byref(options), None)
        return int(self.library.kaskade_put_with_options(self.handle, *arguments))

    def delete_object(self, key: bytes) -> int:
        return int(self.library.kaskade_delete(self.handle, key, ctypes.c_size_t(len(key))))

    def list_keys(self, limit: int = 1000) -> list[bytes]:
        """Returns the keys of the first page instead of the result code. Raises OSError if the listing fails."""
        return self.list_page(b"", b"", limit)[0]

    def list_page(self, prefix: bytes, start_after: bytes, limit: int) -> tuple[list[bytes], bool]:
        """Like list_keys, and also returns whether the page is truncated."""
        page = ctypes.POINTER(CListPage)()
        arguments = (prefix, ctypes.c_size_t(len(prefix)), start_after, ctypes.c_size_t(len(start_after)), limit)
        if self.library.kaskade_list(self.handle, *arguments, ctypes.byref(page)) != 0:
            raise OSError(self.library.kaskade_last_error().decode())
        keys = [read_key(page.contents.objects[index]) for index in range(page.contents.object_count)]
        is_truncated = bool(page.contents.truncated)
        self.library.kaskade_free(page)
        return keys, is_truncated

    def get_object(self, key: bytes) -> Optional[bytes]:
        """Returns the value instead of the result code, or None if the get fails."""
        data, size = ctypes.c_void_p(), ctypes.c_size_t()
        arguments = (key, ctypes.c_size_t(len(key)), ctypes.byref(data), ctypes.byref(size))
        if self.library.kaskade_get(self.handle, *arguments) != 0:
            return None
        value = ctypes.string_at(data, size.value)
        self.library.kaskade_free(data)
        return value
