#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "base/clock.h"

namespace kaskade {

// Returns false if `stop` was requested before `time`.
inline bool SleepUntil(TimePoint time, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_until(lock, stop, time, [] { return false; });
  return !stop.stop_requested();
}

// Runs `task` at once, and again after each `pause`, until the result is destroyed.
inline std::jthread StartPeriodicThread(Duration pause, std::function<void()> task) {
  return std::jthread([pause, task = std::move(task)](const std::stop_token& stop) {
    do {
      task();
    } while (SleepUntil(std::chrono::steady_clock::now() + pause, stop));
  });
}

}  // namespace kaskade
