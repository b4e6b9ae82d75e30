#include "node/data/data_service.h"

#include <algorithm>
#include <deque>
#include <set>

#include "base/instrumentation.h"
#include "node/data/damaged_file_expiry.h"
#include "node/data/early_messages.h"
#include "node/data/lost_groups.h"
#include "node/data/message_origin.h"
#include "node/data/message_prefetch.h"
#include "node/data/peer_index.h"
#include "node/data/stored_fork.h"
#include "objects/feed/feed_page_server.h"
#include "objects/feed/feed_poll_server.h"
#include "objects/listing/listing.h"
#include "objects/records/request_relay.h"
#include "objects/records/request_router.h"
#include "objects/uploads/blob_marks.h"
#include "objects/uploads/stage_server.h"
#include "replication/catch_up/blob_fetcher.h"
#include "replication/catch_up/page_server.h"
#include "replication/catch_up/payload_evictor.h"
#include "replication/catch_up/payload_recovery.h"
#include "replication/catch_up/payload_server.h"
#include "replication/catch_up/payload_verifier.h"
#include "replication/catch_up/skip_mark.h"
#include "replication/election/lineage.h"
#include "replication/group_table.h"
#include "replication/log/term_ends.h"
#include "replication/membership/copy_release.h"
#include "replication/quarantine/drop_guard.h"
#include "replication/quarantine/quarantine_server.h"
#include "store/time_floor.h"
#include "wire/copy_progress.h"
#include "wire/key_access.h"
#include "wire/message_validation.h"

namespace kaskade {
namespace {

constexpr size_t kMaxBackgroundMessages = 1024;

template <typename Body>
concept GroupMessage = std::same_as<decltype(Body::header), GroupHeader>;

// Each of these costs the event loop as much as about a hundred client requests.
bool IsBackgroundWork(const Message& message) {
  return std::holds_alternative<CatchUpRequest>(message) || std::holds_alternative<CatchUpReply>(message) ||
         std::holds_alternative<RefillRequest>(message) || std::holds_alternative<RefillReply>(message) ||
         std::holds_alternative<RecoveryReply>(message) || std::holds_alternative<CatchUpSeriesRequest>(message);
}

// Returns 0 unless `message` is a reply that travels on the bulk connection.
uint64_t GetBulkReplyTag(const Message& message) {
  if (const auto* reply = std::get_if<CatchUpReply>(&message)) return reply->tag;
  if (const auto* reply = std::get_if<RefillReply>(&message)) return reply->page.tag;
  if (const auto* reply = std::get_if<RecoveryReply>(&message)) return reply->tag;
  const auto* reply = std::get_if<PayloadReply>(&message);
  return reply != nullptr ? reply->header.tag : 0;
}

// Returns the IDs of `stored_groups` and of the groups whose row in `map` names `node`. An ID may occur twice.
std::vector<GroupId> ListBootGroups(const ClusterMap& map, NodeId node, const std::vector<StoredGroup>& stored_groups) {
  std::vector<GroupId> group_ids = map.groups.ListGroupsOfNode(node);
  for (const StoredGroup& stored : stored_groups) group_ids.push_back(stored.group);
  return group_ids;
}

// Whether `replica` erases those of its records that a page of a catch-up or backfill does not list.
bool MayEraseRecords(const Replica& replica) {
  const LogOnlyState* state = replica.log_only.get();
  return IsRebuilding(replica.log) || (state != nullptr && state->former_index && state->cursor < *state->former_index);
}

class DataServiceImpl final : public DataService, private GroupHost {
 public:
  DataServiceImpl(const GroupOptions& options, Member self, Incarnation incarnation, const Clock& clock,
                  const ClusterMap& map, Store& store, DiskTrust& disk_trust, std::vector<StoredGroup> recovered_groups,
                  Network& network, ControlPlane& control_plane)
      : context_{options, self, incarnation, clock, map, store, disk_trust, network, *this},
        control_plane_(control_plane),
        next_sweep_time_(clock.now) {
    ConfigureStore();
    context_.quarantine.Load(recovered_groups);
    FinishInterruptedForks(map.groups, store, recovered_groups);
    MarkUncertainBackfills(store, recovered_groups);
    ForkStoredGroups(context_, recovered_groups);
    MarkLostGroups(map, self.node, store, recovered_groups);
    // A group that this node leads starts its peering in its constructor, which reads `disk_trust`.
    const std::vector<GroupId> boot_groups = ListBootGroups(map, self.node, recovered_groups);
    disk_trust.Start(boot_groups, map.groups.GetTree());
    unmapped_groups_ = std::move(recovered_groups);
    LoadMappedGroups();
    for (const GroupId group : std::set(boot_groups.begin(), boot_groups.end())) {
      if (map.groups.Contains(group)) ApplyMapRow(group);
    }
  }

