#include "client/library/blocking_upload.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "base/status.h"
#include "client/object_codec.h"
#include "client/operations/restart_limit.h"
#include "kaskade/blocking.h"

namespace kaskade {
namespace {

// Sets `step_time` to the start of each step.
Result<Version> UploadOnce(Client& client, const std::string& key, PayloadSource& source, const PutOptions& options,
                           TimePoint& step_time) {
  const std::shared_ptr<Upload> upload = client.StartUpload(key);
  for (bool has_more = true; has_more;) {
    const Result<Bytes> chunk = source.ReadChunk();
    if (!chunk.ok()) return chunk.status();
    has_more = chunk->size() == PayloadSource::kChunkSize;
    step_time = std::chrono::steady_clock::now();
    KASKADE_RETURN_IF_ERROR(WaitForCallback<Status>([&](auto done) { upload->Write(*chunk, std::move(done)); }));
  }
  step_time = std::chrono::steady_clock::now();
  return WaitForCallback<Result<Version>>([&](auto done) { upload->Finish(options, std::move(done)); });
}

}  // namespace

Result<Version> UploadFromSource(Client& client, Duration timeout, const std::string& key, PayloadSource& source,
                                 const PutOptions& options) {
  KASKADE_RETURN_IF_ERROR(EncodeMetadata(options.metadata).status());
  for (RestartLimit limit(std::chrono::steady_clock::now() + timeout);;) {
    TimePoint step_time;
    Result<Version> version = UploadOnce(client, key, source, options, step_time);
    const TimePoint now = std::chrono::steady_clock::now();
    // Before the step's timeout, kUnavailable means that every staged copy was lost.
    if (version.code() != StatusCode::kUnavailable || now >= step_time + timeout || !limit.TryRestart(now) ||
        !source.Rewind()) {
      return version;
    }
  }
}

}  // namespace kaskade
