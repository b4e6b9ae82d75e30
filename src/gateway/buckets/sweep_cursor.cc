#include "gateway/buckets/sweep_cursor.h"

#include "gateway/layout.h"

namespace kaskade::gateway {
namespace {

// The record is padded to this size, which exceeds that of any cursor, so that a full disk admits every update.
constexpr size_t kRecordSize = 1500;

}  // namespace

Task<std::optional<std::string>> SweepCursor::FindIfDue() {
  const std::optional<ObjectInfo> info = co_await storage_.Head(key_);
  const std::optional<Version> version = info ? std::optional(info->version) : std::nullopt;
  const TimePoint now = storage_.GetExecutor().ReadClock().now;
  if (std::exchange(version_, version) != version) seen_time_ = now;
  const std::optional<SweepRecord> record = info ? FindRecord<SweepRecord>(*info, kSweepRecordName) : std::nullopt;
  if (!record) co_return std::string();
  if (now - seen_time_ < interval_) co_return std::nullopt;
  co_return record->cursor;
}

Task<bool> SweepCursor::Save(std::string cursor) {
  SweepRecord record{std::move(cursor)};
  record.padding.resize(kRecordSize - std::min(kRecordSize, Encode(record).size()));
  const Metadata metadata = AddReclaimEntry(EncodeRecord(record, kSweepRecordName));
  version_ = co_await storage_.Put(key_, Bytes(), metadata, RequireVersion(version_));
  seen_time_ = storage_.GetExecutor().ReadClock().now;
  co_return version_.has_value();
}

}  // namespace kaskade::gateway