  void HandleMapDelta(const MapDelta& delta) override {
    // Rule E: a voter may have acted in the epochs that a new leading monitor skips.
    const bool skips_epochs =
        delta.epoch > GetFollowingEpoch(delta.base_epoch) && !KASKADE_PLANTED_BUG("admit_across_skip");
    if (delta.base_epoch == 0 || skips_epochs) context_.snapshot_epoch = delta.epoch;
    ConfigureStore();
    const size_t leaf_count = context_.map.groups.GetCount();
    if (std::exchange(leaf_count_, leaf_count) != leaf_count || delta.base_epoch == 0) ForkRetiredGroups();
    for (const RowChange& change : delta.rows) ApplyMapRow(change.group);
    for (const NodeChange& change : delta.nodes) {
      // After a partition its connections are in TCP's backoff.
      if (change.node == context_.self.node && change.record.up) ConnectToPeers();
      if (peers_.FindGroups(change.node).empty()) continue;
      if (change.record.up) context_.network.Connect(MakeNodePeer(change.node));
      ForEachGroupOf(change.node, [](Group& group) { group.HandleNodeChange(); });
    }
    for (ReceivedMessage& early : early_messages_.TakeAll()) DispatchMessage(early.sender, early.message);
  }

  void HandleMessage(PeerId sender, Message&& message) override {
    if (!MayAccessKeys(sender, context_.map, message)) {
      if (std::optional<Message> refusal = MakeRefusal(message, ReplyCode::kDenied))
        context_.network.Send(sender, *std::move(refusal));
      return;
    }
    if (IsBackgroundWork(message) && (IsBackgroundQueueFull() || recovery_pacer_.HasClientTraffic()))
      return QueueBackgroundMessage(sender, std::move(message));
    has_new_messages_ = true;
    DispatchMessage(sender, message);
  }

  void DispatchMessage(PeerId sender, Message& message) {
    const std::optional<GroupId> group = FindAddressedGroup(message);
    if (!group || context_.map.groups.Contains(*group) || !DeferUntilSplit(sender, *group, message))
      RunHandler(sender, message);
  }

  void RunHandler(PeerId sender, Message& message) {
    if (const uint64_t tag = GetBulkReplyTag(message); tag != 0) {
      uint64_t& answered_tag = context_.answered_tags[static_cast<NodeId>(sender.id)];
      answered_tag = std::max(answered_tag, tag);
      context_.silent_sources.erase(static_cast<NodeId>(sender.id));
    }
    std::visit(
        Overloaded{
            [&](ReadRequest& request) { request_router_.HandleRead(sender, request); },
            [&](WriteRequest& request) { request_router_.HandleWrite(sender, request); },
            [&](RelayRequest& request) { request_relay_.HandleRequest(sender, std::move(request)); },
            [&](WriteReply& reply) { request_relay_.HandleReply(sender, std::move(reply)); },
            [&](ListReply& reply) { request_relay_.HandleReply(sender, std::move(reply)); },
            [&](StageRequest& request) { stage_server_.HandleRequest(sender, std::move(request)); },
            [&](ForwardedStageRequest& request) { stage_server_.HandleRequest(sender, std::move(request)); },
            [&](LeaseRequest& request) { stage_server_.HandleRequest(sender, request); },
            [&](PayloadRequest& request) { payload_server_.HandlePayloadRequest(sender, request); },
            [&](DamageReport& report) { payload_server_.HandleDamageReport(report); },
            [&](FenceRequest& request) { HandleFenceRequest(sender, request.inspection); },
            [&](QuarantineRequest& request) { quarantine_server_.HandleRequest(sender, std::move(request)); },
            [&](CreditNotice& notice) {
              CreditNotice& known = context_.peer_credits[static_cast<NodeId>(sender.id)].notice;
              if (notice.incarnation >= known.incarnation) known = notice;
            },
            [&](EvictionRequest& request) {
              eviction_server_.HandleRequest(static_cast<NodeId>(sender.id), std::move(request));
            },
            [&](EvictionReply& reply) { evictor_.HandleReply(static_cast<NodeId>(sender.id), reply); },
            [&](PayloadReply& reply) {
              if (!payload_server_.HandleRelayedReply(reply)) blob_fetcher_.HandleReply(std::move(reply));
            },
            [&](ListRequest& request) { listing_server_.HandleRequest(sender, std::move(request)); },
            [&](DelimitedListRequest& request) {
              listing_server_.HandleRequest(sender, std::move(request.list), std::move(request.delimiter));
            },
            [&](FeedPollRequest& request) { feed_poll_server_.HandleRequest(sender, request); },
            [&](FeedPageRequest& request) { feed_page_server_.HandleRequest(sender, std::move(request)); },
            [&](RecoveryRequest& request) { payload_server_.HandleRecoveryRequest(sender, std::move(request)); },
            [&](RecoveryReply& reply) { recovery_.HandleReply(std::move(reply)); },
            [&](CatchUpRequest& request) { HandleCatchUpRequest(sender, request, /*with_payloads=*/false); },
            [&](CatchUpSeriesRequest& request) {
              PrefetchPage(sender, request.page, kMaxPageScale * context_.options.catch_up_page_records, request);
            },
            [&](CatchUpReply& reply) { HandleCatchUpReply(sender, std::move(reply), {}); },
            [&](RefillRequest& request) { HandleCatchUpRequest(sender, request.page, recovery_pacer_.MayRefill()); },
            [&](RefillReply& reply) { HandleCatchUpReply(sender, std::move(reply.page), std::move(reply.payloads)); },
            [&]<typename Body>(Body& body) {
              if constexpr (GroupMessage<Body>) HandleGroupMessage(sender, body.header, message);
            }},
        message);
  }

