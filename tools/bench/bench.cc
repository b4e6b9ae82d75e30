#include "bench/bench.h"

#include <unistd.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "base/file.h"
#include "base/log.h"
#include "base/status.h"
#include "bench/listed_etags.h"
#include "bench/merge.h"
#include "bench/record_file.h"
#include "bench/report.h"
#include "bench/report_html.h"
#include "bench/report_text.h"
#include "history/history_file.h"

namespace kaskade {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;

constexpr size_t kMaxJsonFileSize = size_t{16} << 20;

// So that a long run does not end with a report that cannot be saved.
Status CheckWritable(const OutputPaths& outputs) {
  for (const std::string& path : {outputs.json, outputs.history, outputs.html, outputs.record}) {
    if (path.empty()) continue;
    std::error_code error;
    if (fs::is_directory(path, error)) return MakeError(StatusCode::kInvalidArgument, "{} is a directory", path);
    const fs::path checked_path = fs::exists(path, error) ? fs::path(path) : fs::absolute(path).parent_path();
    if (::access(checked_path.c_str(), W_OK) != 0) return MakeErrnoError("cannot write {}", path);
  }
  return {};
}

Status CheckOptions(const Workload& workload, const RunOptions& options, const OutputPaths& outputs) {
  const auto fail = [](const char* message) { return Status(StatusCode::kInvalidArgument, message); };
  if (options.directory.empty() && options.config_path.empty()) {
    return fail("bench needs --directory DIR to start a cluster, or -c CONFIG to use a running one");
  }
  if (options.generator_index >= options.generator_count) return fail("--generator must be below --generators");
  if (options.generator_count > 1 && (options.config_path.empty() || !options.run_id || outputs.record.empty() ||
                                      !(outputs.json + outputs.history + outputs.html).empty())) {
    return fail("several generators need -c, --run-id and --record; bench-merge writes their other outputs");
  }
  if (options.interface == Interface::kS3 && options.client.read_policy != ReadPolicy::kPair) {
    return fail("--read-policy needs --interface native");
  }
  if (options.fault_source == FaultSource::kMap && !workload.faults.empty()) {
    return fail("--faults map needs a workload without faults");
  }
  return {};
}

Status Evaluate(std::vector<RunRecord> records, const OutputPaths& outputs) {
  Result<MergedRun> run = MergeRecords(std::move(records));
  if (!run.ok()) return run.status();
  const Result<Workload> workload = ParseWorkload(run->record.workload_text);
  if (!workload.ok()) return workload.status();
  if (!run->record.native_key_prefix.empty()) ResolveFingerprints(workload->load, run->record.samples, run->history);
  const CheckReport check = CheckHistory(run->history, std::thread::hardware_concurrency());
  if (!run->record.cluster.faults.empty()) AssignGroups(run->record);
  const Json report = BuildReport(*workload, run->record, check);
  fmt::print("{}", FormatReport(report));

  if (!outputs.json.empty()) {
    KASKADE_RETURN_IF_ERROR(WriteFile(outputs.json, report.dump(1, ' ', false, Json::error_handler_t::replace) + "\n"));
  }
  if (!outputs.html.empty()) KASKADE_RETURN_IF_ERROR(WriteFile(outputs.html, RenderPage(report)));
  if (!outputs.history.empty()) KASKADE_RETURN_IF_ERROR(WriteHistoryFile(outputs.history, run->history));
  if (!check.violations.empty()) {
    return MakeError(StatusCode::kCorrupted, "{} keys have a violation", check.violations.size());
  }
  if (const size_t count = run->record.cluster.unexpected_exits.size(); count > 0) {
    return MakeError(StatusCode::kIoError, "{} processes exited although no fault ended them", count);
  }
  return {};
}

}  // namespace

Status RunBench(const std::string& workload_path, const RunOptions& options, const OutputPaths& outputs) {
  const Result<std::string> text = ReadFile(workload_path, kMaxJsonFileSize);
  if (!text.ok()) return text.status();
  const Result<Workload> workload = ParseWorkload(*text);
  if (!workload.ok()) return workload.status().AddContext(workload_path);
  KASKADE_RETURN_IF_ERROR(CheckOptions(*workload, options, outputs));
  std::error_code error;                                                              // StartCluster reports it.
  if (options.config_path.empty()) fs::create_directories(options.directory, error);  // It may hold the outputs.
  KASKADE_RETURN_IF_ERROR(CheckWritable(outputs));

  Result<RunRecord> record = RunWorkload(*workload, options);
  if (!record.ok()) return record.status();
  record->workload_text = *text;
  if (!outputs.record.empty()) KASKADE_RETURN_IF_ERROR(SaveRecord(outputs.record, *record));
  if (options.generator_count > 1) {
    fmt::print("This generator: {}\n", FormatGeneratorReport(BuildGeneratorReport(*workload, *record)));
    fmt::print("Wrote {}. Check and report the run with: kaskade bench-merge RECORD...\n", outputs.record);
    return {};
  }
  std::vector<RunRecord> records;
  records.push_back(std::move(*record));
  return Evaluate(std::move(records), outputs);
}

Status MergeBench(const std::vector<std::string>& record_paths, const OutputPaths& outputs) {
  KASKADE_RETURN_IF_ERROR(CheckWritable(outputs));
  std::vector<RunRecord> records;
  for (const std::string& path : record_paths) {
    Result<RunRecord> record = LoadRecord(path);
    if (!record.ok()) return record.status();
    records.push_back(std::move(*record));
  }
  return Evaluate(std::move(records), outputs);
}

Status PlotBench(const std::vector<std::string>& report_paths, const std::string& svg_path) {
  std::vector<Json> reports;
  for (const std::string& path : report_paths) {
    const Result<std::string> text = ReadFile(path, kMaxJsonFileSize);
    if (!text.ok()) return text.status();
    try {
      RenderPlot({reports.emplace_back(Json::parse(*text))});
    } catch (const Json::exception& error) {
      return MakeError(StatusCode::kInvalidArgument, "{} is not a report of bench: {}", path, EscapeText(error.what()));
    }
  }
  return WriteFile(svg_path, RenderPlot(reports));
}

}  // namespace kaskade
