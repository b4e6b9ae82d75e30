#include "testbed/cluster_layout.h"

#include <algorithm>
#include <array>
#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/file.h"
#include "base/status.h"

namespace kaskade {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ClusterLayout, host, node_count, rack_count, capacity_bytes,
                                                disk_ratios, nodes_per_host, index_server_count, index_memory_mb,
                                                has_gateway, disposable)

namespace {

namespace fs = std::filesystem;

constexpr const char* kLayoutFileName = "cluster.json";

// Both are in the order of Component::Kind.
constexpr auto kKindNames = std::to_array<std::string_view>({"etcd", "monitor", "node", "gateway", "index"});
constexpr auto kFirstPorts = std::to_array<uint16_t>({19010, 19000, 20000, 19030, 19100});
constexpr uint16_t kFirstEtcdPeerPort = 19020;
constexpr uint16_t kFirstIndexMetricsPort = 19200;

std::vector<std::string> BuildEtcdArguments(const ClusterLayout& layout, Component member) {
  std::vector<std::string> members;
  for (uint32_t index = 0; index < kLocalMonitorCount; ++index) {
    members.push_back(Component{member.kind, index}.GetName() + "=" + layout.GetEtcdPeerUrl(index));
  }
  return {"etcd",
          "--name=" + member.GetName(),
          "--data-dir=" + layout.GetDataDirectory(member).string(),
          "--listen-client-urls=http://" + layout.GetAddress(member),
          "--advertise-client-urls=http://" + layout.GetAddress(member),
          "--listen-peer-urls=" + layout.GetEtcdPeerUrl(member.index),
          "--initial-advertise-peer-urls=" + layout.GetEtcdPeerUrl(member.index),
          fmt::format("--initial-cluster={}", fmt::join(members, ",")),
          "--heartbeat-interval=20",
          "--election-timeout=200",
          "--pre-vote",
          "--strict-reconfig-check=false",  // It delays the replacement of a member by 5 s.
          "--auto-compaction-mode=revision",
          "--auto-compaction-retention=1000",
          "--logger=zap",
          "--log-level=warn"};
}

}  // namespace

std::string Component::GetName() const {
  const std::string_view name = kKindNames[static_cast<size_t>(kind)];
  return kind == Kind::kGateway ? std::string(name) : fmt::format("{}-{}", name, index);
}

Result<ClusterLayout> ClusterLayout::Load(const fs::path& directory) {
  const fs::path path = directory / kLayoutFileName;
  std::ifstream file(path);
  if (!file) return MakeError(StatusCode::kNotFound, "no local cluster: cannot open {}", path.string());
  try {
    auto layout = nlohmann::json::parse(file).get<ClusterLayout>();
    layout.directory = fs::canonical(directory);
    return layout;
  } catch (const std::exception& error) {
    return MakeError(StatusCode::kCorrupted, "{}: {}", path.string(), error.what());
  }
}

Status ClusterLayout::Save() const {
  return ReplaceFile(directory / kLayoutFileName, nlohmann::json(*this).dump(2) + "\n", 0644);
}

std::vector<Component> ClusterLayout::ListComponents() const {
  using enum Component::Kind;
  std::vector<Component> components;
  for (const auto& [kind, count] : {std::pair{kEtcd, kLocalMonitorCount},
                                    {kMonitor, kLocalMonitorCount},
                                    {kNode, node_count},
                                    {kIndex, index_server_count},
                                    {kGateway, has_gateway ? 1 : 0}}) {
    for (uint32_t index = 0; index < count; ++index) components.push_back({kind, index});
  }
  return components;
}

std::string ClusterLayout::GetEtcdPeerUrl(uint32_t index) const {
  return fmt::format("http://{}:{}", host, kFirstEtcdPeerPort + index);
}

std::string ClusterLayout::GetAddress(Component component) const {
  return fmt::format("{}:{}", host, kFirstPorts[static_cast<size_t>(component.kind)] + component.index);
}

std::vector<std::string> ClusterLayout::BuildArguments(Component component) const {
  if (component.kind == Component::Kind::kEtcd) return BuildEtcdArguments(*this, component);
  static const fs::path program = fs::read_symlink("/proc/self/exe");
  // `kaskade node` would only start the node program.
  const bool is_node = component.kind == Component::Kind::kNode;
  std::vector<std::string> arguments = {is_node ? program.parent_path() / "kaskade-node" : program, "-c",
                                        GetConfigPath(), std::string(kKindNames[static_cast<size_t>(component.kind)])};
  const auto add_option = [&](const char* name, const std::string& value) {
    arguments.insert(arguments.end(), {name, value});
  };
  if (component.kind == Component::Kind::kGateway) {
    add_option("--listen", GetAddress(component));
    // It stands for all the gateways that a benchmark's load would have.
    if (disposable)
      add_option("--threads", std::to_string(std::clamp(std::thread::hardware_concurrency() / 4, 1U, 16U)));
    return arguments;
  }
  if (component.kind == Component::Kind::kMonitor) {
    add_option("--index", std::to_string(component.index));
    add_option("--map-backup-file", GetDirectory(component) / "map-backup");
  } else if (component.kind == Component::Kind::kIndex) {
    add_option("--index", std::to_string(component.index));
    add_option("--data", GetDataDirectory(component));
    add_option("--metrics-address", fmt::format("{}:{}", host, kFirstIndexMetricsPort + component.index));
    if (index_memory_mb != 0) add_option("--memory-mb", std::to_string(index_memory_mb));
  } else {
    add_option("--id", std::to_string(component.index));
    add_option("--address", GetAddress(component));
    add_option("--rack", std::to_string(GetRack(component)));
    add_option("--host", std::to_string(GetHost(component)));
    add_option("--data", GetDataDirectory(component));
    add_option("--proof-file", GetProofFile(component));
    if (capacity_bytes != 0) add_option("--capacity-bytes", std::to_string(GetCapacityBytes(component)));
  }
  add_option("--fault-file", GetFaultFile(component));
  return arguments;
}

}  // namespace kaskade
