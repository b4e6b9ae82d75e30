#include "simulation/node_process.h"

#include "simulation/describe.h"
#include "store/reserved_groups.h"

namespace kaskade::simulation {
namespace {

class ObservedStore final : public RecordingStore {
 public:
  ObservedStore(MemoryImage image, const MemoryStoreOptions& options, StoreRecording* recording,
                StoreObserver& observer, NodeId node)
      : RecordingStore(std::move(image), options, recording), observer_(observer), node_(node) {}

  void ApplyTailEntry(GroupId group, const LogEntry& entry, bool keeps_blob) override {
    const MemoryGroup* stored = GetImage().FindGroup(group);
    observer_.HandleApply(node_, group, stored != nullptr ? stored->snapshot.lineage : 0, entry);
    RecordingStore::ApplyTailEntry(group, entry, keeps_blob);
  }

  void InstallObject(GroupId group, const ObjectRecord& record, bool replace_newer, const Bytes& payload) override {
    observer_.HandleInstallRecord(node_, group, record);
    ObserveDrops(group, [&] { RecordingStore::InstallObject(group, record, replace_newer, payload); });
  }

  void AppendEntry(GroupId group, const LogEntry& entry) override {
    const MemoryGroup* stored = GetImage().FindGroup(group);
    const bool truncates = stored != nullptr && entry.index() <= stored->snapshot.applied.index + stored->tail.size();
    if (!truncates) return RecordingStore::AppendEntry(group, entry);
    ObserveDrops(group, [&] { RecordingStore::AppendEntry(group, entry); });
  }

  void EraseRecord(GroupId group, std::string_view key) override {
    ObserveDrops(group, [&] { RecordingStore::EraseRecord(group, key); });
  }

  void DeleteGroup(GroupId group) override {
    ObserveDrops(group, [&] { RecordingStore::DeleteGroup(group); });
  }

  void PurgeTombstones(GroupId group, LogIndex purge_horizon) override {
    observer_.HandlePurge(node_, group, purge_horizon);
    RecordingStore::PurgeTombstones(group, purge_horizon);
  }

  void InstallSnapshot(GroupId group, const GroupSnapshot& snapshot) override {
    observer_.HandleInstallSnapshot(node_, group, snapshot);
    ObserveDrops(group, [&] { RecordingStore::InstallSnapshot(group, snapshot); });
  }

 private:
  std::vector<ObjectRecord> ListIntactPuts(GroupId group) const {
    std::vector<ObjectRecord> puts;
    const MemoryGroup* stored = GetImage().FindGroup(group);
    if (stored == nullptr || !IsPlacementGroup(group)) return puts;
    const auto add_put = [&](const ObjectRecord& record, bool has_inline_payload) {
      const auto blob = stored->blobs.find(record.blob.value_or(RequestId()));
      const bool is_intact = record.blob ? blob != stored->blobs.end() && !blob->second.is_corrupt : has_inline_payload;
      if (record.kind == EntryKind::kPut && is_intact) puts.push_back(record);
    };
    for (const auto& [key, object] : stored->objects) {
      if (!object.stored.missing) add_put(object.stored.record, !object.payload.is_corrupt);
    }
    for (const LogEntry& entry : stored->tail) {
      add_put(entry.record, !entry.LacksPayload());
      for (const ObjectRecord& record : entry.GetSideRecords()) add_put(record, true);
    }
    return puts;
  }

  void ObserveDrops(GroupId group, const std::function<void()>& mutate) {
    const std::vector<ObjectRecord> puts = ListIntactPuts(group);
    mutate();
    const std::vector<ObjectRecord> remaining_puts = ListIntactPuts(group);
    for (const ObjectRecord& record : puts) {
      if (!Contains(remaining_puts, record)) observer_.HandleDrop(node_, group, record);
    }
  }

