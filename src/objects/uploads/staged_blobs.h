#pragma once

#include <map>
#include <string>

#include "replication/replica.h"

namespace kaskade {

// Rule L: any member's handling of the blobs that no record uses yet.
class StagedBlobs {
 public:
  explicit StagedBlobs(Replica& replica);

  // Copies the blob if the store lacks it, and tells the primary whether it is durable here.
  void HandleRequest(const BlobRequest& request);
  // Asks the primary to release the blobs that are older than GroupOptions::blob_expiry and have no lease, provided
  // that this member `is_serving`.
  void ExpireUnused(bool is_serving);

 private:
  struct Expiry {
    TimePoint time;
    uint64_t creation_unix_us = 0;  // When this member first had the blob, also before a restart.
    bool was_requested = false;
  };

  // Expires the unused blobs whose put is applied and has been replaced.
  void ExpireReplaced();
  void SaveCreationTimes();

  Replica& replica_;
  std::map<RequestId, Expiry> expiries_;
  Term request_term_;
  std::string saved_mark_;
};

}  // namespace kaskade
