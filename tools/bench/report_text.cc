#include "bench/report_text.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/log.h"
#include "bench/histogram.h"

namespace kaskade {
namespace {

using Json = nlohmann::ordered_json;

std::string FormatValue(const Json& value) {
  if (value.is_null()) return "-";
  if (value.is_string()) return value.get<std::string>();
  if (value.is_object()) {
    return fmt::format("{}/{}/{}", FormatValue(value.at("p50")), FormatValue(value.at("p99")),
                       FormatValue(value.at("max")));
  }
  const auto number = value.get<double>();
  if (number >= kInfiniteMs) return "failed";
  return number >= 100 ? fmt::format("{:.0f}", number) : fmt::format("{:.3g}", number);
}

// Formats the fields `names` of `object` into `format`.
template <typename... Names>
std::string FormatFields(const Json& object, const char* format, Names... names) {
  return fmt::format(fmt::runtime(format), FormatValue(object.at(names))...);
}

std::string AlignColumns(const std::vector<std::vector<std::string>>& rows) {
  std::vector<size_t> widths(rows[0].size());
  for (const auto& row : rows) {
    for (size_t column = 0; column < row.size(); ++column)
      widths[column] = std::max(widths[column], row[column].size());
  }
  std::string text;
  for (const auto& row : rows) {
    for (size_t column = 0; column < row.size(); ++column)
      text += fmt::format("{:>{}}", row[column], widths[column] + 2);
    text += '\n';
  }
  return text;
}

}  // namespace

std::string FormatGeneratorReport(const Json& report) {
  return FormatFields(report, "{} requests/s, {} failed; p50/p99/max in ms: read {}, write {}; lag p99 {} ms",
                      "completed_ops_per_s", "failed_requests", "read_ms", "write_ms", "generator_lag_p99_ms");
}

std::string FormatTitle(const Json& report) {
  return FormatFields(report, "{}: {} nodes, {} groups, {} peering, {} reads", "name", "nodes", "groups", "peering",
                      "read_policy") +
         (report.value("interface", "") == "s3" ? ", through S3" : "");
}

std::vector<std::string> FormatSummaryLines(const Json& report) {
  std::vector<std::string> lines = {
      FormatFields(report, "{} violations and {} failed requests, in {} requests to {} keys", "violations",
                   "failed_requests", "checked_requests", "checked_keys"),
      FormatFields(report, "{} ops/s for {} s; generator lag p99 {} ms; {} false down marks", "completed_ops_per_s",
                   "duration_s", "generator_lag_p99_ms", "false_down_marks"),
      FormatFields(report, "{} takeovers, and {} from a node without a fault", "takeovers", "false_takeovers"),
      FormatFields(report, "Wait in ms (p50/p99/max): reads {}, writes {}", "read_ms", "write_ms"),
      FormatFields(report, "CPU in us per operation: nodes {}, clients {}; memory of a node: {} MB",
                   "node_cpu_us_per_op", "client_cpu_us_per_op", "node_rss_mean_mb"),
  };
  if (report.value("listings", 0) != 0) {
    lines.push_back(FormatFields(report, "{} listings; wait in ms (p50/p99/max): {}", "listings", "list_ms"));
  }
  for (const Json& phase : report.at("phases")) {
    lines.push_back(FormatFields(phase, "Phase at {} s: {} of {} ops/s completed; normal again {} s after its end",
                                 "at_s", "completed_ops_per_s", "ops_per_s", "time_to_normal_s"));
  }
  if (const Json growth = report.value("growth", Json()); !growth.is_null()) {
    for (const Json& step : growth.at("steps")) {
      lines.push_back(FormatFields(
          step, "Growth to {} nodes at {} s: {} of the minimum moved in {} s; p99 in ms: reads {}, writes {}", "nodes",
          "at_s", "moved_ratio", "moving_s", "read_p99_ms", "write_p99_ms"));
    }
    lines.push_back(FormatFields(growth, "Growth: {} of the minimum moved; {} groups; fills within {}% of the mean",
                                 "moved_ratio", "groups", "max_fill_deviation_percent"));
  }
  if (report.at("void").get<bool>()) lines.emplace_back("VOID: the generator lagged by over 10 ms at p99");
  for (const Json& error : report.at("errors")) {
    std::istringstream stream(error.get<std::string>());
    for (std::string line; std::getline(stream, line);) lines.push_back("ERROR: " + line);
  }
  return lines;
}

std::vector<std::vector<std::string>> FormatStallTable(const Json& report) {
  static constexpr auto kColumns = std::to_array<std::pair<const char*, const char*>>({
      {"at s", "at_s"},
      {"action", "action"},
      {"target", "target"},
      {"groups", "affected_groups"},
      {"excused", "excused_groups"},
      {"peered", "peered_groups"},
      {"takeovers", "takeovers"},
      {"to map", "fault_to_map_ms"},
      {"map to write", "map_to_write_ms"},
      {"write stall", "write_stall_ms"},
      {"control", "control_write_stall_ms"},
      {"read stall", "read_stall_ms"},
      {"control", "control_read_stall_ms"},
      {"clean s", "time_to_clean_s"},
  });
  std::vector<std::vector<std::string>> rows(1);
  for (const auto& [heading, field] : kColumns) rows[0].emplace_back(heading);
  const auto add_row = [&](const Json& object) {
    std::vector<std::string>& row = rows.emplace_back();
    for (const auto& [heading, field] : kColumns)
      row.push_back(object.contains(field) ? FormatValue(object[field]) : "");
  };
  for (const Json& fault : report.at("faults")) {
    add_row(fault);
    const Json& generators = fault.at("generators");
    for (size_t index = 0; generators.size() > 1 && index < generators.size(); ++index) {
      Json stalls = generators[index];
      stalls["target"] = fmt::format("generator {}", index);
      add_row(stalls);
    }
  }
  return rows;
}

std::string FormatReport(const Json& report) {
  std::string text = EscapeText(FormatTitle(report)) + "\n";
  for (const std::string& line : FormatSummaryLines(report)) text += "  " + EscapeText(line) + "\n";
  if (!report.at("faults").empty()) {
    text += "\nStalls in ms (p50/p99/max over the affected groups):\n" + AlignColumns(FormatStallTable(report));
  }
  return text;
}

}  // namespace kaskade
