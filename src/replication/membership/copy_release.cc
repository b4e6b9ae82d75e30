#include "replication/membership/copy_release.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace kaskade {
namespace {

// Well above the interval of the keep-alive requests of downloads and uploads.
constexpr Duration kTransferTimeout = 10s;
// A former member repeats its request in each sweep.
constexpr int kFormerHolderSweepCount = 5;

void SendReleaseRequest(const Replica& replica, Member voter) {
  if (!replica.context.map.IsLive(voter)) return;
  replica.Send(voter, ReleaseRequest{replica.MakeHeader(replica.GetIncarnation(voter), /*with_row=*/true)});
}

}  // namespace

void RequestCopyRelease(const Replica& replica) {
  if (NamesNode(replica.row(), replica.context.self.node)) return;
  SendReleaseRequest(replica, replica.row().primary);
}

bool IsCopyInUse(const Replica& replica) {
  // An open download may be reading a replaced version, which no new member has. Nor have they an upload's bytes yet.
  return (replica.now() < replica.download_time + kTransferTimeout || HasOpenTransfer(replica)) &&
         replica.context.store.GetSpaceState() == SpaceState::kNormal;
}

bool HasOpenTransfer(const Replica& replica) {
  return replica.now() < replica.upload_time + kTransferTimeout || replica.blob_leases.HasTransfers();
}

void AnnounceFormerCopy(const Replica& replica) {
  if (NamesNode(replica.row(), replica.context.self.node)) return;
  for (const Member voter : replica.row().voters) {
    if (voter != replica.row().primary) SendReleaseRequest(replica, voter);
  }
}

void RecordFormerHolder(Replica& replica, const ReleaseRequest& request) {
  replica.former_holders[request.header.sender.node] =
      replica.now() + kFormerHolderSweepCount * replica.options().sweep_interval;
}

void AnswerCopyRelease(Primary& primary, const ReleaseRequest& request) {
  const auto may_release = [&primary, node = request.header.sender.node] {
    return !NamesNode(primary.replica.row(), node) && primary.membership.AreTargetsComplete();
  };
  RecordFormerHolder(primary.replica, request);  // It ignores the confirmation while a relayed download reads its copy.
  if (!may_release()) return;
  if (!KASKADE_PLANTED_BUG("release_former_copy_unread") &&
      !primary.membership.release_check().VerifyPayloadsOf(request.header.sender.node))
    return;
  primary.read_barriers.Add(0, /*confirm_term=*/true,
                            [&replica = primary.replica, may_release, sender = request.header.sender,
                             incarnation = request.header.sender_incarnation](bool is_confirmed) {
                              if (!is_confirmed || !may_release()) return;
                              replica.Send(sender, ReleaseReply{replica.MakeHeader(incarnation, /*with_row=*/true)});
                            });
}

}  // namespace kaskade
