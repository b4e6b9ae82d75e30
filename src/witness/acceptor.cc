#include "witness/acceptor.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/codec.h"
#include "base/instrumentation.h"

namespace kaskade {
namespace {

using enum WitnessRequest::Kind;

// Neither the records after a snapshot nor obsolete entries are compacted below this size.
constexpr size_t kMinCompactedSize = size_t{64} * 1024;

bool IgnoresPromise(const WitnessRequest& request) {
  return KASKADE_PLANTED_BUG("ignore_promise") && request.kind == kAccept;
}

}  // namespace

// Each entry is a request that changed the acceptor, so recovery is a replay.
Acceptor::Acceptor(uint64_t process_nonce, WitnessStorage* storage) : process_nonce_(process_nonce), storage_(storage) {
  if (storage == nullptr) return;
  for (const std::string& entry : storage->TakeEntries()) {
    const std::optional<WitnessRequest> request = Decode<WitnessRequest>(entry);
    KASKADE_CHECK(request.has_value());
    ApplyRequest(*request);
    stored_size_ += entry.size();
  }
}

WitnessReply Acceptor::HandleRequest(const WitnessRequest& request) {
  if (KASKADE_PLANTED_BUG("accept_only_once") && request.kind == kAccept && GetEpoch() == request.base_epoch &&
      accepted_record_ && accepted_record_ != request.proposal)
    return {request.kind, request.base_epoch, request.ballot, GetStatus()};
  if (const Change change = ApplyRequest(request); change != Change::kNone && storage_ != nullptr) {
    if (change == Change::kReplaced || stored_size_ > 2 * state_size_ + kMinCompactedSize) {
      RewriteStorage();
    } else {
      std::string entry = Encode(request);
      stored_size_ += entry.size();
      written_sequence_ = storage_->Append(std::move(entry));
    }
  }
  WitnessReply reply{.kind = request.kind,
                     .base_epoch = request.base_epoch,
                     .ballot = request.ballot,
                     .status = GetStatus(),
                     .promised_ballot = promised_ballot_,
                     .accepted_ballot = accepted_ballot_};
  reply.is_granted = GetEpoch() == request.base_epoch &&
                     (request.kind < kPrepare || request.ballot >= promised_ballot_ || IgnoresPromise(request));
  if (request.kind == kFetch && !(KASKADE_PLANTED_BUG("store_only_epoch") && storage_ != nullptr))
    reply.records = ListRecordsAfter(request.base_epoch);
  if (request.kind == kPrepare && reply.is_granted && accepted_record_) reply.records = {*accepted_record_};
  return reply;
}

WitnessStatus Acceptor::GetStatus() const {
  return {.file_id = storage_ == nullptr ? 0 : storage_->GetFileId(),
          .process_nonce = process_nonce_,
          .history_id = history_id_,
          .epoch = GetEpoch(),
          .needs_snapshot = !records_.empty() && state_size_ > 2 * records_.front().value.size() + kMinCompactedSize};
}

WitnessProof Acceptor::MakeProof() const {
  return {.file_id = GetStatus().file_id,
          .process_nonce = process_nonce_,
          .epoch = GetEpoch(),
          .promised_ballot = promised_ballot_,
          .accepted_ballot = accepted_ballot_,
          .accepted_epoch = accepted_record_ ? accepted_record_->epoch : 0};
}

void Acceptor::ResumeProcess(const WitnessProof& proof) {
  if (KASKADE_PLANTED_BUG("resume_rolled_back_witness")) process_nonce_ = proof.process_nonce;
  const WitnessProof recovered = MakeProof();
  if (recovered.file_id != proof.file_id || recovered.GetProgress() < proof.GetProgress()) return;
  KASKADE_COVER("witness: process resumed");
  process_nonce_ = proof.process_nonce;
}

std::vector<StateRecord> Acceptor::ListRecordsAfter(Epoch epoch) const {
  const auto known = std::ranges::find(records_, epoch, &StateRecord::epoch);
  return {known == records_.end() ? records_.begin() : std::next(known), records_.end()};
}

Acceptor::Change Acceptor::ApplyRequest(const WitnessRequest& request) {
  if (request.kind == kQuery && history_id_ == 0 && request.history_id != 0) {
    history_id_ = request.history_id;
    return Change::kAppended;
  }
  if (request.kind < kStore) return Change::kNone;
  const Change change = StoreBase(request);
  if (request.kind == kStore || GetEpoch() != request.base_epoch ||
      (request.ballot < promised_ballot_ && !IgnoresPromise(request)))
    return change;
  const bool is_new_proposal = request.kind == kAccept && (!accepted_record_ || accepted_ballot_ != request.ballot);
  if (request.ballot == promised_ballot_ && !is_new_proposal) return change;
  promised_ballot_ = request.ballot;
  if (is_new_proposal) {
    accepted_ballot_ = request.ballot;
    accepted_record_ = request.proposal;
  }
  return std::max(change, Change::kAppended);
}

Acceptor::Change Acceptor::StoreBase(const WitnessRequest& request) {
  const Epoch previous_epoch = GetEpoch();
  auto first = std::ranges::find(request.records, previous_epoch, &StateRecord::base_epoch);
  const bool is_replaced =
      !request.records.empty() && request.records.front().base_epoch == 0 && request.replaced_epoch == previous_epoch;
  if (is_replaced) {
    records_.clear();
    state_size_ = 0;
    first = request.records.begin();
  }
  std::for_each(first, request.records.end(), [this](const StateRecord& record) { AppendRecord(record); });
  if (GetEpoch() == previous_epoch && accepted_record_ && accepted_record_->epoch == request.base_epoch) {
    AppendRecord(*accepted_record_);
  }
  if (GetEpoch() == previous_epoch) return is_replaced ? Change::kReplaced : Change::kNone;
  history_id_ = request.history_id;
  promised_ballot_ = accepted_ballot_ = {};
  accepted_record_.reset();
  return is_replaced ? Change::kReplaced : Change::kAppended;
}

void Acceptor::AppendRecord(StateRecord record) {
  state_size_ += record.value.size();
  records_.push_back(std::move(record));
}

void Acceptor::RewriteStorage() {
  WitnessRequest request{.kind = accepted_record_ ? kAccept : kStore,
                         .history_id = history_id_,
                         .base_epoch = GetEpoch(),
                         .records = records_,
                         .ballot = accepted_ballot_,
                         .proposal = accepted_record_};
  std::vector<std::string> entries;
  entries.push_back(Encode(request));
  entries.push_back(Encode(WitnessRequest{
      .kind = kPrepare, .history_id = history_id_, .base_epoch = GetEpoch(), .ballot = promised_ballot_}));
  stored_size_ = entries[0].size() + entries[1].size();
  written_sequence_ = storage_->Replace(std::move(entries));
}

}  // namespace kaskade
