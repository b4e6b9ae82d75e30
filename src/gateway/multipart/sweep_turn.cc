#include "gateway/multipart/sweep_turn.h"

namespace kaskade::gateway {
namespace {

// The record is padded to this size, which exceeds that of any cursor, so that a full disk admits every update.
constexpr size_t kRecordSize = 1500;

}  // namespace

Task<bool> SweepTurn::IsDue() {
  const std::optional<ObjectInfo> info = co_await storage_.Head(std::string(kSweepKey));
  const std::optional<Version> version = info ? std::optional(info->version) : std::nullopt;
  const std::optional<SweepRecord> record = info ? FindRecord<SweepRecord>(*info, kExtensionName) : std::nullopt;
  if (std::exchange(version_, version) != version || !record) version_seen_time_ = GetMonotonicTime();
  if (!record) {
    record_ = {.time = {.clock_id = storage_.GetExecutor().GenerateRandomHex(kSweepClockIdSize / 2)}};
    co_return true;
  }
  record_ = *record;
  co_return GetMonotonicTime() - version_seen_time_ >= interval_;
}

Task<bool> SweepTurn::Save(std::string cursor) {
  save_start_time_ = GetMonotonicTime();
  record_.time.elapsed_us += ToMicroseconds(save_start_time_ - version_seen_time_);
  record_.cursor = std::move(cursor);
  record_.padding.clear();
  record_.padding.resize(kRecordSize - std::min(kRecordSize, Encode(record_).size()));
  const Metadata metadata = AddReclaimEntry(EncodeRecord(record_, kExtensionName));
  version_ = co_await storage_.Put(std::string(kSweepKey), Bytes(), metadata, RequireVersion(version_));
  version_seen_time_ = GetMonotonicTime();
  co_return version_.has_value();
}

SweepTime SweepTurn::GetTimerStart() const {
  return {record_.time.clock_id, record_.time.elapsed_us + ToMicroseconds(GetMonotonicTime() - save_start_time_)};
}

bool SweepTurn::HasElapsed(const SweepTime& start, Duration duration) const {
  return IsOnClock(start) && record_.time.elapsed_us >= start.elapsed_us + ToMicroseconds(duration);
}

}  // namespace kaskade::gateway
