#pragma once

// When the cluster version rises (map/cluster_version.h). Version 2 begins with the epoch that names the first
// witnesses.

#include <vector>

#include "liveness/failure_arbiter.h"
#include "monitor/epochs/epoch_builder.h"
#include "monitor/epochs/epoch_log.h"

namespace kaskade {

// Returns the servers that keep the cluster at version 1: the monitors, and the nodes that may be running, that have
// not shown an acceptor. A node that is down does not count, and is refused if it returns with release 0.2.0.
std::vector<PeerId> ListOutdatedServers(const MonitorOptions& options, const EpochLog& log,
                                        const FailureArbiter& arbiter);

// Call for the epoch that names the first witnesses.
void RaiseVersionForWitnesses(EpochBuilder& builder);

// The change of `kaskade finish-upgrade`. Fails with kConditionFailed at version 1.
Status FinishUpgrade(EpochBuilder& builder);

}  // namespace kaskade
