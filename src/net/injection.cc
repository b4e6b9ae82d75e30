#include "net/injection.h"

#include "base/status.h"

namespace kaskade {

Result<std::shared_ptr<FaultSwitches>> MapFaultFile(const Config& config, const std::filesystem::path& path) {
  if (path.empty()) return std::shared_ptr<FaultSwitches>();
  if (!config.injection) {
    return MakeError(StatusCode::kInvalidArgument, "--fault-file needs the table [injection] in the configuration");
  }
  return MapFaultSwitches(path);
}

}  // namespace kaskade
