#include "gateway/access_log.h"

#include <fcntl.h>
#include <fmt/compile.h>

#include <nlohmann/json.hpp>

#include "base/status.h"
#include "gateway/http/date.h"
#include "wire/admin_json.h"

namespace kaskade::gateway {
namespace {

// About 30,000 lines: a third of a second of a large gateway's requests.
constexpr size_t kMaxQueuedSize = size_t{8} << 20;
constexpr Duration kBatchDelay = 20ms;

Result<FileDescriptor> OpenLogFile(const std::string& path) {
  // With O_NONBLOCK, a FIFO without a reader is an error and not a hang.
  FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_NONBLOCK | O_CLOEXEC, 0640));
  if (!file.is_open()) return MakeErrnoError("cannot open the access log {}", path);
  return file;
}

std::string FormatDroppedCount(uint64_t count) { return fmt::format("{{\"dropped_lines\":{}}}\n", count); }

// Returns "1994-11-06T08:49:37".
std::string_view FormatSecond(uint64_t unix_us) {
  thread_local uint64_t cached_second = 0;
  thread_local std::string text;
  const uint64_t second = unix_us / kMicrosecondsPerSecond;
  if (std::exchange(cached_second, second) != second || text.empty()) text = FormatIsoDate(unix_us).substr(0, 19);
  return text;
}

// Omits an empty `value`.
void AppendField(std::string& line, std::string_view name, std::string_view value) {
  if (value.empty()) return;
  line.append(",\"").append(name).append("\":");
  const auto is_plain = [](char byte) { return byte >= ' ' && byte <= '~' && byte != '"' && byte != '\\'; };
  if (std::ranges::all_of(value, is_plain)) {
    line.append("\"").append(value).append("\"");
  } else {
    line += FormatJson(value);
  }
}

}  // namespace

Result<std::unique_ptr<AccessLog>> AccessLog::Open(const std::string& path) {
  Result<FileDescriptor> file = OpenLogFile(path);
  if (!file.ok()) return file.status();
  return std::make_unique<AccessLog>(path, *std::move(file));
}

AccessLog::AccessLog(std::string path, FileDescriptor file)
    : path_(std::move(path)),
      file_(std::move(file)),
      writer_(file_.get(), {kMaxQueuedSize, kBatchDelay, FormatDroppedCount}) {}

Status AccessLog::Reopen() {
  const Result<FileDescriptor> file = OpenLogFile(path_);
  if (!file.ok()) return file.status();
  if (::dup3(file->get(), file_.get(), O_CLOEXEC) < 0) return MakeErrnoError("cannot reopen the access log {}", path_);
  return {};
}

// The query is left out: that of a presigned URL is a credential.
void AccessLog::Append(const RequestRecord& record) {
  std::string line;
  line.reserve(512);
  line += fmt::format(FMT_COMPILE(R"({{"time":"{}.{:06}Z","status":{},"duration_us":{},"response_bytes":{})"),
                      FormatSecond(record.start.unix_us), record.start.unix_us % kMicrosecondsPerSecond, record.status,
                      ToMicroseconds(record.response_time), record.response_size);
  AppendField(line, "error", record.error_code);
  AppendField(line, "key_id", record.access_key);
  AppendField(line, "operation", record.operation);
  if (record.request != nullptr) {
    AppendField(line, "bucket", record.request->bucket);
    AppendField(line, "object", record.request->key);
    AppendField(line, "copy_source", record.request->FindHeader("x-amz-copy-source").value_or(""));
  }
  if (!record.deleted_keys.empty()) line.append(",\"objects\":").append(FormatJson(record.deleted_keys));
  AppendField(line, "client", record.http->peer.address);
  AppendField(line, "forwarded_for", FindField(record.http->headers, "x-forwarded-for").value_or(""));
  AppendField(line, "request_id", record.request_id);
  writer_.Append(line.append("}\n"));
}

}  // namespace kaskade::gateway
