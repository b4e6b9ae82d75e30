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
  kInternal,  // A record of the S3 gateways that is valid only together with others.
  kFailed,
};

struct RestoreOptions {
  std::optional<std::string> target_key;
  bool is_key_named = false;  // The operator has chosen this key, and not a range of keys.
  bool overwrites = false;
  bool creates = false;  // An absent key is restored even if it was, or may have been, deleted after the fork.
  bool is_dry_run = false;
};

// Writes quarantined versions back, each conditionally on the version that its key has just had.
class VersionRestorer {
 public:
  VersionRestorer(QuarantineClient& quarantine, Client& client, RestoreOptions options)
      : quarantine_(quarantine), client_(client), options_(std::move(options)) {}

  Result<RestoreOutcome> RestoreVersion(const QuarantineItem& item);

 private:
  // Whether `record` may replace `current`, or the absence of its key.
  Result<bool> IsNewerThanCurrent(const ObjectRecord& record, const Result<ObjectInfo>& current);
  Status WriteVersion(const QuarantineItem& item, const ObjectInfo& info, const Condition& condition);
  // Writes the parts of a multipart S3 object to `upload`, and returns the metadata of a plain object with those bytes.
  // A manifest would depend on an upload that the group's history lacks or has released, and so lose its parts.
  Result<Metadata> ConcatenateParts(const QuarantineItem& item, const ObjectInfo& info, Upload& upload);

  QuarantineClient& quarantine_;
  Client& client_;
  const RestoreOptions options_;
};

}  // namespace kaskade
