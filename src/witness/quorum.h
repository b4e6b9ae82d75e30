#pragma once

// Rules E1 and E3 (docs/protocol.md): who certifies the successor of an epoch, and how many of them must.

#include <algorithm>
#include <cstddef>
#include <vector>

#include "base/heap_optional.h"
#include "base/types.h"

namespace kaskade {

inline constexpr size_t kMinWitnessCount = 3;
inline constexpr size_t kMaxWitnessCount = 30;

struct Witness {
  NodeId node = 0;
  uint64_t file_id = 0;
  uint64_t process_nonce = 0;

  bool operator==(const Witness&) const = default;
};

struct NamedMonitor {
  uint32_t index = 0;
  uint64_t process_nonce = 0;

  bool operator==(const NamedMonitor&) const = default;
};

// A part of the monitors' state. It is empty in a cluster that has had no witnesses yet.
struct WitnessSet {
  uint64_t history_id = 0;             // Drawn at random by the first epoch with witnesses.
  std::vector<Witness> nodes;          // In node order.
  std::vector<NamedMonitor> monitors;  // In index order.
  // From cluster version 4: those of `nodes` that were down and did not answer, in node order. Unset if there are none.
  Extension<std::vector<NodeId>> absent_nodes;

  bool IsAbsent(NodeId node) const { return absent_nodes && std::ranges::binary_search(*absent_nodes, node); }
  bool operator==(const WitnessSet&) const = default;
};

constexpr size_t GetWitnessMajority(size_t witness_count) { return witness_count / 2 + 1; }
// R: it shares more than GetToleratedLossCount witnesses with every majority.
constexpr size_t GetRestartQuorum(size_t witness_count) {
  return std::max((2 * witness_count + 2) / 3, (witness_count + 1) / 2 + 1);
}
// f: so many witnesses of one epoch may lose their state.
constexpr size_t GetToleratedLossCount(size_t witness_count) {
  return GetRestartQuorum(witness_count) - (witness_count + 1) / 2;
}

// The witnesses that have granted one phase of one ballot.
struct WitnessTally {
  size_t witness_count = 0;  // That the base names.
  size_t absent_count = 0;   // That the base names as absent.
  size_t reply_count = 0;
  size_t certain_count = 0;          // Replies of the processes that the base names.
  size_t present_certain_count = 0;  // Those of them that the base does not name as absent.
  size_t empty_count = 0;            // Replies from other files than the base names.

  constexpr bool HasMajority() const { return reply_count >= GetWitnessMajority(witness_count); }
  constexpr bool HasCertainMajority() const { return certain_count >= GetWitnessMajority(witness_count); }
  // It counts only if the base names the proposer's monitor index.
  constexpr bool HasCertainQuorum() const { return present_certain_count >= GetWitnessMajority(witness_count); }
  // Whether every certain quorum includes one of the certain replies.
  constexpr bool BlocksCertainQuorums() const {
    return witness_count - absent_count - present_certain_count < GetWitnessMajority(witness_count);
  }
  constexpr bool HasRestartQuorum() const {
    const size_t counted_empty_count = std::min(empty_count, GetToleratedLossCount(witness_count));
    return reply_count - empty_count + counted_empty_count >= GetRestartQuorum(witness_count);
  }
};

}  // namespace kaskade
