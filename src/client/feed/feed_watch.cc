#include "client/feed/feed_watch.h"

#include "base/instrumentation.h"

namespace kaskade {

std::vector<GroupId> FeedWatch::HandleReply(FeedPollReply& reply) {
  std::vector<GroupId> changed_groups;
  if (reply.token.incarnation == token_.incarnation && reply.token.sequence <= token_.sequence) return changed_groups;
  token_ = reply.token;
  first_token_tag_ = UINT64_MAX;
  member_ = reply.member;
  if (reply.is_snapshot) {
    changed_groups = ListGroups();
    statuses_.clear();
  }
  for (FeedStatus& status : reply.statuses) {
    const GroupId group = status.group;
    changed_groups.push_back(group);
    statuses_.insert_or_assign(group, std::move(status));
  }
  if (reply.is_snapshot) {
    std::ranges::sort(changed_groups);
    changed_groups.erase(std::unique(changed_groups.begin(), changed_groups.end()), changed_groups.end());
  }
  return changed_groups;
}

const FeedStatus* FeedWatch::FindStatus(GroupId group) const {
  const auto found = statuses_.find(group);
  return found != statuses_.end() && found->second.is_eligible ? &found->second : nullptr;
}

std::vector<GroupId> FeedWatch::ListGroups() const {
  std::vector<GroupId> groups;
  groups.reserve(statuses_.size());
  for (const auto& [group, status] : statuses_) groups.push_back(group);
  return groups;
}

bool IsFeedPair(Member first_member, const FeedStatus& first, Member second_member, const FeedStatus& second) {
  const auto allows_pair = [&](const FeedStatus& status) {
    const VoterSet& pending = status.pending_voters;
    return status.is_eligible && (pending.empty() || KASKADE_PLANTED_BUG("feed_ignores_pending_voters") ||
                                  (Contains(pending, first_member) && Contains(pending, second_member)));
  };
  return first_member.node != second_member.node &&
         (first.row_version == second.row_version || KASKADE_PLANTED_BUG("feed_ignores_row_version")) &&
         allows_pair(first) && allows_pair(second);
}

}  // namespace kaskade
