#pragma once

// For tests: random operations on a disk store and on the reference model, and a description of a store's state.

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <random>
#include <string>
#include <tuple>
#include <vector>

#include "base/codec.h"
#include "kaskade/batch.h"
#include "map/record_metadata.h"
#include "map/retained_key.h"
#include "memory_store/memory_store.h"
#include "store/blob/pack_format.h"
#include "store/fork.h"
#include "support/base/colliding_keys.h"
#include "support/store/store_fixture.h"

namespace kaskade {

inline constexpr GroupId kWorkloadGroupCount = 3;
inline constexpr GroupTree kWorkloadTree{kWorkloadGroupCount};
inline constexpr int kMaxWorkloadDepth = 3;
inline constexpr GroupId kWorkloadGroupIdLimit = kWorkloadGroupCount * ((2 << kMaxWorkloadDepth) - 1);

inline GroupId GetWorkloadRoot(GroupId group) {
  while (!kWorkloadTree.IsRoot(group)) group = kWorkloadTree.GetParent(group);
  return group;
}

// Returns the number of missing puts, and checks the store's count, which for a child may be an upper bound.
inline uint64_t CountMissingPuts(Store& store, GroupId group) {
  const uint64_t count = store.ScanMissing(group, 0, SIZE_MAX).size();
  EXPECT_TRUE(kWorkloadTree.IsRoot(group) ? store.GetMissingCount(group) == count
                                          : store.GetMissingCount(group) >= count)
      << "group " << group << " has " << count << " missing puts, and counts " << store.GetMissingCount(group);
  EXPECT_LT(store.GetMissingCount(group), 1'000'000);
  return count;
}

inline Bytes MakeRecordPayload(const ObjectRecord& record) { return MakePayload(record.modified_unix_us, record.size); }

inline std::string DescribeRecord(const ObjectRecord& record) {
  return fmt::format("({}, {}) kind {} key {} size {} crc32c {} time {} metadata {} blob {}", record.position.term,
                     record.position.index, static_cast<int>(record.kind), record.key, record.size, record.crc32c,
                     record.modified_unix_us, record.metadata, record.blob.value_or(RequestId()).sequence);
}

// A store returns the records of one index in any order.
inline std::vector<ObjectRecord> ScanInFixedOrder(Store& store, GroupId group, LogIndex after_index, size_t limit) {
  std::vector<ObjectRecord> records = store.ScanByIndex(group, after_index, limit);
  EXPECT_TRUE(std::ranges::is_sorted(records, {}, [](const ObjectRecord& record) { return record.position.index; }));
  std::ranges::sort(records, {},
                    [](const ObjectRecord& record) { return std::tie(record.position.index, record.key); });
  return records;
}

inline std::string DescribeUnusedBlob(GroupId group, RequestId blob) {
  return fmt::format("{}: unused blob {}\n", group, blob.sequence);
}

// Describes a store that was just opened, apart from its payloads and the tombstones that it may purge.
inline std::string DescribeStore(Store& store, bool with_missing_flags = true) {
  std::string text;
  for (const auto& [group, snapshot, tail] : store.TakeRecoveredGroups()) {
    const auto add_line = [&, group = group](const std::string& line) { text += fmt::format("{}: {}\n", group, line); };
    if (snapshot != GroupSnapshot()) {
      add_line(fmt::format("applied ({}, {}) horizons {} {} lineage {}", snapshot.applied.term, snapshot.applied.index,
                           snapshot.purge_horizon, snapshot.result_horizon_unix_us, snapshot.lineage));
    }
    for (const RequestResult& result : snapshot.results) {
      add_line(fmt::format("result {} {} {} {}", result.position.index, result.request.sequence, result.issued_unix_us,
                           static_cast<int>(result.result)));
    }
    for (const LogEntry& entry : tail) {
      add_line(fmt::format("tail {} request {} {} {} payload {}", DescribeRecord(entry.record), entry.request.sequence,
                           entry.issued_unix_us, static_cast<int>(entry.result),
                           entry.payload ? std::to_string(HashKey(entry.payload->view())) : "none"));
      for (const ObjectRecord& record : entry.GetSideRecords()) add_line("tail " + DescribeRecord(record));
    }
    std::vector<RequestId> unused_blobs = store.ListUnusedBlobs(group);
    for (const ObjectRecord& record : ScanInFixedOrder(store, group, 0, SIZE_MAX)) {
      if (record.blob) std::erase(unused_blobs, *record.blob);  // Complete, and about to repair its record.
      if (record.kind == EntryKind::kDelete && record.position.index <= snapshot.purge_horizon) continue;
      const bool missing = store.Lookup(group, record.key).value().missing;
      add_line(fmt::format("record {} missing {}", DescribeRecord(record), with_missing_flags && missing));
    }
    if (!with_missing_flags) continue;
    if (const uint64_t count = CountMissingPuts(store, group); count != 0)
      add_line(fmt::format("missing count {}", count));
    for (const RequestId blob : unused_blobs) text += DescribeUnusedBlob(group, blob);
  }
  return text;
}

// The puts that a workload has written, by root group, key and index. A truncated tail or a deleted group reuses
// indexes.
using WrittenPuts = std::multimap<std::tuple<GroupId, std::string, LogIndex>, ObjectRecord>;

// A salvaged survivor whose record is lost has term 0, and lacks the time that seeds its payload.
inline bool IsWrittenPayload(const WrittenPuts& written_puts, GroupId group, const ObjectRecord& record,
                             const Bytes& payload) {
  if (record.position.term != 0) return payload == MakeRecordPayload(record);
  const auto [begin, end] = written_puts.equal_range({GetWorkloadRoot(group), record.key, record.position.index});
  return std::any_of(begin, end, [&](const auto& put) { return payload == MakeRecordPayload(put.second); });
}

// Reads every payload that is not missing, and returns how many reads reported damage. Wrong bytes fail the test.
inline size_t VerifyPayloads(StoreDriver& store, const WrittenPuts& written_puts = {}) {
  size_t damaged_count = 0;
  for (GroupId group = 0; group < kWorkloadGroupIdLimit; ++group) {
    for (const ObjectRecord& record : store->ScanByKey(group, "", "", SIZE_MAX)) {
      if (store->Lookup(group, record.key).value().missing) continue;
      const Result<Chunk> chunk = store.Read(group, record.key);
      if (chunk.ok()) {
        EXPECT_TRUE(IsWrittenPayload(written_puts, group, record, chunk->data) && chunk->crc32c == record.crc32c)
            << DescribeRecord(record);
        continue;
      }
      ++damaged_count;
      EXPECT_EQ(chunk.code(), StatusCode::kCorrupted) << chunk.status().message();
      EXPECT_TRUE(store->Lookup(group, record.key).value().missing);
    }
  }
  return damaged_count;
}

class RandomWorkload {
 public:
  RandomWorkload(StoreDriver& store, uint64_t seed) : store_(store), random_(seed) {}

