#pragma once

// The compact encoding of rows (docs/wire.md): about 7 bytes for a clean row, against 52 in the general encoding.

#include <functional>
#include <string>
#include <string_view>

#include "map/group_row.h"

namespace kaskade {

using RowVisitor = std::function<void(GroupId group, const GroupRow& row)>;

// Builds one block. Any rows in any order are encodable, but consecutive IDs with equal versions are the smallest.
class RowBlockWriter {
 public:
  void AddRow(GroupId group, const GroupRow& row);
  const std::string& GetBlock() const { return block_; }

 private:
  std::string block_;
  GroupId next_group_ = 0;
  RowVersion version_ = 0;
};

// Calls `visit` for each row of `block`. Returns false at the first malformed one.
bool ReadRowBlock(std::string_view block, const RowVisitor& visit);
// Requires: `block` is well-formed.
std::vector<GroupRow> DecodeRows(std::string_view block);

}  // namespace kaskade
