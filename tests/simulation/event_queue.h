#pragma once

#include <fmt/format.h>

#include <functional>
#include <stdexcept>
#include <utility>
#include <vector>

#include "base/clock.h"

// Prints a line of the trace; the arguments are evaluated only if tracing is on.
#define KASKADE_TRACE(environment, ...) \
  ((environment).is_tracing ? (environment).PrintTrace(::fmt::format(__VA_ARGS__)) : void())

namespace kaskade::simulation {

// Ends a run: an invariant or a KASKADE_CHECK failed.
class Failure : public std::runtime_error {
 public:
  template <typename... Args>
  explicit Failure(fmt::format_string<Args...> format, Args&&... args)
      : std::runtime_error(fmt::format(format, std::forward<Args>(args)...)) {}
};

using Task = std::function<void()>;

// The time and the pending events of one run.
class EventQueue {
 public:
  explicit EventQueue(bool trace) : is_tracing(trace) {}

  TimePoint GetTime() const { return now_; }
  uint64_t GetEventCount() const { return event_count_; }

  // Events of the same time run in the order in which they were scheduled.
  void ScheduleAt(TimePoint time, Task task);
  void Schedule(Duration delay, Task task) { ScheduleAt(now_ + delay, std::move(task)); }
  // Runs the events through `time`, and advances to it.
  void RunUntil(TimePoint time);

  void PrintTrace(std::string_view text) const;

  const bool is_tracing;

 private:
  struct Event {
    TimePoint time;
    uint32_t order = 0;
    uint32_t task_index = 0;

    auto operator<=>(const Event&) const = default;
  };

  TimePoint now_;
  std::vector<Event> events_;  // A min-heap.
  std::vector<Task> tasks_;
  std::vector<uint32_t> free_task_indexes_;
  uint32_t next_order_ = 0;
  uint64_t event_count_ = 0;
};

}  // namespace kaskade::simulation