  // From now on, about one mutation in `interval` forks, deletes or creates a group, and keys are in their group's
  // range.
  void EnableForks(uint64_t interval) {
    fork_interval_ = interval;
    store_->SetGroupTree(kWorkloadTree);
  }

  // From now on, several keys have each hash, and the records of one index mostly do.
  void EnableCollisions() { has_collisions_ = true; }

  // From now on, some blobs move to other keys (rule G).
  void EnableMoves() { has_moves_ = true; }

  // Makes at most one mutation of both stores.
  void Mutate() {
    CopyPurges();
    MutateGroup(DrawGroup());
    if (fork_interval_ != 0) CopyClaimCancellations();
  }

  void Fork(GroupId parent) {
    Call(&Store::ForkGroup, parent, kWorkloadTree);
    std::erase(groups_, parent);
    const std::array children = kWorkloadTree.GetChildren(parent);
    for (const GroupId child : children) {
      groups_.push_back(child);
      terms_[child] = std::max(terms_[child], terms_[parent]) + 1;
      installed_indexes_[child] = installed_indexes_[parent];
      foreign_blobs_[child].clear();
    }
    // One child may use each blob, and the other one can only release it.
    for (const RequestId blob : std::exchange(staged_blobs_[parent], {})) {
      const uint64_t side = Draw(2);
      staged_blobs_[children[side]].push_back(blob);
      foreign_blobs_[children[1 - side]].push_back(blob);
    }
    for (const GroupId child : children) {
      for (const LogEntry& entry : GetModelGroup(child).tail) {
        if (entry.record.blob) foreign_blobs_[children[0] + children[1] - child].push_back(*entry.record.blob);
      }
    }
    ++fork_count_;
  }

