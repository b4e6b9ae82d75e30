#pragma once

// For tests and fuzzers: sends well-formed messages of every type and role to running monitors.

#include "support/monitor/test_cluster.h"
#include "support/wire/message_generator.h"

namespace kaskade {

// The input selects faults, generated messages, and changed copies of valid ones. A failed check, an exception or a
// sanitizer is the failure.
class FuzzedMonitors {
 public:
  explicit FuzzedMonitors(std::string_view input) : generator_(input) {
    cluster_.options.monitor_count = 2;
    // The test cluster routes only to its own nodes and monitors, and has no clients.
    cluster_.is_reachable = [](PeerId /*sender*/, PeerId receiver) {
      return receiver.role == Role::kMonitor || (receiver.role == Role::kNode && receiver.id < kNodeCount);
    };
    cluster_.StartAll();
  }

  void RunInput() {
    while (generator_.HasInput()) {
      RunAction(static_cast<NodeId>(generator_.DrawBelow(kNodeCount)));
      cluster_.RunFor(generator_.DrawBelow(8) == 0 ? 300ms : 2ms);
    }
  }

  const ClusterMap& GetMap() { return cluster_.GetMonitor(0).GetMap(); }

 private:
  static constexpr NodeId kNodeCount = 5;

  void RunAction(NodeId node) {
    const ScriptedNode& scripted = cluster_.nodes[node];
    const PeerId peer = MakeNodePeer(node);
    const GroupId group = GetMap().groups.GetIds()[node % GetMap().groups.GetCount()];
    const GroupRow row = GetMap().groups[group];
    NodeStatus status = scripted.status;
    status.map_epoch = scripted.map_epoch;
    status.groups = {{group, row.version, GroupState::kClean, 0, row.targets, row.targets}};
    switch (generator_.DrawBelow(12)) {
      case 0:
        return scripted.is_running ? cluster_.KillNode(node) : cluster_.StartNode(node);
      case 1:
        return SendChangedCopy(peer, scripted.boot);
      case 2:
        return SendChangedCopy(peer, status);
      case 3:
        return SendChangedCopy(MakeNodePeer(row.primary.node), RowChangeBatch{{{group, row.version, row.voters}}});
      case 4:
        return SendChangedCopy(MakeNodePeer(0), FailureReport{{{node, status.incarnation}}});
      case 5:
        return SendChangedCopy(peer, ProbeReply{.heartbeat = {status.incarnation, status.map_epoch}});
      case 6:
        return SendChangedRecord();
      case 7:
      case 8:
        return SendAdminRequest();
      default:
        const PeerId sender{static_cast<Role>(generator_.DrawBelow(4)), generator_.DrawNumber()};
        return cluster_.SendToMonitors(sender, generator_.Generate<Message>());
    }
  }

  void SendChangedCopy(PeerId sender, Message message) {
    generator_.Mutate(message);
    cluster_.SendToMonitors(sender, message);
  }

  void SendChangedRecord() {
    EpochRecord record = cluster_.GetMonitor(0).GetState().MakeSnapshot();
    record.delta.base_epoch = generator_.Generate<bool>() ? record.delta.epoch : 0;
    ++record.delta.epoch;
    generator_.Mutate(record);
    cluster_.SendToMonitors(MakeMonitorPeer(1), EpochNotice{EncodeEpochRecord(record)});
  }

  void SendAdminRequest() {
    constexpr std::array kCommands{"health",      "status",       "explain",           "rebuild-map",
                                   "ok-to-stop",  "throttle",     "safe-to-destroy",   "remove",
                                   "maintenance", "declare-lost", "change-membership", "split"};
    const auto draw_list = [this] { return generator_.Generate<std::vector<uint64_t>>(); };
    nlohmann::json request = {{"command", kCommands[generator_.DrawBelow(kCommands.size())]},
                              {"enabled", generator_.Generate<bool>()},
                              {"epoch", GetMap().epoch},
                              {"destroyed", generator_.Generate<std::vector<std::string>>()}};
    for (const char* field : {"group", "bytes_per_s", "max_status_age_us"}) request[field] = generator_.DrawNumber();
    for (const char* field : {"nodes", "added", "drained", "generations", "group_ids"}) request[field] = draw_list();
    request["groups"].push_back({{"group", request["group"]},
                                 {"row_version", GetMap().groups[GetMap().groups.GetIds()[0]].version.value()},
                                 {"survivors", draw_list()}});
    cluster_.SendToMonitors(MonitorTestCluster::kAdmin, AdminRequest{generator_.DrawNumber(), FormatJson(request)});
  }

  MessageGenerator generator_;
  MonitorTestCluster cluster_{kNodeCount, kNodeCount, 4};
};

}  // namespace kaskade
