#pragma once

#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "objects/uploads/staged_blobs.h"
#include "replication/catch_up/backfill.h"
#include "replication/catch_up/copy_reporter.h"
#include "replication/election/fence.h"
#include "replication/election/lineage.h"
#include "replication/election/peering.h"
#include "replication/log/follower.h"
#include "replication/primary.h"
#include "replication/quarantine/former_copy_check.h"
#include "replication/replica.h"

namespace kaskade {

// This node's member of one group: routes messages to the role of the current term, and keeps the client requests that
// cannot be answered yet. Does no I/O. After any Handle call but an immediately answered read, call Poll.
class Group {
 public:
  Group(NodeContext& context, StoredGroup stored, const GroupRow& row);
  // Rule Y3: the leaf `child` that replaces `parent`. Requires: that is retired, and the store has forked it.
  Group(const Group& parent, GroupId child, const GroupRow& row);

  // Rule Y5: ends its role and answers all its requests. Only the constructor of a child may use it afterwards.
  void Retire();

  // Merges `row` into its own.
  void HandleRow(const GroupRow& row);
  // Call when the node record of one of its members changed.
  void HandleNodeChange();
  void HandleDisconnect(NodeId node);
  // Requires: `message` has the GroupHeader `header`, which is addressed to this incarnation.
  void HandleMessage(const GroupHeader& header, Message& message);

  // Returns whether the read was answered at once.
  bool HandleRead(PeerId client, ReadRequest&& request);
  void HandleWrite(PeerId client, WriteRequest&& request);
  // Calls `done` with true once the applied state reflects every write of a key with `prefix` that completed before
  // this call.
  void AwaitReadBarrier(std::string_view prefix, ReadBarriers::Callback done);

  // Rule T. See Follower.
  std::optional<Member> FindSuccessor() const;
  void ReplacePrimary(NodeId successor);

  void StartFence() { fence_.Start(replica_); }

  // Rule Q. Call it when the primary has released this copy. Returns whether the copy holds nothing that must be
  // quarantined first. Otherwise it asks for the release again once that is so.
  bool PrepareDeletion();
  // Rule Q: whether the copy may hold acknowledged writes that neither its group nor the quarantine has.
  bool IsUnchecked() const;
  // Call every GroupOptions::sweep_interval.
  void Sweep();
  TimePoint Poll();
  // Whether Poll must be called when the store's durable sequence advances.
  bool IsAwaitingSync() const { return replica_.IsAwaitingSync(); }

  bool IsPrimary() const { return primary_ != nullptr; }
  // Rule R: whether it would answer its half of a pair read at once.
  bool MayAnswerReads() const { return Classify(ReadRequest()) == Disposition::kRun; }
  bool IsCatchingUp() const { return follower_ && follower_->IsCatchingUp(); }
  // Returns nothing unless this member is the primary.
  std::optional<GroupHealth> GetHealth() const;
  // See Replicator::GetCoveredTime.
  TimePoint GetCoveredTime() const { return primary_ ? primary_->replicator.GetCoveredTime() : kNever; }
  // See Peering::ListAwaitedNodes.
  TargetSet ListAwaitedNodes() const;
  GroupInspection Inspect() const;
  bool IsBackfillProgressing() const { return replica_.IsLogOnly() && backfill_ && backfill_->IsProgressing(); }
  // Each starts to load what the group points to into the CPU's cache.
  void PrefetchForRead() const;
  void PrefetchForChange() const;
  Replica& replica() { return replica_; }
  const Replica& replica() const { return replica_; }
  const GroupRow& row() const { return replica_.row(); }

 private:
  struct HeldRequest {
    PeerId client;
    std::variant<ReadRequest, WriteRequest> request;
    TimePoint deadline;
  };

  enum class Disposition : uint8_t { kRun, kHold, kRefuse };

  void HandleOffer(Offer& offer);
  // Compares an unchecked copy that the row omits without waiting for its release.
  void CheckFormerCopy();
  // Returns the suspended catch-up of that role, if it has progress to keep.
  std::unique_ptr<CatchUp> EndRole();
  void StartTerm(bool has_won_ballot);
  // Ends the peering in favour of Peering::FindBetterPrimary, if a ballot can do that.
  void HandOverTerm();
  void HandleReport(Report&& report);

  Disposition Classify(const ReadRequest& request) const;
  Disposition Classify(const WriteRequest& request) const;
  // Returns whether the request was answered at once.
  bool Run(PeerId client, ReadRequest&& request);
  bool Run(PeerId client, WriteRequest&& request);
  template <typename Request>
  bool Dispatch(PeerId client, Request&& request, TimePoint deadline);
  template <typename Request>
  void Refuse(PeerId client, const Request& request, ReplyCode code) const;
  TimePoint PollHeldRequests();
  TimePoint PollBackfill();

  Replica replica_;
  // Exactly one of the three roles exists.
  std::unique_ptr<Follower> follower_;
  std::unique_ptr<FormerCopyCheck> former_copy_check_;
  std::unique_ptr<Backfill> backfill_;
  std::unique_ptr<Peering> peering_;
  std::unique_ptr<Primary> primary_;
  Fence fence_;
  std::vector<HeldRequest> held_requests_;
  size_t held_bytes_ = 0;
  TimePoint held_deadline_ = kNever;
  bool has_disposition_changed_ = false;  // Classify may now give another result for a held request.
  bool follower_may_answer_ = false;
  bool has_followed_term_ = false;  // Since the boot, its log has ended in the row's term.
  StagedBlobs staged_blobs_{replica_};
  CopyReporter copy_reporter_{replica_};
  CopyVerifier copy_verifier_{replica_};
  LineageAdopter adopter_{replica_};
  std::vector<std::pair<GroupHeader, Message>> deferred_messages_;  // Catch-up requests; see Replica::RequireSync.
};

}  // namespace kaskade