  // Call it after a start. That takes a provisional blob for unused if only the record of a deleted relative names it.
  void ReleaseBlobsOfDeletedRecords() {
    for (const GroupId group : groups_) {
      for (const RequestId blob : store_->ListUnusedBlobs(group)) {
        if (deleted_record_blobs_.contains(blob)) store_->ReleaseUnusedBlob(group, blob);
      }
    }
  }

  void DeleteGroup(GroupId group) {
    for (const auto& [key, object] : GetModelGroup(group).objects) {
      const std::optional<RequestId>& blob = object.stored.record.blob;
      if (fork_interval_ != 0 && blob && !object.stored.missing) deleted_record_blobs_.insert(*blob);
    }
    installed_indexes_[group].clear();
    ++terms_[group];
    if (fork_interval_ != 0) staged_blobs_[group].clear();  // A new group cannot cancel the claims on them.
    Call(&Store::DeleteGroup, group);
  }

  // Compares the stores' answers to random queries.
  void CompareQueries() {
    CopyPurges();
    const GroupId group = DrawGroup();
    const LogIndex index = Draw(2) * Draw(GetModelGroup(group).snapshot.applied.index + 1);
    const size_t limit = Draw(2) == 0 ? Draw(8) : SIZE_MAX;
    const std::string key = DrawAnyKey(group);
    const std::string prefix = DrawKey(group).substr(0, Draw(3));
    const std::string start_after = key.substr(0, Draw(5));
    ASSERT_EQ(ScanInFixedOrder(*store_, group, index, limit), ScanInFixedOrder(model_, group, index, limit));
    ASSERT_EQ(store_->ScanMissing(group, index, limit), model_.ScanMissing(group, index, limit));
    ASSERT_EQ(store_->ScanByKey(group, prefix, start_after, limit),
              model_.ScanByKey(group, prefix, start_after, limit));
    ASSERT_EQ(CountMissingPuts(*store_, group), model_.GetMissingCount(group));
    ASSERT_EQ(store_->ListUnusedBlobs(group), model_.ListUnusedBlobs(group));
    const RequestId blob{1, next_number_ - std::min(next_number_, Draw(200))};
    // The disk store also finds the blobs that a relative's records use, or used until its deletion.
    if (fork_interval_ == 0 || model_.HasCompleteBlob(group, blob) || blob_groups_[blob.sequence] == group) {
      ASSERT_EQ(store_->HasCompleteBlob(group, blob), model_.HasCompleteBlob(group, blob));
      ASSERT_EQ(store_->GetStagedSize(group, blob), model_.GetStagedSize(group, blob));
    }
    CompareLookup(group, key);
    ComparePackedPayloads(group, index);
  }

  std::string DescribeModel(bool with_missing_flags = true) const {
    MemoryStore reopened(model_.GetImage());
    return DescribeStore(reopened, with_missing_flags);
  }

  uint64_t Draw(uint64_t limit) { return random_() % limit; }
  uint64_t fork_count() const { return fork_count_; }
  const std::vector<GroupId>& groups() const { return groups_; }
  const MemoryImage& GetModelImage() const { return model_.GetImage(); }
  uint64_t purge_count() const { return purge_count_; }
  // What DescribeStore says about each packed blob that was stored since the last call, while that is unused.
  std::vector<std::string> TakePackedBlobLines() { return std::exchange(packed_blob_lines_, {}); }
  const WrittenPuts& written_puts() const { return written_puts_; }

 private:
  static constexpr uint32_t kVariantCount = 4;

  GroupId DrawGroup() { return groups_[Draw(groups_.size())]; }

  void MutateGroup(GroupId group) {
    if (deleted_root_) return ContinueRootDeletion();
    if (fork_interval_ != 0 && Draw(fork_interval_) == 0) return ChangeGroups(group);
    const MemoryGroup& state = GetModelGroup(group);
    if (has_moves_ && Draw(10) == 0) return MoveBlob(group, state);
    const uint64_t choice = Draw(1000);
    if (choice < 400) return Append(group, state);
    if (choice < 410) return RepairTail(group, state);
    if (choice < 800) return Apply(group, state);
    if (choice < 860) return Install(group);
    if (choice < 920) return Repair(group);
    if (choice < 945) return StageBlob(group);
    if (choice < 960) return Call(&Store::EraseRecord, group, DrawAnyKey(group));
    const LogIndex index = state.snapshot.applied.index - std::min(state.snapshot.applied.index, Draw(10));
    if (choice < 985) return Call(&Store::TrimResults, group, index, random_());
    if (choice < 995) return Call(&Store::PurgeTombstones, group, index);
    if (choice < 999) return InstallSnapshot(group, state);
    DeleteGroup(group);
  }

