#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

namespace kaskade {

// Both take reports of BuildReport, and throw nlohmann::json::exception if a field is missing or has another type.

// Returns an SVG image that plots the waits over time, with the faults marked: one panel for each report, side by side
// and on the same scale.
std::string RenderPlot(const std::vector<nlohmann::ordered_json>& reports);

// Returns a self-contained HTML page with the plot, the summary and the stall table.
std::string RenderPage(const nlohmann::ordered_json& report);

}  // namespace kaskade
