#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/clock.h"

namespace kaskade {

// Writes lines to a descriptor on a thread of its own, so that a reader that stalls or exits affects no caller.
// Thread-safe.
class BackgroundWriter {
 public:
  struct Options {
    size_t max_queued_size = 0;  // Further lines are dropped, as are those whose write fails.
    Duration batch_delay{};      // How long a line waits for others that can share its write.
    // Returns a line that follows later ones, and says how many were dropped.
    std::string (*format_dropped_count)(uint64_t count) = nullptr;
  };

  // `descriptor` must stay open while lines are queued.
  BackgroundWriter(int descriptor, const Options& options);
  // Calls Flush.
  ~BackgroundWriter();

  // `line` ends with a line break.
  void Append(std::string_view line);
  // Waits until the queue is written, for at most 1 s.
  void Flush();

 private:
  struct Queue;

  const std::shared_ptr<Queue> queue_;  // Shared with the thread, which a blocked write may keep for ever.
};

}  // namespace kaskade
