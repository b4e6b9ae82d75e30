#include "simulation/recording_store.h"

#include "support/store/store_driver.h"

namespace kaskade::simulation {

RecordingStore::RecordingStore(MemoryImage image, const MemoryStoreOptions& options, StoreRecording* recording)
    : MemoryStore(std::move(image), options), recording_(recording) {
  if (recording_ != nullptr) recording_->initial_image = GetImage();
}

template <typename Method, typename... Arguments>
void RecordingStore::RecordCall(Method method, const Arguments&... arguments) {
  if (recording_ == nullptr) return;
  recording_->steps.push_back({[=](StoreDriver& store) { ((*store).*method)(arguments...); }, GetImage()});
}

void RecordingStore::SetGroupTree(GroupTree tree) {
  MemoryStore::SetGroupTree(tree);
  RecordCall(&Store::SetGroupTree, tree);
}

void RecordingStore::AppendEntry(GroupId group, const LogEntry& entry) {
  MemoryStore::AppendEntry(group, entry);
  RecordCall(&Store::AppendEntry, group, entry);
}

void RecordingStore::ApplyTailEntry(GroupId group, const LogEntry& entry, bool keeps_blob) {
  MemoryStore::ApplyTailEntry(group, entry, keeps_blob);
  RecordCall(&Store::ApplyTailEntry, group, entry, keeps_blob);
}

void RecordingStore::InstallObject(GroupId group, const ObjectRecord& record, bool replace_newer,
                                   const Bytes& payload) {
  MemoryStore::InstallObject(group, record, replace_newer, payload);
  RecordCall(&Store::InstallObject, group, record, replace_newer, payload);
}

void RecordingStore::EraseRecord(GroupId group, std::string_view key) {
  const std::string owned_key(key);
  MemoryStore::EraseRecord(group, owned_key);
  RecordCall(&Store::EraseRecord, group, owned_key);
}

void RecordingStore::ReleaseUnusedBlob(GroupId group, RequestId blob) {
  MemoryStore::ReleaseUnusedBlob(group, blob);
  RecordCall(&Store::ReleaseUnusedBlob, group, blob);
}

void RecordingStore::InstallSnapshot(GroupId group, const GroupSnapshot& snapshot) {
  MemoryStore::InstallSnapshot(group, snapshot);
  RecordCall(&Store::InstallSnapshot, group, snapshot);
}

void RecordingStore::TrimResults(GroupId group, LogIndex through_index, uint64_t result_horizon_unix_us) {
  MemoryStore::TrimResults(group, through_index, result_horizon_unix_us);
  RecordCall(&Store::TrimResults, group, through_index, result_horizon_unix_us);
}

void RecordingStore::PurgeTombstones(GroupId group, LogIndex purge_horizon) {
  MemoryStore::PurgeTombstones(group, purge_horizon);
  RecordCall(&Store::PurgeTombstones, group, purge_horizon);
}

void RecordingStore::RepairPayload(GroupId group, std::string_view key, LogPosition position, const Bytes& payload) {
  const std::string owned_key(key);
  MemoryStore::RepairPayload(group, owned_key, position, payload);
  RecordCall(&Store::RepairPayload, group, owned_key, position, payload);
}

void RecordingStore::EvictPayload(GroupId group, std::string_view key) {
  const std::string owned_key(key);
  const Sequence sequence = GetImage().sequence;
  MemoryStore::EvictPayload(group, owned_key);
  if (GetImage().sequence != sequence) RecordCall(&Store::EvictPayload, group, owned_key);
}

void RecordingStore::RepairTailEntry(GroupId group, const LogEntry& entry) {
  MemoryStore::RepairTailEntry(group, entry);
  RecordCall(&Store::RepairTailEntry, group, entry);
}

void RecordingStore::DeleteGroup(GroupId group) {
  MemoryStore::DeleteGroup(group);
  RecordCall(&Store::DeleteGroup, group);
}

void RecordingStore::ForkGroup(GroupId parent, GroupTree tree) {
  MemoryStore::ForkGroup(parent, tree);
  RecordCall(&Store::ForkGroup, parent, tree);
}

void RecordingStore::CompleteBlob(GroupId group, RequestId blob, uint64_t size, uint32_t crc32c,
                                  std::function<void(Status)> done) {
  MemoryStore::CompleteBlob(group, blob, size, crc32c, [=, this, done = std::move(done)](const Status& status) {
    if (recording_ != nullptr) {
      for (const GroupId owner : GetImage().ResolveGroup(group, GetImage().tree)) {
        if (!HasCompleteBlob(owner, blob)) continue;
        const Bytes data = GetImage().FindGroup(owner)->blobs.at(blob).data;
        recording_->steps.push_back(
            {[=](StoreDriver& store) { KASKADE_CHECK(store.StoreBlob(owner, blob, data).ok()); }, GetImage()});
      }
    }
    done(status);
  });
}

}  // namespace kaskade::simulation
