#pragma once

#include <string>

#include "admin/quarantine_client.h"
#include "kaskade/client.h"

namespace kaskade {

// Returns a reader of the object `key`. Its first call starts the download.
ChunkReader OpenStoredPayload(Client& client, std::string key);
// Passes all chunks to `consume`, unless that is empty. Returns the first error of either.
Status ConsumeChunks(const ChunkReader& read_chunk, const std::function<Status(const Bytes&)>& consume);
inline Status ReadWholeObject(Client& client, const std::string& key) {
  return ConsumeChunks(OpenStoredPayload(client, key), {});
}
// Returns whether both readers yield the same bytes, or the first error of either.
Result<bool> CompareChunks(const ChunkReader& read_first, const ChunkReader& read_second);
Result<Version> UploadChunks(Client& client, const std::string& key, const ChunkReader& read_chunk, PutOptions options);

// Rule O: writes the value that its group has retained for the unreadable `key` as a new version, unless `is_dry_run`.
// Returns that value's description. Fails with kConditionFailed if none is retained, or if `key` changes meanwhile.
Result<ObjectInfo> RestorePreviousValue(Client& client, const std::string& key, bool is_dry_run);
// The same for s3://BUCKET/KEY, with the admin key. In a versioned bucket it deletes the unreadable newest version.
Result<ObjectInfo> RestorePreviousS3Object(const std::string& config_path, Duration timeout, const std::string& url,
                                           bool is_dry_run);

}  // namespace kaskade
