#include "objects/records/modification_clock.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/codec.h"
#include "kaskade/object.h"

namespace kaskade {
namespace {

constexpr uint64_t kSecondUs = 1'000'000;

uint64_t HashKeyAndSecond(GroupId group, std::string_view key, uint64_t unix_us) {
  return HashKey(key, (uint64_t{group} << 32) ^ (unix_us / kSecondUs));
}

}  // namespace

bool RequiresMonotonicTime(std::string_view metadata) {
  static const std::string kEntry = Encode(std::string(kMonotonicTimeMetadataName)) + Encode(std::string());
  return metadata.find(kEntry) != std::string_view::npos;
}

uint64_t ModificationClock::AssignTime(GroupId group, std::string_view key, uint64_t previous_unix_us) {
  uint64_t unix_us = std::max(clock_.unix_us, previous_unix_us);
  if (unix_us / kSecondUs == previous_unix_us / kSecondUs) {
    if (clock_.now < FindDeadline(HashKeyAndSecond(group, key, unix_us))) return unix_us;
    unix_us = (unix_us / kSecondUs + 1) * kSecondUs;
  }
  AddDeadline(HashKeyAndSecond(group, key, unix_us), clock_.now + 1s);
  return unix_us;
}

void ModificationClock::ObserveRecord(GroupId group, const ObjectRecord& record) {
  if (record.kind != EntryKind::kPut || !RequiresMonotonicTime(record.metadata)) return;
  // The record may have arrived late. If its time agrees with this wall clock, that clock bounds its age instead.
  const bool is_ahead = record.modified_unix_us > clock_.unix_us + kSecondUs;
  AddDeadline(HashKeyAndSecond(group, record.key, record.modified_unix_us), is_ahead ? clock_.now : clock_.now + 1s);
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
