#pragma once

#include <memory>
#include <optional>

#include "node/data/data_service.h"
#include "node/options.h"
#include "store/store.h"
#include "wire/network.h"
#include "witness/witness_service.h"

namespace kaskade {

// A storage node: boots (rules B and O), follows the map, reports its status, detects failures of its peers, and
// passes all else to its WitnessService and its DataService. Does no I/O; not thread-safe.
class Node : public Actor {
 public:
  // All references must outlive the result. It starts to boot on the first Poll.
  static std::unique_ptr<Node> Create(const NodeOptions& options, const Clock& clock, Store& store,
                                      ProofMemory& proof_memory, WitnessService& witness, Network& network);

  // Starts a graceful stop, which ends with an ok exit status. Poll must follow.
  virtual void RequestStop() = 0;

  // Set once the process must exit: it has stopped, its boot was refused, or another process took its ID.
  virtual const std::optional<Status>& GetExitStatus() const = 0;

  // Whether it exits only to boot again with its copies marked as diverged (rule E6). The driver then restarts it.
  virtual bool NeedsRestart() const = 0;

  virtual const ClusterMap& GetMap() const = 0;
  // Returns null until the boot is complete.
  virtual DataService* GetDataService() = 0;
};

}  // namespace kaskade
