#pragma once

#include <memory>

#include "base/clock.h"
#include "base/fault_switches.h"
#include "config/config.h"

namespace kaskade {

// The network faults that a test injects into this process. The default injects none.
struct NetworkInjection {
  // While traffic is held back, the switches are read again at this interval.
  static constexpr Duration kSwitchCheckInterval = 5ms;

  Duration delay{};  // One way.
  std::shared_ptr<FaultSwitches> switches;

  bool HasDelay() const { return delay > Duration::zero(); }
  bool DropsIncoming() const { return switches && switches->drop_incoming.load(std::memory_order_relaxed); }
  bool DropsOutgoing() const { return switches && switches->drop_outgoing.load(std::memory_order_relaxed); }
};

// Maps the file of the option --fault-file, which `config` must permit. Returns null if `path` is empty.
Result<std::shared_ptr<FaultSwitches>> MapFaultFile(const Config& config, const std::filesystem::path& path);

}  // namespace kaskade
