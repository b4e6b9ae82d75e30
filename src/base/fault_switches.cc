#include "base/fault_switches.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <thread>

#include "base/file_descriptor.h"
#include "base/status.h"

namespace kaskade {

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

}  // namespace kaskade
