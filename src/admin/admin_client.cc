#include "admin/admin_client.h"

#include <pwd.h>
#include <unistd.h>

#include <array>
#include <condition_variable>
#include <cstdlib>
#include <fstream>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>

#include "base/status.h"
#include "net/authenticator.h"
#include "net/transport.h"
#include "wire/admin_json.h"

namespace kaskade {
namespace {

constexpr Duration kResendInterval = 200ms;
constexpr Duration kProbeInterval = 500ms;
constexpr Duration kProbeTimeout = 6s;        // Longer than the limit of a handshake.
constexpr Duration kOtherLeaderTimeout = 1s;  // After a provisional reply.
// After one from a minority of the monitors, if this client is connected to one of the others.
constexpr Duration kMajorityLeaderTimeout = 5s;
constexpr Duration kSubscriptionInterval = 5s;
constexpr Duration kHealthPollInterval = 50ms;
constexpr Duration kHealthPollIntervalPerGroup = 1us;  // The monitor visits every group for each poll.
// The leader starts the commit of an attempt only before the call's deadline, or within this time if that is later. Its
// reply may then take kCommitTimeout.
constexpr Duration kMinAttemptLifetime = 3s;
constexpr Duration kCommitTimeout = 2s;
constexpr auto kChangeCommands =
    std::to_array<std::string_view>({"change-membership", "remove", "maintenance", "throttle", "split", "trust-disks",
                                     "declare-lost", "rebuild-map", "finish-upgrade"});

Result<nlohmann::json> ParseReply(const AdminReply& reply) {
  if (reply.code != StatusCode::kOk) return Status(reply.code, reply.json);
  nlohmann::json result = nlohmann::json::parse(reply.json, nullptr, /*allow_exceptions=*/false);
  if (!result.is_object()) return MakeError(StatusCode::kCorrupted, "the monitor's reply is not a JSON object");
  return result;
}

std::string DescribeOwnProcess() {
  constexpr size_t kMaxCommandLineSize = 1000;
  std::array<char, 4096> buffer{};
  passwd entry{};
  passwd* user = nullptr;
  ::getpwuid_r(::getuid(), &entry, buffer.data(), buffer.size(), &user);
  std::string text = user != nullptr ? user->pw_name : std::to_string(::getuid());
  if (const char* invoking_user = std::getenv("SUDO_USER")) text += fmt::format(" (sudo by {})", invoking_user);
  text += " runs";
  std::ifstream arguments("/proc/self/cmdline");
  for (std::string argument; std::getline(arguments, argument, '\0');) text += " " + argument;
  return text.substr(0, kMaxCommandLineSize);
}

AdminRequest MakeRequest(uint64_t tag, nlohmann::json request) {
  static const std::string caller = DescribeOwnProcess();
  request[kCallerField] = caller;
  return {tag, FormatJson(request)};
}

bool IsProvisional(const Result<nlohmann::json>& reply) { return reply.ok() && reply->contains(kProvisionalField); }

// Returns the indexes of the monitors that the sender of `reply` does not hear, if it is provisional.
nlohmann::json ListUnheardMonitors(const Result<nlohmann::json>& reply) {
  const bool has_list = IsProvisional(reply) && reply->at(kProvisionalField).is_array();
  return has_list ? reply->at(kProvisionalField) : nlohmann::json::array();
}

// Whether `reply` says more than `previous`, which another monitor or an earlier attempt has given.
bool Supersedes(const Result<nlohmann::json>& reply, const Result<nlohmann::json>& previous) {
  return previous.code() == StatusCode::kUnavailable ||
         (IsProvisional(previous) && reply.code() != StatusCode::kUnavailable &&
          ListUnheardMonitors(reply).size() <= ListUnheardMonitors(previous).size());
}

// The state of a connection at the latest reply of any monitor. A standby itself sends nothing.
struct MonitorLink {
  bool is_connected = false;
  uint64_t answered_tag = 0;  // The highest of a request for which the monitor has sent a result.
};

// The replies so far, by tag and node.
template <typename Reply>
using NodeCalls = std::map<uint64_t, std::map<NodeId, Reply>>;

class AdminClientImpl final : public AdminClient, private Actor {
 public:
  AdminClientImpl(const Config& config, std::unique_ptr<EventLoop> loop, std::unique_ptr<Transport> transport,
                  DeltaCallback on_delta)
      : loop_(std::move(loop)),
        transport_(std::move(transport)),
        on_delta_(std::move(on_delta)),
        monitors_(MakeMonitorPeers(config.monitors.size())),
        subscription_times_(config.monitors.size()),
        monitor_addresses_(config.monitors) {
    transport_->Attach(*this);
    thread_ = std::jthread([this] { loop_->Run(); });
  }

