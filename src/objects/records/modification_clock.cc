#include "objects/records/modification_clock.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/codec.h"
#include "kaskade/object.h"
#include "store/time_floor.h"

namespace kaskade {
namespace {

constexpr uint64_t kSecondUs = 1'000'000;

uint64_t RoundDownToSecond(uint64_t unix_us) { return unix_us / kSecondUs * kSecondUs; }

uint64_t HashKeyAndSecond(GroupId group, std::string_view key, uint64_t unix_us) {
  return HashKey(key, (uint64_t{group} << 32) ^ (unix_us / kSecondUs));
}

}  // namespace

bool RequiresMonotonicTime(std::string_view metadata) {
  static const std::string kEntry = Encode(std::string(kMonotonicTimeMetadataName)) + Encode(std::string());
  return metadata.find(kEntry) != std::string_view::npos;
}

uint64_t ModificationClock::AssignTime(GroupId group, std::string_view key, uint64_t previous_unix_us) {
  const uint64_t unix_us = ComputeTime(previous_unix_us, FindDeadline(HashKeyAndSecond(group, key, previous_unix_us)));
  AddDeadline(HashKeyAndSecond(group, key, unix_us), clock_.now + 1s);
  RaiseLatestSecond(group, unix_us, clock_.now + 1s);
  return unix_us;
}

uint64_t ModificationClock::AssignTimeAboveFloor(GroupId group, uint64_t floor_unix_us) {
  const LatestSecond latest = latest_seconds_[group];
  const bool is_latest = latest.start_unix_us == RoundDownToSecond(floor_unix_us);
  const uint64_t unix_us = ComputeTime(floor_unix_us, is_latest ? latest.deadline : TimePoint::min());
  RaiseLatestSecond(group, unix_us, clock_.now + 1s);
  return unix_us;
}

uint64_t ModificationClock::ComputeTime(uint64_t previous_unix_us, TimePoint deadline) const {
  const bool may_share_second = clock_.now < deadline;
  return std::max(clock_.unix_us,
                  may_share_second ? previous_unix_us : RoundDownToSecond(previous_unix_us) + kSecondUs);
}

void ModificationClock::RaiseLatestSecond(GroupId group, uint64_t unix_us, TimePoint deadline) {
  if (!IsPlausibleTimeFloor(unix_us, clock_.unix_us)) return;
  LatestSecond& latest = latest_seconds_[group];
  // Without a valid earlier second, this member cannot tell whether the group has had this one before.
  const bool is_known = latest.start_unix_us != 0 && IsPlausibleTimeFloor(latest.start_unix_us, clock_.unix_us);
  if (is_known && RoundDownToSecond(unix_us) <= latest.start_unix_us) return;
  latest = {RoundDownToSecond(unix_us), is_known ? deadline : TimePoint::min()};
}

void ModificationClock::ObserveRecord(GroupId group, const ObjectRecord& record) {
  if (record.kind != EntryKind::kPut || !RequiresMonotonicTime(record.metadata)) return;
  // The record may have arrived late. If its time agrees with this wall clock, that clock bounds its age instead.
  const bool is_ahead = record.modified_unix_us > clock_.unix_us + kSecondUs;
  const TimePoint deadline = is_ahead ? clock_.now : clock_.now + 1s;
  AddDeadline(HashKeyAndSecond(group, record.key, record.modified_unix_us), deadline);
  RaiseLatestSecond(group, record.modified_unix_us, deadline);
}

TimePoint ModificationClock::FindDeadline(uint64_t hash) const {
  for (const Deadlines* deadlines : {&current_, &previous_}) {
    if (const auto found = deadlines->find(hash); found != deadlines->end()) return found->second;
  }
  return TimePoint::min();
}

void ModificationClock::AddDeadline(uint64_t hash, TimePoint deadline) {
  if (previous_.contains(hash)) return;
  if ((clock_.now >= generation_end_ || current_.size() >= generation_size_) && !current_.contains(hash)) {
    previous_.swap(current_);
    current_.clear();
    generation_end_ = clock_.now + 1s;
  }
  current_.try_emplace(hash, deadline);
}

}  // namespace kaskade
