#pragma once

// Rule Y1: each child of a split gets a copy of its parent's group-local records, and a fork needs no credit.

#include <vector>

#include "kaskade/status.h"
#include "monitor/epochs/epoch_builder.h"
#include "monitor/report_table.h"

namespace kaskade {

// Admits the splits of one epoch. It counts all those on a node as yet to be written, since the node's latest status
// may predate earlier splits.
class SplitSpace {
 public:
  SplitSpace(const ClusterMap& map, const ReportTable& reports) : map_(map), reports_(reports) {}

  // Fails with kNoSpace if the copies of the children of `group` may not fit on one of its voters.
  Status ReserveSpace(GroupId group);

 private:
  double EstimateForkBytes(GroupId group) const;

  const ClusterMap& map_;
  const ReportTable& reports_;
  std::vector<double> fork_bytes_;  // By node, from the first call on.
};

}  // namespace kaskade