  ~AdminClientImpl() override {
    loop_->Post([this] { loop_->Stop(); });
  }

  Result<ClusterMap> WaitForMap(Epoch min_epoch, Duration timeout) override {
    SubscribeToMap();
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, timeout, [&] { return map_.epoch >= min_epoch || IsDenied(); });
    if (map_.epoch >= min_epoch) return map_;
    return MakeTimeoutError(fmt::format("no monitor has sent a map of epoch {} or later", min_epoch));
  }

  Result<nlohmann::json> CallMonitor(const nlohmann::json& request, Duration timeout) override {
    const TimePoint deadline = ReadSystemClock().now + timeout;
    const bool is_change = Contains(kChangeCommands, request.value("command", "")) && !request.value("dry_run", false);
    return is_change ? SendChange(request, deadline) : SendQuery(request, monitors_, deadline);
  }

  std::map<NodeId, InspectReply> InspectNodes(const std::map<NodeId, std::vector<GroupId>>& groups_by_node,
                                              Duration timeout) override {
    return RemoveRefusals(CollectInspections(groups_by_node, timeout, /*is_fenced=*/false));
  }

  std::map<NodeId, InspectReply> FenceGroups(const std::map<NodeId, std::vector<GroupId>>& groups_by_node,
                                             Duration timeout) override {
    return RemoveRefusals(CollectInspections(groups_by_node, timeout, /*is_fenced=*/true));
  }

  std::map<NodeId, QuarantineReply> CallQuarantines(const std::map<NodeId, QuarantineRequest>& requests,
                                                    Duration timeout) override {
    return CallNodes<QuarantineReply>(requests, timeout, [](uint64_t tag, QuarantineRequest request) {
      request.tag = tag;
      return request;
    });
  }

  std::map<NodeId, PairCheckReply> CheckPairs(const std::map<NodeId, PairCheckRequest>& requests,
                                              Duration timeout) override {
    return CallNodes<PairCheckReply>(requests, timeout, [](uint64_t tag, const PairCheckRequest& request) {
      return PairCheckRequest{tag, request.check_id, request.peers};
    });
  }

  std::map<uint32_t, IndexStatusReply> CallIndexServers(const std::map<uint32_t, IndexStatusRequest>& requests,
                                                        Duration timeout) override {
    const auto add_tag = [](uint64_t tag, const IndexStatusRequest& request) {
      return IndexStatusRequest{tag, request.first_bucket};
    };
    return CallNodes<IndexStatusReply>(requests, timeout, add_tag, Role::kIndex);
  }

