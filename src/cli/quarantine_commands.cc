#include <fmt/ranges.h>

#include <memory>
#include <ranges>

#include "base/log.h"
#include "base/status.h"
#include "cli/admin_command.h"
#include "cli/object_format.h"
#include "cli/s3_restorer.h"
#include "client/object_codec.h"
#include "wire/admin_json.h"
#include "wire/key_access.h"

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
  // Opens the session at the first call.
  Result<GatewaySession*> GetSession() {
    if (session) return session.get();
    Result<std::unique_ptr<GatewaySession>> opened = GatewaySession::Open(config_path, timeout);
    KASKADE_RETURN_IF_ERROR(opened.status());
    session = *std::move(opened);
    return session.get();
  }

  QuarantineClient client;
  std::string config_path;
  Duration timeout;
  std::unique_ptr<GatewaySession> session;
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
  if (const std::optional<S3Name> name = ParseS3Name(record.key); name && name->IsObjectOrVersion()) {
    result["s3_name"] = name->FormatUrl();
    if (name->kind == S3Name::Kind::kVersion) result["s3_version_id"] = gateway::FormatVersionId(name->version_id);
  }
  return result;
}

std::string FormatItem(const QuarantineItem& item) {
  const ObjectRecord& record = item.version.record;
  std::string content = record.kind == EntryKind::kPut ? fmt::format("put of {} bytes", record.size) : "delete";
  if (const std::optional<QuarantinedS3Record> s3_record = QuarantinedS3Record::Parse(item)) {
    if (s3_record->object) content = fmt::format("put of {} bytes", s3_record->object->content.size);
    if (s3_record->name.IsObjectOrVersion() && gateway::IsPointer(s3_record->info)) content = "pointer to a version";
    if (gateway::IsDeleteMarker(s3_record->info)) content = "delete marker";
  }
  return fmt::format("{}  {}  {}{}, {}, written {}, on node {}", DescribeKey(record.key),
                     FormatVersion(record.position), content, item.version.lacks_payload ? " (no payload)" : "",
                     GetCauseName(item.version.cause),
                     record.modified_unix_us == 0 ? "at an unknown time" : FormatUnixTime(record.modified_unix_us),
                     fmt::join(ListHolderNodes(item), " and "));
}

// Whether KEY or --prefix matches `name`.
bool MatchesName(const QuarantineOptions& options, std::string_view name) {
  return options.key ? name == *options.key : name.starts_with(options.prefix.value_or(""));
}

// An object's URL and its own native key also select its versions.
bool MatchesS3Name(const QuarantineOptions& options, const S3Name& name) {
  if (name.bucket.name.empty() || (options.key && !name.IsObjectOrVersion())) return false;
  const std::string prefix = options.prefix.value_or("");
  if (prefix.size() > kS3Scheme.size() && prefix.starts_with(kS3Scheme) &&
      prefix.find('/', kS3Scheme.size()) == prefix.npos)
    return prefix.substr(kS3Scheme.size()) == name.bucket.name;
  return MatchesName(options, name.FormatUrl()) ||
         (name.IsObjectOrVersion() && MatchesName(options, name.bucket.GetObjectKey(name.key)));
}

bool MatchesKey(const QuarantineOptions& options, const std::string& key) {
  const std::optional<S3Name> name = ParseS3Name(key);
  return MatchesName(options, key) || (name && MatchesS3Name(options, *name)) ||
         (name && options.prefix && IsRoutedKey(key) && MatchesName(options, GetRoutedKeyName(key)));
}

// Removes the items that `options` do not select. The name of a live S3 object selects its parts.
Status FilterItems(Selection& selection, const QuarantineOptions& options) {
  const std::string selector = options.key.value_or(options.prefix.value_or(""));
  std::vector<QuarantinedS3Record> parts = ParseS3Records(selection.items);
  std::erase_if(parts, [&](const QuarantinedS3Record& record) {
    const S3Name& name = record.name;
    return name.kind != S3Name::Kind::kPart || MatchesKey(options, record.info.key) ||
           !(selector.starts_with(name.FormatUrl()) || selector.starts_with(name.bucket.GetObjectKey("")) ||
             MatchesName(options, name.bucket.GetObjectKey("")));
  });
  std::set<std::string> part_keys;
  if (!parts.empty()) {
    const Result<GatewaySession*> session = selection.GetSession();
    KASKADE_RETURN_IF_ERROR(session.status());
    KASKADE_RETURN_IF_ERROR(CatchS3Error([&] {
      for (const auto& [part, owner] : FindOwnersOfParts(**session, parts)) {
        if (MatchesS3Name(options, owner)) part_keys.insert(part->version.record.key);
      }
      return Status();
    }));
  }
  std::erase_if(selection.items, [&](const QuarantineItem& item) {
    return !MatchesKey(options, item.version.record.key) && !part_keys.contains(item.version.record.key);
  });
  return {};
}

