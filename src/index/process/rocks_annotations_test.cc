// Support for the tests of this module under the thread sanitizer. The packaged RocksDB is not instrumented, so the
// sanitizer sees its mutexes, frees and calls of memcmp, but not its atomic operations. One of those orders each read
// of a memtable or a file before its deletion: the decrement in SuperVersion::Unref. This definition replaces that
// function in the test program, calls the original, and declares the order. It suppresses no report
// (journal/bugs/thread-sanitizer-report-in-rocksdb.md).

#ifdef __SANITIZE_THREAD__

#include <dlfcn.h>
#include <sanitizer/tsan_interface.h>

namespace rocksdb {

struct SuperVersion {
  // Returns whether it has dropped the last reference.
  bool Unref();
};

bool SuperVersion::Unref() {
  static const auto original =
      reinterpret_cast<bool (*)(SuperVersion*)>(::dlsym(RTLD_NEXT, "_ZN7rocksdb12SuperVersion5UnrefEv"));
  __tsan_release(this);
  const bool is_last = original(this);
  if (is_last) __tsan_acquire(this);
  return is_last;
}

}  // namespace rocksdb

#endif
