#pragma once

// The text format of a history (docs/testing.md).

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "history/operation.h"
#include "kaskade/status.h"

namespace kaskade {

// Returns the line of `operation` in a history file, without a line terminator.
std::string FormatOperation(const Operation& operation);

Status WriteHistoryFile(const std::filesystem::path& path, std::span<const Operation> operations);

// Fails with a message that names the line and the field. A truncated file is an error.
Result<std::vector<Operation>> ReadHistoryFile(const std::filesystem::path& path);

}  // namespace kaskade
