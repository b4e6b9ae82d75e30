#pragma once

#include <optional>
#include <string>

#include "admin/quarantine_client.h"
#include "kaskade/client.h"

namespace kaskade {

enum class RestoreOutcome : uint8_t {
  kRestored,
  kCurrent,     // The key has that content already.
  kSuperseded,  // A newer version of the key is quarantined.
  kConflict,    // The key was, or may have been, written or deleted after the fork.
  kUnverified,
  kInternal,  // A record of the S3 gateways that no object needs.
  kFailed,
};

// Whether the cluster now has the effect of the version, so that the quarantine may discard it.
inline bool IsInEffect(const Result<RestoreOutcome>& outcome) {
  return outcome.ok() && *outcome <= RestoreOutcome::kCurrent;
}

struct RestoreOptions {
  std::optional<std::string> target_key;
  bool is_key_named = false;  // The operator has chosen this key, and not a range of keys.
  bool overwrites = false;
  bool creates = false;  // An absent key is restored even if it was, or may have been, deleted after the fork.
  bool is_dry_run = false;
  bool is_key_immutable = false;  // Every put of the key has the same bytes.
};

// Whether a version is from before the fork that `record` has lost.
bool PrecedesRecord(Version version, uint64_t modified_unix_us, const ObjectRecord& record);

// Writes quarantined versions of single native keys back, each conditionally on the version that its key has just had.
class VersionRestorer {
 public:
  VersionRestorer(QuarantineClient& quarantine, Client& client) : quarantine_(quarantine), client_(client) {}

  Result<RestoreOutcome> RestoreVersion(const QuarantineItem& item, const RestoreOptions& options);
  // Whether the absent `key`, in the group of `record`, was certainly not deleted after the fork that `record` has
  // lost.
  Result<bool> IsAbsentSinceFork(const std::string& key, ObjectRecord record);
  // Records a delete of the absent `key`, so that no restore from another disk undoes it.
  Status WriteTombstone(const std::string& key);

 private:
  QuarantineClient& quarantine_;
  Client& client_;
};

}  // namespace kaskade
