#pragma once

#include <algorithm>
#include <cmath>

#include "client/core_options.h"

namespace kaskade {

// The silence after which a client asks for a takeover, as a multiple of the read hedge delay. Each node that then
// answers after all raises it, and it falls at the rate that allows each node one such false alarm in
// `false_alarm_interval`. So it settles just above the cluster's own delays (journal/takeover-trigger.md).
class FailureTimeout {
 public:
  explicit FailureTimeout(const ClientCoreOptions& options) : options_(options) {}

  double GetFactor(TimePoint now, size_t node_count) const {
    if (factor_ == 1) return 1;
    const double allowed_count =
        static_cast<double>(node_count) * ToSeconds(now - alarm_time_) / ToSeconds(options_.false_alarm_interval);
    return std::max(1.0, factor_ * std::pow(kStep, -allowed_count));
  }

  // One pause of a rack or of this client causes many alarms, which count once.
  void RecordFalseAlarm(TimePoint now, size_t node_count) {
    if (now < alarm_time_ + kAlarmSpacing) return;
    factor_ = std::min(kMaxFactor, kStep * GetFactor(now, node_count));
    alarm_time_ = now;
  }

 private:
  static constexpr double kStep = 1.25;
  static constexpr double kMaxFactor = 4;
  static constexpr Duration kAlarmSpacing = 50ms;

  const ClientCoreOptions& options_;
  double factor_ = 1;
  TimePoint alarm_time_ = TimePoint::min();
};

}  // namespace kaskade
