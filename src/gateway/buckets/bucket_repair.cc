#include "gateway/buckets/bucket_repair.h"

namespace kaskade::gateway {
namespace {

// What the listings show of one name.
struct ListedBucket {
  bool IsIntact() const {
    const auto is_current = [&](const ObjectInfo& info) {
      const std::optional<Bucket> copy = BucketRecords::DecodeBucket(name, info);
      return copy && copy->id == primary->id && copy->versioning == primary->versioning;
    };
    return primary && !primary->IsFlagged() && primary->state == BucketState::kAdopted &&
           copies.size() == kBucketCopyCount && std::ranges::all_of(copies, is_current);
  }

  std::string name;
  std::optional<Bucket> primary;
  std::vector<ObjectInfo> copies;
};

// A group that was rolled back can bring back a copy of a deleted bucket.
Task<> DeleteIfObsolete(Storage& storage, BucketRecords& records, const ObjectInfo& info) {
  const std::optional<Bucket> bucket = BucketRecords::DecodeBucket(ExtractBucketName(info.key), info);
  bool is_obsolete = !bucket;  // The placeholder of a copy.
  if (bucket) is_obsolete = co_await records.IsDeleted(*bucket);
  if (is_obsolete) co_await storage.Delete(info.key, RequireVersion(info.version));
}

// A gateway of release 0.3.0 writes copies from a primary record that has lost its versioning.
Task<> RepairVersioning(Storage& storage, BucketRecords& records, const ListedBucket& listed, Bucket& bucket) {
  std::set<Versioning> states = {bucket.versioning};
  for (const ObjectInfo& info : listed.copies) {
    const std::optional<Bucket> copy = BucketRecords::DecodeBucket(listed.name, info);
    if (copy && copy->id == bucket.id) states.insert(copy->versioning);
  }
  if (states.size() == 1 || !states.contains(Versioning::kEnabled)) co_return;
  if (std::exchange(bucket.versioning, Versioning::kEnabled) != Versioning::kEnabled) {
    bucket.version = co_await records.WritePrimary(bucket);
    if (!bucket.version) ThrowTooManyConflicts();
  }
  co_await records.WriteVersioningMarkers(bucket);
  co_await records.RevokeCopies(bucket.name);
  BucketFences fences(storage);
  co_await fences.Raise(bucket.name);
}

Task<> RepairBucket(Storage& storage, BucketCatalog& buckets, const ListedBucket& listed) {
  BucketRecords& records = buckets.GetRecords();
  co_await records.FinishDeletion(listed.name);
  for (const ObjectInfo& info : listed.copies) co_await DeleteIfObsolete(storage, records, info);
  std::optional<Bucket> bucket = co_await records.ReadPrimary(listed.name);
  if (!bucket) co_return;
  const bool deleted = co_await records.IsDeleted(*bucket);
  if (deleted) {
    co_await storage.Delete(GetBucketKey(listed.name), RequireVersion(bucket->version));
    co_return;
  }
  for (const ObjectInfo& info : listed.copies) {
    const std::optional<Bucket> copy = BucketRecords::DecodeBucket(listed.name, info);
    if (copy && copy->id != bucket->id) co_await storage.Delete(info.key, RequireVersion(info.version));
  }
  co_await RepairVersioning(storage, records, listed, *bucket);
  co_await records.FinishCreation(*bucket);
  // The gateway of a change may have died. If not, an enabling ends within the wait, and a deletion starts again.
  if (bucket->versioning == Versioning::kEnabling) {
    co_await buckets.WaitForVersioning(*bucket);
  } else if (std::exchange(bucket->record.deleting, false)) {
    co_await records.WritePrimary(*bucket);
  }
  co_await records.Publish(*bucket);
}

Task<> RepairIndex(Storage& storage, BucketRecords& records, BucketIndex::Contents listed) {
  const BucketIndex::Contents contents = co_await records.GetIndex().Read(BucketIndex::kReplicaCount);
  std::vector<BucketIdentity> unlisted;
  std::ranges::set_difference(contents.buckets, listed.buckets, std::back_inserter(unlisted));
  BucketIndex::Change change{std::move(listed)};
  const auto check_entry = [&](size_t index) -> Task<> {
    const bool deleted = co_await records.IsDeleted(unlisted[index]);
    (deleted ? change.removed : change.added.buckets).insert(unlisted[index]);
    if (!deleted) co_await records.ReadPrimary(unlisted[index].name);  // Restores a bucket that has lost every record.
  };
  co_await RunConcurrently(storage.GetExecutor(), unlisted.size(), check_entry);
  co_await records.GetIndex().Update(change);
}

}  // namespace

Task<> RepairBuckets(Storage& storage, BucketCatalog& buckets) {
  const std::vector<ObjectInfo> primaries = co_await storage.ListAll(std::string(kBucketPrefix));
  const std::vector<ObjectInfo> copies = co_await storage.ListAll(std::string(kBucketCopyPrefix));
  std::map<std::string, ListedBucket> by_name;
  BucketIndex::Contents contents{.complete = true};
  for (const ObjectInfo& info : primaries) {
    const std::string name = ExtractBucketName(info.key);
    const ListedBucket& listed = by_name[name] = {name, BucketRecords::DecodeBucket(name, info)};
    if (listed.primary) contents.buckets.insert(*listed.primary);
  }
  for (const ObjectInfo& info : copies) {
    const std::string name = ExtractBucketName(info.key);
    ListedBucket& listed = by_name.try_emplace(name, ListedBucket{name}).first->second;
    listed.copies.push_back(info);
    // A complete index answers ListBuckets alone, so it must not wait for the repair of a lost primary record.
    const std::optional<Bucket> copy = listed.primary ? std::nullopt : BucketRecords::DecodeBucket(name, info);
    if (copy) contents.buckets.insert(*copy);
  }
  std::vector<ListedBucket> damaged;
  for (auto& item : by_name) {
    if (!item.second.IsIntact()) damaged.push_back(std::move(item.second));
  }
  co_await RepairIndex(storage, buckets.GetRecords(), std::move(contents));
  const auto repair_bucket = [&](size_t index) { return RepairBucket(storage, buckets, damaged[index]); };
  co_await RunConcurrently(storage.GetExecutor(), damaged.size(), repair_bucket);
}

}  // namespace kaskade::gateway
