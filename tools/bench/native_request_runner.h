#pragma once

#include <memory>

#include "bench/request_runner.h"
#include "kaskade/client.h"

namespace kaskade {

// Submits requests through the client library. Use it on the client's thread.
class NativeRequestRunner final : public RequestRunner {
 public:
  // `options.timeout` is the client's. This object must outlive the client's pending requests.
  NativeRequestRunner(const Options& options, Client& client);

 private:
  void Start(Sample& sample) override;
  bool IsStreamed(const Sample& get) const;
  void StartPut(Sample& sample);
  void ContinueUpload(Sample& sample, const std::shared_ptr<Upload>& upload, uint64_t offset);
  void HandleUploadError(Sample& sample, const Status& error);
  void StartListing(Sample& sample);
  void StartGet(Sample& sample);
  void StartDownload(Sample& sample);
  void ContinueDownload(Sample& sample, const std::shared_ptr<Download>& download, uint64_t offset);
  void HandleDownloadError(Sample& sample, const Status& error);
  // Returns the value that `info` describes, or kDamagedValue.
  ValueId IdentifyValue(const ObjectInfo& info) const;
  void CompleteWrite(Sample& sample, const Result<Version>& result);

  Client& client_;
  const bool stream_gets_;
};

}  // namespace kaskade