  // A group that is created may be a deleted child, or an ancestor of deleted ones.
  void ChangeGroups(GroupId group) {
    for (int attempt = 0; attempt < 2; ++attempt) {
      const auto added = static_cast<GroupId>(Draw(Draw(2) == 0 ? 3 * kWorkloadGroupCount : kWorkloadGroupIdLimit));
      if (std::ranges::any_of(groups_, [&](GroupId other) { return kWorkloadTree.AreRelated(other, added); })) continue;
      installed_indexes_[added].clear();
      terms_[added] = *std::ranges::max_element(terms_) + 1;
      return groups_.push_back(added);
    }
    if (Draw(10) >= groups_.size() - 2 && kWorkloadTree.GetDepth(group) < kMaxWorkloadDepth) return Fork(group);
    // Now and then all descendants of a root go, so that it can return and be forked again.
    if (Draw(4) == 0 && !deleted_root_) deleted_root_ = GetWorkloadRoot(group);
    if (groups_.size() <= 2) return;
    DeleteGroup(group);
    std::erase(groups_, group);
  }

  void ContinueRootDeletion() {
    const auto group = std::ranges::find(groups_, deleted_root_, GetWorkloadRoot);
    if (group == groups_.end()) {
      terms_[*deleted_root_] = *std::ranges::max_element(terms_) + 1;
      installed_indexes_[*deleted_root_].clear();
      return groups_.push_back(*std::exchange(deleted_root_, std::nullopt));
    }
    DeleteGroup(*group);
    groups_.erase(group);
    if (groups_.empty()) ContinueRootDeletion();
  }

  // In the disk store, a record that takes a blob cancels the other claims.
  void CopyClaimCancellations() {
    for (const GroupId group : groups_) {
      for (const RequestId blob : model_.ListUnusedBlobs(group)) {
        const auto uses_blob = [&](GroupId other) {
          const MemoryObject* user = GetModelGroup(other).FindBlobUser(blob);
          return user != nullptr && !user->stored.missing;
        };
        if (std::ranges::any_of(groups_, uses_blob)) model_.ReleaseUnusedBlob(group, blob);
      }
    }
  }

  template <typename Method, typename... Arguments>
  void Call(Method method, const Arguments&... arguments) {
    (model_.*method)(arguments...);
    ((*store_).*method)(arguments...);
    model_.CompleteSync(model_.RequestSync());
  }

  const MemoryGroup& GetModelGroup(GroupId group) const {
    static const MemoryGroup kEmptyGroup;
    const MemoryGroup* state = model_.GetImage().FindGroup(group);
    return state != nullptr ? *state : kEmptyGroup;
  }

  // The disk store chooses when it purges tombstones, so the model follows it where that is allowed.
  void CopyPurges() {
    for (const GroupId group : groups_) {
      std::vector<std::string> purgeable_keys;
      const MemoryGroup& state = GetModelGroup(group);
      for (const auto& [key, object] : state.objects) {
        const ObjectRecord& record = object.stored.record;
        if (record.kind != EntryKind::kDelete || record.position.index > state.snapshot.purge_horizon) continue;
        if (!store_->Lookup(group, key)) purgeable_keys.push_back(key);
      }
      for (const std::string& key : purgeable_keys) model_.EraseRecord(group, key);
      purge_count_ += purgeable_keys.size();
    }
  }

  // A child's keys include those that it has inherited.
  std::string DrawKey(GroupId group) {
    const uint64_t number_count = fork_interval_ == 0 ? 15 : 12 * kWorkloadTree.GetWidth(kWorkloadTree.GetDepth(group));
    for (;;) {
      std::string key = fmt::format("{}{}", "ab\xFF"[Draw(3)], Draw(number_count));
      if (has_collisions_) key = MakeCollidingKey(key, Draw(kVariantCount));
      if (fork_interval_ == 0 || IsKeyInRange(key, kWorkloadTree.GetRange(group))) return key;
    }
  }

