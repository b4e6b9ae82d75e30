#pragma once

#include <string>

#include "gateway/layout.h"
#include "gateway/storage.h"

namespace kaskade::gateway {

// One document of a bucket, such as its policy, in 9 native objects, so that no group gates it
// (journal/s3-public-reads.md). A read returns the latest write that had succeeded before it began, or a later one. No
// write that has failed overrides one that begins afterwards. Throws S3Error. It leaves tasks in the background, so
// `storage` must outlive the client.
class BucketDocument {
 public:
  static constexpr size_t kReplicaCount = 9;

  BucketDocument(Storage& storage, const BucketIdentity& bucket, std::string_view name)
      : storage_(storage), key_prefix_(bucket.GetDocumentPrefix(name)) {}

  // Yields empty text if there is no document, or if it is suspended.
  Task<std::string> Read();
  // Whether the latest Read has found a text, but too many replicas are in restarted groups to show that it is the
  // current one. Only a Write ends that.
  bool IsSuspended() const { return is_suspended_; }
  // Empty `text` deletes the document, which also works on full disks.
  Task<> Write(std::string text);

 private:
  Storage& storage_;
  const std::string key_prefix_;
  bool is_suspended_ = false;
};

}  // namespace kaskade::gateway
