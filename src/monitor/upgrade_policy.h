#pragma once

// When the cluster version rises (map/cluster_version.h). Version 2 begins with the epoch that names the first
// witnesses, version 3 by an operator's command, and version 4 as soon as no server is outdated.

#include <vector>

#include "liveness/failure_arbiter.h"
#include "monitor/epochs/epoch_builder.h"
#include "monitor/epochs/epoch_log.h"

namespace kaskade {

// Returns the servers that keep the cluster at version 1 or 3. At 1, these are the monitors, and the nodes that may be
// running, that have not shown an acceptor. At 3, they are those without a connection that supports version 4, except
// nodes that are both down and out. A node that does not count is refused if it returns with the old release.
std::vector<PeerId> ListOutdatedServers(const MonitorOptions& options, const EpochLog& log,
                                        const FailureArbiter& arbiter);

// Call for the epoch that names the first witnesses.
void RaiseVersionForWitnesses(EpochBuilder& builder);

// Raises version 3 to 4 if no server is outdated. `builder` must not add or mark up a node.
void RaiseVersionForServers(EpochBuilder& builder, const MonitorOptions& options, const EpochLog& log,
                            const FailureArbiter& arbiter);

// The change of `kaskade finish-upgrade`. Fails with kConditionFailed at version 1.
Status FinishUpgrade(EpochBuilder& builder);

}  // namespace kaskade