  std::optional<NodeId> FindRunningNode(const std::vector<NodeId>& nodes) override {
    const TimePoint deadline = ReadSystemClock().now + kProbeTimeout;
    std::map<NodeId, std::vector<GroupId>> requests;
    for (const NodeId node : nodes) {
      const std::scoped_lock lock(mutex_);
      connections_.erase(MakeNodePeer(node));
      if (!map_.GetNode(node).address.empty()) requests[node] = {};
    }
    while (!requests.empty() && ReadSystemClock().now < deadline) {
      CollectInspections(requests, kProbeInterval, /*is_fenced=*/false);
      const std::scoped_lock lock(mutex_);
      for (const auto& [peer, status] : connections_) {
        if (peer.role != Role::kNode || !requests.contains(peer.id)) continue;
        // Any message proves a process, also a reply to an earlier round, and so does the rejection of this key.
        // A process of another cluster cannot have opened the node's store.
        const bool rejects_key = status.code() == StatusCode::kPermissionDenied &&
                                 status.message().find(kOtherClusterReason) == std::string::npos;
        if (status.ok() || rejects_key) return static_cast<NodeId>(peer.id);
        requests.erase(peer.id);
      }
    }
    return std::nullopt;
  }

  std::map<PeerId, std::vector<OutdatedClient>> ListOutdatedClients(const std::vector<PeerId>& servers,
                                                                    Duration timeout) override {
    const TimePoint deadline = ReadSystemClock().now + timeout;
    std::unique_lock lock(mutex_);
    const uint64_t tag = ++last_tag_;
    const auto& replies = outdated_client_replies_[tag];
    do {
      for (const PeerId server : servers) {
        if (!replies.contains(server)) PostMessage(server, OutdatedClientRequest{tag});
      }
    } while (!WaitForResend(lock, deadline, [&] { return replies.size() == servers.size(); }));
    return std::move(outdated_client_replies_.extract(tag).mapped());
  }

  Status GetConnectionStatus(PeerId peer) override {
    const std::scoped_lock lock(mutex_);
    const auto connection = connections_.find(peer);
    return connection == connections_.end() ? Status() : connection->second;
  }

 private:
  // Repeats `request` to `monitors` until one gives a result, or an error other than kUnavailable.
  Result<nlohmann::json> SendQuery(const nlohmann::json& request, const std::vector<PeerId>& monitors,
                                   TimePoint deadline) {
    std::unique_lock lock(mutex_);
    const AdminRequest message = MakeRequest(++last_tag_, request);
    const auto& reply = admin_replies_[message.tag];
    const auto is_final = [&] {
      return (reply && reply->code() != StatusCode::kUnavailable && !IsProvisional(*reply)) || IsDenied();
    };
    std::optional<TimePoint> provisional_time;
    const auto get_deadline = [&] {
      if (!reply || !IsProvisional(*reply)) return deadline;
      if (!provisional_time) provisional_time = ReadSystemClock().now;
      const Duration timeout = MayMajorityAnswer(*reply, message.tag) ? kMajorityLeaderTimeout : kOtherLeaderTimeout;
      return std::min(deadline, *provisional_time + timeout);
    };
    do {
      loop_->Post([this, monitors, message] { transport_->Multicast(monitors, message); });
    } while (!WaitForResend(lock, get_deadline(), is_final));
    auto last_reply = std::move(admin_replies_.extract(message.tag).mapped());
    if (!last_reply) return MakeTimeoutError("no monitor answers");
    if (last_reply->code() == StatusCode::kUnavailable) return MakeTimeoutError(last_reply->status().message());
    if (last_reply->ok()) (*last_reply)->erase(kProvisionalField);
    return *std::move(last_reply);
  }

  // Whether `reply` is from a minority of the monitors, and one of the others runs but has not answered request `tag`.
  bool MayMajorityAnswer(const Result<nlohmann::json>& reply, uint64_t tag) const {
    const nlohmann::json unheard_indexes = ListUnheardMonitors(reply);
    return 2 * unheard_indexes.size() > monitors_.size() && std::ranges::any_of(monitors_, [&](PeerId monitor) {
             const MonitorLink& link = monitor_links_[monitor.id];
             return link.is_connected && link.answered_tag < tag &&
                    std::count(unheard_indexes.begin(), unheard_indexes.end(), monitor.id) != 0;
           });
  }

