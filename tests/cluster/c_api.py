"""The ctypes declarations of include/kaskade/kaskade.h."""

import ctypes
import functools
from ctypes import POINTER, c_char_p, c_int, c_size_t, c_uint32, c_uint64, c_void_p
from typing import Any

from cluster.harness import BINARY

LIBRARY_PATH = BINARY.parents[1] / "lib/libkaskade.so"
ALWAYS, IF_ABSENT, IF_VERSION = range(3)


def define_structure(**fields: Any) -> Any:
    return type("Structure", (ctypes.Structure,), {"_fields_": list(fields.items())})


CVersion = define_structure(term=c_uint64, index=c_uint64)
CPair = define_structure(name=c_char_p, name_size=c_size_t, value=c_char_p, value_size=c_size_t)
CPutOptions = define_structure(kind=c_int, version=CVersion, metadata=POINTER(CPair), metadata_count=c_size_t)
CObjectInfo = define_structure(
    key=c_void_p,  # A key may contain zero bytes.
    key_size=c_size_t,
    version=CVersion,
    size=c_uint64,
    modified_unix_us=c_uint64,
    crc32c=c_uint32,
    metadata=POINTER(CPair),
    metadata_count=c_size_t,
)
CListPage = define_structure(objects=POINTER(CObjectInfo), object_count=c_size_t, truncated=c_int)


@functools.cache
def load_library() -> ctypes.CDLL:
    library = ctypes.CDLL(str(LIBRARY_PATH))
    library.kaskade_last_error.restype = library.kaskade_strerror.restype = c_char_p
    return library


def read_key(info: Any) -> bytes:
    return ctypes.string_at(info.key, info.key_size)