  // For a record without a payload that has the index of a record of `key`.
  std::string DrawSideKey(GroupId group, std::string_view key) {
    if (!has_collisions_ || IsSharedKey(key) || Draw(4) == 0) return DrawAnyKey(group);
    return MakeCollidingKey(key.substr(0, kCollidingNameSize), Draw(kVariantCount));
  }

  // For a record without a payload.
  std::string DrawAnyKey(GroupId group) {
    if (fork_interval_ == 0 || Draw(4) != 0) return DrawKey(group);
    return Draw(2) == 0 ? MakeGroupLocalKey(std::to_string(Draw(3)), 0) : MakeReleasedBlobKey({1, Draw(3)});
  }

  ObjectRecord DrawRecord(GroupId group, LogIndex index) {
    ObjectRecord record{{1 + Draw(3), index}, EntryKind::kDelete, DrawAnyKey(group)};
    if (Draw(5) == 0 || IsSharedKey(record.key)) return record;
    record.kind = EntryKind::kPut;
    record.metadata = std::string(Draw(2) * Draw(20), 'm');
    record.modified_unix_us = ++next_number_;
    record.size = Draw(10) == 0 ? 0 : Draw(3000);
    if (Draw(8) == 0) {
      record.modified_unix_us = TakeBlob(group).sequence;
      record.blob = RequestId{1, record.modified_unix_us};
      blob_groups_[record.modified_unix_us] = group;
      record.size = GetBlobSize(*record.blob);
    }
    record.crc32c = ComputeCrc32c(MakeRecordPayload(record).view());
    written_puts_.emplace(std::tuple(GetWorkloadRoot(group), record.key, index), record);
    return record;
  }

  static uint64_t GetBlobSize(RequestId blob) {
    if (blob.sequence % 14 == 1) return 127'000 + blob.sequence % 9000;  // It goes to a pack.
    return blob.sequence % 10 == 0 ? 70'000 : blob.sequence % 500;
  }

  // Returns a blob that no entry or record has named yet, which may be complete.
  RequestId TakeBlob(GroupId group) {
    std::vector<RequestId>& blobs = staged_blobs_[group];
    if (blobs.empty() || Draw(4) == 0) return {1, ++next_number_};
    const RequestId blob = blobs.back();
    blobs.pop_back();
    return blob;
  }

  void StoreBlob(GroupId group, RequestId blob) {
    const Chunk chunk = MakeChunk(MakePayload(blob.sequence, GetBlobSize(blob)));
    model_.StageChunk(group, blob, 0, chunk, [](const Status&) {});
    model_.CompleteBlob(group, blob, chunk.data.size(), chunk.crc32c, [](const Status&) {});
    if (chunk.data.size() >= kMinPackedBlobSize) packed_blob_lines_.push_back(DescribeUnusedBlob(group, blob));
    const Status status = store_.StoreBlob(group, blob, chunk.data);
    ASSERT_TRUE(status.ok()) << status.message();
  }

  void StageBlob(GroupId group) { StoreBlob(group, staged_blobs_[group].emplace_back(RequestId{1, ++next_number_})); }

  void RepairTail(GroupId group, const MemoryGroup& state) {
    const auto damaged = std::ranges::find_if(state.tail, &LogEntry::LacksPayload);
    if (damaged == state.tail.end()) return Apply(group, state);
    LogEntry entry = *damaged;
    entry.payload = MakeRecordPayload(entry.record);
    Call(&Store::RepairTailEntry, group, entry);
  }

  void Append(GroupId group, const MemoryGroup& state) {
    const uint64_t kept_count = Draw(20) == 0 ? Draw(state.tail.size() + 1) : state.tail.size();
    const LogIndex index = state.snapshot.applied.index + kept_count + 1;
    LogEntry entry{DrawRecord(group, index), {1, ++next_number_}, random_()};
    // As in the protocol, two entries of one term are from one log.
    if (kept_count < state.tail.size() || Draw(8) == 0) ++terms_[group];
    entry.record.position.term = terms_[group];
    // Only the records of one entry share an index.
    if (installed_indexes_[group].contains(index) || Draw(20) == 0) {
      entry = {.record = {.position = entry.record.position}};
    } else if (std::vector<RequestId>& blobs = foreign_blobs_[group]; !blobs.empty() && Draw(4) == 0) {
      entry = {{entry.record.position, EntryKind::kRefusal}, blobs.back(), 5, StatusCode::kConditionFailed};
      blobs.pop_back();
    } else if (Draw(20) == 0) {
      entry = {{entry.record.position, EntryKind::kRefusal, DrawKey(group)},
               TakeBlob(group),
               5,
               StatusCode::kConditionFailed};
    } else if (entry.record.HasInlinePayload() && Draw(20) != 0) {
      entry.payload = MakeRecordPayload(entry.record);
    }
    if (entry.record.ChangesKey() && Draw(5) == 0) AddSideRecords(group, entry);
    Call(&Store::AppendEntry, group, entry);
  }

