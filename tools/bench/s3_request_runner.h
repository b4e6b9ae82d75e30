#pragma once

#include <deque>
#include <set>
#include <unordered_map>
#include <vector>

#include "bench/request_runner.h"
#include "bench/s3_connection.h"

namespace kaskade {

// Submits requests to an S3 gateway over a pool of connections. Like an SDK, it repeats a request after a lost
// connection or a server error. Use it on the thread of `loop`, and destroy it after the loop has stopped.
class S3RequestRunner final : public RequestRunner {
 public:
  // `runner_count` runners share the gateway's connection limit.
  S3RequestRunner(const Options& options, EventLoop& loop, const S3Endpoint& endpoint, uint32_t runner_count);

 private:
  struct Slot {
    explicit Slot(S3Session& session) : connection(session) {}

    S3Connection connection;
    TimePoint deadline = kNever;  // Of its request.
  };

  // The steps of a multipart upload that have succeeded. Its parts are sent one after the other.
  struct MultipartUpload {
    std::string id;
    std::vector<std::string> etags;
    bool may_be_completed = false;
  };

  void Start(Sample& sample) override;
  // Runs `task` after the injected network delay.
  void Delay(std::function<void()> task);
  void SendWaitingRequests();
  S3Call MakeCall(const Sample& sample);
  S3Call MakeMultipartCall(const Sample& sample);
  bool HasAllParts(const Sample& sample, const MultipartUpload& upload) const;
  void HandleResponse(Sample& sample, const Result<S3Response>& response);
  void HandlePage(Sample& sample, std::string_view document);
  void FinishRequest(Sample& sample, const Status& status);
  void AbortOverdueRequests();

  S3Session session_;
  const size_t max_slot_count_;
  std::deque<Slot> slots_;
  std::vector<Slot*> idle_slots_;
  std::unordered_map<const Sample*, MultipartUpload> uploads_;
  std::set<const Sample*> unsatisfiable_ranges_;  // They are repeated without a range.
  std::deque<Sample*> waiting_samples_;           // For an idle slot. Their time counts.
};

}  // namespace kaskade
