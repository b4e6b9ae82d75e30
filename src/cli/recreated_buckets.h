#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "gateway/layout.h"
#include "kaskade/changes.h"

namespace kaskade {

// Returns the S3 record of a native object under gateway::kObjectPrefix, if it has one.
std::optional<gateway::ObjectRecord> DecodeS3Record(const ObjectInfo& info);
// False for a placeholder, such as that of a delete marker.
bool IsVisibleS3Object(const ObjectInfo& info);

// A bucket that is created again has other native keys, whose changes are in no order with those of its predecessor.
// Output without the bucket's ID must not end with the predecessor's delete of a name that exists again.
class RecreatedBuckets {
 public:
  // The bucket of the newest put that was shown under one name.
  struct NewestBucket {
    gateway::BucketIdentity identity;
    uint64_t modified_unix_us = 0;
  };

  explicit RecreatedBuckets(const std::vector<NewestBucket>& buckets);

  // Removes each delete whose key exists in a newer bucket of the same name. Removes nothing if it fails.
  Status RemoveSupersededDeletes(Client& client, std::vector<Change>& changes);
  // Returns the state to store with the cursor.
  std::vector<NewestBucket> ListBuckets() const;

 private:
  std::map<std::string, NewestBucket> buckets_;  // By name.
};

}  // namespace kaskade
