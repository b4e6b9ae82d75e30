// `kaskade changes`: prints the change stream, with S3 names for S3 objects.

#include <unistd.h>

#include <cstdio>
#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/base64.h"
#include "base/check.h"
#include "base/config/config.h"
#include "base/file.h"
#include "base/log.h"
#include "base/status.h"
#include "base/text.h"
#include "cli/command.h"
#include "cli/object_format.h"
#include "cli/recreated_buckets.h"
#include "cli/s3_location.h"
#include "client/feed/change_cursor.h"
#include "client/library/client_loop.h"
#include "gateway/layout.h"
#include "gateway/s3_request.h"
#include "gateway/versions/version_keys.h"
#include "kaskade/changes.h"
#include "wire/key_access.h"

namespace kaskade {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kMaxCursorFileSize = size_t{64} << 20;
constexpr size_t kSavedBytesPerSecond = size_t{256} << 10;
constexpr Duration kReadPollInterval = 2ms;
constexpr std::array<const char*, 5> kKindNames = {"put", "delete", "rescan", "loss", "rescan-end"};

struct Options {
  std::string target;
  std::string cursor_file;
  bool prints_cursor = false;
  bool follows = false;
  bool skips_existing = false;
  bool json = false;
  double timeout_s = ClientOptions().timeout / 1.0s;
};

// A kRescan or a kLoss.
struct RangeReset {
  bool is_loss = false;
  HashRange range;
};

struct PrinterState {
  RecreatedBuckets::State buckets;
  std::vector<RangeReset> resets;  // The next run prints them first.
};

struct SavedCursor {
  std::string target;
  std::string stream_cursor;
  Extension<PrinterState> printer_state;
};

struct Selection {
  std::string native_prefix;
  std::string s3_key_prefix;  // The native keys have the bucket's ID before it.
};

Result<Selection> ParseTarget(std::string_view target) {
  if (!FindS3Prefix(target).empty()) {
    return MakeError(StatusCode::kInvalidArgument, "'{}' names internal keys; use s3://BUCKET", EscapeText(target));
  }
  if (!target.starts_with(kS3Scheme)) return Selection{std::string(target)};
  std::string_view rest = target.substr(kS3Scheme.size());
  if (rest.empty()) return Selection{std::string(gateway::kObjectPrefix)};
  const std::string bucket(TakeToken(rest, '/'));
  if (!gateway::IsValidBucketName(bucket)) {
    return MakeError(StatusCode::kInvalidArgument, "'{}' has no valid bucket name", EscapeText(target));
  }
  return Selection{fmt::format("{}{}/", gateway::kObjectPrefix, bucket), std::string(rest)};
}

// Returns the least privileged identity that sees the selected keys.
Result<PeerId> ChooseIdentity(const std::string& config_path, const Selection& selection) {
  const bool needs_s3 = selection.native_prefix.starts_with(kS3KeyPrefix);
  if (!needs_s3 && !selection.native_prefix.empty()) return PeerId{Role::kClient};
  const Result<Config> config = LoadConfig(config_path);
  if (!config.ok()) return config.status();
  if (access(config->gateway_key_file.c_str(), R_OK) == 0) return kAnyGateway;
  if (access(config->admin_key_file.c_str(), R_OK) == 0) return PeerId{Role::kAdmin};
  const std::string cause = fmt::format("the changes of S3 objects need {} or {}", config->gateway_key_file.string(),
                                        config->admin_key_file.string());
  if (needs_s3) return Status(StatusCode::kPermissionDenied, cause);
  fmt::print(stderr, "Only native objects are shown: {}.\n", cause);
  return PeerId{Role::kClient};
}

// Returns an empty cursor if the file does not exist yet.
Result<SavedCursor> LoadCursor(const Options& options) {
  std::error_code error;
  if (options.cursor_file.empty() || (!std::filesystem::exists(options.cursor_file, error) && !error)) {
    return SavedCursor();
  }
  const Result<std::string> text = ReadFile(options.cursor_file, kMaxCursorFileSize);
  if (!text.ok()) return text.status();
  const std::optional<std::string> bytes = DecodeBase64(text->substr(0, text->find_last_not_of('\n') + 1));
  std::optional<SavedCursor> saved = bytes ? Decode<SavedCursor>(*bytes) : std::nullopt;
  if (!saved || saved->stream_cursor.empty()) {
    return MakeError(StatusCode::kInvalidArgument, "{} holds no cursor of `kaskade changes`", options.cursor_file);
  }
  if (saved->target != options.target) {
    return MakeError(StatusCode::kInvalidArgument, "the cursor in {} is for '{}', and not for '{}'",
                     options.cursor_file, EscapeText(saved->target), EscapeText(options.target));
  }
  return *std::move(saved);
}

// Leaves in `text` what it has not written.
Status WriteOutput(std::string_view& text) {
  while (!text.empty()) {
    const ssize_t size = ::write(STDOUT_FILENO, text.data(), text.size());
    if (size < 0 && errno != EINTR) return MakeErrnoError("write to the standard output");
    text.remove_prefix(std::max<ssize_t>(size, 0));
  }
  return {};
}

Status PrintLines(std::string_view lines) { return WriteOutput(lines); }

std::string DumpJson(const Json& json) { return json.dump(-1, ' ', true, Json::error_handler_t::replace); }

Status SaveCursor(const Options& options, const std::string& text) {
  // A power loss must not keep the cursor without the lines before it. A pipe or a terminal has nothing to sync.
  if (::fsync(STDOUT_FILENO) != 0 && errno != EINVAL) return MakeErrnoError("sync the standard output");
  if (!options.prints_cursor) return ReplaceFile(options.cursor_file, text + "\n", 0644);
  return PrintLines((options.json ? DumpJson({{"change", "cursor"}, {"cursor", text}}) : "cursor " + text) + "\n");
}

std::string FormatS3Change(const Change& change, const Options& options) {
  const ObjectInfo& info = change.object;
  const auto [bucket, key] = gateway::ParseObjectKey(info.key);
  const bool is_put = change.kind == Change::Kind::kPut && IsVisibleS3Object(info);
  const char* kind = is_put ? "put" : "delete";
  const std::string url = fmt::format("{}{}/{}", kS3Scheme, bucket.name, key);
  if (!options.json) return fmt::format("{} {}", kind, EscapeText(url));
  Json json = {{"change", kind},
               {"hash", GetKeyHash(info.key) >> 32},
               {"url", url},
               {"bucket", bucket.name},
               {"bucket_id", bucket.id},
               {"key", key},
               {"version", FormatVersion(info.version)}};
  if (is_put) json["modified_unix_us"] = info.modified_unix_us;
  if (is_put && gateway::IsPointer(info))
    json["version_id"] = gateway::FormatVersionId(gateway::FindVersionId(info).value());
  if (const std::optional<gateway::ObjectRecord> record = DecodeS3Record(info); is_put && record) {
    json["size"] = record->content.size;
    json["etag"] = gateway::FormatEtag(record->content, record->part_count);
  }
  return DumpJson(json);
}

bool IsSelected(const Change& change, const Selection& selection) {
  const std::string& key = change.object.key;
  if (!key.starts_with(gateway::kObjectPrefix)) return FindS3Prefix(key).empty();
  return gateway::ParseObjectKey(key).second.starts_with(selection.s3_key_prefix);
}

std::string FormatChange(const Change& change, const Options& options) {
  const char* kind = kKindNames.at(static_cast<size_t>(change.kind));
  const ObjectInfo& info = change.object;
  if (change.kind != Change::Kind::kPut && change.kind != Change::Kind::kDelete) {
    const Json json = {{"change", kind}, {"first_hash", change.first_hash}, {"last_hash", change.last_hash}};
    return options.json ? DumpJson(json) : fmt::format("{} {} {}", kind, change.first_hash, change.last_hash);
  }
  if (info.key.starts_with(gateway::kObjectPrefix)) return FormatS3Change(change, options);
  if (!options.json) return fmt::format("{} {}", kind, EscapeText(info.key));
  Json json = {{"change", kind}, {"hash", GetKeyHash(info.key) >> 32}};
  json.update(Json::parse(FormatObjectJson(info)));
  if (change.kind == Change::Kind::kDelete) {
    for (const char* name : {"size", "crc32c", "modified_unix_us", "metadata"}) json.erase(name);
  }
  return DumpJson(json);
}

std::string FormatLines(const std::vector<Change>& changes, const Options& options) {
  std::string lines;
  for (const Change& change : changes) lines += FormatChange(change, options) + "\n";
  return lines;
}

class StreamPrinter {
 public:
  StreamPrinter(Client& client, ChangeStream& stream, const Options& options, const Selection& selection,
                const RecreatedBuckets::State& buckets)
      : stream_(stream), options_(options), selection_(selection), buckets_(client, buckets) {}

