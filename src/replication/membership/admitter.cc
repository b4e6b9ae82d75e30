#include "replication/membership/admitter.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace kaskade {

void Admitter::HandleRequest(const AdmissionRequest& request) {
  const GroupHeader& header = request.header;
  if (replicator_.FindProgress(header.sender) == nullptr) return;
  std::erase_if(applicants_, [&](const Applicant& applicant) {
    return applicant.header.sender == header.sender && applicant.header.sender_incarnation < header.sender_incarnation;
  });
  if (FindApplicant(header.sender) != nullptr) return;
  applicants_.push_back({header, replica_.now() + replica_.options().resend_interval});
  for (Voter& voter : voters_) voter.next_request_time = {};
  has_work_ = true;
}

void Admitter::HandleEpochReply(const EpochReply& reply) {
  const auto voter = std::ranges::find(voters_, reply.header.sender, &Voter::member);
  if (voter != voters_.end()) voter->confirmed_epoch = std::max(voter->confirmed_epoch, reply.epoch);
}

void Admitter::UpdateVoters() {
  const GroupRow& row = replica_.row();
  const NodeContext& context = replica_.context;
  std::erase_if(voters_,
                [&](const Voter& voter) { return !AllowsTakeover(row) || !Contains(row.voters, voter.member); });
  if (!AllowsTakeover(row)) return;
  for (const Member member : row.voters) {
    if (member != context.self && std::ranges::count(voters_, member, &Voter::member) == 0) voters_.push_back({member});
  }
  for (Voter& voter : voters_) {
    if (context.map.IsLive(voter.member)) {
      voter.down_epoch = 0;
    } else if (voter.down_epoch == 0 || voter.down_epoch < context.snapshot_epoch ||
               (voter.down_epoch <= waived_epoch_ && context.map.epoch > waived_epoch_)) {
      voter.down_epoch = context.map.epoch;
      // The evidence is rarely needed, so its messages stay out of the failover.
      for (Voter& other : voters_) other.next_request_time = replica_.now() + replica_.options().resend_interval / 2;
      has_work_ = true;
    }
  }
}

void Admitter::Sweep() {
  const NodeContext& context = replica_.context;
  if (std::ranges::all_of(voters_, [](const Voter& voter) { return voter.down_epoch == 0; })) return;
  if (context.host.IsMonitored() || !context.map.HasVersion(ClusterVersion::kServersAfter030)) return UpdateVoters();
  KASKADE_COVER("admitter: waive the down marks");
  if (!KASKADE_PLANTED_BUG("admit_on_waived_confirmation")) waived_epoch_ = context.map.epoch;
  for (const Voter& voter : voters_) {
    replica_.Send(voter.member,
                  EpochRequest{replica_.MakeHeader(replica_.GetIncarnation(voter.member)), context.map.epoch});
  }
}

Admitter::Verdict Admitter::EvaluateApplicant(const Applicant& applicant) const {
  const Incarnation incarnation = applicant.header.sender_incarnation;
  if (!AllowsBallots(replica_.row().term) || KASKADE_PLANTED_BUG("skip_admission") ||
      KASKADE_PLANTED_BUG("sync_promise_with_append")) {
    return Verdict::kAdmit;
  }
  // A map without the boot would not reject an offer of the earlier incarnation.
  if (!replica_.KnowsBoot(applicant.header.sender.node, incarnation)) return Verdict::kWait;
  const auto voter = std::ranges::find(voters_, applicant.header.sender, &Voter::member);
  if (voter == voters_.end()) return Verdict::kAdmit;
  const Voter& third = voters_[voter == voters_.begin() ? 1 : 0];
  if (third.confirmed_epoch >= incarnation.value() ||
      (third.confirmed_epoch != 0 && KASKADE_PLANTED_BUG("admit_on_old_confirmation"))) {
    KASKADE_COVER("admitter: the third voter knows of the boot");
    return Verdict::kAdmit;
  }
  if (third.down_epoch > waived_epoch_ &&
      (voter->confirmed_epoch >= third.down_epoch || KASKADE_PLANTED_BUG("admit_if_third_is_down"))) {
    KASKADE_COVER("admitter: the third voter was down until the boot");
    return Verdict::kAdmit;
  }
  // While the third voter is overdue, writes wait for the applicant.
  const bool may_confirm =
      third.down_epoch == 0 && FindApplicant(third.member) == nullptr && !replicator_.IsOverdue(third.member);
  return may_confirm && replica_.now() < applicant.deadline ? Verdict::kWait : Verdict::kNeedsNewTerm;
}

const Admitter::Applicant* Admitter::FindApplicant(Member member) const {
  const auto found = std::ranges::find(applicants_, member, [](const Applicant& other) { return other.header.sender; });
  return found == applicants_.end() ? nullptr : &*found;
}

EpochRequest Admitter::MakeEpochRequest(const Voter& voter, const Voter& other) const {
  const Applicant* applicant = FindApplicant(other.member);
  const Epoch boot_epoch = applicant != nullptr ? applicant->header.sender_incarnation.value() : 0;
  return {.header = replica_.MakeHeader(replica_.GetIncarnation(voter.member)),
          .epoch = std::max(other.down_epoch, boot_epoch),
          .node = other.member.node,
          .is_boot = boot_epoch > other.down_epoch};
}

TimePoint Admitter::PollVoters() {
  const TimePoint now = replica_.now();
  const Duration resend_interval = replica_.options().resend_interval;
  NodeContext& context = replica_.context;
  std::erase_if(applicants_, [&](const Applicant& applicant) {
    const GroupHeader& header = applicant.header;
    if (context.map.epoch >= header.sender_incarnation.value() &&
        !replica_.IsRunning(header.sender, header.sender_incarnation))
      return true;
    if (EvaluateApplicant(applicant) != Verdict::kAdmit) return false;
    replicator_.AdmitMember(header);
    return true;
  });
  TimePoint deadline = kNever;
  for (const Applicant& applicant : applicants_) {
    if (EvaluateApplicant(applicant) == Verdict::kNeedsNewTerm && now >= next_term_request_time_) {
      KASKADE_COVER("admitter: ask the monitors for a term");
      context.host.RequestTerm({replica_.group, replica_.row().term, context.self.node});
      next_term_request_time_ = now + resend_interval;
    }
    deadline = std::min(deadline, applicant.deadline > now ? applicant.deadline : now + resend_interval);
  }
  for (size_t index = 0; index < voters_.size(); ++index) {
    Voter& voter = voters_[index];
    const EpochRequest request = MakeEpochRequest(voter, voters_[1 - index]);
    if (voter.down_epoch != 0 || voter.confirmed_epoch >= request.epoch) continue;
    if (now >= voter.next_request_time) {
      replica_.Send(voter.member, request);
      voter.next_request_time = now + resend_interval;
    }
    deadline = std::min(deadline, voter.next_request_time);
  }

  has_work_ = deadline != kNever;
  return deadline;
}

}  // namespace kaskade
