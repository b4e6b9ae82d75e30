#pragma once

#include <string>

#include "base/clock.h"
#include "client/core_options.h"
#include "kaskade/client.h"

namespace kaskade {

class PayloadSource {
 public:
  // Chunks of the client's own size travel without another copy.
  static constexpr size_t kChunkSize = ClientCoreOptions().chunk_size;

  virtual ~PayloadSource() = default;
  // Returns the next kChunkSize bytes, or fewer at the end.
  virtual Result<Bytes> ReadChunk() = 0;
  // Returns to the first byte, or returns false if that is impossible.
  virtual bool Rewind() = 0;
};

// Puts the bytes of `source` with bounded memory, and blocks until that is done. If every staged copy is lost, it
// starts again within a RestartLimit. `timeout` must be that of `client`.
Result<Version> UploadFromSource(Client& client, Duration timeout, const std::string& key, PayloadSource& source,
                                 const PutOptions& options);

}  // namespace kaskade
