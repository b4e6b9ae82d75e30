#include <unistd.h>

#include <filesystem>

#include "base/status.h"
#include "cli/command.h"

namespace kaskade {

void AddNodeCommands(CommandLine& command_line, char** argv) {
  const auto execute_node_program = [argv] {
    const std::filesystem::path program =
        std::filesystem::read_symlink("/proc/self/exe").replace_filename("kaskade-node");
    ::execv(program.c_str(), argv);
    return MakeErrnoError("cannot run {}", program.string());
  };
  CLI::App& command =
      command_line.AddCommand(command_line.GetRoot(), "node", "Run a storage node until SIGTERM", execute_node_program);
  // The node program parses the arguments, --help included.
  command.prefix_command()->fallthrough(false)->set_help_flag();
}

}  // namespace kaskade