  void PrefetchMessages(std::span<const ReceivedMessage> messages) const override {
    PrefetchMessageState(groups_, context_.store, messages);
  }

  void HandleDisconnect(PeerId peer, const Status& cause) override {
    if (peer.role != Role::kNode) return stage_server_.HandleClientDisconnect(peer, cause);
    const auto node = static_cast<NodeId>(peer.id);
    ForEachGroupOf(node, [&](Group& group) { group.HandleDisconnect(node); });
    lost_connections_ = true;
  }

  TimePoint Poll() override {
    if (context_.clock.now >= next_sweep_time_) Sweep();
    if (!background_messages_.empty()) RunBackgroundStep();
    credit_grantor_.Poll();
    TimePoint deadline;
    do {
      for (Message& message : std::exchange(loopback_, {})) {
        HandleMessage(MakeNodePeer(context_.self.node), std::move(message));
      }
      deadline = std::min({groups_.Poll(), recovery_.Poll(), blob_fetcher_.Poll(), payload_server_.Poll(),
                           verifier_.Poll(), next_sweep_time_});
    } while (!loopback_.empty() || groups_.HasWokenGroups());
    eviction_server_.Poll();
    deadline = std::min(deadline, evictor_.Poll());
    context_.disk_trust.SaveChanges();
    deadline = std::min(deadline, feed_poll_server_.Poll());
    deadline = std::min(deadline, context_.quarantine.Poll());
    quarantine_server_.Poll();
    deadline = std::min(deadline, PollScans());
    if (!term_requests_.requests.empty()) control_plane_.SendToMonitors(std::exchange(term_requests_, {}));
    if (!row_changes_.requests.empty()) control_plane_.SendToMonitors(std::exchange(row_changes_, {}));
    return background_messages_.empty() ? deadline : context_.clock.now;
  }

  bool HoldsGroup(GroupId group) const override { return groups_.Find(group) != nullptr; }

  bool SkipsKnownRow(const MapDelta& delta) const override {
    const bool is_skip = delta.base_epoch == context_.map.epoch && delta.epoch > GetFollowingEpoch(delta.base_epoch);
    if ((!is_skip && delta.base_epoch != 0) || groups_.ids().empty()) return false;
    const GroupTree tree = context_.map.groups.GetTree();
    boost::unordered_flat_map<GroupId, const GroupRow*> new_rows;
    for (const RowChange& change : delta.rows) {
      // The row of a descendant stands for that of a retired group.
      GroupId group = change.group;
      while (!HoldsGroup(group) && !tree.IsRoot(group)) group = tree.GetParent(group);
      if (HoldsGroup(group)) new_rows[group] = &change.row;
    }
    return std::ranges::any_of(groups_.ids(), [&](GroupId group) {
      return SkipsRow(delta, new_rows[group], groups_.Find(group)->row().version);
    });
  }

  std::vector<GroupHealth> CollectHealth() const override { return groups_.health(); }

  std::optional<LogIndex> FindAppliedIndex(GroupId id) const override {
    const Group* group = groups_.Find(id);
    return group != nullptr && group->IsPrimary() ? std::optional(group->replica().log.commit_index()) : std::nullopt;
  }

  LogIndex GetPurgeHorizon(GroupId group) const override { return groups_.Find(group)->replica().log.purge_horizon(); }

  uint64_t GetQuarantinedCount() const override { return context_.quarantine.GetReportedCount(); }

  uint64_t CountUncheckedCopies() const override {
    const auto is_unchecked = [this](GroupId group) { return groups_.Find(group)->IsUnchecked(); };
    return std::ranges::count_if(groups_.ids(), is_unchecked) +
           std::ranges::count_if(unmapped_groups_, IsPlacementGroup, &StoredGroup::group) +
           (context_.quarantine.IsCounting() ? 1 : 0);
  }

