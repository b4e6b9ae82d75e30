#include "replication/election/disk_trust.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/codec.h"
#include "base/instrumentation.h"
#include "map/cluster_map.h"

namespace kaskade {
namespace {

constexpr const char* kStopRecordKey = "stop";

// A record that cannot be decoded proves nothing.
std::optional<DiskProof> ReadStopRecord(Store& store) {
  const std::optional<StoredObject> stored = store.Lookup(kStopRecordGroup, kStopRecordKey);
  return stored ? Decode<DiskProof>(stored->record.metadata) : std::nullopt;
}

bool ProvesIntact(const DiskProof& proof, const Store& store) {
  const StoreIdentity identity = store.GetIdentity();
  return proof.store_id == identity.store_id &&
         (proof.boot_count + 1 == identity.boot_count || KASKADE_PLANTED_BUG("accept_proof_of_any_boot")) &&
         (proof.sequence <= store.GetDurableSequence() || KASKADE_PLANTED_BUG("ignore_proof_sequence"));
}

}  // namespace

DiskTrust::DiskTrust(Store& store, ProofMemory& memory) : store_(store), memory_(memory) {
  // A new store has acknowledged nothing.
  if (const StoreIdentity identity = store.GetIdentity(); identity.boot_count == 1)
    previous_proof_ = {identity.store_id};
  const auto adopt_proof = [&](const std::optional<DiskProof>& proof) {
    const bool is_valid = proof && ProvesIntact(*proof, store);
    if (is_valid) previous_proof_ = proof;
    return is_valid;
  };
  has_proof_in_memory_ = adopt_proof(memory.LoadProof());
  adopt_proof(ReadStopRecord(store));
}

DiskProofScope DiskTrust::GetProofScope() const {
  using enum DiskProofScope;
  // The monitors may have had the store ID renewed since the constructor.
  if (!previous_proof_ || previous_proof_->store_id != store_.GetIdentity().store_id) return kNone;
  return has_proof_in_memory_ && previous_proof_->untrusted_groups.empty() ? kComplete : kPartial;
}

void DiskTrust::Start(std::span<const GroupId> groups, GroupTree tree) {
  const bool has_proof = GetProofScope() != DiskProofScope::kNone;
  if (has_proof) KASKADE_COVER("disk trust: boot with a proof");
  std::set<GroupId> listed;
  if (has_proof && !KASKADE_PLANTED_BUG("forget_distrust"))
    listed.insert(previous_proof_->untrusted_groups.begin(), previous_proof_->untrusted_groups.end());
  for (const GroupId group : groups) {
    GroupId ancestor = group;
    while (!listed.contains(ancestor) && tree.root_count != 0 && !tree.IsRoot(ancestor) &&
           !KASKADE_PLANTED_BUG("proof_trusts_children"))
      ancestor = tree.GetParent(ancestor);
    if ((!has_proof && !KASKADE_PLANTED_BUG("trust_without_proof")) || listed.contains(ancestor))
      untrusted_groups_.insert(group);
  }
  if (!untrusted_groups_.empty()) {
    spdlog::info("nothing proves that the disk is intact; it counts in {} groups once they have caught up",
                 untrusted_groups_.size());
  }
  memory_.SaveProof(MakeProof());
}

void DiskTrust::ForkRetiredGroups(const LeafTable& rows) {
  for (const GroupId group : std::set(untrusted_groups_)) {
    if (!rows.IsRetired(group)) continue;
    KASKADE_COVER("fork: an untrusted copy");
    MarkTrusted(group);
    if (KASKADE_PLANTED_BUG("fork_resets_trust")) continue;
    for (const GroupId leaf : rows.ListLeaves(group)) untrusted_groups_.insert(leaf);
  }
}

void DiskTrust::SaveChanges() {
  if (!std::exchange(has_unsaved_changes_, false)) return;
  memory_.SaveProof(MakeProof());
  if (untrusted_groups_.empty()) spdlog::info("the disk counts in all its groups again");
}

void DiskTrust::WriteStopRecord() {
  const DiskProof proof = MakeProof();
  store_.InstallRecord(
      kStopRecordGroup,
      {.position = {proof.boot_count, 1}, .kind = EntryKind::kPut, .key = kStopRecordKey, .metadata = Encode(proof)},
      /*replace_newer=*/true);
  store_.RequestSync();
}

DiskProof DiskTrust::MakeProof() const {
  const StoreIdentity identity = store_.GetIdentity();
  return {identity.store_id,
          identity.boot_count,
          store_.GetDurableSequence(),
          {untrusted_groups_.begin(), untrusted_groups_.end()}};
}

}  // namespace kaskade