  // Sends `request` in attempts (see AdminService), each to a monitor that has just answered as the leader.
  Result<nlohmann::json> SendChange(nlohmann::json request, TimePoint deadline) {
    nlohmann::json query = {{"command", "health"}};
    // With either field a monitor refuses the query, and names the cause, while it cannot run the command.
    if (request.at("command") == "rebuild-map") {
      query["needs_store"] = true;
    } else {
      query["max_status_age_us"] = UINT32_MAX;
    }
    std::vector<PeerId> other_monitors;  // All but the one that has refused the last attempt.
    const uint64_t tag = TakeTag();
    TimePoint plan_age_time = ReadSystemClock().now;
    Status error;
    Status unknown_outcome;
    do {
      const TimePoint query_time = ReadSystemClock().now;
      // A partition may have two leaders, of which only one can run the command.
      Result<nlohmann::json> health = Status(StatusCode::kUnavailable, "");
      if (!error.ok()) health = SendQuery(query, other_monitors, query_time + kResendInterval);
      if (!health.ok()) health = SendQuery(query, monitors_, deadline);
      if (!health.ok()) {
        // A query that was cut short says less than the reply to an attempt.
        if (error.ok() || deadline - query_time > kMinAttemptLifetime) error = health.status();
        break;
      }
      const Duration lifetime = std::max(deadline - ReadSystemClock().now, kMinAttemptLifetime);
      request["deadline_us"] = health->value("clock_us", uint64_t{0}) + ToMicroseconds(lifetime);
      if (const auto plan_age = request.find(kPlanAgeField); plan_age != request.end()) {
        const TimePoint previous_time = std::exchange(plan_age_time, ReadSystemClock().now);
        *plan_age = plan_age->get<uint64_t>() + ToMicroseconds(plan_age_time - previous_time);
      }
      Result<nlohmann::json> result =
          SendAttempt(health->value("leader_index", 0U), MakeRequest(tag, request), lifetime + kCommitTimeout);
      if (result.ok()) return result;
      error = result.status();
      if (error.code() == StatusCode::kOutcomeUnknown) {
        unknown_outcome = error;
      } else if (error.code() != StatusCode::kUnavailable) {
        break;
      }
      other_monitors = monitors_;
      std::erase(other_monitors, MakeMonitorPeer(health->value("leader_index", 0U)));
      std::this_thread::sleep_for(kHealthPollInterval);
    } while (ReadSystemClock().now < deadline);
    if (unknown_outcome.ok()) return error;
    return MakeError(StatusCode::kOutcomeUnknown,
                     "the outcome is unknown: the change may have taken effect, or may when etcd answers again: {}",
                     error.message());
  }

  Result<nlohmann::json> SendAttempt(uint32_t monitor_index, const AdminRequest& message, Duration timeout) {
    const PeerId monitor = MakeMonitorPeer(monitor_index);
    std::unique_lock lock(mutex_);
    const auto& reply = admin_replies_[message.tag];
    loop_->Post([this, monitor, message] { transport_->Send(monitor, message); });
    changed_.wait_for(lock, timeout, [&] { return reply || !connections_[monitor].ok(); });
    auto last_reply = std::move(admin_replies_.extract(message.tag).mapped());
    if (last_reply) return *std::move(last_reply);
    return MakeError(StatusCode::kOutcomeUnknown, "monitor {} has not answered", monitor_index);
  }

  // Drops `message` if `server` is a node that the map lacks.
  void PostMessage(PeerId server, Message message) {
    loop_->Post([this, server, message = std::move(message)] {
      if (server.role == Role::kNode) {
        needs_map_ = true;
        const std::string& address = map_.GetNode(static_cast<NodeId>(server.id)).address;
        if (address.empty()) return;
        transport_->SetAddress(server, address);
      }
      transport_->Send(server, message);
    });
  }

  uint64_t TakeTag() {
    const std::scoped_lock lock(mutex_);
    return ++last_tag_;
  }

