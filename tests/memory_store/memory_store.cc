// MemoryStore's simulated disk: syncs, crashes, late callbacks, cache misses, background work and damage.

#include "memory_store/memory_store.h"

#include <algorithm>

#include "base/check.h"
#include "base/checksum.h"
#include "base/store_id.h"

namespace kaskade {
namespace {

double MapToUnitInterval(uint64_t bits) { return static_cast<double>(bits >> 11) * 0x1p-53; }

}  // namespace

MemoryStore::MemoryStore(MemoryImage image, const MemoryStoreOptions& options)
    : options_(options), random_(options.seed), image_(std::move(image)), requested_sequence_(image_.sequence) {
  if (image_.identity.store_id == 0) image_.identity.store_id = random_() | 1;
  may_reuse_boot_count_ = image_.opened_state == std::pair(image_.identity.boot_count, image_.sequence);
  image_.opened_state = {++image_.identity.boot_count, image_.sequence};
  durable_image_ = image_;
  for (const auto& [id, group] : image_.groups) {
    recovered_groups_.push_back({id, group.snapshot, {group.tail.begin(), group.tail.end()}});
  }
}

void MemoryStore::RenewStoreId() {
  image_.identity.store_id = durable_image_.identity.store_id = MakeRenewedStoreId(image_.identity.store_id, random_());
}

bool MemoryStore::ReuseBootCount() {
  if (!std::exchange(may_reuse_boot_count_, false)) return false;
  for (MemoryImage* image : {&image_, &durable_image_}) image->opened_state.first = --image->identity.boot_count;
  return true;
}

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
  garbage_bytes_ = 0;
  for (const auto& [id, group] : image_.groups) {
    std::vector<std::string> purged_keys;
    for (const auto& [key, object] : group.objects) {
      const ObjectRecord& record = object.stored.record;
      const MemoryPayload* payload = record.blob ? FindBlob(id, *record.blob) : &object.payload;
      if (payload != nullptr && payload->is_corrupt) DiscardPayload(id, &object, record.blob);
      if (group.snapshot.lineage == kDamagedLineage) continue;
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
      [stored = object->stored](MemoryImage& image) {
        // An image that lacks a fork has the object in another group.
        for (auto& [id, state] : image.groups) {
          MemoryObject* damaged = state.FindObject(stored.record.key);
          if (damaged == nullptr || damaged->stored.missing || damaged->stored.location != stored.location) continue;
          (stored.record.blob ? state.blobs.at(*stored.record.blob) : damaged->payload).is_corrupt = true;
        }
      },
      true);
  return true;
}

StoreStatistics MemoryStore::GetStatistics() const {
  StoreStatistics statistics = statistics_;
  statistics.available_bytes = space_state_ == SpaceState::kNormal ? available_bytes_ : 0;
  statistics.reserve_bytes = reserve_bytes_;
  return statistics;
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

}  // namespace kaskade
