#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include <cstdint>
#include <cstdio>
#include <optional>
#include <string>
#include <utility>

#include "base/clock.h"

namespace kaskade {

// Shows the progress of a transfer on standard error, if that is a terminal and the transfer takes over half a second.
class ProgressMeter {
 public:
  explicit ProgressMeter(std::optional<uint64_t> total_size) : total_size_(total_size) {}
  ProgressMeter(const ProgressMeter&) = delete;
  ProgressMeter& operator=(const ProgressMeter&) = delete;
  ~ProgressMeter() { EraseLine(); }

  void EraseLine() {
    if (std::exchange(is_shown_, false)) std::fputs("\r\033[K", stderr);
  }

  void AddBytes(uint64_t size) {
    size_ += size;
    const TimePoint now = std::chrono::steady_clock::now();
    if (now < next_update_time_) return;
    next_update_time_ = now + 200ms;
    is_shown_ = true;
    const double megabytes = static_cast<double>(size_) / 1e6;
    std::string line =
        fmt::format("\r\033[K{:.1f} MB, {:.1f} MB/s", megabytes, megabytes / ((now - start_time_) / 1.0s));
    if (total_size_ > 0) line += fmt::format(", {}%", 100 * size_ / *total_size_);
    std::fputs(line.c_str(), stderr);
  }

 private:
  std::optional<uint64_t> total_size_;
  uint64_t size_ = 0;
  TimePoint start_time_ = std::chrono::steady_clock::now();
  TimePoint next_update_time_ = ::isatty(STDERR_FILENO) != 0 ? start_time_ + 500ms : kNever;
  bool is_shown_ = false;
};

}  // namespace kaskade