  void SetOverrideEpoch(Epoch epoch) override { context_.quarantine.SetOverrideEpoch(epoch); }

  Duration GetCopyLag() const override {
    TimePoint covered_time = context_.clock.now;
    for (const GroupHealth& health : groups_.health())
      covered_time = std::min(covered_time, groups_.Find(health.group)->GetCoveredTime());
    return context_.clock.now - covered_time;
  }

  std::vector<AwaitedNodes> ListAwaitedNodes() const override {
    std::vector<AwaitedNodes> groups;
    for (const GroupHealth& health : groups_.health()) {
      if (health.state != GroupState::kPeering) continue;
      const TargetSet nodes = groups_.Find(health.group)->ListAwaitedNodes();
      if (!nodes.empty()) groups.push_back({health.group, health.row_version, nodes});
    }
    return groups;
  }

  std::vector<NodeId> ListSuccessors(NodeId primary) const override {
    std::vector<NodeId> successors;
    for (const PeerIndex::Entry entry : peers_.FindGroups(primary)) {
      const Group& group = *groups_.Find(entry.group);
      const std::optional<Member> successor =
          group.row().primary.node == primary ? group.FindSuccessor() : std::nullopt;
      if (successor && !Contains(successors, successor->node)) successors.push_back(successor->node);
    }
    return successors;
  }

  void ReplacePrimary(NodeId primary, NodeId successor) override {
    ForEachGroupOf(primary, [&](Group& group) {
      if (group.row().primary.node == primary) group.ReplacePrimary(successor);
    });
  }

  std::vector<NodeId> ListPeers() const override { return peers_.ListPeers(); }

  InspectReply Inspect(const InspectRequest& request) override {
    const DataCounters& counters = context_.counters;
    uint64_t missing_count = 0;
    uint64_t upload_group_count = 0;
    for (const GroupId group : groups_.ids()) {
      missing_count += context_.store.GetMissingCount(group);
      upload_group_count += HasOpenTransfer(groups_.Find(group)->replica()) ? 1 : 0;
    }
    InspectReply reply{.tag = request.tag,
                       .counters = {{"reads", counters.reads},
                                    {"payload_reads", counters.payload_reads},
                                    {"writes", counters.writes},
                                    {"duplicate_writes", counters.duplicate_writes},
                                    {"appended_entries", counters.appended_entries},
                                    {"refused_requests", counters.refused_requests},
                                    {"peerings", counters.peerings},
                                    {"peering_report_us", counters.peering_report_us},
                                    {"peering_adopt_us", counters.peering_adopt_us},
                                    {"peering_commit_us", counters.peering_commit_us},
                                    {"takeovers", counters.takeovers},
                                    {"depositions", counters.depositions},
                                    {"voter_changes", counters.voter_changes},
                                    {"forks", counters.forks},
                                    {"catch_ups", counters.catch_ups},
                                    {"catch_up_records", counters.catch_up_records},
                                    {"forwarded_bytes", counters.forwarded_bytes},
                                    {"recovery_bytes", counters.recovery_bytes},
                                    {"recovered_payload_bytes", counters.recovered_payload_bytes},
                                    {"verified_payload_bytes", counters.verified_payload_bytes},
                                    {"feed_polls", counters.feed_polls},
                                    {"feed_records", counters.feed_records}},
                       .gauges = {{"groups", groups_.ids().size()},
                                  {"missing_payloads", missing_count},
                                  {"quarantined_versions", GetQuarantinedCount()},
                                  {kUploadGroupsGauge, upload_group_count},
                                  {"untrusted_groups", context_.disk_trust.CountUntrustedGroups()}}};
    std::set<GroupId> inspected_groups;
    const size_t unsynced_count = std::ranges::count_if(
        request.groups, [&](GroupId group) { return HoldsGroup(group) && groups_.Find(group)->IsAwaitingSync(); });
    if (!request.groups.empty()) reply.gauges.push_back({kUnsyncedGroupsGauge, unsynced_count});
    for (const GroupId group_id : request.groups) {
      const Group* group = groups_.Find(group_id);
      if (group == nullptr || !inspected_groups.insert(group_id).second) continue;
      reply.groups.push_back(group->Inspect());
      if (group->replica().log.FindDamagedAfter(0) != nullptr) reply.gauges.push_back({kDamagedTailGauge, group_id});
      if (group->replica().log.lineage() == kNoLineage) reply.gauges.push_back({kNoLineageGauge, group_id});
      if (group->IsBackfillProgressing()) reply.gauges.push_back({kBackfillGauge, group_id});
      if (MayHoldForkedWrites(group->replica())) reply.gauges.push_back({kForkedCopyGauge, group_id});
      const std::optional<LogPosition> newest = FindRecordPastLog(group->replica());
      if (newest && !KASKADE_PLANTED_BUG("ignore_unfinished_catch_up")) {
        AddPositionGauges(reply, group_id, kNewestRecordGauges, *newest);
      }
      if (unsynced_count != 0 && group->replica().HasHistory()) {
        AddPositionGauges(reply, group_id, kDurableEntryGauges, group->replica().log.GetDurablePosition());
      }
    }
    return reply;
  }

