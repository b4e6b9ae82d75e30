#include "replication/quarantine/former_copy_check.h"

#include "replication/membership/copy_release.h"

namespace kaskade {
namespace {

constexpr Duration kPollInterval = 5ms;

}  // namespace

void FormerCopyCheck::RequestTermEnds() {
  if (guard_) return;
  if (tag_ == 0) tag_ = ++replica_.context.last_tag;
  const Member primary = replica_.row().primary;
  replica_.Send(primary, CatchUpRequest{replica_.MakeHeader(replica_.GetIncarnation(primary)), tag_});
}

void FormerCopyCheck::HandleReply(const CatchUpReply& page) {
  if (guard_ || page.tag != tag_ || page.snapshot.lineage != replica_.row().lineage) return;
  // A primary that has committed nothing in its term may lack a part of the history.
  if (GetTerm(page.snapshot.applied) != replica_.row().term) return;
  source_ = page.snapshot;
  guard_.emplace(replica_, page);
}

TimePoint FormerCopyCheck::Poll() {
  if (!guard_ || is_done_) return kNever;
  const TimePoint retry_time = replica_.now() + kPollInterval;
  if (!guard_->AreRecordsContained()) {
    if (replica_.context.quarantine.IsBusy()) return retry_time;
    const std::vector<ObjectRecord> records =
        replica_.context.store.ScanByIndex(replica_.group, cursor_, replica_.options().catch_up_page_records);
    bool is_secured = true;
    for (const ObjectRecord& record : records) is_secured &= guard_->SecureRecord(record);
    if (!is_secured) return retry_time;
    if (!records.empty()) {
      cursor_ = records.back().position.index;
      return replica_.now() + 1ms;
    }
  }
  if (!guard_->SecureUnprovenVersions(0, UINT64_MAX, {})) return retry_time;
  // The deletion takes the unused blobs too, which the quarantine may still be copying.
  if (!SecureTail(replica_, source_) || replica_.context.quarantine.NeedsPayload(replica_.group)) return retry_time;
  is_done_ = true;
  RequestCopyRelease(replica_);
  return kNever;
}

}  // namespace kaskade
