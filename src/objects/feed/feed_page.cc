#include "objects/feed/feed_page.h"

#include "base/instrumentation.h"
#include "replication/log/divergence.h"

namespace kaskade {

bool IsFeedEligible(const Group& group) {
  const Replica& replica = group.replica();
  return (group.MayAnswerReads() || KASKADE_PLANTED_BUG("feed_counts_ineligible_voter")) && replica.HasHistory() &&
         replica.context.map.groups.Contains(replica.group);
}

FeedPage MakeEmptyPage(const Replica& replica) {
  const GroupLog& log = replica.log;
  return {.group = replica.group,
          .range = GetGroupRange(replica.context.map, replica.group),
          .lineage = log.lineage(),
          .applied = log.GetPosition(log.commit_index()),
          .purge_horizon = log.purge_horizon(),
          .through_index = log.commit_index(),
          .last_request = GetLastRequest(log)};
}

ReplyHeader MakeFeedReplyHeader(NodeContext& context, PeerId consumer, uint64_t tag, bool is_queue_full) {
  const bool is_overloaded = is_queue_full || context.network.IsCongested(consumer);
  return {tag, is_overloaded ? ReplyCode::kOverloaded : ReplyCode::kOk, context.map.epoch};
}

}  // namespace kaskade
