#include <algorithm>
#include <memory>
#include <ranges>
#include <thread>

#include "base/status.h"
#include "cli/command.h"
#include "history/checker.h"
#include "history/history_file.h"

namespace kaskade {
namespace {

constexpr size_t kMaxPrintedViolations = 20;

Status CheckHistoryFile(const std::string& path) {
  const Result<std::vector<Operation>> operations = ReadHistoryFile(path);
  if (!operations.ok()) return operations.status();
  const CheckReport report = CheckHistory(*operations, std::thread::hardware_concurrency());
  for (const Violation& violation : report.violations | std::views::take(kMaxPrintedViolations)) {
    fmt::print("key {}: {}\n", violation.key, violation.description);
  }
  if (!report.violations.empty()) {
    const size_t undecided_count = std::ranges::count_if(report.violations, &Violation::undecided);
    return MakeError(StatusCode::kCorrupted, "{} of {} keys are not linearizable, and {} are undecided",
                     report.violations.size() - undecided_count, report.key_count, undecided_count);
  }
  fmt::print("linearizable: {} operations on {} keys\n", operations->size(), report.key_count);
  return {};
}

}  // namespace

void AddCheckCommands(CommandLine& command_line) {
  auto path = std::make_shared<std::string>();
  command_line
      .AddCommand(command_line.GetRoot(), "check", "Check that each key of a recorded history is linearizable",
                  [path] { return CheckHistoryFile(*path); })
      .add_option("HISTORY", *path, "A file written by `kaskade bench --history`")
      ->required();
}

}  // namespace kaskade
