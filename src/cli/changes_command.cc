// `kaskade changes`: prints the change stream, with S3 names for S3 objects.

#include <unistd.h>

#include <cstdio>
#include <future>
#include <nlohmann/json.hpp>

#include "base/base64.h"
#include "base/config/config.h"
#include "base/file.h"
#include "base/log.h"
#include "base/status.h"
#include "base/text.h"
#include "cli/command.h"
#include "cli/object_format.h"
#include "cli/recreated_buckets.h"
#include "cli/s3_location.h"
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

struct SavedCursor {
  std::string target;
  std::string stream_cursor;
  Extension<std::vector<RecreatedBuckets::NewestBucket>> buckets;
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

Status FlushOutput() {
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return {};
  return MakeErrnoError("write to the standard output");
}

void PrintLine(const std::string& line) {
  std::fwrite(line.data(), 1, line.size(), stdout);
  std::fputc('\n', stdout);
}

std::string DumpJson(const Json& json) { return json.dump(-1, ' ', true, Json::error_handler_t::replace); }

Status SaveCursor(const Options& options, const std::string& text) {
  // A power loss must not keep the cursor without the lines before it. A pipe or a terminal has nothing to sync.
  if (::fsync(STDOUT_FILENO) != 0 && errno != EINVAL) return MakeErrnoError("sync the standard output");
  if (!options.prints_cursor) return ReplaceFile(options.cursor_file, text + "\n", 0644);
  PrintLine(options.json ? DumpJson({{"change", "cursor"}, {"cursor", text}}) : "cursor " + text);
  return FlushOutput();
}

void PrintS3Change(const Change& change, const Options& options, const Selection& selection) {
  const ObjectInfo& info = change.object;
  const auto [bucket, key] = gateway::ParseObjectKey(info.key);
  if (!key.starts_with(selection.s3_key_prefix)) return;
  const bool is_put = change.kind == Change::Kind::kPut && IsVisibleS3Object(info);
  const char* kind = is_put ? "put" : "delete";
  const std::string url = fmt::format("{}{}/{}", kS3Scheme, bucket.name, key);
  if (!options.json) return PrintLine(fmt::format("{} {}", kind, EscapeText(url)));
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
  PrintLine(DumpJson(json));
}

void PrintChange(const Change& change, const Options& options, const Selection& selection) {
  const char* kind = kKindNames.at(static_cast<size_t>(change.kind));
  const ObjectInfo& info = change.object;
  if (change.kind != Change::Kind::kPut && change.kind != Change::Kind::kDelete) {
    const Json json = {{"change", kind}, {"first_hash", change.first_hash}, {"last_hash", change.last_hash}};
    return PrintLine(options.json ? DumpJson(json)
                                  : fmt::format("{} {} {}", kind, change.first_hash, change.last_hash));
  }
  if (info.key.starts_with(gateway::kObjectPrefix)) return PrintS3Change(change, options, selection);
  if (!FindS3Prefix(info.key).empty()) return;
  if (!options.json) return PrintLine(fmt::format("{} {}", kind, EscapeText(info.key)));
  Json json = {{"change", kind}, {"hash", GetKeyHash(info.key) >> 32}};
  json.update(Json::parse(FormatObjectJson(info)));
  if (change.kind == Change::Kind::kDelete) {
    for (const char* name : {"size", "crc32c", "modified_unix_us", "metadata"}) json.erase(name);
  }
  PrintLine(DumpJson(json));
}

class StreamPrinter {
 public:
  StreamPrinter(Client& client, ChangeStream& stream, const Options& options, const Selection& selection,
                RecreatedBuckets buckets)
      : client_(client), stream_(stream), options_(options), selection_(selection), buckets_(std::move(buckets)) {}

  Status PrintStream() {
    while (true) {
      std::future<Result<ChangePage>> read = StartRead();
      // While a group is unavailable, a read lasts until the next change.
      if (!next_cursor_.empty() && read.wait_for(next_save_time_ - ReadSystemClock().now) != std::future_status::ready)
        KASKADE_RETURN_IF_ERROR(SaveNextCursor());
      Result<ChangePage> page = read.get();
      if (page.ok()) KASKADE_RETURN_IF_ERROR(PrintPage(page->changes));
      const bool is_last = page.ok() ? page->is_current && !options_.follows : !ShouldRetry(page.status());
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

  Status PrintPage(std::vector<Change>& changes) {
    while (!options_.json) {
      const Status status = buckets_.RemoveSupersededDeletes(client_, changes);
      if (status.ok()) break;
      if (!ShouldRetry(status)) return status;
      ReportWait(status);
    }
    for (const Change& change : changes) PrintChange(change, options_, selection_);
    return FlushOutput();
  }

  // Requires: no read is running, and all pages are printed.
  void EncodeNextCursor() {
    if (!options_.prints_cursor && options_.cursor_file.empty()) return;
    SavedCursor cursor{options_.target, stream_.GetCursor()};
    if (auto buckets = buckets_.ListBuckets(); !buckets.empty()) cursor.buckets.emplace() = std::move(buckets);
    next_cursor_ = Encode(cursor);
  }

  Status SaveNextCursor() {
    next_save_time_ = ReadSystemClock().now + 1s * (1 + next_cursor_.size() / kSavedBytesPerSecond);
    if (next_cursor_ != saved_cursor_) KASKADE_RETURN_IF_ERROR(SaveCursor(options_, EncodeBase64(next_cursor_)));
    saved_cursor_ = std::exchange(next_cursor_, {});
    return {};
  }

  Client& client_;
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
  RecreatedBuckets buckets(cursor->buckets ? *cursor->buckets : std::vector<RecreatedBuckets::NewestBucket>());
  return StreamPrinter(**client, **stream, options, *selection, std::move(buckets)).PrintStream();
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
