// Sends well-formed messages of every type to running monitors.

#include "base/log.h"
#include "support/monitor/fuzzed_monitors.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  kaskade::FuzzedMonitors({reinterpret_cast<const char*>(data), size}).RunInput();
  return 0;
}
