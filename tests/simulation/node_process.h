#pragma once

#include <deque>
#include <memory>
#include <set>

#include "memory_store/memory_store.h"
#include "node/node.h"
#include "node/starting_node.h"
#include "simulation/process.h"
#include "simulation/recording_store.h"
#include "support/replication/volatile_proof_memory.h"
#include "support/store/memory_witness_storage.h"
#include "support/witness/volatile_witness_proof.h"

namespace kaskade::simulation {

// Sees what nodes do to their stores. The first three calls come before the store is changed.
class StoreObserver {
 public:
  virtual ~StoreObserver() = default;
  virtual void HandleApply(NodeId node, GroupId group, Epoch lineage, const LogEntry& entry) = 0;
  virtual void HandleInstallRecord(NodeId node, GroupId group, const ObjectRecord& record) = 0;
  virtual void HandleInstallSnapshot(NodeId node, GroupId group, const GroupSnapshot& snapshot) = 0;
  virtual void HandlePurge(NodeId node, GroupId group, LogIndex purge_horizon) = 0;
  // Called after a mutation other than ApplyEntry has removed the put `record`, with its intact payload.
  virtual void HandleDrop(NodeId node, GroupId group, const ObjectRecord& record) = 0;
  // Called after a node has handled one event.
  virtual void HandleEventEnd() = 0;
  // Called after a sync or a crash.
  virtual void HandleDurableChange(NodeId node) = 0;
};

// A copy of a node's data directory.
struct DiskImage {
  MemoryImage store;
  WitnessImage witness;
};

// A node and its disk.
class NodeProcess final : public Process {
 public:
  NodeProcess(Environment& environment, Fabric& fabric, StoreObserver& observer, NodeId id)
      : Process(environment, fabric, MakeNodePeer(id)), observer_(observer), id_(id) {}

  NodeId GetNodeId() const { return id_; }
  // These return null unless it is running.
  Node* GetNode() const { return node_.get(); }
  MemoryStore* GetStore() const { return store_.get(); }

  const MemoryImage& GetImage() const { return store_ ? store_->GetImage() : disk_; }
  const MemoryImage& GetDurableImage() const { return store_ ? store_->GetDurableImage() : disk_; }
  // Requires: it is not running.
  void ReplaceDisk(MemoryImage image) { disk_ = std::move(image); }

  const WitnessImage& GetWitnessImage() const {
    return witness_storage_ ? witness_storage_->GetDurableImage() : witness_image_;
  }
  // Returns the file before each of its syncs, if this node is the scenario's `forgetful_witness`.
  const std::vector<WitnessImage>& GetPastWitnessImages() const { return past_witness_images_; }
  // Requires: it is not running. A file with ID 0 is an absent one.
  void ReplaceWitnessFile(WitnessImage image);
  // Whether the witness file has lost nothing since the start of the process with `process_nonce`.
  bool RemembersProcess(uint64_t process_nonce) const { return remembered_nonces_.contains(process_nonce); }

  // Has each later start add a StoreRecording.
  void RecordStores() { records_stores_ = true; }
  const std::deque<StoreRecording>& GetStoreRecordings() const { return store_recordings_; }

  // Whether any of its starts has lacked a proof that the disk is intact.
  bool HasBeenUntrusted() const { return has_been_untrusted_; }

  void RequestStop();
  void SlowDiskUntil(TimePoint time) { slow_until_ = time; }
  void SetSpaceState(SpaceState state);
  // Until the process ends. See MemoryStore::DenyCredit.
  void DenyCredit(std::optional<SpaceUse> use, uint64_t mutation_count);
  // Likewise.
  void LimitFreeBytes(std::optional<uint64_t> free_bytes, uint64_t reserve_bytes);
  void SetBacklogged(bool is_backlogged);

 private:
  Actor& CreateActor() override;
  void DestroyActor() override;
  void Flush() override;
  void StartSync();
  void StartWitnessSync();
  void RunBackgroundWork();
  Duration DrawDiskDelay();

  StoreObserver& observer_;
  const NodeId id_;
  MemoryImage disk_;            // While it is not running.
  WitnessImage witness_image_;  // Likewise.
  std::vector<WitnessImage> past_witness_images_;
  std::set<uint64_t> remembered_nonces_;
  VolatileProofMemory proof_memory_;
  VolatileWitnessProof witness_proof_;
  bool has_rebooted_ = false;
  bool has_been_untrusted_ = false;
  bool records_stores_ = false;
  std::deque<StoreRecording> store_recordings_;
  std::unique_ptr<MemoryStore> store_;
  NodeOptions options_;
  std::optional<MemoryWitnessStorage> witness_storage_;
  std::optional<WitnessService> witness_;
  std::optional<StartingNode> starting_node_;
  std::unique_ptr<Node> node_;

  SpaceState space_state_ = SpaceState::kNormal;
  TimePoint slow_until_;
  std::optional<TimePoint> sync_start_time_;
  Duration last_sync_time_{};
  bool is_witness_syncing_ = false;
  size_t scheduled_callback_count_ = 0;
};

}  // namespace kaskade::simulation
