# The thread sanitizer reported races in RocksDB

**Found by** `scripts/test all`, in `RocksRowStoreTest.LaterScansDoNotPassTheDeletedRows`.

**Symptom.** A background thread of RocksDB frees a memtable, a `Version` or a file, which another thread has read through `memcmp`, `memcpy` or `pread`.

**Cause.** The reports are false. In RocksDB 7.8.3, iterators and `CompactRangeInternal` read under a reference to a `SuperVersion`, and drop it with `refs.fetch_sub(1)` in `SuperVersion::Unref`. Only the thread that drops the last
one frees anything. The packaged library is not instrumented, so the sanitizer sees the intercepted reads and frees, but not that decrement.

**Evidence.** A preloaded wrapper of that one function ran the unchanged test program, alternately with and without a declaration of the order:

| Wrapper | Runs with a report | Frees in the reports |
|---|---|---|
| Only forwards the call | 12 of 60 | `Arena` 10, `SuperVersion` 6, `Version` 3, `PosixRandomAccessFile` 2 |
| Also calls `__tsan_release`, and `__tsan_acquire` for the last reference | 0 of 60 | |

**Fix.** The test program contains that wrapper (`rocks_annotations_test.cc`), and 200 of 200 runs then had no report. A suppression of the library would also hide a misuse by our code, such as closing the database during a compaction.
