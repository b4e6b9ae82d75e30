#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>

#include "kaskade/status.h"

namespace kaskade {

// The parser of the `kaskade` program, to which each *_commands.cc file adds its subcommands.
class CommandLine {
 public:
  CommandLine();

  CLI::App& GetRoot() { return root_; }

  // Adds a subcommand of `parent` that runs `action` after all arguments are parsed. The program prints an error that
  // `action` returns, and exits with its code.
  CLI::App& AddCommand(CLI::App& parent, const std::string& name, const std::string& description,
                       std::function<Status()> action);

  // Returns the path from -c or KASKADE_CONFIG, or an error if neither is given.
  Result<std::string> GetConfigPath() const;

  // Returns the exit code.
  int Run(int argc, char** argv);

 private:
  CLI::App root_;
  std::string config_path_;
  std::function<Status()> selected_action_;
};

void AddBenchCommands(CommandLine& command_line);
void AddChangesCommand(CommandLine& command_line);
void AddCheckCommands(CommandLine& command_line);
void AddClusterCommands(CommandLine& command_line);
// The commands that execute another program from the directory of this one.
void AddProgramCommands(CommandLine& command_line, char** argv);

}  // namespace kaskade