  std::map<NodeId, InspectReply> CollectInspections(const std::map<NodeId, std::vector<GroupId>>& groups_by_node,
                                                    Duration timeout, bool is_fenced) {
    return CallNodes<InspectReply>(groups_by_node, timeout, [=](uint64_t tag, const std::vector<GroupId>& groups) {
      const InspectRequest request{tag, groups};
      return is_fenced ? Message(FenceRequest{request}) : Message(request);
    });
  }

  // Repeats the message that `make_message` returns for a tag and a node's element of `requests`, until it answers.
  template <typename Reply, typename Request, typename MakeMessage>
  std::map<NodeId, Reply> CallNodes(const std::map<NodeId, Request>& requests, Duration timeout,
                                    MakeMessage make_message, Role role = Role::kNode) {
    const TimePoint deadline = ReadSystemClock().now + timeout;
    std::unique_lock lock(mutex_);
    const uint64_t tag = ++last_tag_;
    auto& calls = std::get<NodeCalls<Reply>>(node_calls_);
    std::map<NodeId, Reply>& replies = calls[tag];
    const auto has_ended = [&](const auto& entry) {
      const auto connection = connections_.find({role, entry.first});
      return replies.contains(entry.first) || (connection != connections_.end() && !connection->second.ok());
    };
    const auto is_done = [&] {
      return role == Role::kIndex ? std::ranges::all_of(requests, has_ended) : replies.size() == requests.size();
    };
    std::erase_if(connections_, [](const auto& entry) { return entry.first.role == Role::kIndex; });
    do {
      for (const auto& [node, request] : requests) {
        if (!replies.contains(node)) PostMessage({role, node}, make_message(tag, request));
      }
    } while (!WaitForResend(lock, deadline, is_done));
    return std::move(calls.extract(tag).mapped());
  }

  template <typename Reply>
  void RecordNodeReply(PeerId sender, Reply reply) {
    auto& calls = std::get<NodeCalls<Reply>>(node_calls_);
    if (const auto call = calls.find(reply.tag); call != calls.end())
      call->second[static_cast<NodeId>(sender.id)] = std::move(reply);
  }

  static std::map<NodeId, InspectReply> RemoveRefusals(std::map<NodeId, InspectReply> replies) {
    std::erase_if(replies, [](const auto& entry) { return entry.second.IsRefusal(); });
    return replies;
  }

  // Returns true if `is_done` holds or `deadline` has passed, and false when it is time to send again.
  bool WaitForResend(std::unique_lock<std::mutex>& lock, TimePoint deadline, const std::function<bool()>& is_done) {
    const TimePoint resend_time = ReadSystemClock().now + kResendInterval;
    return changed_.wait_until(lock, std::min(deadline, resend_time), is_done) || deadline <= resend_time;
  }

  // Returns whether no monitor is reachable, and most of them reject this client.
  bool IsDenied() const {
    size_t denial_count = 0;
    for (const PeerId monitor : monitors_) {
      const auto connection = connections_.find(monitor);
      if (connection == connections_.end() || connection->second.ok()) return false;
      if (connection->second.code() == StatusCode::kPermissionDenied) ++denial_count;
    }
    return 2 * denial_count > monitors_.size();
  }

  // Appends the cause to `message` for each monitor that is not connected.
  Status MakeTimeoutError(std::string message) const {
    for (const PeerId monitor : monitors_) {
      const auto connection = connections_.find(monitor);
      if (connection == connections_.end()) {
        message +=
            fmt::format("; monitor {} at {}: no reply before the timeout", monitor.id, monitor_addresses_[monitor.id]);
      } else if (!connection->second.ok()) {
        message += "; " + connection->second.message();
      }
    }
    return {IsDenied() ? StatusCode::kPermissionDenied : StatusCode::kUnavailable, std::move(message)};
  }

