#pragma once

#include <algorithm>
#include <memory>

#include "base/clock.h"
#include "gateway/http/http_server.h"
#include "gateway/runtime/request_scope.h"

namespace kaskade::gateway {

// Watches one request while it waits for the cluster. It cancels the request after a disconnect or its timeout, and
// frees the slot of its connection meanwhile, so that unavailable groups cannot use up `max_connections`. Nor
// can they use up the memory budget.
class RequestWatchdog {
 public:
  // Longer than a takeover. Also how long a client that has closed only its sending side can still get an answer.
  static constexpr Duration kWaitThreshold = 500ms;
  // If a request succeeds that started this long after another's last progress, the other may be stuck.
  static constexpr Duration kOvertakeMargin = 2s;
  // On a slow network, the commit of a payload and the lookup of its bucket outlast that margin.
  static constexpr int kMaxReadLatenciesPerStep = 20;

  RequestWatchdog(const HttpServerOptions& options, ConnectionCounts& counts, MemoryBudget& budget, TimePoint now,
                  ConnectionSlot* slot = nullptr)
      : options_(options),
        counts_(counts),
        scope_(std::make_shared<RequestScope>(&budget, slot)),
        transfer_time_(now),
        progress_time_(now) {
    if (counts_.open_count > std::min<size_t>(options_.max_connections, counts_.capacity) / 2)
      scope_->SetConnectionsScarce();
  }
  RequestWatchdog(const RequestWatchdog&) = delete;
  RequestWatchdog& operator=(const RequestWatchdog&) = delete;
  ~RequestWatchdog() {
    EndWait();
    // The client may keep the scope for longer.
    scope_->GetMemory().Release();
    scope_->GetPrefixMemory().Release();
  }

  RequestScope& GetScope() { return *scope_; }

  // Call before and after each read or write of the socket.
  void RecordTransfer(TimePoint now) {
    transfer_time_ = progress_time_ = now;
    EndWait();
  }

  // Call periodically, unless the request waits for its client.
  void CheckRequest(TimePoint now, bool has_peer_closed, Duration read_latency = Duration::zero()) {
    if (scope_->TakeProgress()) {
      progress_time_ = now;
      scope_->GetMemory().RecordProgress(now);
      EndWait();
    }
    if (has_peer_closed && now >= transfer_time_ + kWaitThreshold) return scope_->CancelForDisconnect();
    if (scope_->TakeDeadlineExtension()) extension_time_ = now;
    if (now >= std::max(progress_time_, extension_time_) + options_.request_timeout) {
      return scope_->Cancel(fmt::format("no progress for {} s", options_.request_timeout.count()));
    }
    // A request that is being served also has short steps that cannot tell, such as a shared lookup of its bucket.
    if (scope_->SampleService()) served_time_ = now;
    const Duration service_timeout = std::max(kOvertakeMargin, kMaxReadLatenciesPerStep * read_latency);
    if (now >= std::max(progress_time_, served_time_) + service_timeout &&
        scope_->GetMemory().IsScarceAndOvertaken(progress_time_ + kOvertakeMargin, now - kOvertakeMargin)) {
      return scope_->Cancel("requests for available groups need its memory");
    }
    if (now < progress_time_ + kWaitThreshold) return;
    has_waited_ = true;
    const bool exceeds_limit = !std::exchange(is_waiting_, true) && ++counts_.waiting_count > options_.max_connections;
    if (scope_->HasPriority()) return;
    if (exceeds_limit) {
      scope_->Cancel(fmt::format("{} other requests are waiting for the cluster", options_.max_connections));
    } else if (counts_.HasExcessWaiters()) {
      must_close_ = true;
      EndWait();
      scope_->Cancel("requests for available groups need its connection");
    }
  }

  // Returns false if the request gave up the slot of its connection, and none is free.
  bool HasConnectionSlot() {
    EndWait();
    return !must_close_ && (!has_waited_ || counts_.GetActiveCount() <= options_.max_connections);
  }

 private:
  void EndWait() {
    if (std::exchange(is_waiting_, false)) --counts_.waiting_count;
  }

  const HttpServerOptions& options_;
  ConnectionCounts& counts_;
  const std::shared_ptr<RequestScope> scope_;
  TimePoint transfer_time_;
  TimePoint progress_time_;  // Of the latest transfer, or of the latest chunk from or to the cluster.
  TimePoint extension_time_ = TimePoint::min();
  TimePoint served_time_ = TimePoint::min();
  bool is_waiting_ = false;
  bool has_waited_ = false;
  bool must_close_ = false;
};

}  // namespace kaskade::gateway