  Status PrintStream() {
    while (true) {
      std::future<Result<ChangePage>> read = StartRead();
      KASKADE_RETURN_IF_ERROR(WaitForRead(read));
      Result<ChangePage> page = read.get();
      if (page.ok()) KASKADE_RETURN_IF_ERROR(PrintPage(page->changes));
      const bool is_last = page.ok() ? page->is_current && !options_.follows : !ShouldRetry(page.status());
      while (page.ok() && (is_last ? !buckets_.IsIdle() : buckets_.IsFull())) {
        std::this_thread::sleep_for(kReadPollInterval);
        KASKADE_RETURN_IF_ERROR(PrintDeferredDeletes());
      }
      const bool is_due = is_last || ReadSystemClock().now >= next_save_time_;
      // After a full page the next one is usually near, and a cursor may have megabytes.
      const bool is_partial = page.ok() && !page->changes.empty() && page->changes.size() < ChangeOptions().page_size;
      if (is_due || is_partial) EncodeNextCursor();
      if (is_due) KASKADE_RETURN_IF_ERROR(SaveNextCursor());
      if (is_last) return page.status();
      if (!page.ok()) ReportWait(page.status());
    }
  }

 private:
  bool ShouldRetry(const Status& status) const { return options_.follows && status.code() == StatusCode::kUnavailable; }

