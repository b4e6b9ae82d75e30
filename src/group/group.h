#pragma once

#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "group/follower.h"
#include "group/peering.h"
#include "group/primary.h"
#include "group/replica.h"
#include "group/staged_blobs.h"

namespace kaskade {

// This node's member of one group: routes messages to the role of the current term, and keeps the client requests that
// cannot be answered yet. Does no I/O. After any Handle call but an immediately answered read, call Poll.
class Group {
 public:
  Group(NodeContext& context, StoredGroup stored, const GroupRow& row);

  // Ignores a row that is not newer.
  void HandleRow(const GroupRow& row);
  // Call when the node record of one of its members changed.
  void HandleNodeChange();
  void HandleDisconnect(NodeId node);
  // Requires: `message` has the GroupHeader `header`, which is addressed to this incarnation.
  void HandleMessage(const GroupHeader& header, Message& message);

  // Returns whether the read was answered at once.
  bool HandleRead(PeerId client, ReadRequest&& request);
  void HandleWrite(PeerId client, WriteRequest&& request);
  // Calls `done` with true once the applied state reflects every write that completed before this call.
  void AwaitReadBarrier(ReadBarriers::Callback done);

  // Call every GroupOptions::sweep_interval.
  void Sweep();
  TimePoint Poll();
  // Whether Poll must be called when the store's durable sequence advances.
  bool IsAwaitingSync() const;

  // Returns nothing unless this member is the primary.
  std::optional<GroupHealth> GetHealth() const;
  GroupInspection Inspect() const;
  // Each starts to load what the group points to into the CPU's cache.
  void PrefetchForRead() const;
  void PrefetchForChange() const;
  Replica& replica() { return replica_; }
  const Replica& replica() const { return replica_; }
  const GroupRow& row() const { return replica_.row; }

 private:
  struct HeldRequest {
    PeerId client;
    std::variant<ReadRequest, WriteRequest> request;
    TimePoint deadline;
  };

  enum class Admission : uint8_t { kRun, kHold, kRefuse };

  void StartTerm();
  void HandleReport(Report&& report, const TargetSet& partners);

  Admission Admit(const ReadRequest& request) const;
  Admission Admit(const WriteRequest& request) const;
  // Returns whether the request was answered at once.
  bool Run(PeerId client, ReadRequest&& request);
  bool Run(PeerId client, WriteRequest&& request);
  template <typename Request>
  bool Dispatch(PeerId client, Request&& request, TimePoint deadline);
  TimePoint PollHeldRequests();

  Replica replica_;
  // Exactly one of the three roles exists.
  std::unique_ptr<Follower> follower_;
  std::unique_ptr<Peering> peering_;
  std::unique_ptr<Primary> primary_;
  std::vector<HeldRequest> held_requests_;
  size_t held_bytes_ = 0;
  TimePoint held_deadline_ = kNever;
  bool admission_changed_ = false;
  StagedBlobs staged_blobs_{replica_};
  std::vector<std::pair<GroupHeader, Message>> gated_messages_;  // Catch-up requests that wait for Replica::IsGateOpen.
};

}  // namespace kaskade
