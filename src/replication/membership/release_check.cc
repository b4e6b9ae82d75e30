#include "replication/membership/release_check.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "store/group_mark.h"

namespace kaskade {
namespace {

constexpr int kHolderSweepCount = 3;  // A holder repeats its notice in each sweep.
constexpr int kJobSweepCount = 30;    // A job continues through a failover.

struct VerifiedRange {
  LogIndex after_index = 0;
  LogIndex through_index = 0;
  uint64_t unix_us = 0;  // When `through_index` last advanced.
};

constexpr GroupMark<VerifiedRange> kVerifiedRange{kVerifiedRangeKind};
constexpr GroupMark<LogIndex> kPayloadFloor{kPayloadFloorKind};

bool HasUpgradedServers(const Replica& replica) {
  return replica.context.map.HasVersion(ClusterVersion::kUpgradedServers);
}

}  // namespace

void ReleaseCheck::HandleNotice(const PayloadFloorNotice& notice) {
  RefreshHolder(notice.header.sender.node).payload_floor = notice.index;
}

void ReleaseCheck::HandleReply(const VerificationReply& reply) {
  reply_ = reply;
  reply_expiry_time_ = replica_.now() + kJobSweepCount * replica_.options().sweep_interval;
}

bool ReleaseCheck::VerifyPayloadsOf(NodeId node) {
  Holder& holder = RefreshHolder(node);
  if (!holder.through) {
    holder.through = replica_.log.GetPosition(replica_.log.commit_index());
    holder.floor_deadline = HasUpgradedServers(replica_) ? holder.expiry_time : replica_.now();
  }
  if (!holder.payload_floor && replica_.now() < holder.floor_deadline) return false;
  const LogIndex scrubbed_index = replica_.context.store.GetScrubbedIndex(replica_.group);
  const LogIndex after_index = std::max(holder.payload_floor.value_or(0), scrubbed_index);
  if (after_index >= holder.through->index) return true;
  if (reply_ && reply_->header.sender == GetVerifier() && replica_.now() < reply_expiry_time_ &&
      reply_->after_index <= after_index && reply_->through_index >= holder.through->index)
    return true;
  if (replica_.now() >= next_request_time_) SendRequest(scrubbed_index);
  return false;
}

ReleaseCheck::Holder& ReleaseCheck::RefreshHolder(NodeId node) {
  std::erase_if(holders_, [&](const auto& item) {
    return replica_.now() >= item.second.expiry_time ||
           std::ranges::count(replica_.row().voters, item.first, &Member::node) != 0;
  });
  Holder& holder = holders_[node];
  holder.expiry_time = replica_.now() + kHolderSweepCount * replica_.options().sweep_interval;
  return holder;
}

// A voter change appends the added voters, so this member stays the same in all terms. It was no source of the move.
Member ReleaseCheck::GetVerifier() const {
  return HasUpgradedServers(replica_) ? replica_.row().voters.back() : replica_.context.self;
}

// One range covers all holders, since the verifier keeps the progress of only one.
void ReleaseCheck::SendRequest(LogIndex scrubbed_index) {
  const Member verifier = GetVerifier();
  VerificationRequest request{replica_.MakeHeader(replica_.GetIncarnation(verifier)), UINT64_MAX};
  for (const auto& [node, holder] : holders_) {
    if (!holder.through || (!holder.payload_floor && replica_.now() < holder.floor_deadline)) continue;
    request.after_index = std::min(request.after_index, std::max(holder.payload_floor.value_or(0), scrubbed_index));
    request.through = std::max(request.through, *holder.through);
  }
  replica_.Send(verifier, std::move(request));
  next_request_time_ = replica_.now() + replica_.options().resend_interval;
}

void CopyVerifier::HandleRequest(const VerificationRequest& request) {
  GroupLog& log = replica_.log;
  if (request.header.sender != replica_.row().primary || !replica_.HasHistory()) return;
  if (log.Contains(request.through)) log.CommitThrough(request.through.index);
  if (log.commit_index() < request.through.index) return;

  VerifiedRange range{request.after_index, request.after_index};
  const auto resume_from = [&](LogIndex after_index, LogIndex through_index) {
    if (after_index <= request.after_index && through_index > range.through_index) range = {after_index, through_index};
  };
  const std::optional<VerifiedRange> saved = kVerifiedRange.Load(replica_.context.store, replica_.group);
  const uint64_t lifetime_us = ToMicroseconds(replica_.options().verification_lifetime);
  if (saved && replica_.context.clock.unix_us < saved->unix_us + lifetime_us &&
      !KASKADE_PLANTED_BUG("forget_verified_range"))
    resume_from(saved->after_index, saved->through_index);
  if (job_) resume_from(job_->after_index, job_->verification->verified_index);

  const bool continues_job = job_ && job_->after_index == range.after_index &&
                             job_->verification->verified_index == range.through_index &&
                             job_->verification->through_index >= request.through.index;
  if (!continues_job) {
    job_ = std::make_unique<Job>(Job{.after_index = range.after_index, .saved_index = range.through_index});
    job_->verification = replica_.context.host.VerifyPayloads(
        {.group = replica_.group, .after_index = range.through_index, .through_index = request.through.index});
  }
  job_->request = request;
  job_->expiry_time = replica_.now() + kJobSweepCount * replica_.options().sweep_interval;
}

// Damage that the read finds joins the missing set, and is repaired, if necessary from the copy that awaits its
// release.
void CopyVerifier::PollJob() {
  const VerificationRequest& request = job_->request;
  if (job_->verification->verified_index < request.through.index || replica_.GetMissingCount() != 0) return;
  SaveProgress();
  if (replica_.HasHistory()) {
    replica_.Send(request.header.sender, VerificationReply{replica_.MakeHeader(request.header.sender_incarnation),
                                                           job_->after_index, job_->verification->verified_index});
  }
  job_.reset();
}

void CopyVerifier::Sweep() {
  if (!job_) return;
  if (replica_.GetMissingCount() == 0) SaveProgress();
  if (replica_.now() >= job_->expiry_time) job_.reset();
}

void CopyVerifier::SaveProgress() {
  Store& store = replica_.context.store;
  const LogIndex index = job_->verification->verified_index;
  if (index == job_->saved_index || !HasUpgradedServers(replica_) || store.GetSpaceState() != SpaceState::kNormal)
    return;
  job_->saved_index = index;
  kVerifiedRange.Save(store, replica_.group, {job_->after_index, index, replica_.context.clock.unix_us});
  store.RequestSync();
}

void SetPayloadFloor(Replica& replica, LogIndex index) {
  if (!HasUpgradedServers(replica)) return;
  replica.payload_floor = index;
  kPayloadFloor.Save(replica.context.store, replica.group, index);
}

LogIndex LoadPayloadFloor(Store& store, GroupId group) { return kPayloadFloor.Load(store, group).value_or(0); }

void LowerPayloadFloor(Replica& replica, LogIndex index) {
  if (index > replica.payload_floor) return;
  replica.payload_floor = 0;
  kPayloadFloor.Erase(replica.context.store, replica.group);
}

void AnnouncePayloadFloor(const Replica& replica) {
  const Member primary = replica.row().primary;
  if (replica.IsVoterOrTarget() || !HasUpgradedServers(replica) || !replica.context.map.IsLive(primary)) return;
  replica.Send(primary, PayloadFloorNotice{replica.MakeHeader(replica.GetIncarnation(primary)), replica.payload_floor});
}

void EraseReleaseMarks(Replica& replica) {
  LowerPayloadFloor(replica, 0);
  kVerifiedRange.Erase(replica.context.store, replica.group);
}

}  // namespace kaskade
