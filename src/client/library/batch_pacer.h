#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.h"

namespace kaskade {

// Computes the minimum interval between two batches of a busy client's event loop. Replies that arrive meanwhile wake
// no thread, and the requests that follow them share system calls. The interval is a quarter of the mean latency, and
// zero unless it collects several requests (journal/batching.md).
class BatchPacer {
 public:
  static constexpr Duration kMaxInterval = 500us;

  // `started_count` is the total since the client was opened; `running_count` requests are not complete.
  Duration UpdateInterval(TimePoint now, uint64_t started_count, uint64_t running_count) {
    if (now >= window_start_ + kWindow) {
      const auto count = static_cast<int64_t>(std::max<uint64_t>(started_count - window_start_count_, 1));
      request_gap_ = std::min((now - window_start_) / count, kMaxInterval);
      window_start_ = now;
      window_start_count_ = started_count;
    }
    const Duration mean_latency = request_gap_ * static_cast<int64_t>(running_count);  // Little's law.
    const Duration interval = std::min(mean_latency / 4, kMaxInterval);
    return interval >= kMinBatchSize * request_gap_ ? interval : Duration::zero();
  }

 private:
  static constexpr int64_t kMinBatchSize = 8;
  static constexpr Duration kWindow = 4ms;  // Over which the request rate is measured.

  TimePoint window_start_;
  uint64_t window_start_count_ = 0;
  Duration request_gap_ = kMaxInterval;  // The mean time between two requests in the previous window.
};

}  // namespace kaskade
