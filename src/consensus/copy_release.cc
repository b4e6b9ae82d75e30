#include "consensus/copy_release.h"

namespace kaskade {

void RequestCopyRelease(const Replica& replica) {
  const Member primary = replica.row().primary;
  if (NamesNode(replica.row(), replica.context.self.node) || !replica.context.map.IsLive(primary)) return;
  if (!replica.context.network.AcceptsExtensions(MakeNodePeer(primary.node))) return;
  replica.Send(primary, ReleaseRequest{replica.MakeHeader(replica.GetIncarnation(primary), /*with_row=*/true)});
}

void AnswerCopyRelease(Primary& primary, const ReleaseRequest& request) {
  const auto may_release = [&primary, node = request.header.sender.node] {
    return !NamesNode(primary.replica.row(), node) && primary.membership.AreTargetsComplete();
  };
  if (!may_release()) return;
  primary.read_barriers.Add(0, /*confirm_term=*/true,
                            [&replica = primary.replica, may_release, sender = request.header.sender,
                             incarnation = request.header.sender_incarnation](bool is_confirmed) {
                              if (!is_confirmed || !may_release()) return;
                              replica.Send(sender, ReleaseReply{replica.MakeHeader(incarnation, /*with_row=*/true)});
                            });
}

}  // namespace kaskade
