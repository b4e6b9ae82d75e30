#include "monitor/admin/admin_log.h"

#include "base/log.h"
#include "wire/admin_json.h"

namespace kaskade {
namespace {

void LogLine(PeerId admin, std::string_view text) {
  constexpr size_t kMaxTextSize = 2000;  // The plan of declare-lost names every group.
  if (admin.role != Role::kAdmin) return;
  spdlog::info("admin {:016x}: {}{}", admin.id, EscapeText(text.substr(0, kMaxTextSize)),
               text.size() > kMaxTextSize ? "..." : "");
}

}  // namespace

void LogAdminCaller(PeerId admin, const std::string& address, const AdminRequest& request) {
  const auto is_top_level = [](int depth, nlohmann::json::parse_event_t, nlohmann::json&) { return depth <= 1; };
  const auto fields = nlohmann::json::parse(request.json, is_top_level, /*allow_exceptions=*/false);
  const auto caller = fields.find(kCallerField);
  const bool is_named = caller != fields.end() && caller->is_string();
  LogLine(admin, fmt::format("from {}, {}", address, is_named ? caller->get<std::string>() : "sends " + request.json));
}

void LogAdminRequest(PeerId admin, nlohmann::json request) {
  for (const char* field : {kCallerField, "deadline_us"}) request.erase(field);
  const std::string command = request.at("command");
  request.erase("command");
  LogLine(admin, fmt::format("requests {} {}", command, FormatJson(request)));
}

void LogAdminOutcome(PeerId admin, const Result<nlohmann::json>& outcome) {
  LogLine(admin, outcome.ok() ? "succeeded: " + FormatJson(*outcome) : "failed: " + outcome.status().message());
}

}  // namespace kaskade
