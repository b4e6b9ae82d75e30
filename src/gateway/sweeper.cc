#include "gateway/sweeper.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/clock.h"
#include "base/log.h"

namespace kaskade::gateway {
namespace {

constexpr uint32_t kPageSize = 1000;

struct SweepRecord {
  std::string cursor;  // The last native key handled; empty between passes.
};

bool HasElapsed(uint64_t start_unix_us, std::chrono::seconds duration) {
  return ReadSystemClock().unix_us >= start_unix_us + ToMicroseconds(duration);
}

std::optional<std::string> GetNextCursor(const ListPage& page) {
  if (!page.truncated || page.objects.empty()) return std::nullopt;
  return page.objects.back().key;
}

// One unreadable key must not stop the pass from reaching the keys after it.
Task<> LogFailure(Task<> task) {
  try {
    co_await task;
  } catch (const std::exception& error) {
    spdlog::warn("S3 sweep: {}", EscapeText(error.what()));
  }
}

}  // namespace

Task<> Sweeper::RunPassIfDue() { return LogFailure(RunPass()); }

Task<> Sweeper::RunPass() {
  const std::string sweep_key(kSweepKey);
  const std::optional<ObjectInfo> info = co_await storage_.Head(sweep_key);
  SweepRecord record;
  std::optional<Version> version;
  if (info) {
    // A time far in the future comes from a wrong clock, and must not stop all sweeps.
    const bool is_in_future = info->modified_unix_us > ReadSystemClock().unix_us + ToMicroseconds(options_.interval);
    if (!is_in_future && !HasElapsed(info->modified_unix_us, options_.interval)) co_return;
    record = DecodeRecord<SweepRecord>(*info);
    version = info->version;
  }
  using Step = Task<std::optional<std::string>> (Sweeper::*)(std::string);
  static constexpr std::array<std::pair<std::string_view, Step>, 3> kSteps = {
      {{kUploadPrefix, &Sweeper::SweepUploads},
       {kObjectPrefix, &Sweeper::SweepObjects},
       {kUploadIndexPrefix, &Sweeper::SweepUploadIndex}}};
  for (const auto& step : kSteps) {
    const std::string end = fmt::format("{}{}", step.first, kAfterAllKeys);
    while (record.cursor < end) {
      version = co_await storage_.Put(sweep_key, Bytes(), EncodeRecord(record), RequireVersion(version));
      if (!version || stopped_) co_return;
      const std::optional<std::string> cursor = co_await (this->*step.second)(record.cursor);
      record.cursor = cursor.value_or(end);
    }
  }
  record.cursor.clear();
  co_await storage_.Put(sweep_key, Bytes(), EncodeRecord(record), RequireVersion(version));
}

Task<std::optional<std::string>> Sweeper::SweepUploads(std::string cursor) {
  const ListPage page = co_await storage_.List(std::string(kUploadPrefix), cursor, kPageSize);
  const auto get_upload_id = [](const ObjectInfo& info) {
    return info.key.substr(kUploadPrefix.size(), kUploadIdSize);
  };
  std::vector<std::span<const ObjectInfo>> groups;
  for (auto begin = page.objects.begin(); begin != page.objects.end();) {
    const auto end = std::find_if(begin, page.objects.end(),
                                  [&](const ObjectInfo& info) { return get_upload_id(info) != get_upload_id(*begin); });
    groups.emplace_back(begin, end);
    begin = end;
  }
  const auto sweep_group = [&](size_t index) {
    return LogFailure(SweepUpload(get_upload_id(groups[index].front()), groups[index]));
  };
  co_await RunConcurrently(storage_.GetExecutor(), groups.size(), sweep_group);
  co_return GetNextCursor(page);
}

Task<> Sweeper::SweepUpload(std::string upload_id, std::span<const ObjectInfo> entries) {
  // The record is written before any part, so if it is absent after the listing, it is gone for ever.
  std::optional<StoredUpload> upload = co_await uploads_.Find(upload_id);
  if (!upload) co_return co_await DeleteParts(upload_id, entries);
  const UploadRecord& record = upload->record;
  if (record.phase == UploadPhase::kOpen) {
    const bool alive = co_await IsBucketAlive(record.bucket);
    if (!alive || HasElapsed(record.created_unix_us, options_.upload_lifetime)) co_await uploads_.Discard(*upload);
  } else if (record.phase == UploadPhase::kCompleting) {
    if (HasElapsed(upload->modified_unix_us, options_.interval)) co_await uploads_.ResumeCompletion(*upload);
  } else if (record.phase == UploadPhase::kCompleted) {
    co_await SweepCompletedUpload(*upload, entries);
  } else if (HasElapsed(upload->modified_unix_us, options_.reader_grace_period)) {
    co_await uploads_.DeletePlaceholder(record);
    co_await storage_.Delete(GetUploadKey(upload_id));
    co_await DeleteParts(upload_id, entries);
  }
}

Task<> Sweeper::SweepCompletedUpload(StoredUpload& upload, std::span<const ObjectInfo> entries) {
  const bool referenced = co_await uploads_.IsReferenced(upload.record.GetObjectKey(), upload.id);
  if (!referenced) {
    co_await uploads_.SetPhase(upload, UploadPhase::kReleased);
    co_return;
  }
  std::set<std::string> needed_keys = {GetUploadKey(upload.id)};
  for (const PartRecord& part : DecodeManifest(upload.payload))
    needed_keys.insert(GetPartDataKey(upload.id, part.data_id));
  std::vector<std::string> keys;
  for (const ObjectInfo& entry : entries) {
    if (!needed_keys.contains(entry.key)) keys.push_back(entry.key);
  }
  co_await DeleteKeys(std::move(keys));
}

Task<> Sweeper::DeleteParts(std::string upload_id, std::span<const ObjectInfo> entries) {
  // The record is also absent if all its replicas were destroyed. That must not destroy an intact object.
  const std::string data_prefix = GetPartDataKey(upload_id, "");
  const auto data =
      std::ranges::find_if(entries, [&](const auto& entry) { return entry.key.starts_with(data_prefix); });
  if (data != entries.end()) {
    std::string object_key = DecodeRecord<PartDataRecord>(*data).object_key;
    const bool referenced = co_await uploads_.IsReferenced(std::move(object_key), upload_id);
    if (referenced) co_return;
  }
  std::vector<std::string> keys;
  for (const ObjectInfo& entry : entries) keys.push_back(entry.key);
  co_await DeleteKeys(std::move(keys));
}

Task<std::optional<std::string>> Sweeper::SweepObjects(std::string cursor) {
  const ListPage page = co_await storage_.List(std::string(kObjectPrefix), cursor, 64);
  for (const ObjectInfo& info : page.objects) {
    if (info.key <= cursor) continue;
    std::string_view rest = std::string_view(info.key).substr(kObjectPrefix.size());
    BucketIdentity bucket;
    bucket.name = TakeToken(rest, '/');
    bucket.id = TakeToken(rest, '/');
    const bool alive = co_await IsBucketAlive(bucket);
    cursor = alive ? std::max(info.key, bucket.GetObjectKey(kAfterAllKeys)) : info.key;
    if (!alive) co_await DeleteKey(info.key);
  }
  if (!page.truncated) co_return std::nullopt;
  co_return cursor;
}

Task<std::optional<std::string>> Sweeper::SweepUploadIndex(std::string cursor) {
  const ListPage page = co_await storage_.List(std::string(kUploadIndexPrefix), cursor, kPageSize);
  std::vector<std::string> keys;
  const auto check_entry = [&](size_t index) -> Task<> {
    const std::string& key = page.objects[index].key;
    const auto upload = co_await uploads_.Find(ExtractUploadId(key));
    if (!upload || !upload->record.IsActive()) keys.push_back(key);
  };
  const auto check_and_log = [&](size_t index) { return LogFailure(check_entry(index)); };
  co_await RunConcurrently(storage_.GetExecutor(), page.objects.size(), check_and_log);
  co_await DeleteKeys(std::move(keys));
  co_return GetNextCursor(page);
}

Task<bool> Sweeper::IsBucketAlive(const BucketIdentity& bucket) {
  const std::optional<Bucket> current = co_await buckets_.Find(bucket.name);
  co_return current && current->id == bucket.id;
}

Task<> Sweeper::DeleteKey(const std::string& key) {
  const bool deleted = co_await storage_.Delete(key);
  deleted_key_count_ += static_cast<uint64_t>(deleted);
}

Task<> Sweeper::DeleteKeys(std::vector<std::string> keys) {
  const auto delete_key = [&](size_t index) { return DeleteKey(keys[index]); };
  co_await RunConcurrently(storage_.GetExecutor(), keys.size(), delete_key);
}

}  // namespace kaskade::gateway
