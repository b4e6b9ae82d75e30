#include "simulation/invariants.h"

#include <algorithm>
#include <ranges>

#include "base/codec.h"
#include "base/instrumentation.h"
#include "base/store_id.h"
#include "map/quorum.h"
#include "map/record_metadata.h"
#include "map/retained_key.h"
#include "replication/catch_up/log_only.h"
#include "simulation/describe.h"
#include "store/reserved_groups.h"

namespace kaskade::simulation {

Invariants::Invariants(Cluster& cluster) : cluster_(cluster) {
  cluster.fabric.AddObserver(std::bind_front(&Invariants::HandleMessage, this));
  cluster.history.AddObserver(std::bind_front(&Invariants::HandleEpoch, this));
  CheckAllPayloadsPeriodically();
}

void Invariants::HandleApply(NodeId node, GroupId group, Epoch lineage, const LogEntry& entry) {
  last_copies_.HandleApply(node, group, entry);
  if (node == cluster_.late_node) return;  // It may still apply entries of the abandoned history.
  for (const GroupId leaf : GetRows().ListLeaves(group)) {
    if (leaf == group) return ApplyToLeaf(node, leaf, lineage, entry);
    KASKADE_COVER("simulation: a member of a retired group applies an entry");
    ApplyToLeaf(node, leaf, lineage, MakeInheritedEntry(entry, GetRows().GetTree().GetRange(leaf)));
  }
}

void Invariants::ApplyToLeaf(NodeId node, GroupId group, Epoch lineage, const LogEntry& entry) {
  if (IsLost(group)) return unchecked_entries_.push_back({node, group, lineage, entry.record});
  CommittedLog& log = logs_[group];
  if (entry.index() <= log.GetLastPosition().index) {
    const LogEntry& committed = log.GetEntries()[entry.index() - 1];
    if (committed.record == entry.record && std::ranges::equal(committed.GetSideRecords(), entry.GetSideRecords()) &&
        committed.request == entry.request && committed.result == entry.result)
      return;
    throw Failure("divergence: n{} applies {} to G{}, but {} is committed", node, Describe(entry), group,
                  Describe(committed));
  }
  KASKADE_TRACE(cluster_.environment, "n{} COMMIT G{} {}", node, group, Describe(entry));
  const auto request = requests_.find(entry.request);
  log.Append(entry, request == requests_.end() ? nullptr : &request->second);
  CheckEntryCopies(group, entry.record.position);
  CheckCommittedPayload(group, entry.record);
}

void Invariants::HandleInstallRecord(NodeId node, GroupId group, const ObjectRecord& record) {
  if (group == kLogOnlyGroup) {
    const auto marked_group = static_cast<GroupId>(record.position.index - 1);
    if (const LogOnlyState state = Decode<LogOnlyState>(record.metadata).value(); !state.is_complete) {
      saved_log_only_start_ = {node, marked_group, state.start};
    } else {
      for (const GroupId leaf : GetRows().ListLeaves(marked_group)) CheckBackfilledCopy(node, leaf);
    }
  }
  if (!IsPlacementGroup(group)) return;  // A node's own record.
  KASKADE_TRACE(cluster_.environment, "n{} installs G{} {}", node, group, Describe(record));
  for (const GroupId leaf : GetRows().ListLeaves(group)) {
    if (leaf != group && !MakeInheritedEntry({record}, GetRows().GetTree().GetRange(leaf)).record.ChangesKey())
      continue;
    const LogEntry* committed = logs_[leaf].FindEntry(record.position);
    const ObjectRecord* change = committed != nullptr ? committed->FindChange(record.key) : nullptr;
    if (IsLost(leaf) || (change != nullptr && *change == record)) continue;
    throw Failure("divergence: n{} installs {} in G{}, which is not committed", node, Describe(record), leaf);
  }
}

void Invariants::HandleInstallSnapshot(NodeId node, GroupId group, const GroupSnapshot& snapshot) {
  KASKADE_TRACE(cluster_.environment, "n{} installs G{} snapshot {}", node, group, Describe(snapshot.applied));
  for (const GroupId leaf : GetRows().ListLeaves(group)) {
    // Rule X: the source of a lineage applies its tail directly before the snapshot that starts that lineage.
    for (AppliedEntry& applied : unchecked_entries_) {
      if (applied.node == node && applied.group == leaf && snapshot.applied.term + 1 == snapshot.lineage)
        applied.lineage = snapshot.lineage;
    }
    if (IsLost(leaf) || snapshot.applied.index == 0) continue;
    if (logs_[leaf].FindEntry(snapshot.applied) == nullptr) {
      throw Failure("divergence: n{} installs snapshot {} in G{}, which is not committed", node,
                    Describe(snapshot.applied), leaf);
    }
    CheckCopiedRecords(node, leaf, group, snapshot);
  }
}

// Rule C: beside a log-only voter, the loss of `node` must leave a whole copy that needs no purged tombstone.
void Invariants::HandlePurge(NodeId node, GroupId group, LogIndex purge_horizon) {
  if (!GetRows().Contains(group) || IsLost(group) || node == cluster_.late_node) return;
  const auto is_log_only = [&](const MemoryImage& image) {
    return FindLogOnlyIndex(image, cluster_.FindStoredId(image, group)) != 0;
  };
  const auto is_log_only_voter = [&](Member voter) {
    return cluster_.IsIntact(voter) && is_log_only(cluster_.nodes[voter.node].GetDurableImage());
  };
  const auto is_past_horizon = [&](const MemoryImage& image) {
    const MemoryGroup* copy = cluster_.FindCopy(image, group);
    return copy != nullptr && copy->snapshot.applied.index >= purge_horizon && !is_log_only(image);
  };
  const auto is_other_holder = [&](const NodeProcess& other) {
    return other.GetNodeId() != node && is_past_horizon(other.GetDurableImage());
  };
  if (std::ranges::none_of(GetRows()[group].voters, is_log_only_voter) ||
      std::ranges::any_of(cluster_.nodes, is_other_holder) ||
      std::ranges::any_of(cluster_.destroyed_disks | std::views::values, is_past_horizon) ||
      (cluster_.rolled_back_disk && is_past_horizon(cluster_.rolled_back_disk->second))) {
    return;
  }
  throw Failure("early purge: n{} purges G{} through {}, which no other whole copy has applied", node, group,
                purge_horizon);
}

void Invariants::CheckCopiedRecords(NodeId node, GroupId group, GroupId stored_id,
                                    const GroupSnapshot& snapshot) const {
  if (snapshot.lineage != 0 || node == cluster_.late_node) return;
  const MemoryImage& image = cluster_.nodes[node].GetImage();
  const MemoryGroup* copy = image.FindGroup(stored_id);
  // CheckBackfilledCopy covers the records through that index.
  // An older mark does not count in a rebuild.
  const bool joins_log = saved_log_only_start_ == std::tuple(node, stored_id, snapshot.applied);
  const LogIndex log_only_index = joins_log ? snapshot.applied.index : FindLogOnlyIndex(image, stored_id);
  for (const auto& [key, record] : logs_[group].GetRecords()) {
    if (record->position.index > snapshot.applied.index || record->position.index <= log_only_index) continue;
    const MemoryObject* object = copy != nullptr ? copy->FindObject(key) : nullptr;
    const bool is_absent = object == nullptr || object->stored.record.kind == EntryKind::kDelete;
    if (is_absent ? record->kind == EntryKind::kDelete : object->stored.record == *record) continue;
    throw Failure("partial copy: n{} takes position {} of G{} without {}", node, Describe(snapshot.applied), group,
                  Describe(*record));
  }
}

void Invariants::HandleEventEnd() {
  saved_log_only_start_.reset();
  for (const auto& [node, group, lineage, record] : std::exchange(unchecked_entries_, {})) {
    const ObjectRecord& committed =
        restarted_histories_.try_emplace({group, lineage, record.position.index}, record).first->second;
    if (committed == record) continue;
    throw Failure("divergence: n{} applies {} to G{} of lineage {}, but {} is committed", node, Describe(record), group,
                  lineage, Describe(committed));
  }
}

void Invariants::HandleDurableChange(NodeId /*node*/) {
  for (const GroupId group : GetRows().GetIds()) CheckEntryCopies(group, logs_[group].GetLastPosition());
}

void Invariants::HandleMessage(PeerId sender, PeerId receiver, const Message& message) {
  if (const auto* request = std::get_if<WriteRequest>(&message)) {
    requests_.insert_or_assign(request->request, *request);
    requests_by_tag_[{sender, request->header.tag}] = request->request;
  } else if (const auto* relay = std::get_if<RelayRequest>(&message); relay != nullptr && relay->write) {
    relayed_requests_[{sender, relay->write->header.tag}] = relay->write->request;
  } else if (const auto* reply = std::get_if<WriteReply>(&message)) {
    HandleWriteReply(cluster_.nodes.at(sender.id), receiver, *reply);
  } else if (const auto* vote = std::get_if<WitnessReply>(&message); vote != nullptr && sender.role == Role::kNode) {
    CheckPromise(cluster_.nodes.at(sender.id), *vote);
  }
}

void Invariants::CheckPromise(const NodeProcess& node, const WitnessReply& reply) const {
  if (reply.kind != WitnessRequest::Kind::kPrepare || !reply.is_granted) return;
  MemoryWitnessStorage storage(node.GetWitnessImage());
  const WitnessReply durable = Acceptor(/*process_nonce=*/0, &storage).HandleRequest({});
  if (std::tie(durable.status.epoch, durable.promised_ballot) >= std::tie(reply.base_epoch, reply.ballot)) return;
  throw Failure("unsynced promise: n{} grants round {} on base {}", node.GetNodeId(), reply.ballot.round,
                reply.base_epoch);
}

void Invariants::HandleWriteReply(const NodeProcess& primary, PeerId client, const WriteReply& reply) {
  if (reply.header.code != ReplyCode::kOk || reply.result != StatusCode::kOk) return;
  if (const auto relayed = relayed_requests_.find({client, reply.header.tag}); relayed != relayed_requests_.end()) {
    if (relay_acknowledgements_.contains({relayed->second, reply.position})) return;
    throw Failure("relay: no primary has acknowledged this write at {}", Describe(reply.position));
  }
  const WriteRequest& request = requests_.at(requests_by_tag_.at({client, reply.header.tag}));
  if (client.role == Role::kNode) relay_acknowledgements_.emplace(request.request, reply.position);
  last_copies_.AddAcknowledgement(request.key, reply.position);
  for (const SideWrite& write : request.batch ? request.batch->side_writes : std::vector<SideWrite>()) {
    if (!IsGroupLocalKey(write.key)) last_copies_.AddAcknowledgement(write.key, reply.position);
  }
  const GroupId group = cluster_.GetMap().GetGroupOfKey(request.key);
  const Epoch lineage = cluster_.GetMap().groups[group].lineage;
  if (reply.header.row_version.value() >= lineage && reply.position.term < lineage) {
    throw Failure("lost lineage: {} of G{} is acknowledged in lineage {}", Describe(reply.position), group, lineage);
  }
  ClaimCommitted(group, reply.position, "an acknowledgement");
  CheckAcknowledgedCopies(primary, group, {.position = reply.position});
  const ObjectRecord* newest = logs_[group].FindRecord(request.key);
  if (newest != nullptr && newest->position.index > reply.position.index) return;
  CheckAcknowledgedCopies(primary, group,
                          {.position = reply.position,
                           .kind = request.kind,
                           .key = request.key,
                           .size = request.digest.size,
                           .blob = request.payload ? std::nullopt : std::optional(request.request)});
}

// Rule V starts no term.
void Invariants::RecordInheritingVoters(const ClusterMap& previous, const RowChange& change) {
  const std::optional<GroupId> group =
      previous.groups.empty() ? std::nullopt : previous.groups.FindCoveringLeaf(change.group);
  const GroupRow* row = group ? previous.groups.Find(*group) : nullptr;
  if (row == nullptr || row->term == change.row.term) return;
  for (const Member voter : change.row.voters) {
    const uint64_t store_id = cluster_.history.GetState().GetLedger(voter.node).store_id;
    const auto is_predecessor = [&](const auto& disk) {
      return disk.first.node == voter.node && disk.first != voter && Contains(row->voters, disk.first) &&
             GetStoreOrigin(store_id) == GetStoreOrigin(disk.second.identity.store_id);
    };
    if (std::ranges::any_of(cluster_.destroyed_disks, is_predecessor)) inheriting_voters_.insert(voter);
  }
}

void Invariants::HandleEpoch(const ClusterMap& previous, const MapDelta& delta) {
  for (const NodeChange& change : delta.nodes) {
    const Member before = previous.GetMember(change.node);
    if (before.generation == 0 || change.record.generation == before.generation) continue;
    if (cluster_.destroyed_disks.contains(before)) continue;
    // The late node of a site restore may report the sequences that the other stores have lost.
    const bool is_restored = cluster_.late_node != kNoNode && cluster_.late_node != change.node;
    if (!is_restored && (!cluster_.rolled_back_disk || cluster_.rolled_back_disk->first != before)) {
      throw Failure("false rollback: the intact store of n{} gets a new generation", change.node);
    }
    cluster_.destroyed_disks.emplace(before, cluster_.nodes[change.node].GetImage());
  }
  for (const GroupId parent : ListRetiredGroups(previous, delta)) {
    for (const GroupId leaf : GetRows().ListLeaves(parent)) {
      logs_.erase(leaf);  // Of an abandoned split.
      logs_.try_emplace(leaf, logs_[parent], GetRows().GetTree().GetRange(leaf));
    }
  }
  for (const RowChange& change : delta.rows) {
    RecordInheritingVoters(previous, change);
    CheckEntryCopies(change.group, logs_[change.group].GetLastPosition());
    if (change.row.lineage != 0 && !IsLost(change.group)) throw Failure("G{} restarts its history", change.group);
  }
  CheckRacks(delta);
}

void Invariants::CheckRacks(const MapDelta& delta) {
  const MonitorState& state = cluster_.history.GetState();
  std::set<std::string> planned_racks;
  std::set<std::string> remaining_racks;
  for (NodeId node = 0; node < state.map.nodes.size(); ++node) {
    const NodeRecord& record = state.map.nodes[node];
    if (record.in || state.GetLedger(node).out_while_down) planned_racks.insert(record.rack);
    if (record.in) remaining_racks.insert(record.rack);
  }
  has_lacked_racks_ |=
      !state.map.groups.empty() && (planned_racks.size() < kReplicaCount || remaining_racks.size() < 2);
  if (has_lacked_racks_) return;
  for (const auto& [group, row] : delta.rows) {
    if (cluster_.misplaced_groups.contains(group)) continue;
    std::set<std::string> voter_racks;
    std::set<std::string> target_racks;
    for (const Member voter : row.voters) voter_racks.insert(state.map.GetNode(voter.node).rack);
    for (const NodeId target : row.targets) target_racks.insert(state.map.GetNode(target).rack);
    if (voter_racks.size() < row.voters.size() || target_racks.size() < row.targets.size()) {
      throw Failure("shared rack: G{} has two voters or targets in one rack in {}", group, Describe(row));
    }
  }
}

void Invariants::CheckEntryCopies(GroupId group, LogPosition position) const {
  if (position.index == 0 || IsLost(group)) return;
  const GroupRow& row = cluster_.GetMap().groups[group];
  const auto holds_entry = [&](Member voter) {
    const auto held_entry = [&](const auto& disk) {
      return disk.first.node == voter.node && HoldsEntry(cluster_.FindCopy(disk.second, group), position);
    };
    if ((voter.generation == kLostGeneration || inheriting_voters_.contains(voter)) &&
        (std::ranges::any_of(cluster_.destroyed_disks, held_entry) ||
         (cluster_.rolled_back_disk && held_entry(*cluster_.rolled_back_disk))))
      return true;
    return HoldsEntry(cluster_.FindDurableGroup(voter, group), position) ||
           HoldsEntry(cluster_.FindRolledBackGroup(voter, group), position);
  };
  const ptrdiff_t count = std::ranges::count_if(row.voters, holds_entry);
  if (count < 2) {
    throw Failure("entry copies: committed entry {} of G{} is durable on {} voters of {}", Describe(position), group,
                  count, Describe(row));
  }
}

// A blob keeps its damage when it moves.
size_t Invariants::CountCorruptedCopies(GroupId group, const ObjectRecord& record) const {
  size_t count = cluster_.corrupted_versions.count({group, record.position.index});
  if (FindBlobSource(record).empty()) return count;
  for (const LogEntry& entry : logs_[group].GetEntries()) {
    if (entry.record.blob == record.blob && entry.index() < record.position.index)
      count += cluster_.corrupted_versions.count({group, entry.index()});
  }
  return count;
}

void Invariants::CheckPayloadCopies(GroupId group, const ObjectRecord& record) const {
  if (record.kind != EntryKind::kPut || IsLost(group)) return;
  size_t count = 0;
  for (const NodeProcess& node : cluster_.nodes)
    count += HoldsPayload(cluster_.FindCopy(node.GetDurableImage(), group), record) ? 1 : 0;
  for (const auto& [member, image] : cluster_.destroyed_disks)
    count += HoldsPayload(cluster_.FindCopy(image, group), record) ? 1 : 0;
  if (cluster_.rolled_back_disk)
    count += HoldsPayload(cluster_.FindCopy(cluster_.rolled_back_disk->second, group), record) ? 1 : 0;
  if (const auto& disk = cluster_.salvaged_disk;
      disk && !HoldsPayload(cluster_.FindCopy(cluster_.nodes[disk->first.node].GetDurableImage(), group), record))
    count += HoldsPayload(cluster_.FindCopy(disk->second, group), record) ? 1 : 0;
  if (count == 0 || count + CountCorruptedCopies(group, record) < 2) {
    throw Failure("payload copies: committed {} of G{} is durable on {} disks", Describe(record), group, count);
  }
}

void Invariants::CheckAcknowledgedCopies(const NodeProcess& primary, GroupId group, const ObjectRecord& record) const {
  if (IsLost(group)) return;
  const bool is_put = record.kind == EntryKind::kPut;
  const auto holds = [&](const MemoryImage& image) {
    const MemoryGroup* copy = cluster_.FindCopy(image, group);
    return is_put ? HoldsPayload(copy, record) : HoldsEntry(copy, record.position);
  };
  size_t count = is_put ? CountCorruptedCopies(group, record) : 0;
  for (const NodeProcess& node : cluster_.nodes) count += holds(node.GetDurableImage()) ? 1 : 0;
  if (cluster_.rolled_back_disk && holds(cluster_.rolled_back_disk->second)) ++count;
  const Duration lifetime = cluster_.environment.scenario.node.group.confirmation_lifetime;
  for (const auto& [member, image] : cluster_.destroyed_disks) {
    count += holds(image) && primary.GetReplyTime(member) + lifetime >= cluster_.environment.GetTime() ? 1 : 0;
  }
  if (count < 2) throw Failure("acknowledged copies: {} of G{} is on {} disks", Describe(record), group, count);
}

void Invariants::CheckCommittedPayload(GroupId group, const ObjectRecord& record) const {
  if (IsRetainedKey(record.key) && record.blob) return;  // The voters pull it from the primary after the commit.
  const auto is_listed = [&](const std::map<std::string, std::set<LogPosition>>& puts) {
    const auto found = puts.find(record.key);
    return found != puts.end() && found->second.contains(record.position);
  };
  if (is_listed(cluster_.destroyed_payloads)) return;
  if (is_listed(cluster_.damaged_sole_copies) && cluster_.HasUntrustedStart()) return;
  CheckPayloadCopies(group, record);
}

void Invariants::CheckBackfilledCopy(NodeId node, GroupId group) const {
  if (IsLost(group) || node == cluster_.late_node) return;
  const MemoryGroup& copy = *cluster_.FindCopy(cluster_.nodes[node].GetImage(), group);
  if (copy.snapshot.lineage >= kDamagedLineage) return;  // It has inherited the mark of an earlier backfill.
  std::map<std::string, const ObjectRecord*> expected_records;
  for (const LogEntry& entry : logs_[group].GetEntries()) {
    if (entry.index() > copy.snapshot.applied.index) break;
    entry.VisitChanges([&](const ObjectRecord& record) { expected_records[record.key] = &record; });
  }
  for (const auto& [key, record] : expected_records) {
    const MemoryObject* object = copy.FindObject(key);
    const bool may_be_purged =
        record->kind == EntryKind::kDelete && record->position.index <= copy.snapshot.purge_horizon;
    if (object != nullptr ? object->stored.record.position.index < record->position.index : !may_be_purged)
      throw Failure("incomplete backfill: n{} lacks {} of G{}", node, Describe(*record), group);
  }
}

void Invariants::CheckAllPayloadsPeriodically() {
  for (const GroupId group : GetRows().GetIds()) {
    for (const auto& [key, record] : logs_[group].GetRecords()) CheckCommittedPayload(group, *record);
  }
  cluster_.environment.Schedule(40ms, [this] { CheckAllPayloadsPeriodically(); });
}

void Invariants::ClaimCommitted(GroupId group, LogPosition position, const char* claimant) {
  CheckEntryCopies(group, position);
  if (logs_[group].FindEntry(position) == nullptr) claims_.push_back({group, position, claimant});
}

void Invariants::CheckClaims() const {
  for (const Claim& claim : claims_) {
    const auto lacks_entry = [&](GroupId leaf) { return !IsLost(leaf) && !logs_[leaf].FindEntry(claim.position); };
    if (std::ranges::none_of(GetRows().ListLeaves(claim.group), lacks_entry)) continue;
    throw Failure("vanished write: {} returned {} of G{}, which was never committed", claim.claimant,
                  Describe(claim.position), claim.group);
  }
}

}  // namespace kaskade::simulation
