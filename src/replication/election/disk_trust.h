#pragma once

#include <optional>
#include <set>
#include <span>
#include <vector>

#include "map/leaf_table.h"
#include "store/local_record.h"
#include "store/store.h"
#include "wire/control_messages.h"

namespace kaskade {

// States that boot `boot_count` of a store acknowledged nothing after `sequence`.
struct DiskProof {
  uint64_t store_id = 0;
  uint64_t boot_count = 0;
  Sequence sequence = 0;
  std::vector<GroupId> untrusted_groups;  // That boot had no proof for them, and did not catch up.
};

// Holds one DiskProof in memory that outlives the process, but not the machine's boot.
class ProofMemory {
 public:
  virtual ~ProofMemory() = default;

  virtual std::optional<DiskProof> LoadProof() = 0;
  // Replaces the proof atomically. After a failure the previous one stays.
  virtual void SaveProof(const DiskProof& proof) = 0;
  // Sets the `sequence` of the proof that this object saved, if any. Costs one store to memory.
  virtual void SaveSequence(Sequence sequence) = 0;
};

// Rule O: the groups in which this node's disk may have been rolled back, and the proofs for its next boot.
// A proof holds only for the boot that follows it, since the monitors detect a store that has lost a whole boot.
class DiskTrust {
 public:
  // Requires: `store` has had no mutation since it was opened.
  DiskTrust(Store& store, ProofMemory& memory);

  // Both concern the proof that the previous boot left, and require that Start has not been called.
  DiskProofScope GetProofScope() const;
  void DiscardProof() { previous_proof_.reset(); }

  // Call once the boot is committed, before any acknowledgement. `groups` are those that the node stores or that its
  // map assigns to it. In a group that it joins later, no earlier boot has acknowledged anything that still counts.
  // A proof that lists a group lists its descendants in `tree` too.
  void Start(std::span<const GroupId> groups, GroupTree tree);
  // Rule Y4: replaces each untrusted group that is retired in `rows` by its leaves. Call it before those are used.
  void ForkRetiredGroups(const LeafTable& rows);

  bool IsTrusted(GroupId group) const { return !untrusted_groups_.contains(group); }
  size_t CountUntrustedGroups() const { return untrusted_groups_.size(); }
  // Call when `group` has caught up durably, or is deleted.
  void MarkTrusted(GroupId group) { has_unsaved_changes_ |= untrusted_groups_.erase(group) != 0; }
  // Call before acknowledging anything that `sequence` covers.
  void RecordDurableSequence(Sequence sequence) { memory_.SaveSequence(sequence); }
  // Makes the calls of MarkTrusted outlive the process.
  void SaveChanges();
  // Leaves a proof that outlives a reboot. Requires: this boot acknowledges nothing more.
  void WriteStopRecord();

 private:
  DiskProof MakeProof() const;

  Store& store_;
  ProofMemory& memory_;
  std::optional<DiskProof> previous_proof_;
  bool has_proof_in_memory_ = false;
  std::set<GroupId> untrusted_groups_;
  bool has_unsaved_changes_ = false;
};

}  // namespace kaskade
