#include "replication/catch_up/history_verifier.h"

#include <algorithm>

#include "map/retained_key.h"
#include "replication/log/divergence.h"
#include "store/salvaged_position.h"

namespace kaskade {
namespace {

constexpr size_t kMaxUnlistedRecords = 1024;

}  // namespace

HistoryVerifier::HistoryVerifier(Replica& replica) : replica_(replica) {
  if (!MayHaveDiverged(replica_)) return;
  copied_record_ = FindCopiedRecord(replica_);
  if (copied_record_) copied_term_ends_ = ListCopiedTermEnds(replica_);
  // The last page proves only the requests of this log. The source may have records in place of the later no-ops.
  RewindTo(std::min(start_index_, GetLastRequest(replica_.log).index));
}

void HistoryVerifier::RewindTo(LogIndex index) {
  if (replica_.IsVoter()) verify_only_index_ = replica_.log.commit_index();
  start_index_ = index;
}

HistoryVerifier::Verdict HistoryVerifier::VerifyPage(const CatchUpReply& page) {
  if (!MayHaveDiverged(replica_)) return Verdict::kConsistent;
  const GroupLog& log = replica_.log;
  const auto contradicts_commits = [&](LogPosition position) {
    return ContradictsCommits(log, copied_record_, position);
  };
  if (std::ranges::any_of(page.records, contradicts_commits, &ObjectRecord::position) ||
      contradicts_commits(page.snapshot.applied))
    return Verdict::kDiverged;
  // The term ends of a first page show a divergence before a record of the source replaces a forked one (rule Q).
  if (page.snapshot.results.empty() && !page.is_last) return Verdict::kConsistent;
  Verdict verdict = Verdict::kConsistent;
  const auto verify_position = [&](LogPosition position, bool is_request) {
    if (position.index > page.snapshot.applied.index) return;
    const RequestPresence presence = FindRequestInHistory(page.snapshot, position);
    if (presence == RequestPresence::kAbsent && is_request) verdict = Verdict::kDiverged;
    // A voter never gives up its position without evidence.
    if (presence != RequestPresence::kPresent && !replica_.IsVoter() && page.is_last)
      verdict = std::max(verdict, Verdict::kUnproven);
  };
  if (page.is_last) {
    const bool is_unproven = FindRequestInHistory(page.snapshot, GetLastRequest(log)) == RequestPresence::kUnknown;
    state_ = is_unproven ? State::kUnproven : State::kCheckingTermEnds;
  }
  verify_position(GetLastRequest(log), /*is_request=*/true);
  if (copied_record_) verify_position(copied_record_->position, !IsRetainedKey(copied_record_->key));
  for (const ObjectRecord& record : copied_term_ends_) verify_position(record.position, !IsRetainedKey(record.key));
  return verdict;
}

void HistoryVerifier::CollectUnlistedRecords(const CatchUpReply& page) {
  if (state_ != State::kUnproven || start_index_ != 0) return;
  LogIndex end_index = std::min(verify_only_index_, page.snapshot.applied.index);
  if (!page.is_last && !page.records.empty()) end_index = std::min(end_index, page.records.back().position.index);
  if (page.after_index >= end_index) return;
  const auto get_index = [](const ObjectRecord& record) { return record.position.index; };
  for (const ObjectRecord& record : replica_.context.store.ScanByIndex(replica_.group, page.after_index,
                                                                       page.records.size() + kMaxUnlistedRecords)) {
    if (record.position.index > end_index) return;
    const bool may_be_purged =
        record.kind == EntryKind::kDelete && record.position.index <= page.snapshot.purge_horizon;
    if (may_be_purged || IsSalvagedPosition(record.position, record.position)) continue;
    if (std::ranges::binary_search(page.records, record.position.index, {}, get_index)) continue;
    unlisted_records_.push_back({record.key, record.position});
    if (unlisted_records_.size() > kMaxUnlistedRecords) unlisted_records_.pop_front();
  }
}

HistoryVerifier::Verdict HistoryVerifier::FinishPass() {
  // Only the source's older records can still show a divergence.
  if (state_ == State::kUnproven && start_index_ != 0) {
    RewindTo(0);
    return Verdict::kUnproven;
  }
  // After a complete pass, the source's history lacks an unlisted record that is still stored.
  const auto is_stored = [&](const ObjectReference& record) {
    const std::optional<StoredObject> stored = replica_.context.store.Lookup(replica_.group, record.key);
    return stored && stored->record.position == record.position;
  };
  return std::ranges::any_of(unlisted_records_, is_stored) ? Verdict::kDiverged : Verdict::kConsistent;
}

void HistoryVerifier::Stop() {
  state_ = State::kStopped;
  start_index_ = verify_only_index_ = 0;
  unlisted_records_.clear();
}

}  // namespace kaskade
