#include "history/history_file.h"

#include <fmt/compile.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <limits>
#include <string_view>

#include "base/status.h"
#include "base/text.h"

namespace kaskade {
namespace {

constexpr std::string_view kHeader = "kaskade-history 1";
constexpr std::string_view kTrailerPrefix = "end ";
constexpr size_t kMaxLineSize = 255;
constexpr uint64_t kMaxTime = std::numeric_limits<int64_t>::max() - 1;

// Indexed by the values of the enums in Operation.
constexpr std::array<std::string_view, 5> kTypeNames = {"put", "get", "head", "delete", "list"};
constexpr std::array<std::string_view, 3> kPreconditionNames = {"always", "if-absent", "if-value"};
constexpr std::array<std::string_view, 5> kOutcomeNames = {"ok", "not-found", "condition-failed", "failed", "unknown"};

void AppendOperation(const Operation& operation, fmt::memory_buffer& output) {
  fmt::format_to(fmt::appender(output), FMT_COMPILE("{} {} {} {} {} {} {} {}"), operation.key,
                 kTypeNames.at(static_cast<size_t>(operation.type)), operation.value,
                 kPreconditionNames.at(static_cast<size_t>(operation.precondition)), operation.expected_value,
                 operation.start_ns, operation.end_ns, kOutcomeNames.at(static_cast<size_t>(operation.outcome)));
}

// Reads the space-separated fields of one line, and keeps the first error.
class FieldParser {
 public:
  explicit FieldParser(std::string_view line) : rest_(line) {}

  template <typename T>
  T ParseNumber(std::string_view name, T maximum = std::numeric_limits<T>::max()) {
    const std::string_view field = TakeToken(rest_, ' ');
    const std::optional<T> number = ParseUnsigned<T>(field);
    if (number && *number <= maximum) return *number;
    Fail(fmt::format("{} is {:?}, expected a number from 0 to {}", name, field, maximum));
    return 0;
  }

  template <typename T>
  T ParseName(std::string_view name, std::span<const std::string_view> names) {
    const std::string_view field = TakeToken(rest_, ' ');
    const auto found = std::ranges::find(names, field);
    if (found != names.end()) return static_cast<T>(found - names.begin());
    Fail(fmt::format("{} is {:?}, expected one of {}", name, field, fmt::join(names, ", ")));
    return {};
  }

  void Fail(std::string message) {
    if (status_.ok()) status_ = {StatusCode::kInvalidArgument, std::move(message)};
  }

  Status Finish() {
    if (!rest_.empty()) Fail(fmt::format("unexpected {:?} after the last field", rest_));
    return status_;
  }

 private:
  std::string_view rest_;
  Status status_;
};

Status ParseOperation(std::string_view line, Operation& operation) {
  FieldParser parser(line);
  operation.key = parser.ParseNumber<uint32_t>("key");
  operation.type = parser.ParseName<Operation::Type>("type", kTypeNames);
  operation.value = parser.ParseNumber<ValueId>("value");
  operation.precondition = parser.ParseName<Operation::Precondition>("precondition", kPreconditionNames);
  operation.expected_value = parser.ParseNumber<ValueId>("expected_value");
  operation.start_ns = parser.ParseNumber<uint64_t>("start_ns", kMaxTime);
  operation.end_ns = parser.ParseNumber<uint64_t>("end_ns");
  operation.outcome = parser.ParseName<Operation::Outcome>("outcome", kOutcomeNames);
  const bool has_end =
      operation.outcome != Operation::Outcome::kUnknown && operation.outcome != Operation::Outcome::kFailed;
  if (has_end && (operation.end_ns < operation.start_ns || operation.end_ns > kMaxTime)) {
    parser.Fail(fmt::format("end_ns is {}, expected a number from start_ns to {}", operation.end_ns, kMaxTime));
  }
  if (!operation.IsWrite() && operation.precondition != Operation::Precondition::kNone) {
    parser.Fail("a read cannot have a precondition");
  }
  return parser.Finish();
}

Status CheckTrailer(std::string_view line, size_t operation_count) {
  FieldParser parser(line.substr(kTrailerPrefix.size()));
  const auto expected_count = parser.ParseNumber<uint64_t>("the operation count");
  if (expected_count != operation_count) {
    parser.Fail(fmt::format("the operation count is {}, but the file has {}", expected_count, operation_count));
  }
  return parser.Finish();
}

}  // namespace

std::string FormatOperation(const Operation& operation) {
  fmt::memory_buffer line;
  AppendOperation(operation, line);
  return fmt::to_string(line);
}

Status WriteHistoryFile(const std::filesystem::path& path, std::span<const Operation> operations) {
  std::ofstream file(path, std::ios::binary);
  if (!file) return MakeErrnoError("cannot create {}", path.string());
  file << kHeader << '\n';
  fmt::memory_buffer line;
  for (const Operation& operation : operations) {
    line.clear();
    AppendOperation(operation, line);
    line.push_back('\n');
    file.write(line.data(), static_cast<std::streamsize>(line.size()));
  }
  file << kTrailerPrefix << operations.size() << '\n';
  file.close();
  return file ? Status() : MakeErrnoError("cannot write {}", path.string());
}

Result<std::vector<Operation>> ReadHistoryFile(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) return MakeErrnoError("cannot open {}", path.string());
  std::vector<Operation> operations;
  std::array<char, kMaxLineSize + 1> buffer{};
  bool has_trailer = false;
  uint64_t line_number = 1;
  for (; file.getline(buffer.data(), buffer.size()); ++line_number) {
    std::string_view line(buffer.data(), file.gcount() - (file.eof() ? 0 : 1));
    if (line.ends_with('\r')) line.remove_suffix(1);
    Status status;
    if (line_number == 1) {
      if (RemoveByteOrderMark(line) != kHeader)
        status = MakeError(StatusCode::kInvalidArgument, "expected the header {:?}", kHeader);
    } else if (line.empty() || line.starts_with('#')) {
      continue;
    } else if (has_trailer) {
      status = {StatusCode::kInvalidArgument, "unexpected text after the \"end\" line"};
    } else if (line.starts_with(kTrailerPrefix)) {
      has_trailer = true;
      status = CheckTrailer(line, operations.size());
    } else {
      status = ParseOperation(line, operations.emplace_back());
    }
    if (!status.ok()) return status.AddContext(fmt::format("{}:{}", path.string(), line_number));
  }
  if (file.bad()) return MakeErrnoError("cannot read {}", path.string());
  if (!file.eof()) {
    return MakeError(StatusCode::kInvalidArgument, "{}:{}: the line is longer than {} bytes", path.string(),
                     line_number, kMaxLineSize);
  }
  if (!has_trailer) {
    return MakeError(StatusCode::kInvalidArgument, "{}: the file is truncated: it has no \"end\" line", path.string());
  }
  return operations;
}

}  // namespace kaskade
