#include "consensus/copy_release.h"

namespace kaskade {
namespace {

// Well above the interval of a download's keep-alive reads.
constexpr Duration kDownloadTimeout = 10s;
// A former member repeats its request in each sweep.
constexpr int kFormerHolderSweepCount = 5;

}  // namespace

void RequestCopyRelease(const Replica& replica) {
  const Member primary = replica.row().primary;
  if (NamesNode(replica.row(), replica.context.self.node) || !replica.context.map.IsLive(primary)) return;
  // An open download may be reading a replaced version, which no new member has.
  if (replica.context.clock.now < replica.download_time + kDownloadTimeout &&
      replica.context.store.GetSpaceState() == SpaceState::kNormal) {
    return;
  }
  if (!replica.context.network.AcceptsExtensions(MakeNodePeer(primary.node))) return;
  replica.Send(primary, ReleaseRequest{replica.MakeHeader(replica.GetIncarnation(primary), /*with_row=*/true)});
}

void AnswerCopyRelease(Primary& primary, const ReleaseRequest& request) {
  const auto may_release = [&primary, node = request.header.sender.node] {
    return !NamesNode(primary.replica.row(), node) && primary.membership.AreTargetsComplete();
  };
  if (!may_release()) {
    Replica& replica = primary.replica;
    replica.former_holders[request.header.sender.node] =
        replica.now() + kFormerHolderSweepCount * replica.options().sweep_interval;
    return;
  }
  primary.read_barriers.Add(0, /*confirm_term=*/true,
                            [&replica = primary.replica, may_release, sender = request.header.sender,
                             incarnation = request.header.sender_incarnation](bool is_confirmed) {
                              if (!is_confirmed || !may_release()) return;
                              replica.Send(sender, ReleaseReply{replica.MakeHeader(incarnation, /*with_row=*/true)});
                            });
}

}  // namespace kaskade