  static void ReportWait(const Status& cause) {
    fmt::print(stderr, "Still waiting: {}\n", cause.message());
    sleep(1);
  }

  std::future<Result<ChangePage>> StartRead() {
    const auto promise = std::make_shared<std::promise<Result<ChangePage>>>();
    std::future<Result<ChangePage>> future = promise->get_future();
    stream_.Read([promise](Result<ChangePage> page) { promise->set_value(std::move(page)); });
    return future;
  }

  // While a group is unavailable, a read lasts until the next change.
  Status WaitForRead(const std::future<Result<ChangePage>>& read) {
    while (!buckets_.IsIdle() || !next_cursor_.empty()) {
      KASKADE_RETURN_IF_ERROR(PrintDeferredDeletes());
      const Duration timeout = buckets_.IsIdle() ? next_save_time_ - ReadSystemClock().now : kReadPollInterval;
      if (read.wait_for(timeout) == std::future_status::ready) break;
      if (!next_cursor_.empty() && ReadSystemClock().now >= next_save_time_) KASKADE_RETURN_IF_ERROR(SaveNextCursor());
    }
    return {};
  }

  Status PrintDeferredDeletes() {
    std::vector<Change> deletes;
    const Status status = buckets_.PollReads(deletes);
    KASKADE_RETURN_IF_ERROR(PrintLines(FormatLines(deletes, options_)));
    if (!ShouldRetry(status)) return status;
    ReportWait(status);
    return {};
  }

  Status PrintPage(std::vector<Change> changes) {
    std::erase_if(changes, [&](const Change& change) { return !IsSelected(change, selection_); });
    if (changes.empty()) return {};
    const bool is_first_cursor =
        HasCursor() && saved_cursor_.empty() && access(options_.cursor_file.c_str(), F_OK) != 0;
    if (HasCursor()) EncodeCursorBefore(changes);
    if (!options_.json) buckets_.DeferDeletes(changes);
    const std::string lines = FormatLines(changes, options_);
    if (HasCursor()) KASKADE_RETURN_IF_ERROR(SaveCursor(options_, EncodeBase64(saved_cursor_)));
    std::string_view unwritten_lines = lines;
    const Status status = WriteOutput(unwritten_lines);
    // A first run that has shown nothing leaves no cursor.
    if (!status.ok() && is_first_cursor && !options_.prints_cursor && unwritten_lines.size() == lines.size())
      unlink(options_.cursor_file.c_str());
    return status;
  }

  bool HasCursor() const { return options_.prints_cursor || !options_.cursor_file.empty(); }

  // After a crash the consumer may hold any of `changes`. This cursor repeats them, or reports their loss or purge.
  void EncodeCursorBefore(const std::vector<Change>& changes) {
    std::optional<ChangeCursor> cursor = ChangeCursor::Deserialize(stream_.GetCursor());
    KASKADE_CHECK(cursor.has_value());
    std::vector<RangeReset> resets;
    for (const Change& change : cursor->RewindBefore(changes))
      resets.push_back({change.kind == Change::Kind::kLoss, {change.first_hash, change.last_hash}});
    next_cursor_.clear();
    saved_cursor_ = EncodeCursor(cursor->Serialize(), std::move(resets));
  }