 private:
  void ConfigureStore() {
    const ClusterMap& map = context_.map;
    if (map.HasVersion(ClusterVersion::kUpgradedServers)) context_.store.EnableCommitProofs();
    if (map.HasVersion(ClusterVersion::kUpgradedClients) && !map.groups.empty())
      context_.store.SetGroupTree(map.groups.GetTree());
  }

  void SuspectNode(NodeId node) override { control_plane_.SuspectNode(node); }

  void SuspectPrimary(NodeId node) override { control_plane_.SuspectPrimary(node); }
  bool IsMonitored() const override { return control_plane_.IsMonitored(); }

  void RequestTerm(const TermRequest& request) override { term_requests_.requests.push_back(request); }
  void RequestRowChange(const RowChangeRequest& request) override { row_changes_.requests.push_back(request); }

  void SendToNode(NodeId node, Message message) override {
    if (const auto* reply = std::get_if<RefillReply>(&message))
      recovery_pacer_.CountServedBytes(reply->payloads.chunk.size());
    if (node == context_.self.node) return loopback_.push_back(std::move(message));
    context_.network.Send(MakeNodePeer(node), std::move(message));
  }

  bool IsBackgroundQueueFull() const {
    return background_messages_.size() + prefetching_page_count_ >= kMaxBackgroundMessages;
  }

  void QueueBackgroundMessage(PeerId sender, Message message) override {
    if (IsBackgroundQueueFull())
      return LogDroppedMessage(sender, "too many catch-up and recovery messages wait", context_.clock.now);
    background_messages_.push_back({sender, std::move(message)});
  }

  void FetchBlob(BlobSource source, std::function<void(bool)> done) override {
    if (!blob_fetcher_.HasRoom(source)) return;
    blob_fetcher_.Fetch(std::move(source),
                        [done = std::move(done)](const BlobOutcome& outcome) { done(outcome.held); });
  }

  void RecoverPayloads(GroupId group, const ObjectRecord* urgent_record) override {
    if (groups_.Find(group) != nullptr && context_.store.GetMissingCount(group) != 0) {
      recovery_.Recover(group, urgent_record);
    }
  }

  void PullPayload(GroupId group, const ObjectRecord& record, std::function<void(bool)> done) override {
    recovery_.Pull(group, record, std::move(done));
  }

  std::shared_ptr<Verification> VerifyPayloads(const Verification& range) override { return verifier_.Start(range); }

  RecoveryPacer& GetRecoveryPacer() override { return recovery_pacer_; }

  // Creates or updates the group as its row in the map says.
  void ApplyMapRow(GroupId group_id) {
    const GroupRow& row = context_.map.groups[group_id];
    const bool is_named = NamesNode(row, context_.self.node);
    Group* group = groups_.Find(group_id);
    if (group != nullptr || is_named) control_plane_.RecordRow(row);
    if (group == nullptr) {
      if (is_named && !HasUnmappedDescendant(group_id)) UpdatePeers(group_id, groups_.Add({.group = group_id}, row));
      return;
    }
    group->HandleRow(row);
    UpdatePeers(group_id, *group);
    groups_.Wake(group_id);
    if (KASKADE_PLANTED_BUG("delete_copy_without_release")) return DeleteOmittedGroup(group_id);
    RequestCopyRelease(group->replica());
  }

  // The map itself must omit this node. After a deletion for a row from a message, an older row of the map could bring
  // the group back as an empty voter.
  void DeleteOmittedGroup(GroupId group_id) {
    Group& group = *groups_.Find(group_id);
    const GroupRow& row = context_.map.groups[group_id];
    if (NamesNode(row, context_.self.node) || row.version != RemoveBallot(group.row().version)) return;
    KASKADE_COVER("data service: delete a group");
    group.Poll();  // Answers its held requests.
    ClearSkipMark(group.replica());
    EraseReleaseMarks(group.replica());
    SaveTermEnds(context_.store, group_id, {});
    EraseTimeFloor(context_.store, group_id);
    EraseBlobMarks(context_.store, group_id);
    groups_.Remove(group_id);
    peers_.RemoveGroup(group_id);
    blob_fetcher_.CancelGroup(group_id);
    context_.store.DeleteGroup(group_id);
    EraseForkMark(context_.store, group_id);
    EraseLogOnlyMark(context_.store, group_id);
    context_.disk_trust.MarkTrusted(group_id);
  }

