#include "node/process/self_restart.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <filesystem>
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
  std::error_code error;
  ::execv(std::filesystem::read_symlink("/proc/self/exe", error).c_str(), pointers.data());
}

void RestartAfterIndexDamage(StoreFailure failure, const std::string& message) {
  if (failure != StoreFailure::kDamaged) return;
  spdlog::error("store: {}; restarting to salvage the index", message);
  RestartProcess();
}

}  // namespace kaskade
