#pragma once

#include <spdlog/sinks/base_sink.h>

#include <mutex>

#include "base/background_writer.h"

namespace kaskade {

// Writes log lines through a BackgroundWriter.
class BackgroundLogSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  static constexpr size_t kMaxQueuedBytes = size_t{1} << 20;

  // `descriptor` must stay open while lines are queued.
  explicit BackgroundLogSink(int descriptor);

 private:
  void sink_it_(const spdlog::details::log_msg& message) override;
  void flush_() override { writer_.Flush(); }

  BackgroundWriter writer_;
};

}  // namespace kaskade
