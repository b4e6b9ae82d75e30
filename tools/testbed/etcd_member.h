#pragma once

// The return of an etcd member whose data was deleted. Under its old ID, etcd refuses it or it crashes.

#include "testbed/cluster_layout.h"

namespace kaskade {

// Returns those of `components` that are etcd members without data, if another member has data.
std::vector<Component> FindWipedEtcdMembers(const ClusterLayout& layout, std::span<const Component> components);

// Gives `member` a new ID, if the other members have a quorum. Otherwise it waits until none of them leads, so that
// none expects its old log. Returns whether a running member has had a quorum, from which `member` must then take the
// list of members.
bool PrepareEtcdRejoin(const ClusterLayout& layout, Component member);

}  // namespace kaskade
