#include "base/log_sink.h"

#include <fmt/format.h>

namespace kaskade {
namespace {

std::string FormatDroppedCount(uint64_t count) {
  return fmt::format("{} log lines were dropped because the log's reader was too slow or a write failed\n", count);
}

}  // namespace

BackgroundLogSink::BackgroundLogSink(int descriptor)
    : writer_(descriptor, {.max_queued_size = kMaxQueuedBytes, .format_dropped_count = FormatDroppedCount}) {}

void BackgroundLogSink::sink_it_(const spdlog::details::log_msg& message) {
  spdlog::memory_buf_t line;
  formatter_->format(message, line);
  writer_.Append({line.data(), line.size()});
}

}  // namespace kaskade
