#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "memory_store/memory_store.h"

namespace kaskade {
class StoreDriver;
}

namespace kaskade::simulation {

// What one run of a node has done to its store.
struct StoreRecording {
  struct Step {
    std::function<void(StoreDriver&)> repeat;
    MemoryImage image;  // After the step.
  };

  MemoryImage initial_image;
  std::vector<Step> steps;
};

// A MemoryStore that adds its mutations to `recording`, unless that is null.
class RecordingStore : public MemoryStore {
 public:
  RecordingStore(MemoryImage image, const MemoryStoreOptions& options, StoreRecording* recording);

  void SetGroupTree(GroupTree tree) override;
  void AppendEntry(GroupId group, const LogEntry& entry) override;
  void ApplyTailEntry(GroupId group, const LogEntry& entry, bool keeps_blob) override;
  void InstallObject(GroupId group, const ObjectRecord& record, bool replace_newer, const Bytes& payload) override;
  void EraseRecord(GroupId group, std::string_view key) override;
  void ReleaseUnusedBlob(GroupId group, RequestId blob) override;
  void InstallSnapshot(GroupId group, const GroupSnapshot& snapshot) override;
  void TrimResults(GroupId group, LogIndex through_index, uint64_t result_horizon_unix_us) override;
  void PurgeTombstones(GroupId group, LogIndex purge_horizon) override;
  void RepairPayload(GroupId group, std::string_view key, LogPosition position, const Bytes& payload) override;
  void EvictPayload(GroupId group, std::string_view key) override;
  void RepairTailEntry(GroupId group, const LogEntry& entry) override;
  void DeleteGroup(GroupId group) override;
  void ForkGroup(GroupId parent, GroupTree tree) override;
  void CompleteBlob(GroupId group, RequestId blob, uint64_t size, uint32_t crc32c,
                    std::function<void(Status)> done) override;

 private:
  // Call it after the mutation.
  template <typename Method, typename... Arguments>
  void RecordCall(Method method, const Arguments&... arguments);

  StoreRecording* const recording_;
};

}  // namespace kaskade::simulation
