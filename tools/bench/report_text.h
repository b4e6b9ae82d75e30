#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

namespace kaskade {

// Each takes a report of BuildReport. The strings contain the report's text unescaped, except those of FormatReport.

std::string FormatTitle(const nlohmann::ordered_json& report);
std::vector<std::string> FormatSummaryLines(const nlohmann::ordered_json& report);
// The first row is the header.
std::vector<std::vector<std::string>> FormatStallTable(const nlohmann::ordered_json& report);

// Returns all of the above, for a terminal.
std::string FormatReport(const nlohmann::ordered_json& report);

// Returns one line for a report of BuildGeneratorReport.
std::string FormatGeneratorReport(const nlohmann::ordered_json& report);

}  // namespace kaskade
