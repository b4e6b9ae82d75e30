#pragma once

#include "cli/command.h"

namespace kaskade {

// Adds put, get, head, rm and ls.
void AddObjectCommands(CommandLine& command_line);

}  // namespace kaskade
