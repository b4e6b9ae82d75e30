#pragma once

// What clients ask index servers (docs/index-servers.md).

#include <optional>
#include <string>
#include <vector>

#include "map/hash_range.h"
#include "wire/client_messages.h"

namespace kaskade {

// Asks for the first entries of one slice. An entry is a key, or one key for a common prefix (wire/common_prefix.h).
struct IndexListRequest {
  uint64_t tag = 0;
  HashRange slice;  // The server refuses with kInvalid unless it holds exactly this one.
  std::string prefix;
  std::string start_key;  // Inclusive.
  std::string delimiter;
  uint32_t limit = 0;  // Of all entries.
  uint32_t share = 0;  // Of the entries that have one key in this slice, and so probably none in another.
};

// Rule I3. Each key of the slice from `start_key` to before `next_key` that existed throughout the request has its
// entry in `rows`, or is in `tail_keys` or in `omitted_ranges`.
struct IndexPage {
  // In key order: a key, and its ObjectRecord with an empty key. A scan copies both as they are stored.
  Bytes rows;
  std::vector<std::string> tail_keys;     // Sorted. Only a read tells whether they exist.
  std::vector<HashRange> omitted_ranges;  // Rule I4: of the groups that the server could not confirm.
  std::optional<std::string> next_key;    // Unset if no key follows.
};

struct IndexListReply {
  ReplyHeader header;  // Without a row.
  IndexPage page;
};

// The keys that count for one S3 bucket. The empty name stands for the keys that are not S3's.
struct BucketUsage {
  std::string name;
  uint64_t object_count = 0;
  uint64_t byte_count = 0;

  bool operator==(const BucketUsage&) const = default;
};

struct IndexStatusRequest {
  uint64_t tag = 0;
  // If set, the server first confirms its groups, and returns the usage of the buckets from this name on.
  std::optional<std::string> first_bucket;
};

struct IndexStatusReply {
  uint64_t tag = 0;
  ReplyCode code = ReplyCode::kOk;  // kNotServing until the server has a map.
  HashRange slice;
  uint32_t group_count = 0;
  uint32_t omitted_group_count = 0;  // Those that it is copying, or cannot confirm.
  bool has_stale_rows = false;       // The usage may still count keys that were deleted before a reset.
  std::vector<BucketUsage> buckets;
  std::optional<std::string> next_bucket;
};

}  // namespace kaskade
