#include <unistd.h>

#include <filesystem>

#include "base/status.h"
#include "cli/command.h"

namespace kaskade {

void AddProgramCommands(CommandLine& command_line, char** argv) {
  const auto add_command = [&](const char* name, const char* description, const char* program_name) {
    const auto execute_program = [argv, program_name] {
      const std::filesystem::path program =
          std::filesystem::read_symlink("/proc/self/exe").replace_filename(program_name);
      ::execv(program.c_str(), argv);
      return MakeErrnoError("cannot run {}", program.string());
    };
    CLI::App& command = command_line.AddCommand(command_line.GetRoot(), name, description, execute_program);
    // The other program parses the arguments, --help included.
    command.prefix_command()->fallthrough(false)->set_help_flag();
  };
  add_command("node", "Run a storage node until SIGTERM", "kaskade-node");
  add_command("index", "Run an index server, which answers listings", "kaskade-index");
  add_command("gateway", "Serve the S3 API", "kaskade-gateway");
  add_command("gateway-key", "Add an S3 key and print it", "kaskade-gateway");
}

}  // namespace kaskade
