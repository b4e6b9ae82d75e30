// Sends well-formed messages of every type to running nodes.

#include "base/log.h"
#include "support/node/fuzzed_cluster.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  kaskade::FuzzedCluster({reinterpret_cast<const char*>(data), size}).RunInput();
  return 0;
}
