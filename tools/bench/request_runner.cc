#include "bench/request_runner.h"

#include <algorithm>
#include <utility>

#include "base/status.h"

namespace kaskade {
namespace {

constexpr size_t kMaxErrorCount = 5;

Operation::Outcome GetOutcome(const Operation& operation, StatusCode code) {
  if (code == StatusCode::kOk) return Operation::Outcome::kOk;
  if (code == StatusCode::kNotFound && operation.type != Operation::Type::kPut) return Operation::Outcome::kNotFound;
  return code == StatusCode::kOutcomeUnknown ? Operation::Outcome::kUnknown : Operation::Outcome::kFailed;
}

}  // namespace

void RequestRunner::Submit(Sample::Purpose purpose, Operation::Type type, uint32_t key, size_t size_class,
                           uint64_t scheduled_ns, uint32_t range_offset) {
  const uint64_t now_ns = ReadClockNs();
  Sample& sample = samples_.emplace_back(Sample{
      .operation = {.start_ns = now_ns, .key = key, .type = type},
      .lag_us = static_cast<uint32_t>((now_ns - std::min(scheduled_ns, now_ns)) / 1000),
      .range_offset = range_offset,
      .purpose = purpose,
  });
  ++pending_count_;
  if (type == Operation::Type::kPut) sample.operation.value = MakeValueId(options_.writer, ++put_count_, size_class);
  Start(sample);
}

ByteRange RequestRunner::GetRange(const Sample& sample) const {
  if (sample.purpose != Sample::Purpose::kRangeRead) return {};
  return {sample.range_offset, options_.load.range_bytes};
}

ValueId RequestRunner::CheckValueSize(ValueId value, uint64_t size) const {
  const bool is_known = value != kNoValue && GetSizeClass(value) < options_.load.sizes.size();
  return is_known && GetValueSize(value) == size ? value : kDamagedValue;
}

void RequestRunner::RecordUnknownAttempt(Sample& sample) {
  Sample attempt{.operation = sample.operation, .purpose = Sample::Purpose::kRepeatedWrite};
  attempt.operation.end_ns = ReadClockNs();
  attempt.operation.outcome = Operation::Outcome::kUnknown;
  samples_.push_back(attempt);
  if (sample.operation.type != Operation::Type::kPut) return;
  sample.operation.value = MakeValueId(options_.writer, ++put_count_, GetSizeClass(sample.operation.value));
}

bool RequestRunner::BeginRestart(const Sample& sample) {
  if (std::chrono::steady_clock::now() >= GetDeadline(sample)) return false;
  ++restart_count_;
  return true;
}

void RequestRunner::Complete(Sample& sample, const Status& status) {
  sample.operation.end_ns = ReadClockNs();
  sample.code = status.code();
  sample.operation.outcome = GetOutcome(sample.operation, status.code());
  if (sample.HasFailed() && errors_.size() < kMaxErrorCount) {
    const char* action = sample.operation.IsWrite() ? "write of" : "read of";
    errors_.push_back(fmt::format("{} {} failed: {}", sample.IsListing() ? "listing from" : action, GetKeyName(sample),
                                  status.message()));
  }
  --pending_count_;
  on_complete_(sample);
}

std::string RequestRunner::GetStartAfter(const Sample& listing) const {
  // "/" sorts after the generators' beacons, and before every key's number.
  return listing.operation.key == 0 ? GetKeyPrefix() + "/" : options_.keys.GetName(listing.operation.key - 1);
}

void RequestRunner::CompleteListing(Sample& sample, std::span<const PageEntry> entries, bool is_truncated) {
  if (entries.size() > kListingPageSize || (is_truncated && entries.empty())) {
    return Complete(sample, MakeError(StatusCode::kCorrupted, "a page has {} entries, and is_truncated is {}",
                                      entries.size(), is_truncated));
  }
  std::vector<ListedKey> keys;
  keys.reserve(entries.size());
  for (const PageEntry& entry : entries) {
    const std::optional<uint32_t> key = options_.keys.ParseName(entry.name);
    if (!key || *key < sample.operation.key || (!keys.empty() && *key <= keys.back().key)) {
      return Complete(sample, MakeError(StatusCode::kCorrupted, "the page has the misplaced entry {:?}", entry.name));
    }
    keys.push_back({*key, entry.value});
  }
  sample.operation.end_ns = ReadClockNs();
  options_.listings.RecordPage(sample.operation, keys, is_truncated);
  Complete(sample, {});
}

void RequestRunner::MoveResults(RunRecord& record) {
  record.samples.insert(record.samples.end(), samples_.begin(), samples_.end());
  record.errors.insert(record.errors.end(), errors_.begin(), errors_.end());
  record.restarted_transfer_count += std::exchange(restart_count_, 0);
  samples_.clear();
  errors_.clear();
}

}  // namespace kaskade