  // Appends a move, installs only its target as a catch-up does, or erases the target of an earlier one.
  void MoveBlob(GroupId group, const MemoryGroup& state) {
    std::vector<ObjectRecord> records = model_.ScanByKey(group, "", "", SIZE_MAX);
    std::erase_if(records, [&](const ObjectRecord& record) {
      return !record.blob || state.FindObject(record.key)->stored.missing;
    });
    if (records.empty()) return;
    const ObjectRecord& source = records[Draw(records.size())];
    if (!FindBlobSource(source).empty()) return Call(&Store::EraseRecord, group, source.key);
    const LogIndex index = state.snapshot.applied.index + state.tail.size() + 1;
    if (installed_indexes_[group].contains(index) || !moved_blobs_.insert(source.blob.value()).second) return;
    LogEntry entry{source, {1, ++next_number_}, random_()};
    entry.record.position = {terms_[group], index};
    entry.record.key = MakeRoutedKey(std::to_string(next_number_), GetKeyHash(source.key));
    entry.record.metadata = Encode(std::string(kMoveSourceMetadataName)) + Encode(source.key);
    if (Draw(2) == 0) {
      installed_indexes_[group].insert(index);
      return Call(&Store::InstallRecord, group, entry.record, false);
    }
    entry.side_records.emplace().push_back({entry.record.position, EntryKind::kDelete, source.key});
    Call(&Store::AppendEntry, group, entry);
  }

  void AddSideRecords(GroupId group, LogEntry& entry) {
    for (uint64_t count = 1 + Draw(3); count != 0; --count) {
      ObjectRecord record{entry.record.position, Draw(3) == 0 ? EntryKind::kDelete : EntryKind::kPut,
                          DrawSideKey(group, entry.record.key)};
      if (entry.FindChange(record.key) != nullptr) continue;
      if (record.kind == EntryKind::kPut) record.modified_unix_us = ++next_number_;
      if (!entry.side_records) entry.side_records.emplace();
      entry.side_records->push_back(std::move(record));
    }
  }

  void Apply(GroupId group, const MemoryGroup& state) {
    if (state.tail.empty()) return;
    const LogEntry entry = state.tail.front();
    Call(&Store::ApplyTailEntry, group, entry, entry.record.kind == EntryKind::kRefusal && entry.index() % 4 == 0);
  }

  void Install(GroupId group) {
    const MemoryGroup& state = GetModelGroup(group);
    const LogIndex index = 1 + Draw(state.snapshot.applied.index + 1) + Draw(30);
    for (const LogEntry& entry : state.tail) {
      if (entry.index() == index) return;
    }
    const std::vector<ObjectRecord> next = model_.ScanByIndex(group, index - 1, 1);
    if (!next.empty() && next[0].position.index == index) {
      // A catch-up installs the records of an entry one by one, so a checkpoint may hold only some.
      const ObjectRecord record = has_collisions_ && Draw(4) != 0
                                      ? ObjectRecord{next[0].position, EntryKind::kPut, DrawSideKey(group, next[0].key)}
                                      : next[0];
      return Call(&Store::InstallRecord, group, record, true);
    }
    installed_indexes_[group].insert(index);
    const ObjectRecord record = DrawRecord(group, index);
    const Bytes payload = record.HasInlinePayload() && Draw(2) == 0 ? MakeRecordPayload(record) : Bytes();
    Call(&Store::InstallObject, group, record, Draw(4) == 0, payload);
  }

