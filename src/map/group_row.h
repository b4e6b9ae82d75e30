#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <vector>

#include "base/types.h"

namespace kaskade {

inline constexpr size_t kReplicaCount = 3;

using VoterSet = boost::container::static_vector<Member, kReplicaCount>;
using TargetSet = boost::container::static_vector<NodeId, kReplicaCount>;

template <typename Range, typename Value>
bool Contains(const Range& range, const Value& value) {
  return std::find(range.begin(), range.end(), value) != range.end();
}

struct GroupRow {
  RowVersion version = 0;            // The epoch of the row's latest change.
  Term term = 0;                     // The epoch in which `primary` was appointed.
  Member primary;                    // One of `voters`. It leads only if its incarnation is at most `term`.
  VoterSet voters;                   // 2 or 3, in succession order.
  TargetSet targets;                 // Where the group should be. A target that is up and is not a voter is a learner.
  std::vector<Member> past_members;  // Former voters that keep their data, since voters may still lack payloads.
  // Rule X: the epoch in which an operator last restarted the history from the copy on `lineage_source`, or 0.
  Epoch lineage = 0;
  Member lineage_source;
  // An extra learner that becomes a voter in place of an evicted target. It copies the metadata and takes new writes,
  // but pulls no payloads while 2 targets are live voters.
  NodeId stand_in = kNoNode;

  bool operator==(const GroupRow&) const = default;
};

struct RowChange {
  GroupId group = 0;
  GroupRow row;
};

// Returns the nodes of the voters, past members, targets and stand-in of `row`, each once and in that order.
std::vector<NodeId> ListMemberNodes(const GroupRow& row);
// Returns whether `node` is one of those.
bool NamesNode(const GroupRow& row, NodeId node);

}  // namespace kaskade
