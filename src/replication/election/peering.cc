#include "replication/election/peering.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "base/check.h"
#include "base/instrumentation.h"
#include "map/ballot.h"
#include "replication/catch_up/page_server.h"
#include "replication/election/takeover.h"
#include "replication/log/divergence.h"

namespace kaskade {
namespace {

// A catch-up starts again with another source, so a few lost messages must not replace the source.
constexpr uint32_t kMaxUnansweredRounds = 5;

}  // namespace

Peering::Peering(Replica& replica, std::unique_ptr<CatchUp> suspended_catch_up)
    : replica_(replica), start_time_(replica.now()), next_request_time_(start_time_) {
  // A copy without history may adopt its lineage at any time.
  if (had_history_) suspended_catch_up_ = std::move(suspended_catch_up);
  KASKADE_CHECK(replica.row().primary == replica.context.self);
  if (!replica_.IsTrusted() && !KASKADE_PLANTED_BUG("ignore_own_lost_copy"))
    untrusted_voters_.push_back(replica_.context.self);
  ++replica_.context.counters.peerings;
}

std::unique_ptr<CatchUp> Peering::TakeCatchUp() {
  SuspendCatchUp();
  return std::move(suspended_catch_up_);
}

void Peering::StartCatchUp(Member source, Incarnation source_incarnation) {
  catch_up_ = std::move(suspended_catch_up_);
  if (catch_up_) return catch_up_->Resume(source, source_incarnation, /*urgent=*/true);
  catch_up_ = std::make_unique<CatchUp>(replica_, source, source_incarnation, /*urgent=*/true);
}

void Peering::SuspendCatchUp() {
  if (std::unique_ptr<CatchUp> catch_up = std::move(catch_up_); catch_up && catch_up->Suspend())
    suspended_catch_up_ = std::move(catch_up);
}

void Peering::HandleReport(Report&& report) {
  const Member sender = report.header.sender;
  if (!Contains(replica_.row().voters, sender) || !AreConsecutive(report.tail_previous, report.tail)) return;
  // A voter that only repeats its unrequested report may receive nothing.
  if (sender == source_ && report.round != 0) unanswered_round_count_ = 0;
  if (report.is_untrusted && !Contains(untrusted_voters_, sender)) untrusted_voters_.push_back(sender);
  std::erase_if(damaged_reports_, [&](const Report& other) { return other.header.sender == sender; });
  // Its earlier report could never be completed, since the sender has lost that log.
  if (!report.has_history && !KASKADE_PLANTED_BUG("keep_report_of_damaged_voter")) {
    std::erase_if(reports_, [&](const Report& other) {
      return other.header.sender == sender && other.header.sender_incarnation < report.header.sender_incarnation;
    });
  }
  if (!report.has_history && IsPositionOfLineage(report.last)) {
    damaged_reports_.push_back(std::move(report));
    return;
  }
  if (!report.has_history) {
    if (!Contains(voters_without_history_, sender)) voters_without_history_.push_back(sender);
    return;
  }
  if (const Report* previous = FindReport(sender)) {
    if (std::tie(report.header.sender_incarnation, report.round) <
        std::tie(previous->header.sender_incarnation, previous->round)) {
      return;
    }
    // The answer to the request in flight allows the next one.
    if (!catch_up_ && report.round == round_ && report.round > previous->round) next_request_time_ = replica_.now();
    std::erase_if(reports_, [&](const Report& other) { return other.header.sender == sender; });
  }
  reports_.push_back(std::move(report));
}

void Peering::HandleCatchUpReply(const CatchUpReply& reply) {
  if (!catch_up_) return;
  catch_up_->HandleReply(reply);
  if (catch_up_->IsAbandoned()) StartCatchUp(catch_up_->source(), catch_up_->source_incarnation());
  if (reply.header.sender != source_) return;
  unanswered_round_count_ = 0;
  next_request_time_ = replica_.now() + replica_.options().resend_interval;
}

TimePoint Peering::Poll() {
  if (!replica_.IsRequiredSyncComplete()) return kNever;
  if (step_ == Step::kAdoptLog && AdoptLog()) EnterStep(Step::kAwaitRecords);
  if (step_ == Step::kAwaitRecords && AwaitRecords()) EnterStep(Step::kRepairTail);
  if (step_ == Step::kRepairTail && RepairTail()) EnterStep(Step::kQueryMissing);
  if (step_ == Step::kQueryMissing && QueryMissing()) EnterStep(Step::kRecordAtMonitor);
  if (step_ == Step::kRecordAtMonitor && RecordAtMonitor()) EnterStep(Step::kRetainValues);
  if (step_ == Step::kRetainValues) {
    if (!retainer_.Poll(AssessBlobRisk())) return replica_.now() + 1ms;
    step_ = Step::kDone;
    DataCounters& counters = replica_.context.counters;
    counters.peering_report_us += ToMicroseconds(blocking_set_time_.value_or(start_time_) - start_time_);
    counters.peering_adopt_us += ToMicroseconds(replica_.now() - blocking_set_time_.value_or(start_time_));
    return kNever;
  }
  if (step_ == Step::kAwaitRecords) return RequestBetterPrimary();
  return std::min({catch_up_ ? catch_up_->Poll() : kNever, next_request_time_, RequestBetterPrimary()});
}

std::string Peering::Describe() const {
  if (catch_up_) return fmt::format("primary, peering: catching up from node {}", catch_up_->source().node);
  if (step_ == Step::kAwaitRecords) return "primary, peering: copying older records";
  if (step_ == Step::kRecordAtMonitor) return "primary, peering: waiting for the monitor";
  if (step_ == Step::kRetainValues) return fmt::format("primary, peering: {}", retainer_.Describe());
  std::vector<NodeId> silent_nodes;
  if (!awaited_holders_.empty()) {
    for (const Member voter : awaited_holders_) silent_nodes.push_back(voter.node);
    return fmt::format("primary, peering: waiting for node {}, which may hold the payload of a damaged entry",
                       fmt::join(silent_nodes, " or "));
  }
  for (const Member voter : replica_.row().voters) {
    if (voter != replica_.context.self && FindReport(voter) == nullptr) silent_nodes.push_back(voter.node);
  }
  if (const TargetSet nodes = ListAwaitedNodes(); !nodes.empty()) {
    return fmt::format("primary, peering: waiting for node {}, since another voter cannot prove its disk intact",
                       fmt::join(nodes, " and "));
  }
  if (HasBlockingSet()) return "primary, peering: fetching the newest log";
  return fmt::format("primary, peering: waiting for a report from node {}", fmt::join(silent_nodes, " or "));
}

bool Peering::AdoptLog() {
  GroupLog& log = replica_.log;
  DropSilentSource();
  if (FindHolderOfNewestLog()) return false;
  if (catch_up_) {
    // A whole voter may report, or come up in the map, after a log-only one was chosen, whose pages are useless.
    const Report* report = FindReport(catch_up_->source());
    const bool needs_whole_source =
        report != nullptr && FindWholeSource(*report) != nullptr && !KASKADE_PLANTED_BUG("keep_log_only_source");
    if (!catch_up_->IsDone() && !needs_whole_source &&
        replica_.IsRunning(catch_up_->source(), catch_up_->source_incarnation())) {
      if (StartRound()) RequestFromSource(catch_up_->source_incarnation(), std::nullopt, /*with_row=*/true);
      return false;
    }
    SuspendCatchUp();
    next_request_time_ = replica_.now();
  }
  while (HasBlockingSet()) {
    if (!blocking_set_time_) blocking_set_time_ = next_request_time_ = replica_.now();
    const auto best = std::max_element(reports_.begin(), reports_.end(), [](const Report& left, const Report& right) {
      return KASKADE_PLANTED_BUG("adopt_longest_log") ? left.last.index < right.last.index : left.last < right.last;
    });
    const bool own_log_is_best =
        best == reports_.end() ||
        (KASKADE_PLANTED_BUG("adopt_longest_log") ? best->last.index <= log.last().index : best->last <= log.last());
    const std::optional<ObjectRecord> copied_record = FindCopiedRecord(replica_);
    // Only FetchTail leaves the copy unchanged.
    std::unique_ptr<CatchUp> suspended_catch_up = std::move(suspended_catch_up_);
    if (replica_.HasHistory() && !own_log_is_best &&
        (ContradictsCommits(log, copied_record, best->tail_previous, best->tail) ||
         ContradictsCommits(log, copied_record, best->last))) {
      MarkDiverged(replica_);
      continue;
    }
    if (replica_.HasHistory() && !own_log_is_best && log.Matches(best->tail_previous)) {
      KASKADE_COVER("peering: adopt another member's tail");
      suspended_catch_up.reset();
      if (!MergeTail(*best)) return false;
    }
    if (replica_.HasHistory() && (own_log_is_best || log.Matches(best->last))) {
      if (copied_record && !log.Matches(copied_record->position)) {
        MarkDiverged(replica_);
        continue;
      }
      CommitProvenEntries();
      return true;
    }
    suspended_catch_up_ = std::move(suspended_catch_up);
    if (replica_.IsRunning(best->header.sender, best->header.sender_incarnation)) {
      FetchTail(*best);
      return false;
    }
    KASKADE_COVER("peering: the member with the best log is gone");
    reports_.erase(best);
  }

  const bool is_first_request = !has_sent_;
  if (!StartRound()) return false;
  RequestMissingReports(is_first_request);
  if (is_first_request) next_request_time_ = replica_.now() + replica_.options().suspicion_delay;
  return false;
}

void Peering::RequestMissingReports(bool is_first_request) {
  for (const Member voter : replica_.row().voters) {
    if (voter == replica_.context.self || FindReport(voter) != nullptr) continue;
    if (!replica_.context.map.IsLive(voter)) continue;
    if (!is_first_request) replica_.context.host.SuspectNode(voter.node);
    if (voter == replica_.row().lineage_source && !replica_.HasHistory()) {
      // The source may wait for this proof that nobody has copied its lineage.
      replica_.Send(voter, Report{.header = replica_.MakeHeader(replica_.GetIncarnation(voter), /*with_row=*/true),
                                  .has_history = false,
                                  .last = initial_last_});
    }
    // The first request only carries the row to a voter whose map is late.
    const uint32_t round = is_first_request && !replica_.HasSerialStep(kQueryInfo) ? 0 : round_;
    replica_.Send(voter, ReportRequest{.header = replica_.MakeHeader(replica_.GetIncarnation(voter), /*with_row=*/true),
                                       .round = round});
  }
}

void Peering::RequestFromSource(Incarnation incarnation, std::optional<LogIndex> tail_after, bool with_row) {
  replica_.Send(source_, ReportRequest{replica_.MakeHeader(incarnation, with_row), tail_after, round_});
  if (++unanswered_round_count_ > 1) RequestMissingReports(/*is_first_request=*/false);
}

// Any blocking set holds every committed entry. Without monitors, no down mark ends the wait for the source.
void Peering::DropSilentSource() {
  if (unanswered_round_count_ <= kMaxUnansweredRounds) return;
  const auto found = std::ranges::find(reports_, source_, [](const Report& report) { return report.header.sender; });
  if (found == reports_.end()) return;
  Report report = std::move(*found);
  reports_.erase(found);
  if (!HasBlockingSet()) return reports_.push_back(std::move(report));
  SuspendCatchUp();
  unanswered_round_count_ = 0;
  next_request_time_ = replica_.now();
}

// A damaged entry is judged before it is copied, so that a later peering does not take this log for a second holder.
bool Peering::MergeTail(Report& best) {
  GroupLog& log = replica_.log;
  replica_.RepairTail(best.tail);
  for (size_t count = 0; count < best.tail.size(); ++count) {
    LogEntry& entry = best.tail[count];
    if (!entry.LacksPayload() || log.Matches(entry.record.position)) continue;
    const DamageVerdict::Action action = ResolveDamagedEntry(entry);
    if (action == DamageVerdict::Action::kWait) return false;
    if (action == DamageVerdict::Action::kKeep) continue;
    best.last = count == 0 ? best.tail_previous : best.tail[count - 1].record.position;
    best.tail.resize(count);
  }
  const LogIndex tail_end = best.tail_previous.index + best.tail.size();
  log.Merge(best.tail);
  best.tail.clear();
  if (tail_end > log.commit_index()) best.tail_previous = log.GetPosition(tail_end);
  return true;
}

// A primary answers from its own records.
bool Peering::AwaitRecords() const { return !replica_.IsLogOnly() || KASKADE_PLANTED_BUG("serve_from_log_only_copy"); }

// Each handover is to a whole copy from a log-only one, or to a later log, so no term returns to this member.
std::optional<Member> Peering::FindBetterPrimary() const {
  const ClusterMap& map = replica_.context.map;
  const GroupLog& log = replica_.log;
  const bool awaits_records = step_ == Step::kAwaitRecords;
  // Without the third voter no entry commits before the catch-up ends, and that of a primary has the highest priority.
  const auto is_live = [&](const Report& report) { return map.IsLive(report.header.sender); };
  if (!awaits_records && (!catch_up_ || !IsQuorum(std::ranges::count_if(reports_, is_live)))) return std::nullopt;
  const LogIndex short_catch_up_end =
      (replica_.HasHistory() ? log.last().index : 0) + kMaxPageScale * replica_.options().catch_up_page_records;
  const Report* best = nullptr;
  for (const Report& report : reports_) {
    const NodeRecord& record = map.GetNode(report.header.sender.node);
    // The monitors would move the group off such a disk again, but to no log-only stand-in.
    const bool is_stand_in = awaits_records && replica_.row().stand_in == replica_.context.self.node;
    const bool is_impaired = record.full || (record.slow && !is_stand_in);
    const bool may_never_serve = awaits_records && replica_.IsLogOnly() && replica_.log_only->lacked_space;
    if (report.log_only_index != 0 || !is_live(report) || (is_impaired && !may_never_serve)) continue;
    if (!awaits_records &&
        (report.last.index <= short_catch_up_end || (replica_.HasHistory() && report.last <= log.last())))
      continue;
    if (best == nullptr || report.last > best->last) best = &report;
  }
  return best != nullptr ? std::optional(best->header.sender) : std::nullopt;
}

// Rule K. An adoption takes no credit, and each false takeover would repeat it. That voter has nothing to adopt.
std::optional<Member> Peering::FindHolderOfNewestLog() const {
  const NodeContext& context = replica_.context;
  if (step_ != Step::kAdoptLog || reports_.empty() || context.store.HasCredit(SpaceUse::kNewPayload))
    return std::nullopt;
  if (KASKADE_PLANTED_BUG("full_winner_adopts_log")) return std::nullopt;
  const Report& newest = *std::ranges::max_element(reports_, {}, &Report::last);
  const Member holder = newest.header.sender;
  if (newest.last <= replica_.log.last() || newest.log_only_index != 0 || context.map.GetNode(holder.node).slow)
    return std::nullopt;
  return MayHandOverTerm(replica_, holder) ? std::optional(holder) : std::nullopt;
}

TimePoint Peering::RequestBetterPrimary() {
  const std::optional<Member> primary = FindBetterPrimary();
  if (!primary) return kNever;
  if (replica_.now() < next_handover_time_) return next_handover_time_;
  KASKADE_COVER("peering: ask the monitors for a better primary");
  replica_.context.host.RequestTerm({replica_.group, replica_.row().term, primary->node});
  return next_handover_time_ = replica_.now() + replica_.options().resend_interval;
}

bool Peering::RepairTail() {
  GroupLog& log = replica_.log;
  if (log.FindDamagedAfter(repaired_index_) != nullptr) CommitProvenEntries();  // By reports that arrived since.
  while (const LogEntry* damaged = log.FindDamagedAfter(repaired_index_)) {
    LogEntry entry = *damaged;
    const DamageVerdict::Action action = ResolveDamagedEntry(entry);
    if (action == DamageVerdict::Action::kWait) return false;
    if (action == DamageVerdict::Action::kDrop) log.TruncateAfter(entry.index() - 1);
    replica_.RepairTail({&entry, 1});
    repaired_index_ = entry.index();
  }
  return true;
}

DamageVerdict::Action Peering::ResolveDamagedEntry(LogEntry& entry) {
  std::vector<Report> reports = reports_;
  reports.insert(reports.end(), damaged_reports_.begin(), damaged_reports_.end());
  DamageVerdict verdict =
      JudgeDamagedEntry(replica_, reports, {voters_without_history_, untrusted_voters_}, entry.record.position);
  entry.payload = std::move(verdict.payload);
  if (entry.payload && entry.payload->size() != entry.record.size) entry.payload.reset();  // Two reports disagree.
  awaited_holders_ = verdict.awaited_voters;
  if (awaited_holders_.empty() || !StartRound()) return verdict.action;
  for (const Member voter : awaited_holders_) {
    if (!replica_.context.map.IsLive(voter)) continue;
    replica_.Send(voter, ReportRequest{replica_.MakeHeader(replica_.GetIncarnation(voter), /*with_row=*/true),
                                       entry.index() - 1, round_});
  }
  return verdict.action;
}

BlobRisk Peering::AssessBlobRisk() const {
  const bool has_lost_copy =
      !had_history_ || !voters_without_history_.empty() || !damaged_reports_.empty() ||
      std::ranges::any_of(replica_.row().voters, [this](Member voter) { return replica_.IsReplaced(voter); });
  if (has_lost_copy) return BlobRisk::kAll;
  return untrusted_voters_.empty() ? BlobRisk::kNone : BlobRisk::kAbsent;
}

void Peering::AppendRetainedValue(LogEntry copy) {
  copy.record.position = MakePosition(replica_.row().term, replica_.log.last().index + 1);
  replica_.log.Append(std::move(copy));
}

bool Peering::QueryMissing() {
  if (!replica_.HasSerialStep(kQueryMissing)) return true;
  std::vector<const Report*> unanswered;
  for (const Report& report : reports_) {
    const bool differs = report.last != replica_.log.last();
    if (differs && report.round < step_first_round_ && replica_.context.map.IsLive(report.header.sender)) {
      unanswered.push_back(&report);
    }
  }
  if (unanswered.empty()) return true;
  if (!StartRound()) return false;
  for (const Report* report : unanswered) {
    const Member voter = report->header.sender;
    replica_.Send(voter,
                  ReportRequest{replica_.MakeHeader(replica_.GetIncarnation(voter)), report->commit_index, round_});
  }
  return false;
}

bool Peering::RecordAtMonitor() {
  if (!replica_.HasSerialStep(kRecordAtMonitor) || replica_.row().version > recorded_row_version_) return true;
  if (StartRound()) replica_.context.host.RequestRowChange({replica_.group, replica_.row().version});
  return false;
}

bool Peering::IsPositionOfLineage(LogPosition last) const {
  return last.index != 0 && last.term >= replica_.row().lineage;
}

std::optional<LogPosition> Peering::FindDamagedPosition(Member voter) const {
  if (voter == replica_.context.self)
    return IsPositionOfLineage(initial_last_) ? std::optional(initial_last_) : std::nullopt;
  const auto report =
      std::ranges::find(damaged_reports_, voter, [](const Report& other) { return other.header.sender; });
  return report != damaged_reports_.end() ? std::optional(report->last) : std::nullopt;
}

bool Peering::HasIntactLogThrough(LogPosition position) const {
  return KASKADE_PLANTED_BUG("count_newer_damaged_copy") ||
         (replica_.HasHistory() && replica_.log.last() >= position) ||
         std::ranges::any_of(reports_, [&](const Report& report) { return report.last >= position; });
}

Peering::ReportCounts Peering::CountReports() const {
  ReportCounts counts;
  for (const Member voter : replica_.row().voters) {
    const bool is_self = voter == replica_.context.self;
    const Report* report = FindReport(voter);
    if (is_self ? replica_.HasHistory() : report != nullptr) {
      ++counts.report_count;
      if (is_self ? replica_.IsTrusted() : !report->is_untrusted) ++counts.trusted_count;
    } else if (const std::optional<LogPosition> last = FindDamagedPosition(voter)) {
      // Rule O: it cannot be the source, but it shows that it held nothing that an intact log lacks.
      if (HasIntactLogThrough(*last)) {
        ++counts.report_count;
      } else if (!KASKADE_PLANTED_BUG("newer_damaged_copy_ends_wait")) {
        counts.silent_voters.push_back(voter);
      }
    } else if (!is_self && !Contains(voters_without_history_, voter) && replica_.MayReturn(voter)) {
      counts.silent_voters.push_back(voter);
    }
  }
  return counts;
}

// Rule O: an untrusted voter may have lost an entry whose only other holder is silent.
bool Peering::HasBlockingSet() const {
  const auto [report_count, trusted_count, silent_voters] = CountReports();
  if (KASKADE_PLANTED_BUG("peer_on_too_few_reports")) return report_count > 0;
  const auto is_live = [this](Member voter) { return replica_.context.map.IsLive(voter); };
  const bool has_all_reports = silent_voters.empty() || (KASKADE_PLANTED_BUG("trust_beside_down_voter") &&
                                                         std::ranges::none_of(silent_voters, is_live));
  return IsBlockingSet(has_all_reports ? report_count : trusted_count, replica_.row());
}

TargetSet Peering::ListAwaitedNodes() const {
  const ReportCounts counts = CountReports();
  TargetSet nodes;
  if (!IsBlockingSet(counts.report_count, replica_.row()) || HasBlockingSet()) return nodes;
  for (const Member voter : counts.silent_voters) {
    if (!replica_.context.map.IsLive(voter) || FindDamagedPosition(voter)) nodes.push_back(voter.node);
  }
  return nodes;
}

const Report* Peering::FindWholeSource(const Report& best) const {
  if (best.log_only_index <= (replica_.HasHistory() ? replica_.log.commit_index() : 0)) return nullptr;
  const auto source = std::ranges::find_if(reports_, [&](const Report& report) {
    return report.log_only_index == 0 && report.commit_index >= best.log_only_index &&
           replica_.IsRunning(report.header.sender, report.header.sender_incarnation);
  });
  return source != reports_.end() ? &*source : nullptr;
}

void Peering::FetchTail(const Report& newest) {
  const GroupLog& log = replica_.log;
  const Report* whole_source = FindWholeSource(newest);
  const Report& best = whole_source != nullptr ? *whole_source : newest;
  if (std::exchange(source_, best.header.sender) != best.header.sender) unanswered_round_count_ = 0;
  const bool tail_matches = replica_.HasHistory() && log.Matches(best.tail_previous);
  // Rule T: the sender of an offer ignores this term until it has the row, which a catch-up request does not carry.
  const bool lacks_row = best.header.term != replica_.row().term && !KASKADE_PLANTED_BUG("fetch_tail_without_row");
  if (!lacks_row &&
      (whole_source != nullptr || !replica_.HasHistory() || (!tail_matches && best.tail_starts_at_base))) {
    KASKADE_COVER("peering: catch up from a voter");
    StartCatchUp(best.header.sender, best.header.sender_incarnation);
    RequestMissingReports(/*is_first_request=*/true);  // For FindBetterPrimary.
    next_request_time_ = replica_.now() + replica_.options().resend_interval;
    return;
  }
  if (!StartRound()) return;
  KASKADE_COVER("peering: fetch a longer tail");
  const LogIndex tail_after = std::max(log.commit_index(), tail_matches ? best.tail_previous.index : 0);
  RequestFromSource(best.header.sender_incarnation, tail_after, lacks_row);
}

// Entries that two voters acknowledged in the entries' own term are committed, whether or not the old primary knew.
void Peering::CommitProvenEntries() {
  GroupLog& log = replica_.log;
  std::vector<LogPosition> acknowledged = {replica_.acknowledged()};
  for (const Report& report : reports_) {
    // The commit index of a diverged log says nothing about the entries of later terms.
    const LogIndex commit_index = std::min(report.commit_index, log.last().index);
    if (commit_index > log.commit_index() && log.GetPosition(commit_index).term <= report.last.term)
      log.CommitThrough(commit_index);
    for (const LogPosition other : acknowledged) {
      const LogPosition shared = std::min(other, report.acknowledged);
      if (other.term != report.acknowledged.term || shared.index <= log.commit_index() || !log.Contains(shared))
        continue;
      // The unknown outcomes of a term commit only with its no-op, so that no damaged entry commits without its own.
      if (log.GetEntry(shared.index).result == StatusCode::kOutcomeUnknown &&
          !KASKADE_PLANTED_BUG("commit_some_unknown_outcomes"))
        continue;
      KASKADE_COVER("peering: commit entries that two voters acknowledged");
      log.CommitThrough(shared.index);
    }
    acknowledged.push_back(report.acknowledged);
  }
  if (KASKADE_PLANTED_BUG("commit_inherited_entries")) log.CommitThrough(log.last().index);
}

const Report* Peering::FindReport(Member member) const {
  const auto found = std::find_if(reports_.begin(), reports_.end(),
                                  [&](const Report& report) { return report.header.sender == member; });
  return found == reports_.end() ? nullptr : &*found;
}

bool Peering::StartRound() {
  if (replica_.now() < next_request_time_) return false;
  next_request_time_ = replica_.now() + replica_.options().resend_interval;
  has_sent_ = true;
  ++round_;
  return true;
}

void Peering::EnterStep(Step step) {
  step_ = step;
  step_first_round_ = round_ + 1;
  next_request_time_ = replica_.now();
  recorded_row_version_ = replica_.row().version;
}

}  // namespace kaskade
