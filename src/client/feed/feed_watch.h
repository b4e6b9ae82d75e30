#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "wire/feed_messages.h"

namespace kaskade {

// What a consumer knows about one node's groups in one hash range. It does no I/O. Any number of polls may be in
// flight, and replies may be lost or reordered. After HandleReply, all statuses are of a time after that poll was sent.
class FeedWatch {
 public:
  explicit FeedWatch(HashRange range = {}) : range_(range) {}

  // Requires: `tag` is below no earlier one.
  FeedPollRequest MakeRequest(uint64_t tag) {
    first_token_tag_ = std::min(first_token_tag_, tag);
    return {tag, range_, token_};
  }
  // Such a reply does not make the statuses any newer. After a restore of the site a later process may have a lower
  // incarnation; it shows that by answering a poll that was sent after the present token had arrived.
  bool IsFromEarlierProcess(const FeedPollReply& reply) const {
    return reply.token.incarnation < token_.incarnation && reply.header.tag < first_token_tag_;
  }
  // Returns the groups whose status it has replaced or removed. Moves from `reply.statuses`, and leaves `reply.pages`
  // to the caller. Requires: `reply` has kOk, answers a request of this object, and is from no earlier process.
  std::vector<GroupId> HandleReply(FeedPollReply& reply);

  Member member() const { return member_; }
  // Returns null unless the node is an eligible voter of `group`. Valid until the next HandleReply.
  const FeedStatus* FindStatus(GroupId group) const;
  std::vector<GroupId> ListGroups() const;

 private:
  HashRange range_;
  FeedToken token_;
  uint64_t first_token_tag_ = UINT64_MAX;  // Of the first request with `token_`.
  Member member_;
  boost::unordered_flat_map<GroupId, FeedStatus> statuses_;
};

// Rule R: whether each entry that was committed before both statuses were taken is in the log of one of the two voters.
bool IsFeedPair(Member first_member, const FeedStatus& first, Member second_member, const FeedStatus& second);

}  // namespace kaskade
