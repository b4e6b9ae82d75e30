#include "base/config/config.h"

#include <toml++/toml.h>

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <cmath>
#include <set>
#include <sstream>

#include "base/config/address.h"
#include "base/file.h"
#include "base/log.h"
#include "base/random.h"
#include "base/status.h"
#include "base/text.h"

namespace kaskade {
namespace {

namespace fs = std::filesystem;

constexpr ptrdiff_t kMaxDotCount = 4096;
constexpr size_t kMaxFileSize = size_t{1} << 20;
constexpr size_t kMaxKeyCount = 8;
constexpr size_t kMaxClusterIdSize = 128;
constexpr uint32_t kMaxGroupCount = 1U << 24;
constexpr uint32_t kMaxNodeCount = 1U << 20;
constexpr double kMaxDelayMs = 60'000;

// Reads the settings of one TOML table. Absent settings leave their destinations unchanged. The first error is kept.
class TableReader {
 public:
  TableReader(const toml::table& table, std::string prefix, const fs::path& file, Status& error)
      : table_(table), prefix_(std::move(prefix)), file_(file), error_(error) {}

  void ReadString(const std::string& name, std::string& value) {
    const toml::node* node = FindSetting(name);
    if (node == nullptr) return;
    if (!node->is_string() || node->ref<std::string>().empty()) return Fail(*node, name, "must be a non-empty string");
    value = node->ref<std::string>();
  }

  void ReadPath(const std::string& name, fs::path& value) {
    std::string text;
    ReadString(name, text);
    if (!text.empty()) value = (fs::absolute(file_).parent_path() / text).lexically_normal();
  }

  void ReadStrings(const std::string& name, std::vector<std::string>& values, Status (*validate)(const std::string&)) {
    const toml::node* node = FindSetting(name);
    if (node == nullptr) return;
    if (!node->is_array()) return Fail(*node, name, "must be an array of strings");
    for (const toml::node& element : *node->as_array()) {
      if (!element.is_string()) return Fail(element, name, "must be an array of strings");
      const auto& text = element.ref<std::string>();
      if (const Status status = validate(text); !status.ok()) {
        return Fail(element, name, "is invalid: " + status.message());
      }
      if (std::ranges::count(values, text) > 0) return Fail(element, name, "lists '" + EscapeText(text) + "' twice");
      values.push_back(text);
    }
  }

  template <typename T>
  void ReadInteger(const std::string& name, T& value, T maximum) {
    const toml::node* node = FindSetting(name);
    if (node == nullptr) return;
    const int64_t number = node->value_exact<int64_t>().value_or(-1);
    if (number < 0 || number > maximum)
      return Fail(*node, name, fmt::format("must be an integer from 0 to {}", maximum));
    value = static_cast<T>(number);
  }

  void ReadBoolean(const std::string& name, bool& value) {
    const toml::node* node = FindSetting(name);
    if (node == nullptr) return;
    if (!node->is_boolean()) return Fail(*node, name, "must be true or false");
    value = node->ref<bool>();
  }

  void ReadMilliseconds(const std::string& name, uint32_t& microseconds) {
    const toml::node* node = FindSetting(name);
    if (node == nullptr) return;
    const double number = node->value<double>().value_or(-1);
    if (std::isnan(number) || number < 0 || number > kMaxDelayMs) {
      return Fail(*node, name, fmt::format("must be a number from 0 to {}", kMaxDelayMs));
    }
    microseconds = static_cast<uint32_t>(std::lround(number * 1000));
  }

  std::optional<TableReader> OpenTable(const std::string& name) {
    const toml::node* node = FindSetting(name);
    if (node != nullptr && node->is_table()) return TableReader(*node->as_table(), name + ".", file_, error_);
    if (node != nullptr) Fail(*node, name, "must be a table");
    return std::nullopt;
  }

  // Call it after all Read functions.
  void RejectUnknownSettings() {
    for (const auto& [name, node] : table_) {
      if (known_names_.contains(std::string(name.str()))) continue;
      Fail(node, EscapeText(name.str()), fmt::format("is unknown; expected one of {}", fmt::join(known_names_, ", ")));
    }
  }

 private:
  const toml::node* FindSetting(const std::string& name) {
    known_names_.insert(name);
    return table_.get(name);
  }

  void Fail(const toml::node& node, const std::string& name, const std::string& problem) {
    if (!error_.ok()) return;
    error_ = MakeError(StatusCode::kInvalidArgument, "{}:{}: setting '{}{}' {}", file_.string(),
                       node.source().begin.line, prefix_, name, problem);
  }

