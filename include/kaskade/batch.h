#pragma once

// Writes that check and change several keys of one group atomically (docs/client.md). They need cluster version 3.

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "kaskade/object.h"

namespace kaskade {

// Keys.

// A routed key is this prefix, a name and its hash as 8 big-endian bytes. So it sorts by its name, and always shares a
// group with the other keys of that hash. A listing returns routed keys only if its prefix starts with this one, and
// its delimiter matches only before the first zero byte of a name.
inline constexpr std::string_view kRoutedKeyPrefix = "\xff\xffkaskade-routed/";
// A group-local key has the same form, but its hash only selects a group: each group has one record for each name, and
// a split gives that record to both children. It has no payload, and no listing returns it.
inline constexpr std::string_view kGroupLocalKeyPrefix = "\xff\xffkaskade-local/";
inline constexpr size_t kKeyHashSize = 8;
inline constexpr size_t kKeyVersionSize = 16;

// Returns the hash that selects the group of `key`, which may be of any kind.
uint64_t GetKeyHash(std::string_view key);

std::string MakeRoutedKey(std::string_view name, uint64_t hash);
std::string MakeGroupLocalKey(std::string_view name, uint64_t hash);
inline bool IsRoutedKey(std::string_view key) {
  return key.starts_with(kRoutedKeyPrefix) && key.size() >= kRoutedKeyPrefix.size() + kKeyHashSize;
}
inline bool IsGroupLocalKey(std::string_view key) {
  return key.starts_with(kGroupLocalKeyPrefix) && key.size() >= kGroupLocalKeyPrefix.size() + kKeyHashSize;
}
// Requires: IsRoutedKey(key).
inline std::string_view GetRoutedKeyName(std::string_view key) {
  return key.substr(kRoutedKeyPrefix.size(), key.size() - kRoutedKeyPrefix.size() - kKeyHashSize);
}

// Returns `routed_key` with `version` at the end of its name, in kKeyVersionSize bytes that sort the newest first.
std::string AppendKeyVersion(std::string_view routed_key, Version version);
// Requires: the name of `routed_key` has at least kKeyVersionSize bytes.
Version ParseKeyVersion(std::string_view routed_key);

// Metadata entries that the primary reads.

// The record's tag, for conditions. A record without this entry has the empty tag.
inline constexpr const char* kTagMetadataName = ".tag";
// The record's garbage key: a routed key with the record's hash. The write that replaces or deletes the record also
// puts that key, without metadata, unless it writes that key itself or one of its puts has the same garbage key. A put
// without a condition, a batch and kMonotonicTimeMetadataName does not read the record that it replaces, and so never
// does.
inline constexpr const char* kGarbageKeyMetadataName = ".garbage";

// Batches.

inline constexpr size_t kMaxSideRecordCount = 8;
inline constexpr size_t kMaxKeyConditionCount = 16;
inline constexpr size_t kMaxTagSize = 256;  // In a condition.

struct KeyCondition {
  enum class Kind : uint8_t {
    kAbsent,
    kPresent,
    kVersionEquals,
    // No write later than `version`, which may be that of any key with its hash, has put or deleted the key. It also
    // fails for an absent key once the group has purged tombstones that are later than `version`.
    kUnchangedSince,
    // These fail for an absent key. To compare whole tags, give them a fixed size or a terminator.
    kTagStartsWith,
    kTagDoesNotStartWith,
    kTagAtMost,  // In bytewise order.
  };

  std::string key;  // Empty for the key of the write.
  Kind kind = Kind::kAbsent;
  Version version;
  std::string tag;
  bool or_absent = false;  // The condition also holds if the key is absent.
};

struct RecordOptions {
  // The record's key becomes AppendKeyVersion(key, the version of this write). Only for a put of a routed key.
  bool appends_version = false;
  // The modification time of a put, so that it can keep an earlier one. All puts of a write with 0 get one new time.
  uint64_t modified_unix_us = 0;
};

// A delete, which succeeds even if its key is absent, or a put without a payload.
struct SideRecord {
  std::string key;
  bool is_delete = false;
  Metadata metadata;
  RecordOptions options;
};

// What a put or a delete does besides changing its own key. All keys must have the same hash, and those that it writes
// must differ. All its records get the same version, and none is written if the write fails.
struct Batch {
  bool IsEmpty() const {
    return conditions.empty() && side_records.empty() && !options.appends_version && options.modified_unix_us == 0;
  }

  // Evaluated in order, before the write's own Condition and before a delete finds its key absent. The first that does
  // not hold yields kConditionFailed, with its index as Status::failed_condition.
  std::vector<KeyCondition> conditions;
  std::vector<SideRecord> side_records;
  RecordOptions options;  // Of the write's own record.
};

}  // namespace kaskade