  void HandleMessage(PeerId sender, Message&& message) override {
    std::unique_lock lock(mutex_);
    connections_[sender] = {};
    if (const auto* update = std::get_if<MapUpdate>(&message); update != nullptr && sender.role == Role::kMonitor) {
      lock.unlock();
      return HandleUpdate(sender, *update);
    }
    if (const auto* reply = std::get_if<AdminReply>(&message)) {
      const auto call = admin_replies_.find(reply->tag);
      Result<nlohmann::json> result = ParseReply(*reply);
      for (const PeerId monitor : monitors_) {
        MonitorLink& link = monitor_links_[monitor.id];
        link.is_connected = transport_->IsConnected(monitor);
        if (monitor == sender && result.ok()) link.answered_tag = std::max(link.answered_tag, reply->tag);
      }
      if (call != admin_replies_.end() && (!call->second || Supersedes(result, *call->second))) {
        call->second = std::move(result);
      }
    } else if (auto* inspection = std::get_if<InspectReply>(&message)) {
      RecordNodeReply(sender, std::move(*inspection));
    } else if (auto* quarantine = std::get_if<QuarantineReply>(&message)) {
      RecordNodeReply(sender, std::move(*quarantine));
    } else if (auto* pair_check = std::get_if<PairCheckReply>(&message)) {
      RecordNodeReply(sender, std::move(*pair_check));
    } else if (auto* index_status = std::get_if<IndexStatusReply>(&message)) {
      RecordNodeReply(sender, std::move(*index_status));
    } else if (auto* outdated = std::get_if<OutdatedClientReply>(&message)) {
      const auto call = outdated_client_replies_.find(outdated->tag);
      if (call != outdated_client_replies_.end()) call->second[sender] = std::move(outdated->clients);
    }
    changed_.notify_all();
  }

  // Most commands need no map, which grows with the cluster.
  void SubscribeToMap() {
    loop_->Post([this] { needs_map_ = true; });
  }

  void HandleUpdate(PeerId sender, const MapUpdate& update) {
    const RowFilter is_needed = [this](const MapDelta& delta, GroupId /*group*/, const GroupRow& /*row*/) {
      return delta.epoch > map_.epoch && (delta.base_epoch != 0 || on_delta_);
    };
    for (Bytes input = update.encoded_deltas.bytes; !input.empty();) {
      std::optional<DecodedDelta> decoded = TakeDelta(input, is_needed);
      if (!decoded) return;
      const MapDelta& delta = decoded->delta;
      if (delta.epoch <= map_.epoch) continue;
      // The callback reads `map_` without the lock, so no lookup may have to decode a page.
      if (on_delta_) decoded->groups.reset();
      std::unique_lock lock(mutex_);
      if (!decoded->ApplyTo(map_)) return transport_->Send(sender, MapSubscription{map_.epoch});
      lock.unlock();
      if (on_delta_) on_delta_(map_, delta);
      changed_.notify_all();
    }
  }

  void HandleDisconnect(PeerId peer, const Status& cause) override {
    if (peer.role == Role::kMonitor && peer.id < monitors_.size()) {
      subscription_times_[peer.id] = std::min(subscription_times_[peer.id], loop_->GetClock().now + kResendInterval);
    }
    const std::scoped_lock lock(mutex_);
    connections_[peer] = cause;
    changed_.notify_all();
  }

  TimePoint Poll() override {
    if (!needs_map_) return kNever;
    const TimePoint now = loop_->GetClock().now;
    for (const PeerId monitor : monitors_) {
      if (now < subscription_times_[monitor.id]) continue;
      subscription_times_[monitor.id] = now + kSubscriptionInterval;
      transport_->Send(monitor, MapSubscription{map_.epoch});
    }
    return std::ranges::min(subscription_times_);
  }

  const std::unique_ptr<EventLoop> loop_;
  const std::unique_ptr<Transport> transport_;
  const DeltaCallback on_delta_;
  const std::vector<PeerId> monitors_;
  bool needs_map_ = on_delta_ != nullptr;
  std::vector<TimePoint> subscription_times_;
  const std::vector<std::string> monitor_addresses_;