  std::string EncodeCursor(std::string stream_cursor, std::vector<RangeReset> resets) const {
    SavedCursor cursor{options_.target, std::move(stream_cursor)};
    PrinterState state{buckets_.GetState(), std::move(resets)};
    if (!state.buckets.buckets.empty() || !state.buckets.deferred_keys.empty() || !state.resets.empty())
      cursor.printer_state.emplace() = std::move(state);
    return Encode(cursor);
  }

  // Requires: no read is running, and all pages are printed.
  void EncodeNextCursor() {
    if (HasCursor()) next_cursor_ = EncodeCursor(stream_.GetCursor(), /*resets=*/{});
  }

  Status SaveNextCursor() {
    next_save_time_ = ReadSystemClock().now + 1s * (1 + next_cursor_.size() / kSavedBytesPerSecond);
    if (next_cursor_ != saved_cursor_) KASKADE_RETURN_IF_ERROR(SaveCursor(options_, EncodeBase64(next_cursor_)));
    saved_cursor_ = std::exchange(next_cursor_, {});
    return {};
  }

  ChangeStream& stream_;
  const Options& options_;
  const Selection& selection_;
  RecreatedBuckets buckets_;
  std::string saved_cursor_;
  std::string next_cursor_;  // Empty, or of the output so far or an earlier part of it.
  TimePoint next_save_time_ = ReadSystemClock().now + 1s;
};

Status PrintChanges(const CommandLine& command_line, const Options& options) {
  const Result<std::string> config_path = command_line.GetConfigPath();
  KASKADE_RETURN_IF_ERROR(config_path.status());
  const Result<Selection> selection = ParseTarget(options.target);
  KASKADE_RETURN_IF_ERROR(selection.status());
  const Result<SavedCursor> cursor = LoadCursor(options);
  KASKADE_RETURN_IF_ERROR(cursor.status());
  const Result<PeerId> identity = ChooseIdentity(*config_path, *selection);
  KASKADE_RETURN_IF_ERROR(identity.status());
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(options.timeout_s * 1.0s);
  const Result<std::unique_ptr<Client>> client = OpenClientAs(*identity, *config_path, {.timeout = timeout});
  KASKADE_RETURN_IF_ERROR(client.status());
  const Result<std::unique_ptr<ChangeStream>> stream =
      ChangeStream::Open(**client, {selection->native_prefix, cursor->stream_cursor, options.skips_existing});
  KASKADE_RETURN_IF_ERROR(stream.status());
  const PrinterState state = cursor->printer_state ? *cursor->printer_state : PrinterState();
  // They lack the versions that JSON shows.
  if (options.json && !state.buckets.deferred_keys.empty()) {
    return MakeError(StatusCode::kInvalidArgument, "the cursor in {} has {} deferred deletes; run once without --json",
                     options.cursor_file, state.buckets.deferred_keys.size());
  }
  std::vector<Change> resets;
  for (const auto& [is_loss, range] : state.resets)
    resets.push_back({is_loss ? Change::Kind::kLoss : Change::Kind::kRescan, {}, range.first, range.last});
  KASKADE_RETURN_IF_ERROR(PrintLines(FormatLines(resets, options)));
  return StreamPrinter(**client, **stream, options, *selection, state.buckets).PrintStream();
}

}  // namespace

void AddChangesCommand(CommandLine& command_line) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      command_line.AddCommand(command_line.GetRoot(), "changes", "Print the puts and deletes since a saved cursor",
                              [&command_line, options] { return PrintChanges(command_line, *options); });
  command.add_option("PREFIX", options->target, "Only native keys with this prefix, or s3://[BUCKET[/PREFIX]]");
  command.add_option("--cursor", options->cursor_file,
                     "Continue from this file if it exists, and update it (default: start with all objects)");
  command.add_flag("--print-cursor", options->prints_cursor,
                   "Print each new cursor after its changes, for the consumer to store, instead of updating the file");
  command.add_flag("--from-now", options->skips_existing, "Without a saved cursor, omit the existing objects");
  command.add_flag("-f,--follow", options->follows, "Wait for further changes");
  command.add_flag("--json", options->json, "Print a line of JSON for each change");
  command.add_option("--timeout-s", options->timeout_s, "Fail after this time without progress; with --follow, warn")
      ->check(CLI::Range(0.001, 86400.0))
      ->capture_default_str();
}

}  // namespace kaskade