  StoreObserver& observer_;
  const NodeId node_;
};

}  // namespace

Actor& NodeProcess::CreateActor() {
  const Scenario& scenario = environment_.scenario;
  if (std::exchange(has_rebooted_, false)) {
    proof_memory_.Reboot();
    witness_proof_.Reboot();
  }
  MemoryStoreOptions store_options = scenario.store;
  store_options.seed = environment_.random.DrawBits();
  StoreRecording* recording = records_stores_ ? &store_recordings_.emplace_back() : nullptr;
  store_ = std::make_unique<ObservedStore>(std::move(disk_), store_options, recording, observer_, id_);
  store_->SetSpaceState(space_state_);

  Random& random = environment_.random;
  options_ = scenario.node;
  options_.id = id_;
  options_.address = fmt::format("node-{}:1", id_);
  options_.rack = fmt::format("rack-{}", id_ % scenario.rack_count);
  options_.seed = random.DrawBits();
  if (witness_image_.file_id == 0) witness_image_.file_id = random.DrawBits() | 1;
  witness_storage_.emplace(std::move(witness_image_), /*syncs_at_once=*/false);
  witness_.emplace(random.DrawBits(), *witness_storage_, witness_proof_, *this);
  remembered_nonces_.insert(witness_->GetStatus().process_nonce);
  node_ = Node::Create(options_, clock_, *store_, proof_memory_, *witness_, *this);
  RunBackgroundWork();
  if (random.DrawFlag(0.7)) return *node_;
  RunLater(random.DrawDuration(100us, 300ms), [this] { ReplaceActor(*node_); });
  return starting_node_.emplace(options_, clock_, *witness_, *this);
}

void NodeProcess::DestroyActor() {
  const bool is_clean_close = node_->GetExitStatus().has_value();
  node_.reset();
  starting_node_.reset();
  witness_.reset();
  const Sequence durable_sequence = witness_storage_->GetDurableSequence();
  witness_storage_->CompleteSync(
      durable_sequence + environment_.random.DrawIndex(witness_storage_->GetLastSequence() - durable_sequence + 1));
  witness_image_ = witness_storage_->GetDurableImage();
  witness_storage_.reset();
  is_witness_syncing_ = false;
  disk_ = is_clean_close ? store_->GetImage() : store_->MakeCrashImage();
  has_rebooted_ = !HasPower() || (is_clean_close && environment_.random.DrawFlag(0.5));
  store_.reset();
  sync_start_time_.reset();
  scheduled_callback_count_ = 0;
  observer_.HandleDurableChange(id_);
}

void NodeProcess::ReplaceWitnessFile(WitnessImage image) {
  witness_image_ = std::move(image);
  remembered_nonces_.clear();
}

void NodeProcess::RequestStop() {
  Run([this] { node_->RequestStop(); });
}

void NodeProcess::SetSpaceState(SpaceState state) {
  space_state_ = state;
  Run([this, state] { store_->SetSpaceState(state); });
}

void NodeProcess::DenyCredit(std::optional<SpaceUse> use, uint64_t mutation_count) {
  Run([this, use, mutation_count] { store_->DenyCredit(use, mutation_count); });
}

void NodeProcess::LimitFreeBytes(std::optional<uint64_t> free_bytes, uint64_t reserve_bytes) {
  Run([this, free_bytes, reserve_bytes] { store_->LimitFreeBytes(free_bytes, reserve_bytes); });
}

void NodeProcess::SetBacklogged(bool is_backlogged) {
  Run([this, is_backlogged] { store_->SetBacklogged(is_backlogged); });
}

Duration NodeProcess::DrawDiskDelay() {
  const Duration delay = environment_.random.AddJitter(environment_.scenario.sync_delay);
  return std::max(delay, std::min(slow_until_ - environment_.GetTime(), 100 * delay));
}

void NodeProcess::Flush() {
  observer_.HandleEventEnd();
  if (const std::optional<Status>& status = node_->GetExitStatus()) {
    KASKADE_TRACE(environment_, "n{} exits: {}", id_, status->message());
    Kill(false);
    // A service manager restarts it.
    return environment_.Schedule(environment_.random.DrawDuration(1ms, environment_.scenario.max_fault_duration),
                                 [this] { Start(); });
  }
  if (const std::optional<DiskProof> proof = proof_memory_.LoadProof())
    has_been_untrusted_ |= !proof->untrusted_groups.empty();
  if (!sync_start_time_ && store_->GetRequestedSequence() > store_->GetDurableSequence()) StartSync();
  if (!is_witness_syncing_ && witness_storage_->GetLastSequence() > witness_storage_->GetDurableSequence())
    StartWitnessSync();
  store_->SetSyncTimes(environment_.GetTime() - sync_start_time_.value_or(environment_.GetTime()), last_sync_time_);
  for (; scheduled_callback_count_ < store_->GetLateCallbackCount(); ++scheduled_callback_count_) {
    RunLater(DrawDiskDelay() / environment_.random.DrawOneOf({1, 20}), [this] {
      --scheduled_callback_count_;
      store_->RunNextCallback();
    });
  }
}

void NodeProcess::StartSync() {
  sync_start_time_ = environment_.GetTime();
  const Sequence sequence = environment_.random.DrawFlag(0.5) ? store_->GetRequestedSequence() : GetImage().sequence;
  RunLater(DrawDiskDelay(), [this, sequence] {
    KASKADE_TRACE(environment_, "n{} synced {} of {}", id_, sequence, GetImage().sequence);
    last_sync_time_ = environment_.GetTime() - *std::exchange(sync_start_time_, std::nullopt);
    store_->CompleteSync(sequence);
    observer_.HandleDurableChange(id_);
  });
}

void NodeProcess::StartWitnessSync() {
  is_witness_syncing_ = true;
  RunLater(DrawDiskDelay(), [this, sequence = witness_storage_->GetLastSequence()] {
    if (id_ == environment_.scenario.forgetful_witness) past_witness_images_.push_back(GetWitnessImage());
    witness_storage_->CompleteSync(sequence);
    is_witness_syncing_ = false;
  });
}

void NodeProcess::RunBackgroundWork() {
  store_->RunBackgroundWork();
  if (environment_.AreFaultsActive() && environment_.random.DrawFlag(0.05)) store_->DropIncompleteBlobs();
  RunLater(environment_.random.DrawDuration(20ms, 500ms), [this] { RunBackgroundWork(); });
}

}  // namespace kaskade::simulation
