#pragma once

#include <algorithm>
#include <array>
#include <boost/intrusive/list.hpp>
#include <cstdint>

#include "base/clock.h"

namespace kaskade {

// A timer that is embedded in its owner. `unlink()` or destruction cancels it.
struct Timer : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  TimePoint expiry_time;
};

// Sets and cancels timers in constant time and without allocation. A timer fires at most `resolution` late.
class TimerWheel {
 public:
  TimerWheel(Duration resolution, TimePoint now) : resolution_(resolution), next_tick_(GetTick(now)) {}

  void SetTimer(Timer& timer, TimePoint time) {
    timer.unlink();
    timer.expiry_time = time;
    if (time == kNever) return;
    const int64_t tick = std::clamp(GetTick(time + resolution_ - Duration(1)), next_tick_, next_tick_ + kSlotCount - 1);
    GetSlot(tick).push_back(timer);
    first_used_tick_ = std::min(first_used_tick_, tick);
  }

  // Calls `fire(timer)` for each timer that is due. `fire` may set and cancel any timer.
  template <typename Fire>
  void FireTimers(TimePoint now, Fire fire) {
    const int64_t last_tick = GetTick(now);
    if (last_tick < first_used_tick_) {
      next_tick_ = last_tick + 1;
      return;
    }
    TimerList due;
    for (int64_t tick = first_used_tick_; tick <= std::min(last_tick, next_tick_ + kSlotCount - 1); ++tick) {
      due.splice(due.end(), GetSlot(tick));
    }
    next_tick_ = last_tick + 1;
    first_used_tick_ = kNoTick;
    for (int64_t tick = next_tick_; tick < next_tick_ + kSlotCount && first_used_tick_ == kNoTick; ++tick) {
      if (!GetSlot(tick).empty()) first_used_tick_ = tick;
    }
    while (!due.empty()) {
      Timer& timer = due.front();
      due.pop_front();
      if (timer.expiry_time <= now) {
        fire(timer);
      } else {
        SetTimer(timer, timer.expiry_time);  // It was set beyond the span of the wheel.
      }
    }
  }

  // Returns when FireTimers must run next at the latest.
  TimePoint GetNextTime() const {
    return first_used_tick_ == kNoTick ? kNever : TimePoint(first_used_tick_ * resolution_);
  }

 private:
  using TimerList = boost::intrusive::list<Timer, boost::intrusive::constant_time_size<false>>;

  static constexpr int64_t kSlotCount = 512;
  static constexpr int64_t kNoTick = INT64_MAX;

  int64_t GetTick(TimePoint time) const { return time.time_since_epoch() / resolution_; }
  TimerList& GetSlot(int64_t tick) { return slots_[static_cast<uint64_t>(tick) % kSlotCount]; }

  Duration resolution_;
  int64_t next_tick_;                  // All earlier ticks have fired.
  int64_t first_used_tick_ = kNoTick;  // A lower bound, since cancellation does not raise it.
  std::array<TimerList, kSlotCount> slots_;
};

}  // namespace kaskade
