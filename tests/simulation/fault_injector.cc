#include "simulation/fault_injector.h"

#include "base/instrumentation.h"
#include "monitor/former_stores.h"
#include "simulation/describe.h"

namespace kaskade::simulation {
namespace {

constexpr uint32_t kMaxTriggeredFaultCount = 40;

// Returns the group whose peering, voter change, catch-up or blob transfer `message` is part of.
std::optional<GroupId> FindWindowGroup(const Message& message) {
  using Found = std::optional<GroupId>;
  return std::visit(Overloaded{
                        [](const Report& report) -> Found { return report.header.group; },
                        [](const Offer& offer) -> Found { return offer.header.group; },
                        [](const Admission& admission) -> Found { return admission.header.group; },
                        [](const CatchUpReply& reply) -> Found { return reply.header.group; },
                        [](const RefillReply& reply) -> Found { return reply.page.header.group; },
                        [](const BlobReply& reply) -> Found { return reply.header.group; },
                        [](const RecoveryRequest& request) -> Found { return request.group; },
                        [](const RowChangeBatch& batch) -> Found { return batch.requests.at(0).group; },
                        [](const Append& append) -> Found {
                          // A no-op starts a term or is a barrier.
                          const bool has_noop = std::ranges::any_of(append.entries, [](const LogEntry& entry) {
                            return entry.record.kind == EntryKind::kNoop;
                          });
                          return has_noop ? Found(append.header.group) : std::nullopt;
                        },
                        [](const auto&) -> Found { return std::nullopt; },
                    },
                    message);
}

}  // namespace

FaultInjector::FaultInjector(Cluster& cluster, const Invariants& invariants)
    : cluster_(cluster),
      environment_(cluster.environment),
      random_(environment_.random),
      damage_(cluster, invariants),
      editor_(cluster),
      overriding_operator_(cluster),
      trusting_operator_(cluster) {
  cluster.fabric.AddObserver(std::bind_front(&FaultInjector::HandleMessage, this));
  ScheduleRandomFault();
  if (environment_.scenario.restores_etcd) history_faults_.emplace(cluster);
  if (environment_.scenario.restores_site) {
    site_restore_.emplace(cluster);
    DeclareLostPeriodically({});  // The monitors may detect the rollback of several voters of a group.
  }
  if (environment_.scenario.unmounts_disks) unmounted_disks_.emplace(cluster, damage_);
  if (environment_.scenario.makes_log_only_pairs) log_only_pairs_.emplace(cluster);
  GiveUpAwaitedStoresPeriodically();
}

void FaultInjector::ScheduleRandomFault() {
  if (!environment_.AreFaultsActive()) return;
  const Duration gap = environment_.scenario.fault_gap;
  environment_.Schedule(random_.DrawFlag(0.3) ? random_.DrawDuration(100us, gap) : random_.AddJitter(gap), [this] {
    const GroupId group = random_.DrawElement(cluster_.GetMap().groups.GetIds());
    const GroupRow& row = cluster_.GetMap().groups[group];
    const NodeId node = random_.DrawOneOf(
        {row.primary.node, random_.DrawElement(row.voters).node, random_.DrawIndex(cluster_.nodes.size())});
    InjectFault(cluster_.nodes[node], group);
    ScheduleRandomFault();
  });
}

void FaultInjector::HandleMessage(PeerId sender, PeerId receiver, const Message& message) {
  const auto* batch = std::get_if<RowChangeBatch>(&message);
  if (batch != nullptr && planned_cut_ && std::ranges::any_of(batch->requests, [&](const RowChangeRequest& request) {
        return request.group == planned_cut_->group && !request.voters.empty();
      })) {
    environment_.Schedule({}, [this, cut = *std::exchange(planned_cut_, std::nullopt)] { CutOffFollowers(cut); });
  }
  if (!environment_.AreFaultsActive() || triggered_fault_count_ == kMaxTriggeredFaultCount) return;
  const std::optional<GroupId> group = FindWindowGroup(message);
  if (!group || !random_.DrawFlag(environment_.scenario.trigger_probability)) return;
  ++triggered_fault_count_;
  const PeerId victim = receiver.role == Role::kNode && random_.DrawFlag(0.5) ? receiver : sender;
  environment_.Schedule(DrawProtocolDelay(2),
                        [this, victim, group] { InjectFault(cluster_.nodes.at(victim.id), *group); });
}

void FaultInjector::InjectFault(NodeProcess& node, GroupId group) {
  if (!environment_.AreFaultsActive()) return;
  group = cluster_.DrawLeaf(group);
  const auto kind = static_cast<FaultKind>(DrawWeightedIndex(random_, environment_.scenario.fault_weights));
  const Duration max_duration = environment_.scenario.max_fault_duration;
  const TimePoint end_time = environment_.GetFaultEnd(random_.DrawFlag(0.5) ? random_.DrawDuration(1ms, max_duration)
                                                                            : random_.AddJitter(max_duration / 2));
  const NodeId id = node.GetNodeId();
  KASKADE_TRACE(environment_, "FAULT #{} n{} G{} until {:.3f}", static_cast<int>(kind), id, group,
                std::chrono::duration<double, std::milli>(end_time.time_since_epoch()).count());
  switch (kind) {
    case FaultKind::kKill:
    case FaultKind::kPowerLoss:
      return KillUntil(node, kind == FaultKind::kPowerLoss, end_time);
    case FaultKind::kGracefulStop:
      return node.RequestStop();
    case FaultKind::kPause:
      return (random_.DrawFlag(0.7) ? node : *random_.DrawElement(cluster_.fabric.GetProcesses())).PauseUntil(end_time);
    case FaultKind::kSlowDisk:
      return node.SlowDiskUntil(end_time);
    case FaultKind::kFullDisk: {
      const SpaceState state = random_.DrawOneOf({SpaceState::kNormal, SpaceState::kFull, SpaceState::kExhausted});
      if (state == SpaceState::kNormal) return LimitDisksUntil(node, end_time);
      node.SetSpaceState(state);
      if (state == SpaceState::kExhausted) {
        const SpaceUse use =
            random_.DrawOneOf({SpaceUse::kPayload, SpaceUse::kRecord, SpaceUse::kUrgent, SpaceUse::kDelete});
        node.DenyCredit(use, random_.DrawIndex(16));
      }
      return environment_.ScheduleAt(end_time, [&node] {
        node.SetSpaceState(SpaceState::kNormal);
        node.DenyCredit(std::nullopt, 0);
      });
    }
    case FaultKind::kBacklog:
      node.SetBacklogged(true);
      return environment_.ScheduleAt(end_time, [&node] { node.SetBacklogged(false); });
    case FaultKind::kCorruptPayload:
      return damage_.CorruptPayload(node, group);
    case FaultKind::kCorruptTail:
      KillUntil(node, random_.DrawFlag(0.5), end_time);
      return damage_.CorruptTail(node, group);
    case FaultKind::kDestroyUncommittedPayloads: {
      KillUntil(node, random_.DrawFlag(0.5), end_time);
      NodeProcess& other = cluster_.nodes[random_.DrawElement(cluster_.GetMap().groups[group].voters).node];
      if (damage_.DestroyUncommittedPayloads(node, other, group)) KillUntil(other, false, end_time);
      return;
    }
    case FaultKind::kWipe:
    case FaultKind::kRollBack:
      if (!(kind == FaultKind::kWipe ? damage_.Wipe(node) : damage_.RollBack(node))) return;
      if (cluster_.rolled_back_disk && unmounted_disks_) {
        if (random_.DrawFlag(0.4)) {
          unmounted_disks_->UnmountBesideRollback(group, id);
        } else if (NodeProcess* salvaged = damage_.SalvageBesideRollback(group, id)) {
          KillUntil(*salvaged, false, end_time);
        }
        RestartStoppedGroupsPeriodically();
      }
      return KillUntil(node, false, end_time);
    case FaultKind::kDamageGroups:
      if (damage_.DamageGroups(node)) KillUntil(node, false, end_time);
      return;
    case FaultKind::kDestroyVoters:
      return DestroyVoters(group, end_time);
    case FaultKind::kCutOffFollowers:
      return PlanFollowerCut(group);
    case FaultKind::kRestartBeforeReplies:
      return RestartBeforeReplies(node, end_time);
    case FaultKind::kAppointPrimary:
      return editor_.AppointPrimary(group);
    case FaultKind::kSplitGroup:
      return SplitGroup(group, end_time);
    case FaultKind::kOfferBallot:
      return OfferBallot(group);
    case FaultKind::kMarkDown:
      return editor_.MarkDown(id);
    case FaultKind::kRetarget:
      return editor_.ReplaceTarget(group);
    case FaultKind::kDrain:
      return editor_.DrainUntil(id, end_time);
    case FaultKind::kKillMonitor:
      return KillUntil(DrawProcess(Role::kMonitor), random_.DrawFlag(0.5), end_time);
    case FaultKind::kEtcdOutage:
      cluster_.etcd.unavailable_until = end_time;
      return;
    case FaultKind::kStepClock: {
      Process& process = random_.DrawFlag(0.5) ? node : DrawProcess(Role::kClient);
      process.SetWallClockOffset(random_.DrawDuration(10ms, 1000h) * random_.DrawOneOf({-1, 1}));
      return environment_.ScheduleAt(end_time, [&process] { process.SetWallClockOffset({}); });
    }
    case FaultKind::kKillClient:
      return KillUntil(DrawProcess(Role::kClient), false, environment_.GetFaultEnd(1ms));
    case FaultKind::kPowerLossEverywhere:
      for (Process* process : cluster_.fabric.GetProcesses()) {
        if (process->GetId().role == Role::kClient) continue;
        KillUntil(*process, true, environment_.GetFaultEnd(random_.DrawDuration(1ms, max_duration)));
      }
      return;
    default:
      return InjectNetworkFault(kind, node, end_time);
  }
}

void FaultInjector::InjectNetworkFault(FaultKind kind, NodeProcess& node, TimePoint end_time) {
  const std::vector<Process*>& processes = cluster_.fabric.GetProcesses();
  const bool holds_messages = random_.DrawFlag(0.5);
  const bool cuts_outgoing = random_.DrawFlag(0.7);
  const bool cuts_incoming = !cuts_outgoing || random_.DrawFlag(0.6);
  const auto separate = [&](const Process& inside, const Process& outside) {
    if (cuts_outgoing) cluster_.fabric.CutLink(inside, outside, holds_messages, end_time);
    if (cuts_incoming) cluster_.fabric.CutLink(outside, inside, holds_messages, end_time);
  };
  if (kind == FaultKind::kIsolate) {
    // Clients that still reach an isolated primary are what makes it dangerous.
    const bool spares_clients = random_.DrawFlag(0.6);
    for (const Process* other : processes) {
      if (other != &node && !(spares_clients && other->GetId().role == Role::kClient)) separate(node, *other);
    }
  } else if (kind == FaultKind::kCutLink) {
    separate(node, DrawProcess(random_.DrawOneOf({Role::kNode, Role::kNode, Role::kMonitor, Role::kClient})));
  } else if (kind == FaultKind::kSplitNetwork) {
    const uint64_t inside_mask = random_.DrawBits();
    const auto is_inside = [&](const Process* process) { return (inside_mask >> process->GetIndex() & 1) != 0; };
    for (const Process* inside : processes) {
      for (const Process* outside : processes) {
        if (is_inside(inside) && !is_inside(outside)) separate(*inside, *outside);
      }
    }
  } else if (kind == FaultKind::kResetConnections) {
    cluster_.fabric.ResetConnections(random_.DrawFlag(0.7) ? node : *random_.DrawElement(processes), true);
  } else if (kind == FaultKind::kDelayMaps) {
    cluster_.fabric.HoldMessages<MapUpdate>(node, end_time);
  }
}

// Some members learn of it late, so that the parent goes on beside its children.
void FaultInjector::SplitGroup(GroupId group, TimePoint end_time) {
  for (const NodeId node : ListMemberNodes(cluster_.GetMap().groups[group])) {
    if (random_.DrawFlag(0.2)) cluster_.fabric.HoldMessages<MapUpdate>(cluster_.nodes[node], end_time);
  }
  editor_.SplitGroup(group);
}

// A takeover without a cause, often with an offer that arrives late or a voter that forgets it.
void FaultInjector::OfferBallot(GroupId group) {
  const VoterSet& voters = cluster_.GetMap().groups[group].voters;
  for (const Member voter : voters) {
    NodeProcess& node = cluster_.nodes[voter.node];
    if (!node.IsRunning() || node.GetNode()->GetDataService() == nullptr) continue;
    const NodeId primary = random_.DrawElement(voters).node;
    const std::vector<NodeId> successors = node.GetNode()->GetDataService()->ListSuccessors(primary);
    if (successors.empty()) continue;
    const NodeId successor = random_.DrawElement(successors);
    const TimePoint end_time = environment_.GetFaultEnd(random_.DrawDuration(5ms, 500ms));
    if (random_.DrawFlag(0.3)) cluster_.fabric.HoldMessages<Offer>(cluster_.nodes[successor], end_time);
    if (random_.DrawFlag(0.4))
      cluster_.fabric.CutLink(cluster_.nodes[successor], cluster_.nodes[primary], true, end_time);
    if (random_.DrawFlag(0.4)) cluster_.fabric.CutLink(cluster_.nodes[successor], node, true, end_time);
    node.Run([&node, primary, successor] { node.GetNode()->GetDataService()->ReplacePrimary(primary, successor); });
    if (!random_.DrawFlag(0.4)) continue;
    environment_.ScheduleAt(environment_.GetFaultEnd(DrawProtocolDelay(1)),
                            [this, &node] { KillUntil(node, random_.DrawFlag(0.5), environment_.GetTime()); });
  }
}

void FaultInjector::PlanFollowerCut(GroupId group) {
  editor_.ReplaceTarget(group);
  FollowerCut cut{.group = group, .end_time = environment_.GetFaultEnd(random_.DrawDuration(200ms, 1s))};
  if (random_.DrawFlag(0.4)) {
    // A follower that restarts forgets the mark, and must get its map before the swap.
    cut.swap_time = environment_.GetTime() + (cut.end_time - environment_.GetTime()) / 2;
    for (const Process& monitor : cluster_.monitors)
      cluster_.fabric.HoldMessages<RowChangeBatch>(monitor, *cut.swap_time);
  } else if (random_.DrawFlag(0.5)) {
    return environment_.Schedule(DrawProtocolDelay(2), [this, cut] { CutOffFollowers(cut); });
  }
  planned_cut_ = cut;
}

void FaultInjector::CutOffFollowers(const FollowerCut& cut) {
  if (environment_.GetTime() >= cut.end_time) return;
  const GroupRow row = cluster_.GetMap().groups[cluster_.DrawLeaf(cut.group)];
  for (const Member voter : row.voters) {
    if (voter == row.primary) continue;
    NodeProcess& follower = cluster_.nodes[voter.node];
    cluster_.fabric.HoldMessages<Append>(follower, cut.end_time);
    if (cut.swap_time) KillUntil(follower, false, environment_.GetTime());
    environment_.ScheduleAt(cut.swap_time.value_or(environment_.GetTime()), [this, cut, &follower] {
      cluster_.fabric.HoldMessages<MapUpdate>(follower, cut.end_time);
    });
  }
}

void FaultInjector::RestartBeforeReplies(NodeProcess& node, TimePoint end_time) {
  cluster_.fabric.HoldMessages<CatchUpReply>(node, end_time);
  cluster_.fabric.HoldMessages<RefillReply>(node, end_time);
  cluster_.fabric.HoldMessages<RecoveryReply>(node, end_time);
  cluster_.fabric.HoldMessages<PayloadReply>(node, end_time);
  environment_.ScheduleAt(environment_.GetFaultEnd(DrawProtocolDelay(2)),
                          [this, &node] { KillUntil(node, true, environment_.GetTime()); });
}

void FaultInjector::DestroyVoters(GroupId group, TimePoint end_time) {
  const std::vector<Member> lost = damage_.DestroyVoters(group);
  if (lost.empty()) return;
  for (const Member member : lost) KillUntil(cluster_.nodes[member.node], false, end_time);
  DeclareLostPeriodically(lost);
}

void FaultInjector::DeclareLostPeriodically(std::vector<Member> lost) {
  environment_.Schedule(random_.DrawDuration(5ms, 500ms), [this, lost = std::move(lost)] {
    editor_.DeclareLost(lost);
    DeclareLostPeriodically(lost);
  });
}

void FaultInjector::RestartStoppedGroupsPeriodically() {
  environment_.ScheduleAt(std::max(environment_.fault_end_time, environment_.GetTime()) + 3s, [this] {
    RestartStoppedGroupsPeriodically();
    const Member rolled_back_member = cluster_.rolled_back_disk->first;
    if (cluster_.GetMap().IsCurrent(rolled_back_member)) return;
    for (const GroupId group : cluster_.GetMap().groups.GetIds()) {
      if (Contains(cluster_.GetMap().groups[group].voters, rolled_back_member) && editor_.LacksHistory(group))
        cluster_.lost_groups.insert(group);
    }
    editor_.DeclareLost({});
  });
}

void FaultInjector::GiveUpAwaitedStoresPeriodically() {
  environment_.Schedule(500ms, [this] {
    GiveUpAwaitedStoresPeriodically();
    if (environment_.AreFaultsActive()) return;
    const ClusterMap& map = cluster_.GetMap();
    std::vector<Member> lost;
    std::vector<GroupId> damaged_groups;
    for (const NodeProcess& process : cluster_.nodes) {
      const DataService* service = process.IsRunning() ? process.GetNode()->GetDataService() : nullptr;
      if (service == nullptr) continue;
      for (const AwaitedNodes& awaited : service->ListAwaitedNodes()) {
        if (!map.groups.Contains(awaited.group)) continue;
        const GroupRow& row = map.groups[awaited.group];
        if (map.CountLiveVoters(row) == row.voters.size()) damaged_groups.push_back(awaited.group);
        for (const Member voter : row.voters) {
          const bool will_return = unmounted_disks_ && unmounted_disks_->IsReturnDue(voter.node);
          const NodeLedger& ledger = cluster_.history.GetState().GetLedger(voter.node);
          const bool has_returned = ledger.store_id != cluster_.nodes[voter.node].GetImage().identity.store_id;
          // The monitors must end that wait by themselves.
          const bool is_superseded = std::ranges::any_of(ledger.former_stores, [&](const FormerStore& store) {
            return store.generation == voter.generation && IsSuperseded(store, ledger);
          });
          if (Contains(awaited.nodes, voter.node) && !map.IsCurrent(voter) && !will_return && !has_returned &&
              !is_superseded)
            lost.push_back(voter);
        }
      }
    }
    for (const GroupId group : damaged_groups) {
      KASKADE_COVER("operator: a group waits for a damaged copy");
      trusting_operator_.ReleaseGroups({group});
    }
    if (lost.empty()) return;
    KASKADE_COVER("operator: an awaited store is given up");
    editor_.DeclareLost(lost);
  });
}

// The workload fills these disks, and its deletes and overwrites free them.
void FaultInjector::LimitDisksUntil(NodeProcess& node, TimePoint end_time) {
  const uint64_t reserve_bytes = random_.DrawOneOf({2048, 16384});
  const bool limits_all_nodes = random_.DrawFlag(0.5);
  for (NodeProcess& other : cluster_.nodes) {
    if (&other != &node && !limits_all_nodes) continue;
    other.LimitFreeBytes(random_.DrawIndex(2 * reserve_bytes), reserve_bytes);
    environment_.ScheduleAt(end_time, [&other] { other.LimitFreeBytes(std::nullopt, 0); });
  }
}

void FaultInjector::KillUntil(Process& process, bool is_power_loss, TimePoint end_time) {
  process.Kill(is_power_loss);
  process.StartAt(end_time);
}

Duration FaultInjector::DrawProtocolDelay(int step_count) {
  const Duration limit = step_count * (2 * environment_.scenario.network_delay + environment_.scenario.sync_delay);
  return random_.DrawFlag(0.5) ? random_.DrawDuration(10us, limit) : random_.AddJitter(limit / 2);
}

Process& FaultInjector::DrawProcess(Role role) {
  while (true) {
    Process* process = random_.DrawElement(cluster_.fabric.GetProcesses());
    if (process->GetId().role == role) return *process;
  }
}

}  // namespace kaskade::simulation