  const toml::table& table_;
  const std::string prefix_;
  const fs::path& file_;
  Status& error_;
  std::set<std::string> known_names_;
};

Status ValidateAddress(const std::string& address) { return ParseAddress(address).status(); }

Status ValidateUrl(const std::string& url) {
  for (const std::string_view scheme : {"http://", "https://"}) {
    if (!url.starts_with(scheme)) continue;
    const std::string authority = url.substr(scheme.size(), url.find('/', scheme.size()) - scheme.size());
    const std::string address = authority.substr(authority.rfind('@') + 1);
    if (ParseAddress(address).ok() || ParseAddress(address + ":80").ok()) return {};
  }
  return MakeError(StatusCode::kInvalidArgument, "'{}' does not start with http://HOST[:PORT] or https://HOST[:PORT]",
                   EscapeText(url));
}

Result<Config> ReadSettings(const toml::table& table, const fs::path& path) {
  Config config;
  Status error;
  TableReader root(table, "", path, error);
  root.ReadString("cluster_id", config.cluster_id);
  root.ReadStrings("monitors", config.monitors, ValidateAddress);
  root.ReadStrings("index_servers", config.index_servers, ValidateAddress);
  root.ReadPath("client_key_file", config.client_key_file);
  root.ReadPath("admin_key_file", config.admin_key_file);
  root.ReadPath("cluster_key_file", config.cluster_key_file);
  config.gateway_key_file = GetDefaultGatewayKeyFile(config);
  root.ReadPath("gateway_key_file", config.gateway_key_file);
  root.ReadInteger("group_count", config.group_count, kMaxGroupCount);
  root.ReadInteger("initial_node_count", config.initial_node_count, kMaxNodeCount);
  root.ReadMilliseconds("busy_poll_ms", config.busy_poll_us);
  root.ReadBoolean("takeover", config.takeover);
  root.ReadBoolean("forward_uploads", config.forward_uploads);
  root.ReadBoolean("auto_split", config.auto_split);
  root.ReadBoolean("stand_in_voters", config.stand_in_voters);
  // `kaskade init` of release 0244dab wrote these keys into every file. They have no effect.
  bool unused_flag = false;
  root.ReadBoolean("wait_for_all_voters", unused_flag);
  uint32_t unused_time_us = 0;
  root.ReadMilliseconds("read_lease_ms", unused_time_us);
  root.ReadInteger<uint32_t>("rack_recovery_mb_per_s", config.rack_recovery_mb_per_s, UINT32_MAX);
  root.ReadInteger<uint32_t>("tombstone_retention_entries", config.tombstone_retention_entries, UINT32_MAX);
  if (auto etcd = root.OpenTable("etcd")) {
    etcd->ReadStrings("endpoints", config.etcd.endpoints, ValidateUrl);
    // Request paths are appended to these URLs, and etcd does not serve a path that starts with "//".
    for (std::string& url : config.etcd.endpoints) url.erase(url.find_last_not_of('/') + 1);
    etcd->ReadPath("ca_file", config.etcd.ca_file);
    etcd->ReadPath("certificate_file", config.etcd.certificate_file);
    etcd->ReadPath("key_file", config.etcd.key_file);
    etcd->RejectUnknownSettings();
  }
  if (auto reader = root.OpenTable("injection")) {
    Config::Injection& injection = config.injection.emplace(Config::Injection{});
    reader->ReadMilliseconds("network_delay_ms", injection.network_delay_us);
    reader->ReadMilliseconds("sync_delay_ms", injection.sync_delay_us);
    reader->ReadInteger<uint8_t>("serial_steps", injection.serial_steps, UINT8_MAX);
    reader->ReadMilliseconds("eviction_delay_ms", injection.eviction_delay_us);
    reader->RejectUnknownSettings();
  }
  root.RejectUnknownSettings();
  KASKADE_RETURN_IF_ERROR(error);

  if (config.cluster_id.empty() || config.cluster_id.size() > kMaxClusterIdSize) {
    return MakeError(StatusCode::kInvalidArgument, "{}: setting 'cluster_id' is required, with at most {} bytes",
                     path.string(), kMaxClusterIdSize);
  }
  if (config.monitors.empty()) {
    return MakeError(StatusCode::kInvalidArgument, "{}: setting 'monitors' must list at least one HOST:PORT",
                     path.string());
  }
  return config;
}

// Paths inside the file's directory are written as relative paths, so that the directory can be copied elsewhere.
void InsertPath(toml::table& table, const char* name, const fs::path& value, const fs::path& directory) {
  if (value.empty()) return;
  const fs::path absolute_path = (directory / value).lexically_normal();
  const fs::path relative_path = absolute_path.lexically_relative(directory);
  table.insert(name, (*relative_path.begin() == ".." ? absolute_path : relative_path).string());
}

toml::array MakeArray(const std::vector<std::string>& values) {
  toml::array array;
  array.insert(array.end(), values.begin(), values.end());
  return array;
}

}  // namespace

fs::path GetDefaultGatewayKeyFile(const Config& config) {
  return config.client_key_file.empty() ? fs::path() : fs::path(config.client_key_file).replace_filename("gateway.key");
}

Status GenerateKeyFile(const fs::path& path) {
  if (::access(path.c_str(), F_OK) == 0) return {};
  return ReplaceFile(path, GenerateRandomHex(sizeof(SecretKey)) + "\n", 0600);
}

Result<Config> LoadConfig(const fs::path& path) {
  const Result<std::string> text = ReadFile(path, kMaxFileSize);
  KASKADE_RETURN_IF_ERROR(text.status());
  // The parser recurses once for each part of a dotted key, and has no limit of its own.
  if (std::ranges::count(*text, '.') > kMaxDotCount) {
    return MakeError(StatusCode::kInvalidArgument, "{}: the file contains more than {} dots", path.string(),
                     kMaxDotCount);
  }
  try {
    return ReadSettings(toml::parse(*text), path);
  } catch (const toml::parse_error& error) {
    return MakeError(StatusCode::kInvalidArgument, "{}:{}: invalid TOML: {}", path.string(), error.source().begin.line,
                     EscapeText(error.description()));
  }
}

Status SaveConfig(const Config& config, const fs::path& path) {
  const fs::path directory = fs::absolute(path).lexically_normal().parent_path();
  for (const fs::path& key_file :
       {config.client_key_file, config.admin_key_file, config.cluster_key_file, config.gateway_key_file}) {
    if (!key_file.empty()) KASKADE_RETURN_IF_ERROR(GenerateKeyFile(directory / key_file));
  }

  toml::table root{{"cluster_id", config.cluster_id},
                   {"monitors", MakeArray(config.monitors)},
                   {"group_count", config.group_count},
                   {"initial_node_count", config.initial_node_count},
                   {"stand_in_voters", config.stand_in_voters}};
  if (!config.index_servers.empty()) root.insert("index_servers", MakeArray(config.index_servers));
  if (config.rack_recovery_mb_per_s != 0) root.insert("rack_recovery_mb_per_s", config.rack_recovery_mb_per_s);
  if (config.tombstone_retention_entries != 0) {
    root.insert("tombstone_retention_entries", config.tombstone_retention_entries);
  }
  if (!config.forward_uploads) root.insert("forward_uploads", false);
  if (config.auto_split != kDefaultAutoSplit) root.insert("auto_split", config.auto_split);
  if (!config.takeover) root.insert("takeover", false);
  if (config.busy_poll_us != 0) root.insert("busy_poll_ms", config.busy_poll_us / 1000.0);
  InsertPath(root, "client_key_file", config.client_key_file, directory);
  InsertPath(root, "admin_key_file", config.admin_key_file, directory);
  InsertPath(root, "cluster_key_file", config.cluster_key_file, directory);
  if (config.gateway_key_file != GetDefaultGatewayKeyFile(config)) {
    InsertPath(root, "gateway_key_file", config.gateway_key_file, directory);
  }
  toml::table etcd{{"endpoints", MakeArray(config.etcd.endpoints)}};
  InsertPath(etcd, "ca_file", config.etcd.ca_file, directory);
  InsertPath(etcd, "certificate_file", config.etcd.certificate_file, directory);
  InsertPath(etcd, "key_file", config.etcd.key_file, directory);
  root.insert("etcd", std::move(etcd));
  if (config.injection) {
    root.insert("injection", toml::table{{"network_delay_ms", config.injection->network_delay_us / 1000.0},
                                         {"sync_delay_ms", config.injection->sync_delay_us / 1000.0},
                                         {"serial_steps", config.injection->serial_steps},
                                         {"eviction_delay_ms", config.injection->eviction_delay_us / 1000.0}});
  }
  std::ostringstream text;
  text << toml::toml_formatter(root, toml::format_flags::allow_unicode_strings) << '\n';
  return ReplaceFile(path, text.str(), 0644);
}

Result<std::vector<SecretKey>> LoadKeys(const fs::path& path) {
  const Result<std::string> text = ReadFile(path, kMaxFileSize);
  KASKADE_RETURN_IF_ERROR(text.status());
  std::vector<SecretKey> keys;
  std::string_view rest = RemoveByteOrderMark(*text);
  for (size_t line_number = 1; !rest.empty(); ++line_number) {
    const std::string line = boost::trim_copy(std::string(TakeToken(rest, '\n')));
    if (line.empty()) continue;
    if (line.size() != 2 * sizeof(SecretKey) || !boost::all(line, boost::is_xdigit())) {
      return MakeError(StatusCode::kInvalidArgument,
                       "{}:{}: each line of a key file must hold exactly {} hexadecimal digits", path.string(),
                       line_number, 2 * sizeof(SecretKey));
    }
    boost::algorithm::unhex(line, keys.emplace_back().begin());
  }
  if (keys.empty() || keys.size() > kMaxKeyCount) {
    return MakeError(StatusCode::kInvalidArgument, "key file {} has {} keys; expected 1 to {}", path.string(),
                     keys.size(), kMaxKeyCount);
  }
  return keys;
}

}  // namespace kaskade
