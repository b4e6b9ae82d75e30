#pragma once

// The arithmetic of a group's quorums. A group has 2 or 3 voters.

#include "map/cluster_map.h"

namespace kaskade {

// An entry is committed once this many voters hold it durably, so a group has at least this many voters.
inline constexpr size_t kQuorumSize = 2;

// Rule O: in a row, the generation of a voter whose store an operator has given up.
inline constexpr uint32_t kLostGeneration = 0;

constexpr bool IsQuorum(size_t voter_count) { return voter_count >= kQuorumSize; }

// A blocking set meets every quorum: it holds every committed entry, and nothing commits without one of its members.
inline size_t GetBlockingSetSize(const GroupRow& row) { return row.voters.size() - (kQuorumSize - 1); }
inline bool IsBlockingSet(size_t voter_count, const GroupRow& row) { return voter_count >= GetBlockingSetSize(row); }

// Finds the highest value, such as a durable index, that a quorum has reached. Add the value of each voter once.
class QuorumValue {
 public:
  void AddVoter(uint64_t value) {
    second_highest_ = std::max(second_highest_, std::min(highest_, value));
    highest_ = std::max(highest_, value);
  }
  // Returns 0 with fewer voters than a quorum.
  uint64_t GetValue() const { return second_highest_; }

 private:
  static_assert(kQuorumSize == 2);

  uint64_t highest_ = 0;
  uint64_t second_highest_ = 0;
};

}  // namespace kaskade
