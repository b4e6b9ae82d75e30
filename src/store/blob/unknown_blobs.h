#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <vector>

#include "store/blob/blob_file.h"
#include "store/disk/store_context.h"

namespace kaskade {

// The blobs whose group a salvage could not determine: the files in Layout::unknown_blobs, and the packed blobs of
// kUnknownInstance. A record that names one shows its group. The const methods are thread-safe.
class UnknownBlobs {
 public:
  explicit UnknownBlobs(StoreContext& context) : context_(context) {}

  // Lists the files. For the start only.
  Status Load();
  // Never waits for the disk. May also be true for a blob that is gone.
  bool Contains(RequestId blob) const;
  Result<Chunk> ReadVerified(RequestId blob, uint64_t offset, uint32_t length) const;
  // Makes the blob one of `key.instance`, durably, unless that has a copy. Returns whether it has one afterwards.
  bool MoveToInstance(BlobKey key) const;

 private:
  std::optional<std::filesystem::path> FindPath(RequestId blob) const;

  StoreContext& context_;
  std::vector<std::filesystem::path> directories_;
  std::map<RequestId, size_t> directory_indexes_;
};

}  // namespace kaskade