  void Repair(GroupId group) {
    const std::vector<ObjectRecord> missing = model_.ScanMissing(group, 0, SIZE_MAX);
    if (missing.empty()) return;
    const ObjectRecord& record = missing[Draw(missing.size())];
    if (record.blob && !model_.HasCompleteBlob(group, *record.blob) && Draw(4) != 0) StoreBlob(group, *record.blob);
    // A blob that a missing record waits for is repaired at once, as the protocol does.
    const LogPosition position = !record.blob && Draw(10) == 0 ? LogPosition{9, 9} : record.position;
    Call(&Store::RepairPayload, group, record.key, position, record.blob ? Bytes() : MakeRecordPayload(record));
  }

  void InstallSnapshot(GroupId group, const MemoryGroup& state) {
    const LogIndex index = state.snapshot.applied.index + 1 + Draw(20);
    const LogPosition position{++terms_[group], index};
    const GroupSnapshot snapshot{position, Draw(index), Draw(3), random_(), {{position, {2, index}, 7}}};
    Call(&Store::InstallSnapshot, group, snapshot);
  }

  void CompareLookup(GroupId group, const std::string& key) {
    if (Draw(2) == 0) {
      store_.Await<bool>([&](const auto& done) {
        ((*store_).*(key.back() % 4 == 0 ? &Store::Prefetch : &Store::PrefetchForRead))(group, key,
                                                                                        [=] { done(true); });
      });
      CopyPurges();
    }
    const std::optional<StoredObject> expected = model_.Lookup(group, key);
    const std::optional<StoredObject> actual = store_->Lookup(group, key);
    ASSERT_EQ(actual.has_value(), expected.has_value()) << key;
    if (!actual || !expected) return;
    ASSERT_EQ(DescribeRecord(actual->record), DescribeRecord(expected->record));
    ASSERT_EQ(actual->missing, expected->missing);
    if (actual->missing || actual->record.kind != EntryKind::kPut) return;
    const uint64_t offset = Draw(2) * Draw(actual->record.size + 1);
    const auto length = static_cast<uint32_t>(Draw(2 * actual->record.size + 1));
    const Result<Chunk> chunk = store_.Read(group, key, offset, length);
    ASSERT_TRUE(chunk.ok()) << chunk.status().message();
    ASSERT_TRUE(chunk->data.view() == MakeRecordPayload(actual->record).view().substr(offset, length));
    ASSERT_EQ(chunk->crc32c, ComputeCrc32c(chunk->data.view()));
  }

  void ComparePackedPayloads(GroupId group, LogIndex after_index) {
    std::vector<ObjectReference> objects = {{DrawKey(group), {9, 9}}};
    for (const ObjectRecord& record : model_.ScanByIndex(group, after_index, 8)) {
      objects.push_back({record.key, record.position});
    }
    PackedPayloads expected;
    model_.ReadPackedPayloads(group, objects, [&](PackedPayloads packed) { expected = std::move(packed); });
    const auto actual =
        store_.Await<PackedPayloads>([&](const auto& done) { store_->ReadPackedPayloads(group, objects, done); });
    ASSERT_EQ(actual.sizes, expected.sizes);
    ASSERT_TRUE(actual.chunk.data == expected.chunk.data && actual.chunk.crc32c == expected.chunk.crc32c);
  }

  StoreDriver& store_;
  MemoryStore model_;
  std::mt19937_64 random_;
  uint64_t next_number_ = 0;
  uint64_t purge_count_ = 0;
  WrittenPuts written_puts_;
  std::vector<std::string> packed_blob_lines_;
  std::map<GroupId, std::vector<RequestId>> staged_blobs_;
  std::map<GroupId, std::vector<RequestId>> foreign_blobs_;  // Those that only a relative will use.
  std::map<uint64_t, std::optional<GroupId>> blob_groups_;   // By sequence: the group whose record has named it.
  std::vector<GroupId> groups_ = {0, 1, 2};                  // Those that it mutates.
  std::set<RequestId> deleted_record_blobs_;
  std::set<RequestId> moved_blobs_;
  bool has_moves_ = false;
  std::optional<GroupId> deleted_root_;
  uint64_t fork_interval_ = 0;
  uint64_t fork_count_ = 0;
  bool has_collisions_ = false;
  std::vector<Epoch> terms_ = std::vector<Epoch>(kWorkloadGroupIdLimit, 1);
  std::map<GroupId, std::set<LogIndex>> installed_indexes_;
};

}  // namespace kaskade