Result<Selection> SelectVersions(const CommandLine& command_line, const AdminSession& session,
                                 const QuarantineOptions& options) {
  if (options.key) KASKADE_RETURN_IF_ERROR(ValidateKey(*options.key));
  if (options.prefix && !options.prefix->empty()) KASKADE_RETURN_IF_ERROR(ValidateKey(*options.prefix));
  const Result<Version> version = options.version.empty() ? Version() : ParseVersion(options.version);
  KASKADE_RETURN_IF_ERROR(version.status());
  const Result<ClusterMap> map = session.GetMap(/*allows_outdated_map=*/true);
  KASKADE_RETURN_IF_ERROR(map.status());
  QuarantineClient client(session.client, *map, session.timeout);
  // The records of one S3 object have several prefixes.
  const std::string selector = options.key.value_or(options.prefix.value_or(""));
  const bool is_s3_name = selector.starts_with(kS3Scheme) || selector.starts_with(kS3KeyPrefix);
  Selection listing{client.ListVersions(is_s3_name ? "" : selector, options.includes_truncated), std::move(client),
                    *command_line.GetConfigPath(), session.timeout};
  std::erase_if(listing.items, [&](const QuarantineItem& item) {
    return !options.version.empty() && item.version.record.position != *version;
  });
  KASKADE_RETURN_IF_ERROR(FilterItems(listing, options));
  if (!listing.silent_nodes.empty()) {
    fmt::print(stderr, "The nodes {} do not answer, and may hold other versions.\n",
               fmt::join(listing.silent_nodes, ", "));
  }
  return listing;
}

