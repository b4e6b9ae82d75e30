#include "simulation/event_queue.h"

#include <algorithm>

namespace kaskade::simulation {
namespace {

constexpr uint64_t kMaxEventCount = 5'000'000;

}  // namespace

void EventQueue::ScheduleAt(TimePoint time, Task task) {
  if (free_task_indexes_.empty()) {
    free_task_indexes_.push_back(tasks_.size());
    tasks_.emplace_back();
  }
  const uint32_t index = free_task_indexes_.back();
  free_task_indexes_.pop_back();
  tasks_[index] = std::move(task);
  events_.push_back({std::max(time, now_), next_order_++, index});
  std::ranges::push_heap(events_, std::greater());
}

void EventQueue::RunUntil(TimePoint time) {
  while (!events_.empty() && events_.front().time <= time) {
    if (++event_count_ > kMaxEventCount) throw Failure("livelock: over {} events", kMaxEventCount);
    std::ranges::pop_heap(events_, std::greater());
    const Event event = events_.back();
    events_.pop_back();
    now_ = event.time;
    const Task task = std::move(tasks_[event.task_index]);
    free_task_indexes_.push_back(event.task_index);
    task();
  }
  now_ = time;
}

void EventQueue::PrintTrace(std::string_view text) const {
  fmt::print("{:10.3f} {}\n", std::chrono::duration<double, std::milli>(now_.time_since_epoch()).count(), text);
}

}  // namespace kaskade::simulation
