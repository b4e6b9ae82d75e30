#include "simulation/s3/expiry_checks.h"

#include <algorithm>

#include "simulation/event_queue.h"

namespace kaskade::simulation::s3 {

void CheckExpiry(const History& history, uint32_t object, TimePoint write_time, TimePoint now, Duration day_length) {
  const auto is_for_bucket = [&](const Operation& operation) {
    return operation.request.action == Action::kSetLifecycle &&
           GetBucketIndex(operation.request.object) == GetBucketIndex(object);
  };
  for (const Operation& change : history.operations) {
    const Request& rule = change.request;
    const TimePoint expiry_time = write_time + rule.day_count * day_length;
    if (!is_for_bucket(change) || !change.MayHaveSucceeded() || rule.day_count == 0 || now < expiry_time) continue;
    if (!rule.covers_bucket && rule.object != object) continue;
    // A change that its gateway has answered, even with an error, overrides no later one.
    const Interval interval = change.response.error == "InternalError" ? change.interval : change.GetEffectInterval();
    // An action may rely on a read of the rules from a "second" before its start.
    const auto ends_rule = [&](const Operation& later) {
      return is_for_bucket(later) && later.interval.end != 0 && later.response.IsOk() && change.interval.end != 0 &&
             interval.Precedes(later.interval) && later.end_time + day_length / 86'400 < expiry_time;
    };
    if (std::ranges::none_of(history.operations, ends_rule)) return;
  }
  throw Failure("expired without a rule: {} at an age of {} s", GetKeyName(object), ToSeconds(now - write_time));
}

Duration FindMinUploadLifetime(const History& history, Duration upload_lifetime, Duration day_length) {
  for (const Operation& operation : history.operations) {
    const Request& rule = operation.request;
    if (rule.aborts_uploads && operation.MayHaveSucceeded()) {
      upload_lifetime = std::min(upload_lifetime, rule.day_count * day_length);
    }
  }
  return upload_lifetime;
}

}  // namespace kaskade::simulation::s3
