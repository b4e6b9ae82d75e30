#include "objects/records/value_retainer.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/instrumentation.h"
#include "map/record_metadata.h"
#include "map/retained_key.h"
#include "wire/key_access.h"

namespace kaskade {
namespace {

// A blob needs no repair, since the move has kept it.
bool IsSourceOfMove(const ObjectRecord& value, const ObjectRecord& record) {
  return value.key == FindMetadataValue(record.metadata, kMoveSourceMetadataName) && !value.blob && !record.blob &&
         value.size == record.size && value.crc32c == record.crc32c;
}

}  // namespace

bool ValueRetainer::Poll(BlobRisk risk) {
  const GroupLog& log = replica_.log;
  if (KASKADE_PLANTED_BUG("discard_previous_value")) return true;
  if (risk == BlobRisk::kNone && log.FindDamagedAfter(0) == nullptr) return true;
  for (finished_index_ = std::max(finished_index_, log.commit_index()); finished_index_ < log.last().index;
       ++finished_index_) {
    const LogEntry& entry = log.GetEntry(finished_index_ + 1);
    if (!task_ || task_->index != entry.index()) {
      if (!MayLackPayload(entry, risk)) continue;
      task_.emplace(Task{.index = entry.index(),
                         .values = ListSourceValues(entry.record),
                         .is_checking_entry = entry.record.blob.has_value()});
      if (entry.record.blob && risk == BlobRisk::kAbsent) task_->blob_nonce = ++replica_.context.last_tag;
      std::ranges::move(ListEarlierValues(entry.record), std::back_inserter(task_->values));
    }
    if (!PollTask(entry.record)) return false;
  }
  return true;
}

void ValueRetainer::HandleBlobReply(const BlobReply& reply) {
  if (task_ && task_->blob_nonce != 0 && reply.nonce == task_->blob_nonce) task_->is_blob_held |= reply.held;
}

bool ValueRetainer::MayLackPayload(const LogEntry& entry, BlobRisk risk) const {
  const ObjectRecord& record = entry.record;
  if (replica_.log.FindUncommitted(record.key) != &entry || IsRetainedKey(record.key)) return false;
  if (!record.blob || risk == BlobRisk::kNone || KASKADE_PLANTED_BUG("trust_uncommitted_blob"))
    return entry.LacksPayload();
  return risk == BlobRisk::kAll || !replica_.context.store.HasCompleteBlob(replica_.group, *record.blob);
}

std::deque<ObjectRecord> ValueRetainer::ListEarlierValues(const ObjectRecord& record) const {
  const GroupLog& log = replica_.log;
  Store& store = replica_.context.store;
  const std::optional<StoredObject> stored = store.Lookup(replica_.group, record.key);
  // A catch-up may have installed this version or a newer one, and the entry then replaces nothing.
  if (stored && stored->record.position.index >= record.position.index) return {};
  std::deque<ObjectRecord> values;
  for (LogIndex index = record.position.index - 1; index > log.commit_index(); --index) {
    const LogEntry& entry = log.GetEntry(index);
    const ObjectRecord* change = entry.FindChange(record.key);
    if (change == nullptr || (change == &entry.record && entry.LacksPayload())) continue;
    if (change->kind == EntryKind::kDelete) return values;
    values.push_back(*change);
  }
  if (!stored || stored->record.kind != EntryKind::kPut) return values;
  values.push_back(stored->record);
  // That version may itself be a lost write.
  const auto scan_retained = [&](std::string_view mark) {
    return store.ScanByKey(replica_.group, MakeRetainedKeyPrefix(record.key, stored->record.position, mark), {}, 1);
  };
  std::vector<ObjectRecord> retained = scan_retained(GetRetainedKeyMark(record.key));
  if (retained.empty()) retained = scan_retained({});  // From before cluster version 3.
  std::ranges::move(retained, std::back_inserter(values));
  return values;
}

std::deque<ObjectRecord> ValueRetainer::ListSourceValues(const ObjectRecord& record) const {
  const ObjectRecord source{.position = record.position,
                            .key = std::string(FindMetadataValue(record.metadata, kMoveSourceMetadataName))};
  if (source.key.empty() || KASKADE_PLANTED_BUG("move_is_not_repaired")) return {};
  std::deque<ObjectRecord> values = ListEarlierValues(source);
  std::erase_if(values, [&](const ObjectRecord& value) { return !IsSourceOfMove(value, record); });
  return values;
}

bool ValueRetainer::PollTask(const ObjectRecord& record) {
  Task& task = *task_;
  if (*task.pull == Pull::kLost) {
    task.values.pop_front();
    *task.pull = Pull::kNone;
  }
  if (task.values.empty() || (task.is_blob_held && !task.copier)) return true;
  if (!task.is_checking_entry) return *task.pull == Pull::kNone && PollCopy(record);
  wait_reason_ = "verifying the blob of an uncommitted write";
  if (!task.copier) task.copier.emplace(replica_, record, std::nullopt);
  const PayloadCopier::State state = task.copier->Poll();
  if (state != PayloadCopier::State::kUnreadable) return state == PayloadCopier::State::kDone;
  task.is_checking_entry = false;
  task.copier.reset();
  return false;
}

bool ValueRetainer::PollCopy(const ObjectRecord& record) {
  NodeContext& context = replica_.context;
  Task& task = *task_;
  const ObjectRecord& value = task.values.front();
  const TimePoint retry_time = replica_.now() + replica_.options().resend_interval;
  if (!task.copier) {
    if (!HasSpaceForCopy(value)) {
      wait_reason_ = "waiting for disk space to retain the value before a lost write";
      RequestBlob(record);
      return KASKADE_PLANTED_BUG("retain_nothing_on_exhausted_disk");
    }
    if (replica_.now() < task.next_copy_time) return false;
    const RequestId target_blob{HashKey(MakeRetainedKeyPrefix(record.key, record.position)), ++context.last_tag};
    task.copier.emplace(replica_, value, value.blob ? std::optional(target_blob) : std::nullopt);
  }
  switch (task.copier->Poll()) {
    case PayloadCopier::State::kRunning:
      wait_reason_ = "retaining the value before a lost write";
      return false;
    case PayloadCopier::State::kUnwritable:
      wait_reason_ = "waiting for disk space to retain the value before a lost write";
      task.next_copy_time = retry_time;
      break;
    case PayloadCopier::State::kUnreadable:
      wait_reason_ = "waiting for a holder of the value before a lost write";
      task.next_copy_time = task.next_pull_time;
      if (replica_.now() < task.next_pull_time) break;
      task.next_pull_time = retry_time;
      *task.pull = Pull::kRunning;
      context.host.PullPayload(replica_.group, value,
                               [pull = task.pull, may_be_intact = task.copier->HasReadError()](bool is_lost) {
                                 *pull = is_lost && !may_be_intact ? Pull::kLost : Pull::kNone;
                               });
      break;
    case PayloadCopier::State::kDone:
      if (IsSourceOfMove(value, record)) {
        const LogEntry repaired{.record = record, .payload = task.copier->GetInlinePayload()};
        replica_.RepairTail({&repaired, 1});
        return true;
      }
      KASKADE_COVER("peering: retain the value before a lost write");
      // With this result, a later peering commits the entry only together with the no-op that follows it.
      LogEntry copy{.record = value, .result = StatusCode::kOutcomeUnknown};
      copy.record.key = MakeRetainedKey(context.map, record.key, record.position, GetRetainedKeyMark(record.key));
      copy.record.blob = task.copier->target_blob();
      copy.request = copy.record.blob.value_or(RequestId{});
      if (!copy.record.blob) copy.payload = task.copier->GetInlinePayload();
      store_copy_(std::move(copy));
      return true;
  }
  task.copier.reset();
  RequestBlob(record);
  return false;
}

// The commit frees the value itself, as a delete would. Until then, half of that credit stays for background work.
bool ValueRetainer::HasSpaceForCopy(const ObjectRecord& value) const {
  const Store& store = replica_.context.store;
  return value.size < std::max(store.GetCredit(SpaceUse::kPayload), store.GetCredit(SpaceUse::kDelete) / 2);
}

void ValueRetainer::RequestBlob(const ObjectRecord& record) {
  Task& task = *task_;
  if (task.blob_nonce == 0 || replica_.now() < task.next_blob_request_time) return;
  task.next_blob_request_time = replica_.now() + replica_.options().resend_interval;
  for (const Member voter : replica_.row().voters) {
    if (voter == replica_.context.self || !replica_.context.map.IsLive(voter)) continue;
    replica_.Send(voter, BlobRequest{.header = replica_.MakeHeader(replica_.GetIncarnation(voter), /*with_row=*/true),
                                     .blob = record.blob.value(),
                                     .digest = {record.size, record.crc32c},
                                     .nonce = task.blob_nonce});
  }
}

// Retained values precede a term's first entry, so a term that finds none stops scanning.
std::vector<LogEntry> RetainedValueSweeper::Sweep() {
  Store& store = replica_.context.store;
  const size_t limit = replica_.options().catch_up_page_records;
  if (!state_) state_ = std::make_shared<State>(State::kIdle);
  if (*state_ == State::kIdle) {
    *state_ = State::kPrefetching;
    store.PrefetchScan(replica_.group, {ScanQuery::Kind::kByKey, 0, std::string(kRetainedKeyPrefix), cursor_, limit},
                       [state = state_] { *state = State::kPrefetched; });
  }
  if (*state_ != State::kPrefetched) return {};
  const std::vector<ObjectRecord> records = store.ScanByKey(replica_.group, kRetainedKeyPrefix, cursor_, limit);
  *state_ = records.empty() && cursor_.empty() ? State::kFinished : State::kIdle;
  cursor_ = records.size() < limit ? "" : records.back().key;
  std::vector<LogEntry> deletions;
  for (const ObjectRecord& record : records) {
    const std::optional<LogIndex> index = ParseRetainedKeyIndex(record.key);
    if (!index || replica_.log.FindUncommitted(record.key) != nullptr) continue;
    if (!IsReplacedOrIntact(*index)) continue;
    KASKADE_COVER("primary: delete a retained value");
    deletions.push_back({.record = {.kind = EntryKind::kDelete, .key = record.key}});
  }
  return deletions;
}

bool RetainedValueSweeper::IsReplacedOrIntact(LogIndex index) {
  Store& store = replica_.context.store;
  const auto starts_at_index = [index](const std::vector<ObjectRecord>& records) {
    return !records.empty() && records.front().position.index == index;
  };
  const bool is_missing = starts_at_index(store.ScanMissing(replica_.group, index - 1, 1));
  // The store knows of damage to a blob only once it has read it.
  const std::vector<ObjectRecord> records = store.ScanByIndex(replica_.group, index - 1, 1);
  const auto has_blob = [](const ObjectRecord& record) { return record.blob.has_value(); };
  if (!is_missing && starts_at_index(records) && std::ranges::any_of(records, has_blob)) {
    std::shared_ptr<Verification>& verification = verifications_[index];
    if (!verification) {
      verification = replica_.context.host.VerifyPayloads(
          {.group = replica_.group, .after_index = index - 1, .through_index = index});
    }
    if (!verification->IsDone()) return false;
  }
  verifications_.erase(index);
  return !is_missing;
}

}  // namespace kaskade
