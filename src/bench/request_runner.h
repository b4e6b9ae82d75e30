#pragma once

#include <boost/container/deque.hpp>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "bench/key_space.h"
#include "bench/run_record.h"
#include "kaskade/client.h"

namespace kaskade {

// Submits requests through one client, verifies the answers and records them. Use it on the client's thread.
class RequestRunner {
 public:
  // `sizes` is Load::sizes, and `writer` is unique in the run. `timeout` is the client's. `on_complete` runs after each
  // request. The references must outlive this object, and this object the client's pending requests.
  RequestRunner(Client& client, const KeySpace& keys, const std::vector<uint64_t>& sizes, uint32_t writer,
                Duration timeout, std::function<void(const Sample&)> on_complete);

  // `size_class` is for a put. `scheduled_ns` is kNeverNs if the request is due whenever it is submitted.
  void Submit(Sample::Purpose purpose, Operation::Type type, uint32_t key, size_t size_class, uint64_t scheduled_ns);

  size_t GetPendingCount() const { return pending_count_; }

  // Appends the samples and errors so far to `record`. Requires: no request is pending.
  void MoveResults(RunRecord& record);

 private:
  void StartPut(Sample& sample);
  void ContinueUpload(Sample& sample, const std::shared_ptr<Upload>& upload, uint64_t offset);
  void HandleUploadError(Sample& sample, const Status& error);
  void StartGet(Sample& sample);
  void StartDownload(Sample& sample);
  void ContinueDownload(Sample& sample, const std::shared_ptr<Download>& download, uint64_t offset);
  void HandleDownloadError(Sample& sample, const Status& error);
  // Counts a restart of a streamed transfer, unless its time is up.
  bool BeginRestart(const Sample& sample);
  // Returns the value that `info` describes, or kDamagedValue.
  ValueId IdentifyValue(const ObjectInfo& info) const;
  void CompleteWrite(Sample& sample, const Result<Version>& result);
  void Complete(Sample& sample, const Status& status);

  Client& client_;
  const KeySpace& keys_;
  const std::vector<uint64_t>& sizes_;
  const bool stream_gets_;
  const uint32_t writer_;
  const Duration timeout_;
  const std::function<void(const Sample&)> on_complete_;
  uint64_t put_count_ = 0;
  uint64_t restart_count_ = 0;
  size_t pending_count_ = 0;
  // Growth never moves a sample, so callbacks hold references and the thread never pauses to copy.
  boost::container::deque<Sample, void, boost::container::deque_options_t<boost::container::block_size<16384>>>
      samples_;
  std::vector<std::string> errors_;
};

}  // namespace kaskade