  // Rule Y3. The rows of the leaves follow in the same delta.
  void ForkRetiredGroups() {
    const LeafTable& rows = context_.map.groups;
    context_.disk_trust.ForkRetiredGroups(rows);
    for (const GroupId parent : std::vector(groups_.ids())) {
      if (!rows.IsRetired(parent)) continue;
      KASKADE_COVER("fork: a running group");
      control_plane_.RecordEpoch(context_.map.epoch);
      groups_.Find(parent)->Retire();
      const std::vector<GroupId> leaves = ForkStoredGroup(rows, context_.store, parent);
      groups_.Fork(parent, leaves);
      peers_.RemoveGroup(parent);
      blob_fetcher_.CancelGroup(parent);
      stage_server_.ForkGroup(parent, leaves);
      for (const GroupId leaf : leaves) RecoverPayloads(leaf, nullptr);
      ++context_.counters.forks;
    }
    if (unmapped_groups_.empty()) return;
    control_plane_.RecordEpoch(context_.map.epoch);
    ForkStoredGroups(context_, unmapped_groups_);
    LoadMappedGroups();
  }

  // A map without a group cannot say that its data may go, so the others stay in `unmapped_groups_`.
  void LoadMappedGroups() {
    for (StoredGroup& stored : std::exchange(unmapped_groups_, {})) {
      if (const GroupRow* row = context_.map.groups.Find(stored.group)) {
        groups_.Add(std::move(stored), *row);
      } else {
        unmapped_groups_.push_back(std::move(stored));
      }
    }
  }

  // Rule Y10: the store has forked `leaf` in an abandoned epoch. It takes no part in it until it is split again.
  bool HasUnmappedDescendant(GroupId leaf) const {
    return std::ranges::any_of(unmapped_groups_, [&](const StoredGroup& stored) {
      return context_.map.groups.FindCoveringLeaf(stored.group) == leaf;
    });
  }

  void RequestAbandonedSplits() {
    for (const StoredGroup& stored : unmapped_groups_) {
      const std::optional<GroupId> leaf = context_.map.groups.FindCoveringLeaf(stored.group);
      if (!leaf) continue;
      KASKADE_COVER("fork: request an abandoned split again");
      RequestTerm({stored.group, context_.map.groups[*leaf].term, context_.self.node});
    }
  }

  // Rule Y5, for a message to a `group` that is no leaf of the map. Returns whether it has moved from `message`.
  bool DeferUntilSplit(PeerId sender, GroupId group, Message& message) {
    if (!context_.map.groups.FindCoveringLeaf(group)) return false;
    KASKADE_COVER("fork: defer a message for an unknown child");
    if (sender.role == Role::kNode) early_messages_.RequestMap(static_cast<NodeId>(sender.id));
    return early_messages_.Defer(sender, message);
  }

  // Rule Y5: a message for one of the leaves makes the sender fetch this node's map.
  void AnnounceSplit(const GroupHeader& header) {
    KASKADE_COVER("fork: announce a split to a member of the parent");
    const GroupId leaf = context_.map.groups.ListLeaves(header.group).front();
    const GroupRow& row = context_.map.groups[leaf];
    SendToNode(header.sender.node, RowNotice{{leaf, row.term, row.version, context_.self, context_.incarnation,
                                              header.sender_incarnation}});
  }

  void UpdatePeers(GroupId group_id, const Group& group) {
    if (peers_.SetRow(group_id, group.row())) lost_connections_ = true;
  }

  template <typename Action>
  void ForEachGroupOf(NodeId node, Action action) {
    for (const PeerIndex::Entry entry : peers_.FindGroups(node)) {
      action(*groups_.Find(entry.group));
      groups_.Wake(entry.group);
    }
  }

  // One message a poll, so that a client request waits for at most one. The replies to new messages leave first, but
  // never twice in a row.
  void RunBackgroundStep() {
    has_deferred_step_ = std::exchange(has_new_messages_, false) && !has_deferred_step_;
    if (has_deferred_step_) return;
    ReceivedMessage received = std::move(background_messages_.front());
    background_messages_.pop_front();
    DispatchMessage(received.sender, received.message);
  }

  // Whichever server runs first takes the budget that has accrued, so the order changes whenever that runs out.
  TimePoint PollScans() {
    const bool is_feed_first = scan_budget_.GetPauseCount() % 2 == 0;
    const TimePoint deadline = is_feed_first ? feed_page_server_.Poll() : listing_server_.Poll();
    return std::min(deadline, is_feed_first ? listing_server_.Poll() : feed_page_server_.Poll());
  }

