#include "objects/uploads/staged_blobs.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/instrumentation.h"
#include "objects/uploads/blob_access.h"
#include "objects/uploads/blob_marks.h"

namespace kaskade {
namespace {

// A request for a release is repeated after this fraction of `blob_expiry`.
constexpr int kExpiryRepeatDivisor = 8;
// The same for a replaced blob. The primary drops requests while its log is full, as it is when such blobs pile up.
constexpr int kReplacedRepeatDivisor = 128;
// A blob's age is saved after this fraction of `blob_expiry`, which most blobs do not reach. After a start a client has
// as long to renew its lease, whatever the wall clock says.
constexpr int kSavedAgeDivisor = 32;

struct SavedBlob {
  RequestId blob;
  uint64_t creation_unix_us = 0;
};

Duration GetAge(const Clock& clock, uint64_t creation_unix_us, Duration limit) {
  const uint64_t age_us = clock.unix_us - std::min(clock.unix_us, creation_unix_us);
  return std::chrono::microseconds(std::min(age_us, ToMicroseconds(limit)));
}

}  // namespace

StagedBlobs::StagedBlobs(Replica& replica)
    : replica_(replica), saved_mark_(kBlobExpiriesKind.Read(replica.context.store, replica.group).value_or("")) {
  const Duration expiry = replica.options().blob_expiry;
  for (const SavedBlob& saved : Decode<std::vector<SavedBlob>>(saved_mark_).value_or(std::vector<SavedBlob>())) {
    const Duration age = GetAge(replica.context.clock, saved.creation_unix_us, expiry - expiry / kSavedAgeDivisor);
    expiries_[saved.blob] = {replica.now() + expiry - age, saved.creation_unix_us};
  }
}

void StagedBlobs::HandleRequest(const BlobRequest& request) {
  // A refusal that this member has yet to apply, and that the primary has forgotten, could release the blob.
  if (!replica_.HasHistory() || replica_.log.commit_index() < request.result_index) return;
  // So could one that it applies again after a crash. The primary repeats the request.
  if (replica_.log.durable_commit_index() < request.result_index &&
      !KASKADE_PLANTED_BUG("confirm_blob_before_durable_commit")) {
    return replica_.log.RequestDurableCommitIndex();
  }
  BlobSource source{replica_.group, request.blob, request.digest, {request.holders.begin(), request.holders.end()}};
  for (const Member voter : replica_.row().voters) {
    if (!Contains(source.nodes, voter.node)) source.nodes.push_back(voter.node);
  }
  GroupHost& host = replica_.context.host;
  BlobReply reply{replica_.MakeHeader(request.header.sender_incarnation), request.blob, request.nonce};
  // A second record would expose the blob, and its replacement would delete the blob of the first.
  // Only a move may use it, which replaces the first.
  if (IsBlobUsed(replica_.context.store, replica_.group, request.blob)) {
    reply.held = request.is_move.has_value();
    return host.SendToNode(request.header.sender.node, reply);
  }
  host.FetchBlob(std::move(source), [&host, primary = request.header.sender.node, reply](bool held) mutable {
    reply.held = held;
    host.SendToNode(primary, reply);
  });
}

// Chunks may arrive after the entries that use and replace their blob. No later entry would release it.
void StagedBlobs::ExpireReplaced() {
  if (expiries_.empty() || !replica_.HasHistory()) return;
  const TimePoint repeat_time = replica_.now() + replica_.options().blob_expiry / kExpiryRepeatDivisor;
  const TimePoint early_repeat_time = replica_.now() + replica_.options().blob_expiry / kReplacedRepeatDivisor;
  for (const RequestResult& result : replica_.log.results().results()) {
    const auto blob = expiries_.find(result.request);
    if (blob == expiries_.end() || blob->second.time <= early_repeat_time || result.result != StatusCode::kOk) continue;
    const auto records = replica_.context.store.ScanByIndex(replica_.group, result.position.index - 1, 1);
    if (std::ranges::count(records, std::optional(result.request), &ObjectRecord::blob) != 0) continue;
    // Up to `repeat_time`, the release may already have been requested.
    blob->second.time = blob->second.time <= repeat_time ? early_repeat_time : replica_.now();
  }
}

void StagedBlobs::ExpireUnused(bool is_serving) {
  const GroupOptions& options = replica_.options();
  if (is_serving) ExpireReplaced();
  // The requests to an earlier primary may have been lost.
  if (is_serving && std::exchange(request_term_, replica_.row().term) != replica_.row().term) {
    for (auto& [blob, expiry] : expiries_) expiry.time = expiry.was_requested ? replica_.now() : expiry.time;
  }
  std::map<RequestId, Expiry> expiries;
  for (const RequestId blob : replica_.context.store.ListUnusedBlobs(replica_.group)) {
    const auto known = expiries_.find(blob);
    Expiry expiry = known != expiries_.end()
                        ? known->second
                        : Expiry{replica_.now() + options.blob_expiry, replica_.context.clock.unix_us};
    // A past member receives no entries; its blobs go with the group.
    const bool is_member = replica_.IsVoterOrTarget() || KASKADE_PLANTED_BUG("past_member_expires_blobs");
    const bool is_leased =
        replica_.blob_leases.HasUploadLease(blob) && replica_.context.store.GetSpaceState() == SpaceState::kNormal;
    if (replica_.now() >= expiry.time && is_member && is_serving && !is_leased) {
      const Member primary = replica_.row().primary;
      if (!replica_.context.quarantine.NeedsPayload(replica_.group, blob))
        replica_.Send(primary, BlobExpiry{replica_.MakeHeader(replica_.GetIncarnation(primary)), blob});
      // The primary drops the request while its log is full.
      const int divisor = KASKADE_PLANTED_BUG("repeat_blob_expiry_late") ? 1 : kExpiryRepeatDivisor;
      expiry = {replica_.now() + options.blob_expiry / divisor, expiry.creation_unix_us, /*was_requested=*/true};
    }
    expiries.emplace(blob, expiry);
  }
  expiries_ = std::move(expiries);
  if (replica_.context.map.HasVersion(ClusterVersion::kServersAfter030)) SaveCreationTimes();
}

void StagedBlobs::SaveCreationTimes() {
  const Duration min_age = replica_.options().blob_expiry / kSavedAgeDivisor;
  std::vector<SavedBlob> saved;
  for (const auto& [blob, expiry] : expiries_) {
    if (GetAge(replica_.context.clock, expiry.creation_unix_us, 2 * min_age) >= min_age)
      saved.push_back({blob, expiry.creation_unix_us});
  }
  std::ranges::stable_sort(saved, {}, &SavedBlob::creation_unix_us);
  saved.resize(std::min(saved.size(), kMaxSavedBlobCount));
  UpdateBlobMark(replica_.context.store, kBlobExpiriesKind, replica_.group, saved.empty() ? "" : Encode(saved),
                 saved_mark_);
}

}  // namespace kaskade
