#pragma once

#include "gateway/http/http.h"
#include "gateway/runtime/wait_list.h"
#include "gateway/storage.h"

namespace kaskade::gateway {

// Returns once the cluster supports batches, so that a switch from older gateways only delays requests. Throws
// ServiceUnavailable if the request is cancelled first, as at its timeout.
Task<> WaitForFinishedUpgrade(Storage& storage);

// Whether `http` is an unsigned GET or HEAD of /_ready, other than for a virtual host's object with that key.
bool IsReadinessRequest(const HttpRequest& http, const std::vector<std::string>& domains);

// Tells load balancers whether the gateway can serve: whether a majority of a fixed sample of keys can be read
// (journal/s3-operation.md). It must outlive the client. Not thread-safe.
class ReadinessProbe {
 public:
  explicit ReadinessProbe(Storage& storage) : storage_(storage), waiters_(storage.GetExecutor()) {}

  // Yields 200 or 503. Requests share probes, so their rate does not load the cluster.
  Task<HttpResponse> GetResponse();

 private:
  Task<> RunProbe();
  Task<> ReadSampleKey(size_t index);

  Storage& storage_;
  WaitList waiters_;
  bool is_running_ = false;
  std::string_view failure_;                  // Empty if the last probe has succeeded.
  TimePoint expiry_time_ = TimePoint::min();  // Of `is_ready_`.
};

}  // namespace kaskade::gateway
