#pragma once

#include <memory>
#include <string>

#include "gateway/layout.h"
#include "gateway/storage.h"

namespace kaskade::gateway {

// One document of a bucket, such as its policy, in 9 native objects, so that no group gates it
// (journal/s3-public-reads.md). A read returns the latest write that had succeeded before it began, or a later one.
// Throws S3Error. It leaves tasks in the background, so `storage` must outlive the client.
class BucketDocument {
 public:
  static constexpr size_t kReplicaCount = 9;

  BucketDocument(Storage& storage, const BucketIdentity& bucket, std::string_view name)
      : storage_(storage), key_prefix_(bucket.GetDocumentPrefix(name)) {}

  // Yields empty text if there is no document.
  Task<std::string> Read();
  // Empty `text` deletes the document, which also works on full disks.
  Task<> Write(std::string text);

 private:
  struct Revision {
    DocumentRecord record;
    Bytes text;
  };

  // Yields the newest revision, and whether a replica that answered lacks it.
  Task<std::pair<Revision, bool>> ReadQuorum();
  Task<> WriteQuorum(Revision revision, size_t success_count);
  static Task<> ReadReplica(Storage& storage, std::string key, std::shared_ptr<std::vector<Revision>> revisions);
  static Task<> WriteReplica(Storage& storage, std::string key, Revision revision);

  Storage& storage_;
  const std::string key_prefix_;
};

}  // namespace kaskade::gateway
