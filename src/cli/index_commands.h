#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "cli/admin_command.h"

namespace kaskade {

// Adds the index servers to `status`, the reply to the command "status", and returns their lines for its text.
std::string AddIndexStatus(const AdminSession& session, nlohmann::json& status);

void AddUsageCommand(CommandLine& command_line);

}  // namespace kaskade
