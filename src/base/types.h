#pragma once

#include <fmt/format.h>

#include <compare>
#include <concepts>
#include <cstdint>
#include <limits>

#include "kaskade/object.h"

namespace kaskade {

using NodeId = uint32_t;   // Small and dense: an index into ClusterMap::nodes.
using GroupId = uint32_t;  // Sparse: names a range of hashes (map/group_tree.h).
using Epoch = uint64_t;    // A version of the cluster map.
using LogIndex = uint64_t;
using Sequence = uint64_t;  // Counts a store's mutations; never decreases across restarts of an intact store.

// A number that is drawn from the sequence of epochs, and is encoded like one. Numbers with different tags neither
// convert nor compare: a term or a row version may include a ballot (map/ballot.h), and is then no epoch of any map.
template <typename Tag>
class EpochNumber {
 public:
  constexpr EpochNumber() = default;
  constexpr explicit EpochNumber(uint64_t value) : value_(value) {}
  // Accepts a literal, such as 0 for "none", but no Epoch.
  consteval EpochNumber(std::same_as<int> auto literal) : value_(literal) {}  // NOLINT(google-explicit-constructor)

  constexpr uint64_t value() const { return value_; }
  friend auto operator<=>(EpochNumber, EpochNumber) = default;

 private:
  uint64_t value_ = 0;
};

using Term = EpochNumber<struct TermTag>;                // The epoch in which a primary was appointed, plus a ballot.
using RowVersion = EpochNumber<struct RowVersionTag>;    // The epoch of a row's latest change, plus a ballot.
using Incarnation = EpochNumber<struct IncarnationTag>;  // The epoch in which a node's process was registered.

template <typename T>
concept IsEpochNumber = std::same_as<T, Term> || std::same_as<T, RowVersion> || std::same_as<T, Incarnation>;

// Whether `term` started while `incarnation` was running, or later.
constexpr bool IsTermSinceBoot(Term term, Incarnation incarnation) { return term.value() >= incarnation.value(); }

// The (term, index) of a log entry. An object's version is the position of the entry that wrote it.
using LogPosition = Version;

constexpr Term GetTerm(LogPosition position) { return Term(position.term); }
constexpr LogPosition MakePosition(Term term, LogIndex index) { return {term.value(), index}; }

inline constexpr NodeId kNoNode = std::numeric_limits<NodeId>::max();

// One store of one node. A wiped, damaged or rolled-back disk gets a new generation and is a new member.
struct Member {
  NodeId node = kNoNode;
  uint32_t generation = 0;

  auto operator<=>(const Member&) const = default;
};

// Identifies one write across retries, and the blob that it staged. `client` is random; zero means no request.
struct RequestId {
  uint64_t client = 0;
  uint64_t sequence = 0;

  auto operator<=>(const RequestId&) const = default;
};

// For boost::hash.
inline size_t hash_value(const RequestId& id) { return id.client ^ (id.sequence * 0x9E3779B97F4A7C15ULL); }

}  // namespace kaskade

template <typename Tag>
struct fmt::formatter<kaskade::EpochNumber<Tag>> : fmt::formatter<uint64_t> {
  auto format(kaskade::EpochNumber<Tag> number, format_context& context) const {
    return formatter<uint64_t>::format(number.value(), context);
  }
};