// Like SelectVersions, for a command that changes something.
Result<Selection> SelectVersionsToChange(const CommandLine& command_line, const AdminSession& session,
                                         const QuarantineOptions& options) {
  if (!options.key && !options.prefix && !options.selects_all)
    return MakeError(StatusCode::kInvalidArgument, "give a KEY, --prefix or --all");
  Result<Selection> listing = SelectVersions(command_line, session, options);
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

Status ListVersions(const CommandLine& command_line, const AdminSession& session, const QuarantineOptions& options) {
  Result<Selection> listing = SelectVersions(command_line, session, options);
  if (listing.ok()) PrintListing(session, *listing, "are quarantined");
  return listing.status();
}

// Fails if a live S3 object needs one of the selected versions, or if that cannot be ruled out.
Status CheckNoObjectNeeds(Selection& selection) {
  const std::vector<QuarantinedS3Record> records = ParseS3Records(selection.items);
  if (records.empty()) return {};
  const Result<GatewaySession*> session = selection.GetSession();
  KASKADE_RETURN_IF_ERROR(session.status());
  return CatchS3Error([&] {
    std::set<std::string> names;
    for (const auto& [item, name] : FindNeededRecords(**session, records)) names.insert(name.Describe());
    if (names.empty()) return Status();
    return MakeError(StatusCode::kConditionFailed,
                     "{} S3 objects are unreadable without these versions, such as {}; restore them, or delete those "
                     "objects",
                     names.size(), *names.begin());
  });
}

Status DiscardVersions(const CommandLine& command_line, const AdminSession& session, const QuarantineOptions& options) {
  Result<Selection> listing = SelectVersionsToChange(command_line, session, options);
  KASKADE_RETURN_IF_ERROR(listing.status());
  KASKADE_RETURN_IF_ERROR(CheckNoObjectNeeds(*listing).AddContext("nothing is discarded"));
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

// Returns the error that the outcome `outcome` of `record` means for the command.
Status MakeOutcomeError(const QuarantineOptions& options, const ObjectRecord& record, RestoreOutcome outcome) {
  const bool is_s3_key = !FindS3Prefix(record.key).empty();
  if (outcome == RestoreOutcome::kUnverified && is_s3_key) {
    return MakeError(StatusCode::kConditionFailed, "{} has lost its checksum or its metadata; see --as and KEY",
                     DescribeKey(record.key));
  }
  if (outcome != RestoreOutcome::kConflict) return {};
  return MakeError(StatusCode::kConditionFailed,
                   "{}{} may have been written or deleted later; see --as, --create and --overwrite",
                   DescribeKey(options.target_key.value_or(record.key)), is_s3_key ? " or its bucket" : "");
}

Status RestoreVersions(const CommandLine& command_line, const AdminSession& session, const QuarantineOptions& options) {
  if (options.target_key) KASKADE_RETURN_IF_ERROR(ValidateKey(*options.target_key));
  Result<Selection> listing = SelectVersionsToChange(command_line, session, options);
  KASKADE_RETURN_IF_ERROR(listing.status());
  const Result<GatewaySession*> gateway = listing->GetSession();
  KASKADE_RETURN_IF_ERROR(gateway.status());
  const RestoreOptions restore_options{options.target_key, options.key.has_value(), options.overwrites, options.creates,
                                       options.is_dry_run};
  const std::vector<QuarantinedS3Record> s3_records = ParseS3Records(listing->items);
  const RestoreOutcomes s3_outcomes =
      S3Restorer(listing->client, **gateway, restore_options).RestoreRecords(s3_records);
  VersionRestorer restorer(listing->client, (*gateway)->GetClient());
  const auto restore_item = [&](const QuarantineItem& item) -> Result<RestoreOutcome> {
    const std::string& key = item.version.record.key;
    if (const auto found = s3_outcomes.find(&item); found != s3_outcomes.end()) return found->second;
    if (IsSuperseded(listing->items, item)) return RestoreOutcome::kSuperseded;
    // Alone, another record of the gateways could make them delete live data.
    const std::optional<S3Name> name = ParseS3Name(key);
    if (name && (options.key != key || name->IsObjectOrVersion())) return RestoreOutcome::kInternal;
    return restorer.RestoreVersion(item, restore_options);
  };
  using Outcome = RestoreOutcome;
  json result = {{"versions", json::array()}, {"silent_nodes", listing->silent_nodes}};
  size_t restored_count = 0;
  std::vector<QuarantineItem> discarded_items;
  Status error;
  for (auto item = listing->items.begin(); item != listing->items.end(); ++item) {
    const ObjectRecord& record = item->version.record;
    const Result<Outcome> attempt = restore_item(*item);
    const Outcome outcome = attempt.ok() ? *attempt : Outcome::kFailed;
    if (outcome <= Outcome::kCurrent) {
      ++restored_count;
      // The next command would otherwise take a superseded version for the newest one.
      const bool is_oldest = item == listing->items.begin() || item[-1].version.record.key != record.key;
      if (is_oldest) discarded_items.push_back(*item);
    }
    if (outcome == Outcome::kFailed) error = attempt.status().AddContext(DescribeKey(record.key));
    if (error.ok()) error = MakeOutcomeError(options, record, outcome);
    const char* name = kOutcomeNames.at(static_cast<size_t>(outcome));
    if (session.prints_json) {
      result["versions"].emplace_back(DescribeItem(*item))["outcome"] = name;
    } else {
      fmt::print("{:<11}{}\n", name, FormatItem(*item));
    }
  }
  if (options.target_key && restored_count == 0 && error.ok())
    error = MakeError(StatusCode::kInvalidArgument, "no selected version has a value to copy");
  // A copy under another key is for an inspection, so the version stays.
  if (!options.is_dry_run && !options.target_key)
    KASKADE_RETURN_IF_ERROR(listing->client.DiscardVersions(discarded_items));
  if (!error.ok()) result["error"] = error.message();
  session.PrintResult(result, fmt::format("{} of {} versions {} restored", restored_count, listing->items.size(),
                                          options.is_dry_run ? "would be" : "are"));
  return error;
}

void AddSelectionOptions(CLI::App& command, QuarantineOptions& options, bool is_change) {
  CLI::Option* key = command.add_option("KEY", options.key, "Only the versions of this key, or of s3://BUCKET/KEY");
  CLI::Option* prefix =
      command.add_option("--prefix", options.prefix, "Only the keys with this prefix, or s3://BUCKET[/PREFIX]")
          ->excludes(key);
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
      [&command_line, options](const AdminSession& session) { return ListVersions(command_line, session, *options); },
      kTimeoutSeconds, &parent);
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
      [&command_line, options](const AdminSession& session) {
        return DiscardVersions(command_line, session, *options);
      },
      kTimeoutSeconds, &parent);
  AddSelectionOptions(discard, *options, /*is_change=*/true);
  discard.add_flag("--yes", options->is_confirmed, "Do not ask for confirmation");
}

}  // namespace kaskade
