#include "node/process/self_restart.h"

#include <spdlog/spdlog.h>
#include <sys/auxv.h>
#include <unistd.h>

#include <bit>
#include <fstream>
#include <vector>

namespace kaskade {

void RestartProcess() {
  spdlog::default_logger()->flush();
  std::vector<std::string> arguments;
  std::ifstream command_line("/proc/self/cmdline");
  for (std::string argument; std::getline(command_line, argument, '\0');) arguments.push_back(argument);
  std::vector<char*> pointers(arguments.size() + 1);
  for (size_t index = 0; index < arguments.size(); ++index) pointers[index] = arguments[index].data();
  // The target of /proc/self/exe no longer exists once a package has replaced the program.
  ::execv(std::bit_cast<const char*>(::getauxval(AT_EXECFN)), pointers.data());
}

void RestartAfterIndexDamage(StoreFailure failure, const std::string& message) {
  if (failure != StoreFailure::kDamaged) return;
  spdlog::error("store: {}; restarting to salvage the index", message);
  RestartProcess();
}

}  // namespace kaskade
