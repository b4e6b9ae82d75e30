#include "gateway/access_log.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/status.h"
#include "gateway/http/date.h"
#include "wire/admin_json.h"

namespace kaskade::gateway {
namespace {

// About 30,000 lines: a third of a second of a large gateway's requests.
constexpr size_t kMaxQueuedSize = size_t{8} << 20;
constexpr Duration kBatchDelay = 100ms;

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

// Builds a line on the stack. A `prefix` ends with a field's quoted name and a colon.
class LineBuilder {
 public:
  std::string_view GetText() const { return {buffer_.data(), buffer_.size()}; }

  [[gnu::noinline]] void Append(std::string_view first, std::string_view second = {}) {
    const size_t size = buffer_.size();
    buffer_.resize(size + first.size() + second.size());
    std::ranges::copy(second, std::ranges::copy(first, buffer_.data() + size).out);
  }

  void AppendNumber(std::string_view prefix, uint64_t value) {
    const fmt::format_int digits(value);
    Append(prefix, {digits.data(), digits.size()});
  }

  // Omits an empty `value`.
  void AppendString(std::string_view prefix, std::string_view value) {
    if (value.empty()) return;
    const auto is_plain = [](char byte) { return byte >= ' ' && byte <= '~' && byte != '"' && byte != '\\'; };
    if (!std::ranges::all_of(value, is_plain)) return Append(prefix, FormatJson(value));
    Append(prefix, "\"");
    Append(value, "\"");
  }

 private:
  fmt::basic_memory_buffer<char, 512> buffer_;
};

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
  LineBuilder line;
  // The leading 1 keeps the zeros.
  const fmt::format_int fraction(kMicrosecondsPerSecond + (record.start.unix_us % kMicrosecondsPerSecond));
  line.Append(R"({"time":")", FormatSecond(record.start.unix_us));
  line.Append(".", {fraction.data() + 1, fraction.size() - 1});
  line.AppendNumber(R"(Z","status":)", record.status);
  line.AppendNumber(R"(,"duration_us":)", ToMicroseconds(record.response_time));
  line.AppendNumber(R"(,"response_bytes":)", record.response_size);
  line.AppendString(R"(,"error":)", record.error_code);
  line.AppendString(R"(,"key_id":)", record.access_key);
  line.AppendString(R"(,"operation":)", record.operation);
  if (record.request != nullptr) {
    line.AppendString(R"(,"bucket":)", record.request->bucket);
    line.AppendString(R"(,"object":)", record.request->key);
    line.AppendString(R"(,"copy_source":)", record.request->FindHeader("x-amz-copy-source").value_or(""));
  }
  if (!record.deleted_keys.empty()) line.Append(R"(,"objects":)", FormatJson(record.deleted_keys));
  line.AppendString(R"(,"client":)", record.http->peer.address);
  line.AppendString(R"(,"forwarded_for":)", FindField(record.http->headers, "x-forwarded-for").value_or(""));
  line.AppendString(R"(,"request_id":)", record.request_id);
  line.Append("}\n");
  writer_.Append(line.GetText());
}

}  // namespace kaskade::gateway
