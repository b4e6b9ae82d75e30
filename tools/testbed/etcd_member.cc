#include "testbed/etcd_member.h"

#include <curl/curl.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "monitor/process/etcd_client.h"

namespace kaskade {
namespace {

using nlohmann::json;
using enum EtcdClient::Access;

constexpr Duration kReplacementTimeout = 10s;
constexpr Duration kReplayTimeout = 3s;  // A starting member knows of no quorum until it has replayed its log.
constexpr Duration kRetryInterval = 20ms;

bool HasData(const ClusterLayout& layout, Component member) {
  return std::filesystem::exists(layout.GetDataDirectory(member) / "member/wal");
}

// Whether the member with `peer_url` has ever had a quorum. Its peer port answers without one.
Result<bool> HasHadQuorum(const std::string& peer_url) {
  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> curl(curl_easy_init(), curl_easy_cleanup);
  std::string body;
  const curl_write_callback append = [](char* data, size_t size, size_t count, void* text) {
    static_cast<std::string*>(text)->append(data, size * count);
    return size * count;
  };
  curl_easy_setopt(curl.get(), CURLOPT_URL, (peer_url + "/version").c_str());
  curl_easy_setopt(curl.get(), CURLOPT_PROXY, "");
  curl_easy_setopt(curl.get(), CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(curl.get(), CURLOPT_TIMEOUT, 1L);
  curl_easy_setopt(curl.get(), CURLOPT_WRITEFUNCTION, append);
  curl_easy_setopt(curl.get(), CURLOPT_WRITEDATA, &body);
  if (curl_easy_perform(curl.get()) != CURLE_OK) return Status(StatusCode::kUnavailable, peer_url + " does not answer");
  return body.find("not_decided") == std::string::npos;
}

// Returns whether the member at `endpoint` answers that it does not lead.
bool IsFollower(const std::string& endpoint) {
  EtcdCluster peer{.config = {.endpoints = {endpoint}}};
  const Result<json> status = EtcdClient(peer, {}).Call("maintenance/status", json::object(), kRead);
  return status.ok() && status->value("leader", json()) != status->value("/header/member_id"_json_pointer, json());
}

// Returns whether etcd lists an unstarted member with `peer_url`. Otherwise it makes the next change towards that.
bool AdvanceReplacement(EtcdClient& client, const std::string& peer_url) {
  const Result<json> list = client.Call("cluster/member/list", json::object(), kRead);
  if (!list.ok()) return false;
  const json peer_urls = json::array({peer_url});
  for (const json& member : list->value("members", json::array())) {
    if (member.value("peerURLs", json()) != peer_urls) continue;
    if (!member.contains("clientURLs")) return true;
    std::ignore = client.Call("cluster/member/remove", {{"ID", member.value("ID", json())}}, kWrite);
    return false;
  }
  std::ignore = client.Call("cluster/member/add", {{"peerURLs", peer_urls}}, kWrite);
  return false;
}

}  // namespace

std::vector<Component> FindWipedEtcdMembers(const ClusterLayout& layout, std::span<const Component> components) {
  const auto is_etcd = [](Component component) { return component.kind == Component::Kind::kEtcd; };
  std::vector<Component> members;
  for (const Component component : components) {
    if (is_etcd(component) && !HasData(layout, component)) members.push_back(component);
  }
  for (uint32_t index = 0; index < kLocalMonitorCount; ++index) {
    if (HasData(layout, {Component::Kind::kEtcd, index})) return members;
  }
  return {};
}

bool PrepareEtcdRejoin(const ClusterLayout& layout, Component member) {
  const TimePoint deadline = ReadSystemClock().now + kReplacementTimeout;
  const auto retry_until = [&](const std::function<bool()>& succeeds) {
    while (!succeeds() && ReadSystemClock().now < deadline) std::this_thread::sleep_for(kRetryInterval);
  };
  std::vector<std::string> endpoints;
  for (uint32_t index = 0; index < kLocalMonitorCount; ++index) {
    const Component peer{member.kind, index};
    if (!layout.FindProcess(peer)) continue;
    const TimePoint replay_deadline = ReadSystemClock().now + kReplayTimeout;
    retry_until([&] {
      const Result<bool> has_had_quorum = HasHadQuorum(layout.GetEtcdPeerUrl(index));
      if (has_had_quorum.ok() && *has_had_quorum) endpoints.push_back("http://" + layout.GetAddress(peer));
      return has_had_quorum.ok() && (*has_had_quorum || ReadSystemClock().now >= replay_deadline);
    });
  }
  if (2 * endpoints.size() < kLocalMonitorCount) {
    // A leader outlasts its quorum by an election timeout. Its heartbeat would commit entries that `member` lacks.
    retry_until([&] { return std::ranges::all_of(endpoints, IsFollower); });
    return !endpoints.empty();
  }
  // Each must know the new ID, since the member asks any one.
  for (const std::string& endpoint : endpoints) {
    EtcdCluster peer{.config = {.endpoints = {endpoint}}};
    EtcdClient client(peer, {});
    retry_until([&] { return AdvanceReplacement(client, layout.GetEtcdPeerUrl(member.index)); });
  }
  return true;
}

}  // namespace kaskade
