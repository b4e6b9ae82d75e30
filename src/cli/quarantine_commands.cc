#include <fmt/ranges.h>

#include <memory>
#include <ranges>

#include "admin/quarantine_client.h"
#include "base/log.h"
#include "base/status.h"
#include "cli/admin_command.h"
#include "cli/object_format.h"
#include "cli/version_restorer.h"
#include "client/library/client_loop.h"
#include "client/object_codec.h"
#include "wire/admin_json.h"

namespace kaskade {
namespace {

using nlohmann::json;

constexpr auto kCauseNames = std::to_array<const char*>({"forked", "unproven", "unverified", "truncated"});

struct QuarantineOptions {
  std::optional<std::string> key;
  std::optional<std::string> prefix;
  std::string version;
  std::optional<std::string> target_key;
  bool selects_all = false;
  bool includes_truncated = false;
  bool overwrites = false;
  bool creates = false;
  bool is_dry_run = false;
  bool is_confirmed = false;
};

constexpr auto kOutcomeNames =
    std::to_array<const char*>({"restored", "current", "superseded", "conflict", "unverified", "internal", "failed"});

struct Selection : QuarantineListing {
  QuarantineClient client;
};

const char* GetCauseName(QuarantineCause cause) {
  return static_cast<size_t>(cause) < kCauseNames.size() ? kCauseNames[static_cast<size_t>(cause)] : "unknown";
}

std::vector<NodeId> ListHolderNodes(const QuarantineItem& item) {
  const auto nodes = item.holders | std::views::transform(&QuarantineItem::Holder::node);
  return {nodes.begin(), nodes.end()};
}

json DescribeItem(const QuarantineItem& item) {
  const ObjectRecord& record = item.version.record;
  ObjectInfo info{record.key, record.position, record.size, record.crc32c, record.modified_unix_us};
  if (Result<ObjectInfo> decoded = MakeObjectInfo(record.key, record); decoded.ok()) info = *std::move(decoded);
  json result = json::parse(FormatObjectJson(info));
  result.update({{"kind", record.kind == EntryKind::kPut ? "put" : "delete"},
                 {"cause", GetCauseName(item.version.cause)},
                 {"quarantined_unix_us", item.version.quarantined_unix_us},
                 {"has_payload", !item.version.lacks_payload},
                 {"nodes", ListHolderNodes(item)}});
  return result;
}

std::string FormatItem(const QuarantineItem& item) {
  const ObjectRecord& record = item.version.record;
  const std::string content = record.kind == EntryKind::kPut ? fmt::format("put of {} bytes", record.size) : "delete";
  return fmt::format("{}  {}  {}{}, {}, written {}, on node {}", EscapeText(record.key), FormatVersion(record.position),
                     content, item.version.lacks_payload ? " (no payload)" : "", GetCauseName(item.version.cause),
                     record.modified_unix_us == 0 ? "at an unknown time" : FormatUnixTime(record.modified_unix_us),
                     fmt::join(ListHolderNodes(item), " and "));
}

Result<Selection> SelectVersions(const AdminSession& session, const QuarantineOptions& options) {
  if (options.key) KASKADE_RETURN_IF_ERROR(ValidateKey(*options.key));
  if (options.prefix && !options.prefix->empty()) KASKADE_RETURN_IF_ERROR(ValidateKey(*options.prefix));
  const Result<Version> version = options.version.empty() ? Version() : ParseVersion(options.version);
  KASKADE_RETURN_IF_ERROR(version.status());
  const Result<ClusterMap> map = session.GetMap(/*allows_outdated_map=*/true);
  KASKADE_RETURN_IF_ERROR(map.status());
  QuarantineClient client(session.client, *map, session.timeout);
  QuarantineListing listing =
      client.ListVersions(options.key.value_or(options.prefix.value_or("")), options.includes_truncated);
  std::erase_if(listing.items, [&](const QuarantineItem& item) {
    const ObjectRecord& record = item.version.record;
    return (options.key && record.key != *options.key) || (!options.version.empty() && record.position != *version);
  });
  if (!listing.silent_nodes.empty()) {
    fmt::print(stderr, "The nodes {} do not answer, and may hold other versions.\n",
               fmt::join(listing.silent_nodes, ", "));
  }
  return Selection{std::move(listing), std::move(client)};
}

// Like SelectVersions, for a command that changes something.
Result<Selection> SelectVersionsToChange(const AdminSession& session, const QuarantineOptions& options) {
  if (!options.key && !options.prefix && !options.selects_all)
    return MakeError(StatusCode::kInvalidArgument, "give a KEY, --prefix or --all");
  Result<Selection> listing = SelectVersions(session, options);
  if (!listing.ok() || !options.key || !listing->items.empty()) return listing;
  return MakeError(StatusCode::kNotFound, "no such version of {} is quarantined", EscapeText(*options.key));
}

void PrintListing(const AdminSession& session, const QuarantineListing& listing, std::string_view summary) {
  json result = {{"versions", json::array()}, {"silent_nodes", listing.silent_nodes}};
  std::string text;
  for (const QuarantineItem& item : listing.items) {
    if (session.prints_json) {
      result["versions"].push_back(DescribeItem(item));
    } else {
      text += FormatItem(item) + "\n";
    }
  }
  session.PrintResult(result, fmt::format("{}{} versions {}", text, listing.items.size(), summary));
}

Status ListVersions(const AdminSession& session, const QuarantineOptions& options) {
  Result<Selection> listing = SelectVersions(session, options);
  if (listing.ok()) PrintListing(session, *listing, "are quarantined");
  return listing.status();
}

Status DiscardVersions(const AdminSession& session, const QuarantineOptions& options) {
  Result<Selection> listing = SelectVersionsToChange(session, options);
  KASKADE_RETURN_IF_ERROR(listing.status());
  if (!options.is_dry_run && !listing->items.empty()) {
    if (!options.is_confirmed) {
      fmt::print(stderr, "{} versions will be erased, and these may be their last copies. ", listing->items.size());
      KASKADE_RETURN_IF_ERROR(AskForConfirmation("lose data"));
    }
    KASKADE_RETURN_IF_ERROR(listing->client.DiscardVersions(listing->items));
  }
  PrintListing(session, *listing, options.is_dry_run ? "would be discarded" : "were discarded");
  return {};
}

Status RestoreVersions(const CommandLine& command_line, const AdminSession& session, const QuarantineOptions& options) {
  if (options.target_key) KASKADE_RETURN_IF_ERROR(ValidateKey(*options.target_key));
  Result<Selection> listing = SelectVersionsToChange(session, options);
  KASKADE_RETURN_IF_ERROR(listing.status());
  const Result<std::unique_ptr<Client>> client =
      OpenClientAs({Role::kAdmin}, *command_line.GetConfigPath(),
                   {.timeout = std::chrono::ceil<std::chrono::milliseconds>(session.timeout)});
  KASKADE_RETURN_IF_ERROR(client.status());
  VersionRestorer restorer(
      listing->client, **client,
      {options.target_key, options.key.has_value(), options.overwrites, options.creates, options.is_dry_run});
  using Outcome = RestoreOutcome;
  json result = {{"versions", json::array()}, {"silent_nodes", listing->silent_nodes}};
  size_t restored_count = 0;
  std::vector<QuarantineItem> discarded_items;
  Status error;
  for (auto item = listing->items.begin(); item != listing->items.end(); ++item) {
    const ObjectRecord& record = item->version.record;
    const bool is_newest = item + 1 == listing->items.end() || item[1].version.record.key != record.key;
    const Result<Outcome> attempt = is_newest ? restorer.RestoreVersion(*item) : Outcome::kSuperseded;
    const Outcome outcome = attempt.ok() ? *attempt : Outcome::kFailed;
    if (outcome <= Outcome::kCurrent) {
      ++restored_count;
      // The next command would otherwise take a superseded version for the newest one.
      const bool is_oldest = item == listing->items.begin() || item[-1].version.record.key != record.key;
      if (is_oldest) discarded_items.push_back(*item);
    }
    if (outcome == Outcome::kFailed) error = attempt.status().AddContext(EscapeText(record.key));
    if (outcome == Outcome::kConflict && error.ok()) {
      error = MakeError(StatusCode::kConditionFailed,
                        "{} may have been written or deleted later; see --as, --create and --overwrite",
                        EscapeText(options.target_key.value_or(record.key)));
    }
    const char* name = kOutcomeNames.at(static_cast<size_t>(outcome));
    if (session.prints_json) {
      result["versions"].emplace_back(DescribeItem(*item))["outcome"] = name;
    } else {
      fmt::print("{:<11}{}\n", name, FormatItem(*item));
    }
  }
  // A copy under another key is for an inspection, so the version stays.
  if (!options.is_dry_run && !options.target_key)
    KASKADE_RETURN_IF_ERROR(listing->client.DiscardVersions(discarded_items));
  if (!error.ok()) result["error"] = error.message();
  session.PrintResult(result, fmt::format("{} of {} versions {} restored", restored_count, listing->items.size(),
                                          options.is_dry_run ? "would be" : "are"));
  return error;
}

void AddSelectionOptions(CLI::App& command, QuarantineOptions& options, bool is_change) {
  CLI::Option* key = command.add_option("KEY", options.key, "Only the versions of this key");
  CLI::Option* prefix = command.add_option("--prefix", options.prefix, "Only the keys with this prefix")->excludes(key);
  command.add_option("--version", options.version, "Only this version, as TERM.INDEX")->needs(key);
  command.add_flag("--truncated", options.includes_truncated,
                   "Also the entries that logs have dropped as uncommitted in the last week");
  if (!is_change) return;
  command.add_flag("--all", options.selects_all, "All keys")->excludes(key)->excludes(prefix);
  command.add_flag("--dry-run", options.is_dry_run, "Only show what would change");
}

}  // namespace

void AddQuarantineCommands(CommandLine& command_line) {
  constexpr double kTimeoutSeconds = 10;
  auto options = std::make_shared<QuarantineOptions>();
  CLI::App& parent = *command_line.GetRoot()
                          .add_subcommand("quarantine", "Manage the versions that lost a fork or lack proof of commit")
                          ->require_subcommand(1);
  CLI::App& list = AddAdminCommand(
      command_line, "list", "List the quarantined versions",
      [options](const AdminSession& session) { return ListVersions(session, *options); }, kTimeoutSeconds, &parent);
  AddSelectionOptions(list, *options, /*is_change=*/false);
  CLI::App& restore = AddAdminCommand(
      command_line, "restore", "Write the newest quarantined version of each key, unless the key has a later value",
      [&command_line, options](const AdminSession& session) {
        return RestoreVersions(command_line, session, *options);
      },
      kTimeoutSeconds, &parent);
  AddSelectionOptions(restore, *options, /*is_change=*/true);
  restore.add_flag("--create", options->creates, "Restore absent keys even if they may have been deleted later");
  restore.add_flag("--overwrite", options->overwrites, "Replace later values too");
  restore.add_option("--as", options->target_key, "Write to this key instead, and keep the version quarantined")
      ->needs("KEY");
  CLI::App& discard = AddAdminCommand(
      command_line, "discard", "Erase quarantined versions",
      [options](const AdminSession& session) { return DiscardVersions(session, *options); }, kTimeoutSeconds, &parent);
  AddSelectionOptions(discard, *options, /*is_change=*/true);
  discard.add_flag("--yes", options->is_confirmed, "Do not ask for confirmation");
}

}  // namespace kaskade
