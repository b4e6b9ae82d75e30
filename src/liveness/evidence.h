#pragma once

// What a FailureArbiter knows about each node. All times are the LagMeter's running time.

#include <array>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "base/types.h"
#include "liveness/probe_state.h"

namespace kaskade::liveness {

enum class Verdict : uint8_t { kNone, kCrashed, kSilent, kPartitioned, kDeferred };
inline constexpr std::array kVerdictNames = {"reachable again", "crashed", "silent", "partitioned",
                                             "unreachable from the only rack that this monitor hears"};

// A node that reports a suspect.
struct Witness {
  NodeId node = 0;
  TimePoint first_time;
  TimePoint last_time;
  bool disconnected = false;
};

// The evidence about one incarnation since it was last marked up or down.
struct Evidence {
  Epoch incarnation = 0;
  bool up = false;
  TimePoint heartbeat_time;
  ProbeState probe;
  uint32_t disconnect_count = 0;  // Since the last answered probe; the second one is a refused connection.
  std::vector<Witness> witnesses;
  TimePoint next_recruit_time;
  std::optional<TimePoint> rejoin_request_time;
  Verdict verdict = Verdict::kNone;
};

struct NodeState {
  Evidence evidence;
  uint32_t domain = 0;  // Witnesses in one domain count once: the rack, or with fewer than 3 racks the node.
  uint32_t generation = 0;
  Sequence durable_sequence = 0;
  TimePoint next_echo_time;
  Epoch heard_incarnation = 0;
  Duration lag{};
  TimePoint lag_trusted_time;     // Until then `lag` reflects the pause for which it was marked down, and not load.
  TimePoint resets_trusted_time;  // Until then connections from before its return may be reset.
  bool has_crashed = false;       // It was last marked down for resets, so no connection to it is left.
  std::vector<NodeId> suspects;   // Those of which it may be a witness.
  Duration rejoin_delay{};
  TimePoint rejoin_time;
};

}  // namespace kaskade::liveness