  void Sweep() {
    next_sweep_time_ = context_.clock.now + context_.options.sweep_interval;
    stage_server_.Sweep();
    feed_poll_server_.Sweep();
    groups_.StartSweep();
    evictor_.Sweep();
    if (std::ranges::none_of(unmapped_groups_, IsPlacementGroup, &StoredGroup::group)) damaged_file_expiry_.Sweep();
    // The handlers refuse or drop them.
    for (ReceivedMessage& early : early_messages_.TakeExpired()) {
      if (!context_.map.groups.Contains(*FindAddressedGroup(early.message))) RunHandler(early.sender, early.message);
    }
    RequestAbandonedSplits();
    recovery_pacer_.UpdateClientTraffic();
    if (context_.map.HasVersion(ClusterVersion::kUpgradedServers)) credit_grantor_.SetPeers(peers_.ListPeers());
    // A failover must not wait for a connection between two replicas that have never talked.
    if (std::exchange(lost_connections_, false)) ConnectToPeers();
  }

  void ConnectToPeers() {
    for (const NodeId peer : peers_.ListPeers()) {
      if (context_.map.GetNode(peer).up) context_.network.Connect(MakeNodePeer(peer));
    }
  }

  void HandleFenceRequest(PeerId sender, const InspectRequest& inspection) {
    for (const GroupId group_id : inspection.groups) {
      if (Group* group = groups_.Find(group_id)) group->StartFence();
    }
    context_.network.Send(sender, Inspect(inspection));
  }

  void HandleCatchUpRequest(PeerId sender, const CatchUpRequest& request, bool with_payloads) {
    if (with_payloads)
      return PrefetchPage(sender, request, context_.options.refill_page_records, RefillRequest{request});
    PrefetchPage(sender, request, context_.options.catch_up_page_records, request);
  }

  // Passes `message`, which contains `request`, to its group. To that, the time of the prefetch is network delay.
  void PrefetchPage(PeerId sender, const CatchUpRequest& request, size_t record_count, Message message) {
    if (sender.role != Role::kNode) return;
    const GroupHeader header = request.header;
    const ScanQuery query{.after_index = std::min(request.cursor, request.previous_applied), .limit = record_count};
    ++prefetching_page_count_;
    context_.store.PrefetchScan(header.group, query, [this, sender, header, message = std::move(message)]() mutable {
      --prefetching_page_count_;
      HandleGroupMessage(sender, header, message);
    });
  }

  // The group gets every page as a RefillReply, with or without payloads.
  void HandleCatchUpReply(PeerId sender, CatchUpReply&& page, PackedPayloads payloads) {
    if (sender.role != Role::kNode) return;
    context_.counters.recovery_bytes += payloads.chunk.size();
    recovery_pacer_.CountPulledBytes(payloads.chunk.size());
    const auto message = std::make_shared<Message>(RefillReply{std::move(page), std::move(payloads)});
    const CatchUpReply& reply = std::get<RefillReply>(*message).page;
    ++prefetching_page_count_;
    const auto prefetch_page = [this, sender, message, &reply] {
      context_.store.PrefetchForInstall(reply.header.group, reply.records, [this, sender, message, &reply] {
        --prefetching_page_count_;
        HandleGroupMessage(sender, reply.header, *message);
      });
    };
    // A rebuild, a backfill, and a member that may have diverged compare the page with their own records.
    if (const Group* group = groups_.Find(reply.header.group); group != nullptr && MayEraseRecords(group->replica()))
      return PrefetchUnlistedRecords(context_, {message, &reply}, reply.after_index, prefetch_page);
    const ScanQuery query{.after_index = reply.after_index, .limit = context_.options.catch_up_page_records};
    context_.store.PrefetchScan(reply.header.group, query, prefetch_page);
  }