  std::mutex mutex_;  // Guards the following. Only the loop's thread changes `map_`, so it reads it without the lock.
  std::condition_variable changed_;
  ClusterMap map_;
  std::map<PeerId, Status> connections_;  // Ok after a message from the peer, or the cause of a later disconnect.
  std::vector<MonitorLink> monitor_links_{monitors_.size()};
  uint64_t last_tag_ = 0;
  std::map<uint64_t, std::optional<Result<nlohmann::json>>> admin_replies_;
  std::tuple<NodeCalls<InspectReply>, NodeCalls<QuarantineReply>, NodeCalls<PairCheckReply>,
             NodeCalls<IndexStatusReply>>
      node_calls_;
  std::map<uint64_t, std::map<PeerId, std::vector<OutdatedClient>>> outdated_client_replies_;

  std::jthread thread_;
};

Result<ClusterHealth> CallHealth(AdminClient& client, const nlohmann::json& request, Duration timeout) {
  const Result<nlohmann::json> reply = client.CallMonitor(request, timeout);
  KASKADE_RETURN_IF_ERROR(reply.status());
  try {
    return reply->get<ClusterHealth>();
  } catch (const nlohmann::json::exception& error) {
    return MakeError(StatusCode::kCorrupted, "malformed reply from the monitor: {}", error.what());
  }
}

}  // namespace

Result<std::unique_ptr<AdminClient>> AdminClient::Create(const Config& config, DeltaCallback on_delta) {
  Result<std::unique_ptr<EventLoop>> loop = EventLoop::Create();
  KASKADE_RETURN_IF_ERROR(loop.status());
  Result<std::unique_ptr<Transport>> transport = Transport::Create(**loop, config, {.self = {Role::kAdmin, 0}});
  KASKADE_RETURN_IF_ERROR(transport.status());
  return std::unique_ptr<AdminClient>(
      std::make_unique<AdminClientImpl>(config, *std::move(loop), *std::move(transport), std::move(on_delta)));
}

Result<ClusterHealth> AdminClient::GetHealth(Duration timeout) {
  return CallHealth(*this, {{"command", "health"}}, timeout);
}

Result<ClusterHealth> AdminClient::WaitForHealth(const std::function<bool(const ClusterHealth&)>& predicate,
                                                 Duration timeout) {
  constexpr Duration kMinCallTimeout = 1s;
  const TimePoint start_time = ReadSystemClock().now;
  while (true) {
    const Duration elapsed = ReadSystemClock().now - start_time;
    const uint64_t max_age_us = std::min<uint64_t>(ToMicroseconds(elapsed), UINT32_MAX);
    Result<ClusterHealth> health = CallHealth(*this, {{"command", "health"}, {"max_status_age_us", max_age_us}},
                                              std::max(timeout - elapsed, kMinCallTimeout));
    KASKADE_RETURN_IF_ERROR(health.status());
    const bool is_fresh = health->oldest_status_age_us <= max_age_us;
    if (is_fresh && predicate(*health)) return health;
    if (elapsed >= (is_fresh ? timeout : std::max(timeout, kMinCallTimeout))) {
      return MakeError(StatusCode::kUnavailable,
                       "timed out with {} of {} nodes up{}; of {} groups {} serve and {} are clean{}",
                       health->up_node_count, health->node_count, is_fresh ? "" : " (some do not report)",
                       health->group_count, health->serving_group_count, health->clean_group_count,
                       health->is_balanced ? "" : ", and more are to be placed");
    }
    std::this_thread::sleep_for(kHealthPollInterval + kHealthPollIntervalPerGroup * health->group_count);
  }
}

Status AdminClient::WaitUntilServing(Duration timeout) {
  return WaitForHealth(&ClusterHealth::IsServing, timeout).status();
}

Status AdminClient::WaitUntilClean(Duration timeout) {
  return WaitForHealth(&ClusterHealth::IsClean, timeout).status();
}

}  // namespace kaskade
