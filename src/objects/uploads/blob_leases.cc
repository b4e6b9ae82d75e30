#include "objects/uploads/blob_leases.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/instrumentation.h"
#include "objects/uploads/blob_marks.h"
#include "objects/uploads/upload_tracker.h"

namespace kaskade {
namespace {

constexpr size_t kMaxLeaseCount = 1024;  // Each sweep visits all of them.

struct SavedLease {
  BlobLease lease;
  PeerId client;
};

}  // namespace

BlobLeases::BlobLeases(NodeContext& context, GroupId group)
    : context_(context), group_(group), saved_mark_(kBlobLeasesKind.Read(context.store, group).value_or("")) {
  // The restart has reset the client's connections, and may have lost the end of the lease.
  const TimePoint end_time = context.clock.now + context.options.reset_client_timeout;
  for (const auto& [lease, client] : Decode<std::vector<SavedLease>>(saved_mark_).value_or(std::vector<SavedLease>())) {
    if (context.map.GetGroupOfHash(lease.key_hash) != group) continue;
    KASKADE_COVER("blob leases: load a lease");
    leases_[lease.id] = {.lease = lease, .client = client, .end_time = end_time, .is_new = false};
  }
}

BlobLeases::BlobLeases(const BlobLeases& parent, GroupId child)
    : context_(parent.context_), group_(child), leases_(parent.leases_), saved_mark_(parent.saved_mark_) {
  std::erase_if(leases_,
                [&](const auto& item) { return context_.map.GetGroupOfHash(item.second.lease.key_hash) != child; });
}

void BlobLeases::HandleRequest(PeerId client, const LeaseRequest& request) {
  const BlobLease& lease = request.lease;
  if (request.is_end) return void(leases_.erase(lease.id));
  // Beyond the limit, each renewal still keeps the blob as a read does.
  context_.store.RetainBlob(group_, lease.blob);
  if (leases_.size() >= kMaxLeaseCount && !leases_.contains(lease.id)) return;
  Entry& entry = leases_[lease.id];
  entry.lease = lease;
  entry.client = client;
  entry.end_time = context_.clock.now + context_.options.silent_client_timeout;
}

void BlobLeases::Sweep(const std::function<bool(PeerId)>& has_ended) {
  if (leases_.empty() && saved_mark_.empty()) return;
  std::erase_if(leases_, [&](const auto& item) {
    const auto& [id, entry] = item;
    if (context_.clock.now < entry.end_time) return has_ended(entry.client);
    // After a restart no UploadTracker knows the blob.
    if (entry.lease.IsUpload() && !context_.store.HasCompleteBlob(group_, id))
      DeleteIncompleteBlob(context_.store, group_, id);
    return true;
  });
  const bool is_former_member = !NamesNode(context_.map.groups[group_], context_.self.node);
  std::vector<SavedLease> saved;
  for (auto& [id, entry] : leases_) {
    entry.is_retained = context_.store.RetainBlob(group_, entry.lease.blob);
    // A record of a member keeps its blob anyway, so most downloads cause no write.
    const bool is_needed = entry.is_retained || is_former_member;
    if (!std::exchange(entry.is_new, false) && is_needed && saved.size() < kMaxSavedBlobCount)
      saved.push_back({entry.lease, entry.client});
  }
  UpdateBlobMark(context_.store, kBlobLeasesKind, group_, saved.empty() ? "" : Encode(saved), saved_mark_);
}

bool BlobLeases::HasTransfers() const {
  return std::ranges::any_of(leases_,
                             [](const auto& item) { return item.second.is_retained || !item.second.lease.IsUpload(); });
}

}  // namespace kaskade
