#include "gateway/readiness.h"

#include "gateway/layout.h"
#include "gateway/runtime/task_group.h"
#include "gateway/s3_request.h"
#include "gateway/text.h"

namespace kaskade::gateway {
namespace {

constexpr size_t kSampleSize = 9;
// Longer than a failover of a group, which must not take every gateway out of service.
constexpr Duration kReadTimeout = 2s;
constexpr Duration kResultLifetime = 250ms;
constexpr Duration kUpgradePollInterval = 200ms;
constexpr std::string_view kUnfinishedUpgradeText = "it serves requests only after `kaskade finish-upgrade`";

}  // namespace

Task<> WaitForFinishedUpgrade(Storage& storage) {
  try {
    while (true) {
      const bool supports_batches = co_await storage.CheckBatchSupport();
      if (supports_batches) co_return;
      co_await storage.SleepUntil(storage.GetExecutor().ReadClock().now + kUpgradePollInterval);
    }
  } catch (const S3Error& error) {
    throw S3Error(kServiceUnavailable, "The gateway is not ready: {} ({}).", kUnfinishedUpgradeText, error.what());
  }
}

bool IsReadinessRequest(const HttpRequest& http, const std::vector<std::string>& domains) {
  std::string_view query = http.target;
  return TakeToken(query, '?') == "/_ready" && (http.method == "GET" || http.method == "HEAD") &&
         !FindField(http.headers, "authorization") && query.find("X-Amz-") == std::string_view::npos &&
         FindBucketOfHost(FindField(http.headers, "host").value_or(""), domains).value_or("").empty();
}

Task<HttpResponse> ReadinessProbe::GetResponse() {
  if (storage_.GetExecutor().ReadClock().now >= expiry_time_) {
    if (!std::exchange(is_running_, true)) StartDetached(RunProbe());
    co_await waiters_.Wait();
  }
  HttpResponse response;
  response.status = failure_.empty() ? 200 : 503;
  response.AddHeader("Content-Type", "text/plain");
  response.AddHeader("Cache-Control", "no-store");
  response.body = failure_.empty() ? "ready\n" : fmt::format("not ready: {}\n", failure_);
  co_return response;
}

Task<> ReadinessProbe::RunProbe() {
  TaskGroup reads(storage_);
  for (size_t index = 0; index < kSampleSize; ++index) reads.Start(ReadSampleKey(index));
  try {
    co_await reads.WaitForSuccesses(kSampleSize / 2 + 1);
    const bool supports_batches = co_await storage_.CheckBatchSupport();
    failure_ = supports_batches ? "" : kUnfinishedUpgradeText;
  } catch (const S3Error&) {
    failure_ = "most of the sampled groups do not answer";
  }
  expiry_time_ = storage_.GetExecutor().ReadClock().now + kResultLifetime;
  is_running_ = false;
  waiters_.NotifyAll();
}

// The key need not exist.
Task<> ReadinessProbe::ReadSampleKey(size_t index) {
  const std::string key = fmt::format("{}{}", kBucketIndexPrefix, index);
  const auto reply = co_await RunWithTimeout(storage_, storage_.Head(key), kReadTimeout);
  if (!reply) throw S3Error(kServiceUnavailable, "The group of {} does not answer.", key);
}

}  // namespace kaskade::gateway
