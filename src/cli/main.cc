#include "cli/admin_command.h"
#include "cli/command.h"
#include "cli/index_commands.h"
#include "cli/object_commands.h"

int main(int argc, char** argv) {
  kaskade::CommandLine command_line;
  kaskade::AddObjectCommands(command_line);
  kaskade::AddChangesCommand(command_line);
  kaskade::AddStatusCommands(command_line);
  kaskade::AddUsageCommand(command_line);
  kaskade::AddMembershipCommands(command_line);
  kaskade::AddSplitCommand(command_line);
  kaskade::AddRecoveryCommands(command_line);
  kaskade::AddTrustCommand(command_line);
  kaskade::AddUpgradeCommand(command_line);
  kaskade::AddQuarantineCommands(command_line);
  kaskade::AddMonitorCommands(command_line);
  kaskade::AddClusterCommands(command_line);
  kaskade::AddBenchCommands(command_line);
  kaskade::AddCheckCommands(command_line);
  kaskade::AddProgramCommands(command_line, argv);

  return command_line.Run(argc, argv);
}