  void HandleGroupMessage(PeerId sender, const GroupHeader& header, Message& message) {
    if (sender != MakeNodePeer(header.sender.node) || header.receiver_incarnation != context_.incarnation) return;
    if (!context_.map.groups.Contains(header.group)) {
      if (const auto* append = std::get_if<Append>(&message); append && KASKADE_PLANTED_BUG("parent_accepts_appends")) {
        const GroupHeader reply{header.group,  header.term,          header.row_version,
                                context_.self, context_.incarnation, header.sender_incarnation};
        return SendToNode(header.sender.node,
                          AppendReply{.header = reply,
                                      .durable_index = append->previous.index + append->entries.size(),
                                      .confirmation = append->confirmation});
      }
      if (context_.map.groups.IsRetired(header.group)) AnnounceSplit(header);
      return;
    }
    Group* group = groups_.Find(header.group);
    const GroupRow& known_row = group != nullptr ? group->row() : context_.map.groups[header.group];
    switch (ClassifyOrigin(context_.map, known_row, header)) {
      case MessageOrigin::kOwnHistory:
        break;
      case MessageOrigin::kOtherHistory:
        // The map may be late with the row of a group that this node does not hold.
        if (group != nullptr) RejectLostRow(sender, header.group);
        return;
      case MessageOrigin::kUnknown:
        KASKADE_COVER("data service: defer a message until the map of a new leader");
        if (!IsMonitored()) early_messages_.RequestMap(header.sender.node);
        early_messages_.Defer(sender, message);
        return;
    }
    const bool has_newer_row = header.row && header.row->version > known_row.version;
    if (has_newer_row) control_plane_.RecordRow(*header.row);
    // The group will ignore lower incarnations of the sender, so the monitors must never assign one.
    if (header.sender_incarnation.value() > context_.map.epoch && !KASKADE_PLANTED_BUG("forget_peer_incarnation")) {
      control_plane_.RecordEpoch(header.sender_incarnation.value());
    }
    if (group == nullptr) {
      if (!has_newer_row || !NamesNode(*header.row, context_.self.node) || HasUnmappedDescendant(header.group)) return;
      group = &groups_.Add({.group = header.group}, *header.row);
    }
    group->HandleMessage(header, message);
    groups_.Wake(header.group);
    if (has_newer_row) UpdatePeers(header.group, *group);
    const bool is_release = std::holds_alternative<ReleaseReply>(message) && header.sender == group->row().primary;
    if (is_release && header.row_version == group->row().version && !IsCopyInUse(group->replica()) &&
        group->PrepareDeletion()) {
      DeleteOmittedGroup(header.group);
    }
  }

  // The sender follows none of this node's terms until one is above its own.
  void RejectLostRow(PeerId sender, GroupId group) {
    LogDroppedMessage(sender, "its row or this node's map is of an epoch that etcd has lost", context_.clock.now);
    const GroupRow& row = context_.map.groups[group];
    if (AllowsBallots(row.term)) RequestTerm({group, row.term, row.primary.node});
  }

  NodeContext context_;
  ControlPlane& control_plane_;
  RecoveryPacer recovery_pacer_{context_};  // Outlives the leases that the groups hold.
  GroupTable groups_{context_};
  RequestRouter request_router_{context_, groups_};
  RequestRelay request_relay_{context_};
  StageServer stage_server_{context_, groups_};
  BlobFetcher blob_fetcher_{context_, recovery_pacer_};
  ScanBudget scan_budget_{context_.clock, recovery_pacer_};
  ListingServer listing_server_{context_, groups_, scan_budget_};
  FeedPageServer feed_page_server_{context_, groups_, scan_budget_};
  FeedPollServer feed_poll_server_{context_, groups_};
  PayloadRecovery recovery_{context_, groups_, blob_fetcher_, recovery_pacer_};
  PayloadVerifier verifier_{context_, groups_, recovery_pacer_};
  PayloadServer payload_server_{context_, groups_, recovery_pacer_};
  PayloadEvictor evictor_{context_, groups_};
  DamagedFileExpiry damaged_file_expiry_{context_, groups_};
  EvictionServer eviction_server_{context_, groups_, evictor_};
  QuarantineServer quarantine_server_{context_, groups_};
  CreditGrantor credit_grantor_{context_.store, context_.network, context_.incarnation};
  std::vector<StoredGroup> unmapped_groups_;
  PeerIndex peers_{context_.self.node};
  std::vector<Message> loopback_;
  std::deque<ReceivedMessage> background_messages_;
  EarlyMessages early_messages_{context_};
  size_t leaf_count_ = context_.map.groups.GetCount();  // As of the latest delta.
  size_t prefetching_page_count_ = 0;
  RowChangeBatch row_changes_;
  TermRequestBatch term_requests_;
  TimePoint next_sweep_time_;
  bool lost_connections_ = false;
  bool has_new_messages_ = false;  // Since the last RunBackgroundStep.
  bool has_deferred_step_ = false;
};

}  // namespace

std::unique_ptr<DataService> DataService::Create(const GroupOptions& options, Member self, Incarnation incarnation,
                                                 const Clock& clock, const ClusterMap& map, Store& store,
                                                 DiskTrust& disk_trust, std::vector<StoredGroup> recovered_groups,
                                                 Network& network, ControlPlane& control_plane) {
  return std::make_unique<DataServiceImpl>(options, self, incarnation, clock, map, store, disk_trust,
                                           std::move(recovered_groups), network, control_plane);
}

}  // namespace kaskade
