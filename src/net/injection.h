#pragma once

#include <algorithm>
#include <memory>
#include <utility>

#include "base/clock.h"
#include "base/config/config.h"
#include "base/fault_switches.h"

namespace kaskade {

// One direction of the network link of a process, whose rate the fault switches may limit.
class LinkLimiter {
 public:
  // `switches` may be null, and otherwise must outlive this object.
  explicit LinkLimiter(const FaultSwitches* switches) : switches_(switches) {}

  // Reads the rate from the switches, and returns whether there is a limit.
  bool UpdateRate() {
    const uint32_t kbit_per_s = switches_ != nullptr ? switches_->link_kbit_per_s.load(std::memory_order_relaxed) : 0;
    if (std::exchange(kbit_per_s_, kbit_per_s) != kbit_per_s) idle_time_ = {};
    return kbit_per_s != 0;
  }

  // Returns when the link has carried all bytes so far. No transfer should start earlier.
  TimePoint GetIdleTime() const { return idle_time_; }
  // Returns the largest size of one transfer, which is small enough for connections to share the link evenly.
  size_t GetQuantum() const { return kbit_per_s_ == 0 ? SIZE_MAX : std::max<size_t>(kPacketSize, kbit_per_s_ / 16); }
  void AddTransfer(size_t size, TimePoint now) {
    if (kbit_per_s_ != 0) idle_time_ = std::max(idle_time_, now - kMaxBurst) + GetTransferTime(size, kbit_per_s_);
  }

  static Duration GetTransferTime(size_t size, uint32_t kbit_per_s) {
    return std::chrono::nanoseconds(kbit_per_s == 0 ? 0 : size * 8'000'000 / kbit_per_s);
  }

 private:
  static constexpr size_t kPacketSize = 1500;
  static constexpr Duration kMaxBurst = 2ms;  // Makes up for late wake-ups.

  const FaultSwitches* switches_;
  uint32_t kbit_per_s_ = 0;
  TimePoint idle_time_;
};

// The network faults that a test injects into this process. The default injects none.
struct NetworkInjection {
  // While traffic is held back, the switches are read again at this interval.
  static constexpr Duration kSwitchCheckInterval = 5ms;

  Duration delay{};  // One way.
  std::shared_ptr<FaultSwitches> switches;
  // Copies of this object share them.
  std::shared_ptr<LinkLimiter> incoming_link = std::make_shared<LinkLimiter>(switches.get());
  std::shared_ptr<LinkLimiter> outgoing_link = std::make_shared<LinkLimiter>(switches.get());

  bool HasDelay() const { return delay > Duration::zero(); }
  // Returns what the switches add to `delay`. No peer knows of it, so this process applies it in both directions.
  Duration GetExtraDelay() const {
    if (!switches) return {};
    const std::chrono::microseconds switched_delay(switches->network_delay_us.load(std::memory_order_relaxed));
    return std::max<Duration>(switched_delay, delay) - delay;
  }
  bool DropsIncoming() const { return switches && switches->drop_incoming.load(std::memory_order_relaxed); }
  bool DropsOutgoing() const { return switches && switches->drop_outgoing.load(std::memory_order_relaxed); }
};

// Maps the file of the option --fault-file, which `config` must permit. Returns null if `path` is empty.
Result<std::shared_ptr<FaultSwitches>> MapFaultFile(const Config& config, const std::filesystem::path& path);

}  // namespace kaskade
