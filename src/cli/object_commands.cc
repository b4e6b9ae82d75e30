#include "cli/object_commands.h"

#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <limits>
#include <memory>
#include <optional>
#include <vector>

#include "base/log.h"
#include "base/status.h"
#include "cli/input_file.h"
#include "cli/object_format.h"
#include "cli/output_file.h"
#include "cli/progress_meter.h"
#include "cli/restore_command.h"
#include "cli/s3_name.h"
#include "client/library/client_loop.h"
#include "client/object_codec.h"
#include "kaskade/blocking.h"
#include "kaskade/client.h"

namespace kaskade {
namespace {

constexpr uint32_t kListPageSize = 10000;
constexpr int kMaxDownloadRestarts = 5;

// The arguments of all object commands; each command declares those that it uses.
struct Arguments {
  std::chrono::milliseconds GetTimeout() const {
    return std::chrono::ceil<std::chrono::milliseconds>(timeout_s * 1.0s);
  }

  std::string config_path;
  std::string key;
  std::string file;
  double timeout_s = ClientOptions().timeout / 1.0s;
  bool json = false;
  bool is_admin = false;
  bool is_dry_run = false;
  bool if_absent = false;
  std::optional<std::string> if_version;
  std::vector<std::string> metadata;
  ByteRange range;
  ListOptions list;
  uint64_t list_limit = std::numeric_limits<uint64_t>::max();
  bool long_format = false;
  bool null_separated = false;
};

Result<Condition> ParseCondition(const Arguments& arguments) {
  if (arguments.if_absent) return Condition{.kind = Condition::Kind::kAbsent};
  if (!arguments.if_version) return Condition();
  const Result<Version> version = ParseVersion(*arguments.if_version);
  if (!version.ok()) return version.status();
  return Condition{.kind = Condition::Kind::kVersionEquals, .version = *version};
}

Result<PutOptions> ParsePutOptions(const Arguments& arguments) {
  const Result<Condition> condition = ParseCondition(arguments);
  if (!condition.ok()) return condition.status();
  PutOptions options{.condition = *condition};
  for (const std::string& pair : arguments.metadata) {
    const size_t separator = pair.find('=');
    if (separator == std::string::npos ||
        !options.metadata.emplace(pair.substr(0, separator), pair.substr(separator + 1)).second) {
      return MakeError(StatusCode::kInvalidArgument, "--metadata '{}' is not NAME=VALUE with a new name",
                       EscapeText(pair));
    }
  }
  KASKADE_RETURN_IF_ERROR(EncodeMetadata(options.metadata).status());
  return options;
}

Status PrintOutput(const std::string& text) {
  if (std::fwrite(text.data(), 1, text.size(), stdout) == text.size() && std::fflush(stdout) == 0) return {};
  return MakeErrnoError("cannot write to standard output");
}

// The exit code of a write tells whether it was applied, so an output that cannot be written must not change it.
void IgnoreOutputSignals() {
  for (const int signal : {SIGPIPE, SIGXFSZ}) std::signal(signal, SIG_IGN);
}

Status ReportAppliedWrite(const std::string& text) {
  std::fputs(text.c_str(), stdout);
  return {};
}

Status ReportVersion(const Arguments& arguments, const Result<Version>& version) {
  if (!version.ok() || !arguments.json) return version.status();
  return ReportAppliedWrite(fmt::format(R"({{"version":"{}"}})", FormatVersion(*version)) + "\n");
}

std::string FormatObject(const Arguments& arguments, const ObjectInfo& info) {
  return arguments.json ? FormatObjectJson(info) + "\n" : FormatObjectText(info);
}

Status RunPut(Client& client, const Arguments& arguments) {
  const Result<PutOptions> options = ParsePutOptions(arguments);
  if (!options.ok()) return options.status();
  const Result<std::unique_ptr<InputFile>> input = InputFile::Open(arguments.file);
  if (!input.ok()) return input.status();
  return ReportVersion(arguments, UploadFromSource(client, arguments.GetTimeout(), arguments.key, **input, *options));
}

Result<ObjectInfo> DownloadObject(Client& client, const Arguments& arguments, OutputFile& output) {
  const auto download = WaitForCallback<Result<std::shared_ptr<Download>>>(
      [&](auto done) { client.StartDownload(arguments.key, arguments.range, done); });
  if (!download.ok()) return download.status();
  ProgressMeter progress(ClipRange(arguments.range, (*download)->GetInfo().size).length);
  while (true) {
    const auto data = WaitForCallback<Result<Bytes>>([&](auto done) { (*download)->Read(done); });
    if (!data.ok()) return data.status();
    if (data->empty()) return (*download)->GetInfo();
    KASKADE_RETURN_IF_ERROR(output.Write(data->view()));
    progress.AddBytes(data->size());
  }
}

Status RunGet(Client& client, const Arguments& arguments) {
  if (arguments.json && arguments.file == "-") {
    return {StatusCode::kInvalidArgument, "--json and FILE '-' would both write to standard output"};
  }
  const Result<std::unique_ptr<OutputFile>> output = OutputFile::Open(arguments.file);
  if (!output.ok()) return output.status();
  Result<ObjectInfo> info = DownloadObject(client, arguments, **output);
  for (int restart_count = 0; restart_count < kMaxDownloadRestarts; ++restart_count) {
    if (info.code() != StatusCode::kObjectChanged || !(*output)->Rewind()) break;
    info = DownloadObject(client, arguments, **output);
  }
  if (!info.ok()) return info.status();
  if (arguments.json) KASKADE_RETURN_IF_ERROR(PrintOutput(FormatObject(arguments, *info)));
  return (*output)->Commit();
}

Status RunHead(Client& client, const Arguments& arguments) {
  const auto info = WaitForCallback<Result<ObjectInfo>>([&](auto done) { client.Head(arguments.key, done); });
  if (!info.ok()) return info.status();
  return PrintOutput(FormatObject(arguments, *info));
}

Status RunRemove(Client& client, const Arguments& arguments) {
  const Result<Condition> condition = ParseCondition(arguments);
  if (!condition.ok()) return condition.status();
  return ReportVersion(
      arguments, WaitForCallback<Result<Version>>([&](auto done) { client.Delete(arguments.key, *condition, done); }));
}

Status RunRestore(Client& client, const Arguments& arguments) {
  Result<ObjectInfo> info = RestorePreviousValue(client, arguments.key, arguments.is_dry_run);
  if (info.code() == StatusCode::kNotFound && arguments.key.starts_with(kS3Scheme))
    info = RestorePreviousS3Object(arguments.config_path, arguments.GetTimeout(), arguments.key, arguments.is_dry_run);
  if (!info.ok()) return info.status();
  return (arguments.is_dry_run ? PrintOutput : ReportAppliedWrite)(FormatObject(arguments, *info));
}

std::string FormatListEntry(const Arguments& arguments, const ObjectInfo& info, bool is_terminal) {
  if (arguments.json) return FormatObjectJson(info) + "\n";
  std::string entry;
  if (arguments.long_format) entry = fmt::format("{:>11}  {}  ", info.size, FormatUnixTime(info.modified_unix_us));
  // A line break or a zero byte in a key must never read as the end of that key.
  const bool breaks_line =
      !arguments.null_separated && info.key.find_first_of(std::string_view("\r\n\0", 3)) != std::string::npos;
  return entry + (is_terminal || breaks_line ? EscapeText(info.key) : info.key) +
         (arguments.null_separated ? '\0' : '\n');
}

Status RunList(Client& client, const Arguments& arguments) {
  const bool is_terminal = ::isatty(STDOUT_FILENO) != 0;
  ListOptions options = arguments.list;
  Status status;
  for (uint64_t remaining_count = arguments.list_limit; remaining_count > 0;) {
    options.limit = static_cast<uint32_t>(std::min<uint64_t>(remaining_count, kListPageSize));
    const auto page = WaitForCallback<Result<ListPage>>([&](auto done) { client.List(options, done); });
    if (!page.ok()) return page.status();
    std::string text;
    for (const ObjectInfo& info : page->objects) {
      // With -0 each entry is taken for a key, so an escaped one would name another key.
      if (!arguments.null_separated || arguments.json || info.key.find('\0') == std::string::npos) {
        text += FormatListEntry(arguments, info, is_terminal);
      } else if (status.ok()) {
        status = MakeError(StatusCode::kInvalidArgument,
                           "-0 has omitted the keys with a zero byte, such as '{}'; use --json", EscapeText(info.key));
      }
    }
    KASKADE_RETURN_IF_ERROR(PrintOutput(text));
    if (!page->truncated) break;
    remaining_count -= page->objects.size();
    options.start_after = page->objects.back().key;
  }
  return status;
}

}  // namespace

void AddObjectCommands(CommandLine& command_line) {
  const auto arguments = std::make_shared<Arguments>();
  command_line.GetRoot().add_flag("--admin", arguments->is_admin,
                                  "Object commands use the admin key, which also reaches the keys under .s3/");
  const auto add_command = [&](const std::string& name, const std::string& description,
                               Status (*run)(Client&, const Arguments&)) -> CLI::App& {
    const bool takes_key = run != RunList;
    CLI::App& command = command_line.AddCommand(command_line.GetRoot(), name, description, [=, &command_line] {
      if (run == RunPut || run == RunRemove || run == RunRestore) IgnoreOutputSignals();
      if (takes_key) KASKADE_RETURN_IF_ERROR(ValidateKey(arguments->key));
      const Result<std::string> config_path = command_line.GetConfigPath();
      if (!config_path.ok()) return config_path.status();
      arguments->config_path = *config_path;

      const Result<std::unique_ptr<Client>> client = OpenClientAs({arguments->is_admin ? Role::kAdmin : Role::kClient},
                                                                  *config_path, {.timeout = arguments->GetTimeout()});
      if (!client.ok()) return client.status();
      Status status = run(**client, *arguments);
      if (status.code() == StatusCode::kNotFound && run != RunRestore && arguments->key.starts_with(kS3Scheme))
        status = status.AddContext("this is read as a native key, and S3 objects need a gateway");
      return status.AddContext(takes_key ? name + " " + EscapeText(arguments->key) : name);
    });
    if (takes_key) {
      command.add_option("KEY", arguments->key, "1 to 2,048 bytes; write -- before a key that starts with -")
          ->required();
    }
    command.add_option("--timeout-s", arguments->timeout_s, "Give up after this long without progress")
        ->capture_default_str()
        ->check(CLI::Range(0.001, 86400.0));
    command.add_flag("--json", arguments->json, "Print JSON, one line for each object");
    return command;
  };

  CLI::App& put = add_command("put", "Store a file as an object", RunPut);
  put.add_option("FILE", arguments->file, "Up to 5 GiB; - reads standard input")->required();
  put.add_option("-m,--metadata", arguments->metadata, "Attach a pair; may be repeated")
      ->type_name("NAME=VALUE")
      ->allow_extra_args(false);
  put.add_option("--if-version", arguments->if_version, "Only replace this version")
      ->type_name("TERM.INDEX")
      ->excludes(put.add_flag("--if-absent", arguments->if_absent, "Only create; fail if the key exists"));

  CLI::App& get = add_command("get", "Fetch an object into a file", RunGet);
  get.add_option("FILE", arguments->file, "Replaced only on success; - writes to standard output")->required();
  get.add_option("--offset", arguments->range.offset, "The first byte to fetch");
  get.add_option("--length", arguments->range.length, "The most bytes to fetch");

  add_command("head", "Show an object's size, version, checksum and metadata", RunHead);

  add_command("rm", "Delete an object", RunRemove)
      .add_option("--if-version", arguments->if_version, "Only delete this version")
      ->type_name("TERM.INDEX");

  add_command("restore-previous", "Replace a version whose data was lost by the value that the key had before",
              RunRestore)
      .add_flag("--dry-run", arguments->is_dry_run, "Only show that value's size, checksum and metadata");

  CLI::App& list = add_command("ls", "List keys in bytewise order", RunList);
  list.add_option("PREFIX", arguments->list.prefix, "Only keys that start with this");
  list.add_option("--start-after", arguments->list.start_after, "Only keys that follow this one");
  list.add_option("--limit", arguments->list_limit, "The most keys to list");
  list.add_flag("-l,--long", arguments->long_format, "Also show the size and the modification time");
  list.add_flag("-0,--null", arguments->null_separated, "End each entry with a zero byte instead of a line break");
}

}  // namespace kaskade
