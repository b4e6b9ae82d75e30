#pragma once

// The operations of one key, reduced to constraints on the times at which its writes take effect.

#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "history/operation.h"
#include "kaskade/status.h"

namespace kaskade::history {

using Time = int64_t;
inline constexpr Time kInfinity = std::numeric_limits<Time>::max();
inline constexpr Time kBeforeStart = -1;

using WriteIndex = uint32_t;
inline constexpr WriteIndex kNoWrite = std::numeric_limits<WriteIndex>::max();

// The latest time for an event, and the operation whose end sets it.
struct Deadline {
  Time time = kInfinity;
  const Operation* cause = nullptr;

  void Tighten(const Deadline& other) {
    if (other.time < time) *this = other;
  }
};

// Operations that all need the same predicate to hold at some time in their interval.
class ObservationSet {
 public:
  void Add(const Operation& operation);
  // Call once, after the last Add.
  void Finish();
  bool empty() const { return observations_.empty(); }
  // Returns by when the predicate must hold again if it last held at `time`.
  Deadline GetDeadlineAfter(Time time) const;

 private:
  struct Observation {
    Time start = 0;
    Deadline deadline;  // After Finish, the earliest of this and all later observations.
  };

  std::vector<Observation> observations_;
};

// A write that took effect, or may have. A chain is a write followed by the conditional writes that certainly replaced
// it, each the `successor` of the one before.
struct Write {
  const Operation* operation = nullptr;
  Time start = 0;
  Deadline deadline;                       // Infinite if the write need not take effect.
  const Operation* last_reader = nullptr;  // Of the reads that returned its value, the last to start.
  WriteIndex successor = kNoWrite;
  std::vector<WriteIndex> possible_successors;  // Conditional writes of unknown outcome that expect its value.
  ObservationSet mismatches;                    // Refused conditional writes that expected its value.

  // For the first write of a chain.
  WriteIndex chain_tail = kNoWrite;
  Time chain_ready = 0;  // From this time the whole chain, with its reads, can take place in one instant.

  bool IsPut() const { return operation->type == Operation::Type::kPut; }
  bool IsRequired() const { return deadline.time != kInfinity; }
  // Returns the earliest time at which the write can be replaced.
  Time GetHoldTime() const { return last_reader != nullptr ? static_cast<Time>(last_reader->start_ns) : start; }
};

struct KeyHistory {
  std::vector<Write> writes;
  ObservationSet absences;
  ObservationSet presences;
};

// Fails with the description of a violation that shows without ordering the writes.
Result<KeyHistory> ReduceKeyHistory(std::span<const Operation* const> operations);

}  // namespace kaskade::history
