#pragma once

#include <functional>
#include <span>
#include <vector>

#include "testbed/cluster_layout.h"
#include "testbed/fault.h"
#include "testbed/lifecycle.h"

namespace kaskade {

// Checks that a cluster of `node_count` nodes in `rack_count` racks has `target`, unless only ResolveTarget can.
Status ValidateTarget(const FaultTarget& target, uint32_t node_count, uint32_t rack_count);

// Returns the processes that `fault` acts on. For an action that ends a fault, monitor:leader means the monitors that
// earlier faults hit under that name; otherwise it is the index that `get_leader` returns.
Result<std::vector<Component>> ResolveTarget(const ClusterLayout& layout, const Fault& fault,
                                             const std::function<Result<uint32_t>()>& get_leader);

// Applies `fault` to all `components` at once, and returns when it is complete, such as when they have exited. Calls
// `on_injected` as soon as the signals are out, unless it fails first. Returns the processes that it started. Calls for
// disjoint `components` may run concurrently.
Result<std::vector<StartedProcess>> InjectFault(const ClusterLayout& layout, const Fault& fault,
                                                std::span<const Component> components,
                                                const std::function<void()>& on_injected);

}  // namespace kaskade
