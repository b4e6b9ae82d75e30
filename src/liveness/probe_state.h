#pragma once

#include <algorithm>
#include <optional>

#include "base/clock.h"
#include "wire/liveness_messages.h"

namespace kaskade {

// The probes sent to one peer. A probe's nonce is its send time, so a reply tells which probe it answers.
class ProbeState {
 public:
  Probe MakeProbe(TimePoint now, Epoch map_epoch) {
    if (!unanswered_since_) unanswered_since_ = now;
    last_send_time_ = now;
    return {.nonce = static_cast<uint64_t>(now.time_since_epoch().count()), .map_epoch = map_epoch};
  }

  // Returns the round-trip time, or nothing if `reply` answers none of the outstanding probes.
  std::optional<Duration> HandleReply(const ProbeReply& reply, TimePoint now) {
    const TimePoint send_time{Duration(static_cast<Duration::rep>(reply.nonce))};
    if (!unanswered_since_ || send_time < *unanswered_since_ || send_time > now) return std::nullopt;
    unanswered_since_.reset();
    answered_send_time_ = send_time;
    return now - send_time;
  }

  bool IsOutstanding() const { return unanswered_since_.has_value(); }
  // Returns for how long probes have been unanswered.
  Duration GetSilence(TimePoint now) const { return now - unanswered_since_.value_or(now); }
  bool HasAnsweredProbeSentAfter(TimePoint time) const { return answered_send_time_ >= time; }

  // Returns when to send the next probe: `interval` after the last one, or up to 5 times that as the silence grows.
  TimePoint GetNextSendTime(Duration interval) const {
    if (!unanswered_since_) return last_send_time_ + interval;
    return last_send_time_ + std::clamp((last_send_time_ - *unanswered_since_) / 4, interval, 5 * interval);
  }

 private:
  std::optional<TimePoint> unanswered_since_;
  TimePoint last_send_time_ = TimePoint::min();
  TimePoint answered_send_time_ = TimePoint::min();
};

}  // namespace kaskade
