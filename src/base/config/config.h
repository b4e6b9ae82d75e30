#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "kaskade/status.h"

namespace kaskade {

using SecretKey = std::array<uint8_t, 32>;

// Automatic splits let a cluster grow beyond its initial group count without an operator (journal/split-policy.md).
inline constexpr bool kDefaultAutoSplit = true;

// The contents of kaskade.toml, which every process of a cluster and its clients share. Paths in the file are relative
// to the file; here they are absolute.
struct Config {
  std::string cluster_id;
  std::vector<std::string> monitors;       // "host:port"; a monitor's index is its position here.
  std::vector<std::string> index_servers;  // Likewise. See map/index_slices.h.

  // Files that hold keys in hexadecimal. A process reads only those that it needs.
  std::filesystem::path client_key_file;
  std::filesystem::path admin_key_file;
  std::filesystem::path cluster_key_file;  // For nodes and monitors.
  std::filesystem::path gateway_key_file;  // GetDefaultGatewayKeyFile, unless the file names another.

  // The monitors place `group_count` groups once `initial_node_count` nodes have booted.
  uint32_t group_count = 0;
  uint32_t initial_node_count = 0;
  bool auto_split = kDefaultAutoSplit;  // Whether they split groups as nodes and objects are added.

  bool takeover = true;         // GroupOptions::starts_takeovers and MonitorOptions::uses_takeovers.
  bool stand_in_voters = true;  // MonitorOptions::stand_in_voters.
  // A client sends each chunk once, and the nodes forward it. Without this it sends to each voter, which saves one or
  // two hops and takes three times its bandwidth (journal/upload-forwarding.md).
  bool forward_uploads = true;
  // GroupOptions::rack_recovery_bytes_per_s, in MB. 0 keeps its default.
  uint32_t rack_recovery_mb_per_s = 0;
  // GroupOptions::tombstone_retention. 0 keeps its default.
  uint32_t tombstone_retention_entries = 0;
  // Nodes and clients poll their sockets for this time after a message, instead of sleeping. That spares a request
  // three wake-ups. Off by default, since each such process then uses a whole core; turn it on where cores are reserved
  // and latency at low load matters (journal/busy-polling.md).
  uint32_t busy_poll_us = 0;

  struct Etcd {
    std::vector<std::string> endpoints;  // "http://host:port" or "https://host:port".
    std::filesystem::path ca_file;
    std::filesystem::path certificate_file;
    std::filesystem::path key_file;
  } etcd;

  // For tests only. Without the table [injection] no process injects anything.
  struct Injection {
    uint32_t network_delay_us = 0;
    uint32_t sync_delay_us = 0;
    uint8_t serial_steps = 0;        // The initial ClusterSettings::serial_steps.
    uint32_t eviction_delay_us = 0;  // Replaces MonitorOptions::eviction_delay, unless 0.
  };
  std::optional<Injection> injection;
};

// Fails with a message that names the file, the line and the setting. An unknown setting is an error.
Result<Config> LoadConfig(const std::filesystem::path& path);

// Writes `config` to `path`, and generates those of its key files that do not exist, readable by their owner only.
Status SaveConfig(const Config& config, const std::filesystem::path& path);

// A default, since release 0.2.0 refuses a configuration with the setting.
std::filesystem::path GetDefaultGatewayKeyFile(const Config& config);

// Creates the key file `path`, readable by its owner only, unless it exists.
Status GenerateKeyFile(const std::filesystem::path& path);

// Returns the 1 to 8 keys of a file, which has one on each line.
Result<std::vector<SecretKey>> LoadKeys(const std::filesystem::path& path);

}  // namespace kaskade
