#pragma once

// Rule Q: messages about the versions that a node has quarantined. They need cluster version 2.

#include <string>
#include <vector>

#include "base/records.h"

namespace kaskade {

enum class QuarantineCause : uint8_t {
  kForked,      // The group continued in a history that is not proven to contain the version.
  kUnproven,    // Rule S: a damaged copy held it without proof of its commit.
  kUnverified,  // Rule S: its checksum is lost, so its bytes may be damaged.
  kTruncated,   // A log dropped it as uncommitted. Only these versions expire, and `status` does not report them.
};

struct QuarantinedVersion {
  ObjectRecord record;  // A put or a delete, as the group held it.
  GroupId group = 0;    // Which held it.
  QuarantineCause cause = QuarantineCause::kForked;
  uint64_t quarantined_unix_us = 0;
  bool lacks_payload = false;  // The node has not copied it yet, or could not read it.
};

inline constexpr size_t kMaxQuarantinePageSize = 128;

// From an operator's tool to a node. It may be repeated.
struct QuarantineRequest {
  enum class Action : uint8_t {
    kList,     // The next page of the versions whose key has `prefix`, after `versions.front()` if there is one.
    kRead,     // The next chunk of the payload of `versions.front()`, from `offset`.
    kDiscard,  // Erases `versions`. The reply follows the sync.
    // The applied put or tombstone of the key of `versions.front()` in its placement group, if any. The code is
    // kOutcomeUnknown if there is none, but a tombstone that is newer than that version may have been purged.
    kLookUp,
  };

  uint64_t tag = 0;
  Action action = Action::kList;
  bool is_truncated = false;  // Selects the versions with QuarantineCause::kTruncated instead of the others.
  std::string prefix;
  std::vector<ObjectReference> versions;  // At most kMaxQuarantinePageSize.
  uint64_t offset = 0;
};

struct QuarantineReply {
  uint64_t tag = 0;
  StatusCode code = StatusCode::kOk;
  std::vector<QuarantinedVersion> versions;  // A listing has ended if there is none.
  Chunk chunk;
};

// Below cluster version 4, precedes each NodeStatus of a node that has quarantined versions, other than truncated ones.
struct QuarantineReport {
  uint64_t version_count = 0;
};

}  // namespace kaskade
