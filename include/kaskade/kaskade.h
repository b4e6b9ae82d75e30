/* The C API of Kaskade. Every call blocks, is thread-safe, and retries through failovers until the client's timeout.
 * A key is 1 to 2,048 arbitrary bytes. The child of a fork() may close an inherited client, but must open its own. */

#ifndef KASKADE_KASKADE_H_
#define KASKADE_KASKADE_H_

/* NOLINTBEGIN: this header is C. */

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* Return codes. After a write, every code except KASKADE_OK and KASKADE_OUTCOME_UNKNOWN means that the write was not
 * applied and never will be. */
enum {
  KASKADE_OK = 0,
  KASKADE_NOT_FOUND = 1,
  KASKADE_CONDITION_FAILED = 2,
  KASKADE_INVALID_ARGUMENT = 3,
  KASKADE_UNAVAILABLE = 4,
  KASKADE_OUTCOME_UNKNOWN = 5,
  KASKADE_NO_SPACE = 6,
  KASKADE_PERMISSION_DENIED = 7,
  KASKADE_CORRUPTED = 8,
  KASKADE_IO_ERROR = 9,
  KASKADE_OBJECT_CHANGED = 10,
  KASKADE_CANCELLED = 11
};

/* Values of kaskade_condition.kind. */
enum { KASKADE_ALWAYS = 0, KASKADE_IF_ABSENT = 1, KASKADE_IF_VERSION = 2 };

typedef struct kaskade_client kaskade_client;

/* Identifies one write of a key. Of two versions of a key, the later has the greater (term, index). */
typedef struct kaskade_version {
  uint64_t term;
  uint64_t index;
} kaskade_version;

typedef struct kaskade_condition {
  int kind;
  kaskade_version version; /* For KASKADE_IF_VERSION. */
} kaskade_condition;

typedef struct kaskade_metadata_pair {
  const char* name;
  size_t name_size;
  const char* value;
  size_t value_size;
} kaskade_metadata_pair;

/* All zero means no condition and no metadata. */
typedef struct kaskade_put_options {
  kaskade_condition condition;
  const kaskade_metadata_pair* metadata;
  size_t metadata_count;
} kaskade_put_options;

/* Its key, names and values are followed by a zero byte that their sizes do not count. */
typedef struct kaskade_object_info {
  const char* key;
  size_t key_size;
  kaskade_version version;
  uint64_t size;
  uint64_t modified_unix_us;
  uint32_t crc32c;
  const kaskade_metadata_pair* metadata;
  size_t metadata_count;
} kaskade_object_info;

typedef struct kaskade_list_page {
  const kaskade_object_info* objects; /* In bytewise key order. */
  size_t object_count;
  int truncated; /* Non-zero if more keys may follow the last of `objects`. */
} kaskade_list_page;

/* Reads the cluster's kaskade.toml and fetches the cluster map. The timeout of each later call is 60 s. */
int kaskade_open(const char* config_path, kaskade_client** client);
int kaskade_open_with_timeout(const char* config_path, uint32_t timeout_ms, kaskade_client** client);
/* No other call on `client` may be running. Accepts NULL. */
void kaskade_close(kaskade_client* client);

int kaskade_put(kaskade_client* client, const char* key, size_t key_size, const void* data, size_t size);
/* `options` and `version` may be NULL. */
int kaskade_put_with_options(kaskade_client* client, const char* key, size_t key_size, const void* data, size_t size,
                             const kaskade_put_options* options, kaskade_version* version);

/* On success the caller releases `*data` with kaskade_free; on failure it is NULL. The same holds for `*info` and
 * `*page` below. */
int kaskade_get(kaskade_client* client, const char* key, size_t key_size, void** data, size_t* size);
/* The range is clipped to the object. `info` may be NULL. */
int kaskade_get_range(kaskade_client* client, const char* key, size_t key_size, uint64_t offset, uint64_t length,
                      void** data, size_t* size, kaskade_object_info** info);
int kaskade_head(kaskade_client* client, const char* key, size_t key_size, kaskade_object_info** info);

/* Returns KASKADE_NOT_FOUND if the key does not exist. */
int kaskade_delete(kaskade_client* client, const char* key, size_t key_size);
int kaskade_delete_if_version(kaskade_client* client, const char* key, size_t key_size, kaskade_version version);

/* Lists up to `limit` (1 to 10,000) keys that start with `prefix` and follow `start_after`. Both may be empty. */
int kaskade_list(kaskade_client* client, const char* prefix, size_t prefix_size, const char* start_after,
                 size_t start_after_size, uint32_t limit, kaskade_list_page** page);

/* Releases a result of this library, also after kaskade_close. Accepts NULL. Never use free() for it. */
void kaskade_free(void* data);

/* Returns a static description of a return code. */
const char* kaskade_strerror(int code);
/* Returns the cause of the calling thread's latest failed call. It is valid until that thread's next call. */
const char* kaskade_last_error(void);

#ifdef __cplusplus
}
#endif

/* NOLINTEND */

#endif
