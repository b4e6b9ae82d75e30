#pragma once

#include <map>
#include <optional>
#include <vector>

#include "monitor/report_table.h"

namespace kaskade {

// Rule O: the groups that wait for a down voter, only because another voter cannot prove its disk intact.
class WaitingGroupTable {
 public:
  WaitingGroupTable(const ClusterMap& map, const ReportTable& reports) : map_(map), reports_(reports) {}

  void HandleReport(NodeId sender, const WaitReport& report);

  // Returns nothing unless the primary reported the wait under the current row, after the last failure or return of
  // each voter, and all other voters are up. The group has then committed nothing in its term.
  std::optional<NodeId> FindAwaitedNode(GroupId group) const;
  std::map<NodeId, std::vector<GroupId>> ListGroupsByAwaitedNode() const;

 private:
  struct Wait {
    NodeId reporter = kNoNode;
    Epoch map_epoch = 0;
    AwaitedNodes awaited;
  };

  const ClusterMap& map_;
  const ReportTable& reports_;
  std::map<GroupId, Wait> waits_;
};

}  // namespace kaskade
