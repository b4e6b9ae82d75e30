#include "base/fault_switches.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <array>
#include <bit>
#include <cmath>
#include <thread>

#include "base/checksum.h"
#include "base/file_descriptor.h"
#include "base/status.h"

namespace kaskade {
namespace {

// Returns the end of the latest pause that has started by `now`. It depends only on the arguments, so processes with
// the same `seed` pause together.
TimePoint ComputePauseEnd(uint64_t seed, double share, Duration mean_pause, TimePoint now) {
  const Duration slot_length = mean_pause / 2;  // At most one pause starts in each slot.
  constexpr int64_t kMaxSlotCount = 32;
  const double start_probability = -std::log(1 - share) / 2;
  const int64_t last_slot = now.time_since_epoch() / slot_length;
  TimePoint end_time;
  for (int64_t slot = last_slot - kMaxSlotCount; slot <= last_slot; ++slot) {
    const auto bytes = std::bit_cast<std::array<char, sizeof(slot)>>(slot);
    const double uniform = std::ldexp(static_cast<double>(HashKey({bytes.data(), bytes.size()}, seed) | 1), -64);
    if (uniform >= start_probability) continue;
    const auto pause = std::chrono::duration_cast<Duration>(-std::log(uniform / start_probability) * mean_pause);
    end_time = std::max(end_time, TimePoint(slot * slot_length) + pause);
  }
  return end_time;
}

}  // namespace

Result<std::shared_ptr<FaultSwitches>> MapFaultSwitches(const std::filesystem::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file.is_open() || ::ftruncate(file.get(), sizeof(FaultSwitches)) != 0) {
    return MakeErrnoError("cannot open fault file {}", path.string());
  }
  void* memory = ::mmap(nullptr, sizeof(FaultSwitches), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (memory == MAP_FAILED) return MakeErrnoError("cannot map fault file {}", path.string());
  return std::shared_ptr<FaultSwitches>(static_cast<FaultSwitches*>(memory),
                                        [](FaultSwitches* switches) { ::munmap(switches, sizeof(FaultSwitches)); });
}

void SleepForSyncDelay(Duration configured_delay, const FaultSwitches* switches) {
  while (switches != nullptr && switches->block_syncs) std::this_thread::sleep_for(1ms);
  const uint32_t switched_us = switches != nullptr ? switches->sync_delay_us.load() : 0;
  const Duration delay = switched_us != 0 ? std::chrono::microseconds(switched_us) : configured_delay;
  if (delay == Duration::zero()) return;
  std::this_thread::sleep_until(RoundUpTime(std::chrono::steady_clock::now() + delay, GetInjectionResolution(delay)));
}

void SleepForStolenTime(const FaultSwitches& switches, std::string_view rack, uint32_t node) {
  while (const uint32_t permille = switches.steal_permille.load(std::memory_order_relaxed)) {
    const double share = 1 - std::sqrt(1 - permille / 1000.0);  // Of each of the two series of pauses.
    const Duration mean_pause = std::chrono::microseconds(std::max(switches.mean_pause_us.load(), 1U));
    const TimePoint now = std::chrono::steady_clock::now();
    const TimePoint end_time =
        std::max(ComputePauseEnd(HashKey(rack), share, mean_pause, now), ComputePauseEnd(node, share, mean_pause, now));
    if (end_time <= now) return;
    std::this_thread::sleep_until(end_time);
  }
}

}  // namespace kaskade
