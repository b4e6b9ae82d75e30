#include "memory_store/memory_store.h"

#include <algorithm>

#include "base/check.h"
#include "base/checksum.h"
#include "base/status.h"
#include "store/chunk.h"

namespace kaskade {
namespace {

constexpr uint64_t kCapacityBytes = uint64_t{1} << 40;

double MapToUnitInterval(uint64_t bits) { return static_cast<double>(bits >> 11) * 0x1p-53; }

}  // namespace

MemoryStore::MemoryStore(MemoryImage image, const MemoryStoreOptions& options)
    : options_(options), random_(options.seed), image_(std::move(image)), requested_sequence_(image_.sequence) {
  if (image_.identity.store_id == 0) RenewStoreId();
  ++image_.identity.boot_count;
  durable_image_ = image_;
  for (const auto& [id, group] : image_.groups) {
    recovered_groups_.push_back({id, group.snapshot, {group.tail.begin(), group.tail.end()}});
  }
}

void MemoryStore::RenewStoreId() { image_.identity.store_id = durable_image_.identity.store_id = random_() | 1; }

bool MemoryStore::DrawFlag(double probability) { return MapToUnitInterval(random_()) < probability; }

void MemoryStore::CompleteSync(Sequence sequence) {
  KASKADE_CHECK(sequence <= image_.sequence);
  for (; !pending_changes_.empty() && pending_changes_.front().sequence <= sequence; pending_changes_.pop_front()) {
    pending_changes_.front().apply(durable_image_);
  }
  durable_image_.sequence = std::max(durable_image_.sequence, sequence);
  // A replayed deletion must not hide a blob that was completed again after it.
  for (const PendingChange& change : pending_changes_) {
    if (change.survives_crash) change.apply(durable_image_);
  }
  replaced_payloads_.clear();
}

MemoryImage MemoryStore::MakeCrashImage() {
  MemoryImage image = durable_image_;
  if (DrawFlag(0.5)) image.sequence += random_() % (image_.sequence - image.sequence + 1);
  for (const PendingChange& change : pending_changes_) {
    if (change.sequence <= image.sequence || change.survives_crash) change.apply(image);
  }
  return image;
}

void MemoryStore::RunCallback(std::function<void()> callback) {
  if (DrawFlag(options_.late_callback_probability)) {
    late_callbacks_.push_back(std::move(callback));
  } else {
    callback();
  }
}

bool MemoryStore::RunNextCallback() {
  if (late_callbacks_.empty()) return false;
  replaced_payloads_.clear();
  std::swap(late_callbacks_[random_() % late_callbacks_.size()], late_callbacks_.back());
  const std::function<void()> callback = std::move(late_callbacks_.back());
  late_callbacks_.pop_back();
  callback();
  return true;
}

void MemoryStore::RunBackgroundWork() {
  cache_salt_ = random_();
  loaded_key_hashes_.clear();
  replaced_blobs_.clear();
  for (const auto& [id, group] : image_.groups) {
    std::vector<std::string> purged_keys;
    for (const auto& [key, object] : group.objects) {
      const ObjectRecord& record = object.stored.record;
      const MemoryPayload* payload = record.blob ? FindBlob(id, *record.blob) : &object.payload;
      if (payload != nullptr && payload->is_corrupt) DiscardPayload(id, &object, record.blob);
      if (record.kind == EntryKind::kDelete && record.position.index <= group.snapshot.purge_horizon && DrawFlag(0.7)) {
        purged_keys.push_back(key);
      }
    }
    if (purged_keys.empty()) continue;
    ChangeInBackground([id = id, purged_keys](MemoryImage& image) {
      for (const std::string& key : purged_keys) image.groups[id].EraseObject(key);
    });
  }
}

void MemoryStore::DropIncompleteBlobs() { incomplete_blobs_.clear(); }

void MemoryStore::SetSyncTimes(Duration pending_sync_time, Duration last_sync_time) {
  statistics_.pending_sync_time = pending_sync_time;
  statistics_.last_sync_time = last_sync_time;
}

bool MemoryStore::CorruptPayload(GroupId group, std::string_view key) {
  const MemoryObject* object = GetGroup(group).FindObject(key);
  if (object == nullptr || object->stored.missing || object->stored.record.size == 0) return false;
  ChangeInBackground(
      [group, stored = object->stored](MemoryImage& image) {
        MemoryObject* damaged = image.groups[group].FindObject(stored.record.key);
        if (damaged == nullptr || damaged->stored.missing || damaged->stored.location != stored.location) return;
        (stored.record.blob ? image.groups[group].blobs.at(*stored.record.blob) : damaged->payload).is_corrupt = true;
      },
      true);
  return true;
}

template <typename GroupChange>
void MemoryStore::Mutate(GroupId group, GroupChange change) {
  change(image_.groups[group]);
  pending_changes_.push_back({++image_.sequence, false, [group, change = std::move(change)](MemoryImage& image) {
                                change(image.groups[group]);
                              }});
}

void MemoryStore::ChangeInBackground(Change change, bool survives_crash) {
  change(image_);
  if (survives_crash) change(durable_image_);
  pending_changes_.push_back({image_.sequence + 1, survives_crash, std::move(change)});
}

void MemoryStore::RetainPayload(GroupId group, std::string_view key) {
  const MemoryObject* object = GetGroup(group).FindObject(key);
  if (object == nullptr || object->stored.missing || object->stored.record.kind != EntryKind::kPut) return;
  const std::optional<RequestId>& blob = object->stored.record.blob;
  replaced_payloads_[object->stored.location] = blob ? *FindBlob(group, *blob) : object->payload;
  if (blob) replaced_blobs_[{group, *blob}] = *FindBlob(group, *blob);
}

void MemoryStore::DiscardPayload(GroupId group, const MemoryObject* object, std::optional<RequestId> blob) {
  if (object != nullptr) RetainPayload(group, object->stored.record.key);
  if (blob) replaced_blobs_.erase({group, *blob});
  ChangeInBackground([group, blob, key = object != nullptr ? object->stored.record.key : ""](MemoryImage& image) {
    if (blob) image.groups[group].blobs.erase(*blob);
    if (MemoryObject* damaged = image.groups[group].FindObject(key)) {
      damaged->stored.missing = true;
      damaged->payload = {};
    }
  });
}

void MemoryStore::AppendEntry(GroupId group, const LogEntry& entry) {
  KASKADE_CHECK(!entry.payload || (entry.record.HasInlinePayload() && entry.payload->size() == entry.record.size));
  Mutate(group, [entry](MemoryGroup& state) { state.AppendEntry(entry); });
}

void MemoryStore::ApplyEntry(GroupId group, const LogEntry& entry) {
  const ObjectRecord& record = entry.record;
  const std::deque<LogEntry>& tail = GetGroup(group).tail;
  KASKADE_CHECK(!tail.empty());
  const bool has_payload =
      record.blob ? HasCompleteBlob(group, *record.blob) : tail.front().payload.has_value() || record.size == 0;
  const bool missing = record.kind == EntryKind::kPut && !has_payload;
  if (record.ChangesKey()) RetainPayload(group, record.key);
  Mutate(group, [entry, missing, location = image_.sequence + 1](MemoryGroup& state) {
    state.ApplyEntry(entry, missing, location);
  });
  if (record.kind == EntryKind::kRefusal && GetGroup(group).FindBlobUser(entry.request) == nullptr) {
    incomplete_blobs_.erase({group, entry.request});
  }
}

void MemoryStore::InstallObject(GroupId group, const ObjectRecord& record, bool replace_newer, const Bytes& payload) {
  KASKADE_CHECK(record.ChangesKey());
  if (const MemoryObject* current = GetGroup(group).FindObject(record.key)) {
    const LogPosition position = current->stored.record.position;
    if (position == record.position || (position.index > record.position.index && !replace_newer)) return;
  }
  const bool has_payload = record.blob ? HasCompleteBlob(group, *record.blob) : record.size == payload.size();
  KASKADE_CHECK(payload.empty() ||
                (record.HasInlinePayload() && has_payload && ComputeCrc32c(payload.view()) == record.crc32c));
  const MemoryObject object{{record, record.kind == EntryKind::kPut && !has_payload, image_.sequence + 1}, {payload}};
  RetainPayload(group, record.key);
  Mutate(group, [object](MemoryGroup& state) { state.SetObject(object); });
}

void MemoryStore::EraseRecord(GroupId group, std::string_view key) {
  RetainPayload(group, key);
  Mutate(group, [key = std::string(key)](MemoryGroup& state) { state.EraseObject(key); });
}

void MemoryStore::InstallSnapshot(GroupId group, const GroupSnapshot& snapshot) {
  Mutate(group, [snapshot](MemoryGroup& state) {
    state.snapshot = snapshot;
    state.tail.clear();
  });
}

void MemoryStore::TrimResults(GroupId group, LogIndex through_index, uint64_t result_horizon_unix_us) {
  Mutate(group, [=](MemoryGroup& state) {
    std::erase_if(state.snapshot.results,
                  [&](const RequestResult& result) { return result.position.index <= through_index; });
    state.snapshot.result_horizon_unix_us = result_horizon_unix_us;
  });
}

void MemoryStore::PurgeTombstones(GroupId group, LogIndex purge_horizon) {
  Mutate(group, [=](MemoryGroup& state) {
    state.snapshot.purge_horizon = std::max(state.snapshot.purge_horizon, purge_horizon);
  });
}

void MemoryStore::RepairPayload(GroupId group, std::string_view key, LogPosition position, const Bytes& payload) {
  const MemoryObject* current = GetGroup(group).FindObject(key);
  if (current == nullptr || !current->stored.missing || current->stored.record.position != position) return;
  const ObjectRecord& record = current->stored.record;
  if (record.blob && !HasCompleteBlob(group, *record.blob)) return;
  KASKADE_CHECK(record.blob || (payload.size() == record.size && ComputeCrc32c(payload.view()) == record.crc32c));
  const MemoryObject object{{record, false, image_.sequence + 1}, {payload}};
  Mutate(group, [object](MemoryGroup& state) { state.SetObject(object); });
}

void MemoryStore::RepairTailEntry(GroupId group, const LogEntry& entry) {
  KASKADE_CHECK(entry.payload && ComputeCrc32c(entry.payload->view()) == entry.record.crc32c);
  Mutate(group, [entry](MemoryGroup& state) {
    LogEntry& damaged = state.tail.at(entry.index() - state.snapshot.applied.index - 1);
    KASKADE_CHECK(damaged.record == entry.record && damaged.LacksPayload());
    damaged.payload = entry.payload;
  });
}

void MemoryStore::DeleteGroup(GroupId group) {
  for (const auto& [key, object] : GetGroup(group).objects) RetainPayload(group, key);
  image_.groups.erase(group);
  pending_changes_.push_back({++image_.sequence, false, [group](MemoryImage& image) { image.groups.erase(group); }});
  const auto is_in_group = [group](const auto& item) { return item.first.first == group; };
  std::erase_if(incomplete_blobs_, is_in_group);
  std::erase_if(replaced_blobs_, is_in_group);
}

StoreStatistics MemoryStore::GetStatistics() const {
  StoreStatistics statistics = statistics_;
  statistics.available_bytes = space_state_ == SpaceState::kNormal ? kCapacityBytes : 0;
  return statistics;
}

const MemoryGroup& MemoryStore::GetGroup(GroupId group) const {
  static const MemoryGroup kEmptyGroup;
  const MemoryGroup* found = image_.FindGroup(group);
  return found != nullptr ? *found : kEmptyGroup;
}

const MemoryPayload* MemoryStore::FindBlob(GroupId group, RequestId blob) const {
  const auto& blobs = GetGroup(group).blobs;
  const auto found = blobs.find(blob);
  return found == blobs.end() ? nullptr : &found->second;
}

bool MemoryStore::IsCached(GroupId /*group*/, std::string_view key) const {
  const uint64_t hash = HashKey(key);
  const uint64_t draw = (hash ^ cache_salt_) * 0x9E3779B97F4A7C15ULL;
  return MapToUnitInterval(draw) >= options_.cache_miss_probability || loaded_key_hashes_.contains(hash);
}

void MemoryStore::Prefetch(GroupId /*group*/, std::string_view key, std::function<void()> done) {
  RunCallback([this, hash = HashKey(key), done = std::move(done)] {
    loaded_key_hashes_.insert(hash);
    done();
  });
}

std::optional<StoredObject> MemoryStore::Lookup(GroupId group, std::string_view key) {
  const MemoryObject* object = GetGroup(group).FindObject(key);
  return object != nullptr ? std::optional(object->stored) : std::nullopt;
}

std::vector<ObjectRecord> MemoryStore::ScanInIndexOrder(GroupId group, LogIndex after_index, size_t limit,
                                                        bool only_missing) const {
  std::vector<ObjectRecord> records;
  for (const auto& [key, object] : GetGroup(group).objects) {
    if (object.stored.record.position.index > after_index && (object.stored.missing || !only_missing)) {
      records.push_back(object.stored.record);
    }
  }
  std::ranges::stable_sort(records, {}, [](const ObjectRecord& record) { return record.position.index; });
  records.resize(std::min(records.size(), limit));
  return records;
}

std::vector<ObjectRecord> MemoryStore::ScanByIndex(GroupId group, LogIndex after_index, size_t limit) {
  return ScanInIndexOrder(group, after_index, limit, false);
}

std::vector<ObjectRecord> MemoryStore::ScanMissing(GroupId group, LogIndex after_index, size_t limit) {
  return ScanInIndexOrder(group, after_index, limit, true);
}

std::vector<ObjectRecord> MemoryStore::ScanByKey(GroupId group, std::string_view prefix, std::string_view start_after,
                                                 size_t limit) {
  std::vector<ObjectRecord> records;
  const auto& objects = GetGroup(group).objects;
  auto next = prefix > start_after ? objects.lower_bound(prefix) : objects.upper_bound(start_after);
  for (; next != objects.end() && next->first.starts_with(prefix) && records.size() < limit; ++next) {
    if (next->second.stored.record.kind == EntryKind::kPut) records.push_back(next->second.stored.record);
  }
  return records;
}

uint64_t MemoryStore::GetMissingCount(GroupId group) const {
  return std::ranges::count_if(GetGroup(group).objects, [](const auto& item) { return item.second.stored.missing; });
}

void MemoryStore::DeliverRange(const MemoryPayload& payload, uint64_t offset, uint32_t length, ReadCallback done) {
  RunCallback([payload, offset, length, done = std::move(done)] {
    if (payload.is_corrupt) return done(MakeError(StatusCode::kCorrupted, "the payload fails its checksum"));
    done(SliceChunk(payload.data, offset, length));
  });
}

void MemoryStore::ReadPackedPayloads(GroupId group, std::vector<ObjectReference> objects,
                                     std::function<void(PackedPayloads)> done) {
  PackedPayloads packed;
  std::string bytes;
  for (const ObjectReference& reference : objects) {
    uint32_t& size = packed.sizes.emplace_back();
    const MemoryObject* object = GetGroup(group).FindObject(reference.key);
    if (object == nullptr || object->stored.missing) continue;
    if (object->stored.record.position != reference.position || !object->stored.record.HasInlinePayload()) continue;
    if (object->payload.is_corrupt) {
      DiscardPayload(group, object, std::nullopt);
      continue;
    }
    size = static_cast<uint32_t>(object->payload.data.size());
    bytes += object->payload.data.view();
  }
  packed.chunk = MakeChunk(Bytes::Copy(bytes));
  RunCallback([packed = std::move(packed), done = std::move(done)] { done(packed); });
}

void MemoryStore::ReadPayload(GroupId group, const StoredObject& object, uint64_t offset, uint32_t length,
                              ReadCallback done) {
  KASKADE_CHECK(object.record.kind == EntryKind::kPut && !object.missing);
  const MemoryObject* current = GetGroup(group).FindObject(object.record.key);
  if (current == nullptr || current->stored.location != object.location || current->stored.missing) {
    const auto replaced = replaced_payloads_.find(object.location);
    KASKADE_CHECK(replaced != replaced_payloads_.end());
    return DeliverRange(replaced->second, offset, length, std::move(done));
  }
  if (object.record.blob) return ReadBlob(group, *object.record.blob, offset, length, std::move(done));
  const MemoryPayload payload = current->payload;
  if (payload.is_corrupt) DiscardPayload(group, current, std::nullopt);
  DeliverRange(payload, offset, length, std::move(done));
}

void MemoryStore::ReadBlob(GroupId group, RequestId blob, uint64_t offset, uint32_t length, ReadCallback done) {
  if (const MemoryPayload* stored = FindBlob(group, blob)) {
    const MemoryPayload payload = *stored;
    if (payload.is_corrupt) DiscardPayload(group, GetGroup(group).FindBlobUser(blob), blob);
    DeliverRange(payload, offset, length, std::move(done));
  } else if (const auto replaced = replaced_blobs_.find({group, blob}); replaced != replaced_blobs_.end()) {
    DeliverRange(replaced->second, offset, length, std::move(done));
  } else {
    RunCallback([done = std::move(done)] { done(MakeError(StatusCode::kNotFound, "the blob is not stored")); });
  }
}

void MemoryStore::ReadBlobUnverified(GroupId group, RequestId blob, const ObjectRecord* /*record*/, uint64_t offset,
                                     uint32_t length, ReadCallback done) {
  const MemoryPayload* stored = FindBlob(group, blob);
  if (stored == nullptr || !stored->is_corrupt || length == 0 || offset >= stored->data.size()) {
    return ReadBlob(group, blob, offset, length, std::move(done));
  }
  std::string data(stored->data.view().substr(offset, length));
  const uint32_t crc32c = ComputeCrc32c(data);
  data.back() ^= 1;
  RunCallback([chunk = Chunk{Bytes::FromString(std::move(data)), crc32c}, done = std::move(done)] { done(chunk); });
}

void MemoryStore::StageChunk(GroupId group, RequestId blob, uint64_t offset, Chunk chunk,
                             std::function<void(Status)> done) {
  const uint64_t staged_size = GetStagedSize(group, blob);
  KASKADE_CHECK(offset <= staged_size);
  KASKADE_CHECK(ComputeCrc32c(chunk.data.view()) == chunk.crc32c);
  Status status;
  if (!HasCompleteBlob(group, blob) && offset + chunk.data.size() > staged_size) {
    if (space_state_ == SpaceState::kExhausted) {
      status = MakeError(StatusCode::kNoSpace, "the disk is full");
    } else {
      incomplete_blobs_[{group, blob}].append(chunk.data.view().substr(staged_size - offset));
    }
  }
  RunCallback([status, done = std::move(done)] { done(status); });
}

uint64_t MemoryStore::GetStagedSize(GroupId group, RequestId blob) const {
  if (const MemoryPayload* complete = FindBlob(group, blob)) return complete->data.size();
  const auto found = incomplete_blobs_.find({group, blob});
  return found == incomplete_blobs_.end() ? 0 : found->second.size();
}

Status MemoryStore::FinishBlob(const BlobKey& key, uint64_t size, uint32_t crc32c) {
  const MemoryPayload* complete = FindBlob(key.first, key.second);
  const Bytes data = complete != nullptr ? complete->data : Bytes::FromString(std::move(incomplete_blobs_[key]));
  incomplete_blobs_.erase(key);
  if (data.size() != size || ComputeCrc32c(data.view()) != crc32c) {
    return MakeError(StatusCode::kCorrupted, "the staged blob does not match size {} and crc32c {}", size, crc32c);
  }
  if (complete == nullptr) {
    ChangeInBackground([key, data](MemoryImage& image) { image.groups[key.first].blobs[key.second] = {data}; }, true);
  }
  return {};
}

void MemoryStore::CompleteBlob(GroupId group, RequestId blob, uint64_t size, uint32_t crc32c,
                               std::function<void(Status)> done) {
  RunCallback([=, this, done = std::move(done)] { done(FinishBlob({group, blob}, size, crc32c)); });
}

std::vector<RequestId> MemoryStore::ListUnusedBlobs(GroupId group) const {
  std::vector<RequestId> unused;
  for (const auto& [blob, payload] : GetGroup(group).blobs) {
    if (GetGroup(group).FindBlobUser(blob) == nullptr) unused.push_back(blob);
  }
  return unused;
}

}  // namespace kaskade
