#pragma once

#include <spdlog/sinks/base_sink.h>

#include <memory>
#include <mutex>

namespace kaskade {

// Writes log lines to a descriptor on a thread of its own, so that a reader that stalls or exits affects no caller.
// Lines beyond kMaxQueuedBytes are dropped, and a later line gives their count. A flush waits for at most 1 s.
class BackgroundLogSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  static constexpr size_t kMaxQueuedBytes = size_t{1} << 20;

  // `descriptor` must stay open while lines are queued.
  explicit BackgroundLogSink(int descriptor);
  ~BackgroundLogSink() override;

 private:
  struct Queue;

  void sink_it_(const spdlog::details::log_msg& message) override;
  void flush_() override;

  const std::shared_ptr<Queue> queue_;  // Shared with the thread, which a blocked write may keep for ever.
};

}  // namespace kaskade
