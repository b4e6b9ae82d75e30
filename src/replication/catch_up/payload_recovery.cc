#include "replication/catch_up/payload_recovery.h"

#include <algorithm>
#include <span>
#include <tuple>

#include "base/instrumentation.h"
#include "objects/records/read.h"
#include "wire/message_codec.h"

namespace kaskade {
namespace {

constexpr Duration kBacklogPollInterval = 2ms;
constexpr size_t kMaxTurnsInOnePoll = 32;
constexpr uint64_t kMinPayloadReadBytes = 4096;
constexpr uint64_t kMaxScatteredBytes = uint64_t{1} << 20;
constexpr uint64_t kUncollectedGarbageDivisor = 32;  // Garbage collection may leave this fraction of the used bytes.

// Whether `node` is the stand-in of `row`, and 2 targets keep the payloads available without it. A full one may have
// evicted them (rule K). The row stops naming a stand-in that is drained, full or evicted, although it may still vote.
bool IsMetadataOnly(const ClusterMap& map, const GroupRow& row, NodeId node) {
  const auto is_evicted = [&](NodeId target) { return map.GetNode(target).evicted; };
  const bool is_stand_in =
      row.stand_in == node || (!Contains(row.targets, node) && std::ranges::any_of(row.targets, is_evicted));
  return is_stand_in && std::ranges::count_if(row.voters, [&](Member voter) {
                          return map.IsLive(voter) && Contains(row.targets, voter.node) &&
                                 !map.GetNode(voter.node).full;
                        }) >= 2;
}

// The followers pull from the primary whatever that can pull, so that the last holder sends each payload only once.
// Without monitors the map does not show whether it is full.
bool PullsFromFormerMembers(const Replica& replica) {
  const NodeContext& context = replica.context;
  const Member primary = replica.row().primary;
  return primary == context.self || context.map.GetNode(primary.node).full ||
         IsMetadataOnly(context.map, replica.row(), primary.node) || !context.host.IsMonitored();
}

}  // namespace

void PayloadRecovery::Recover(GroupId group, const ObjectRecord* urgent_record) {
  if (IsMetadataOnly(context_.map, groups_.Find(group)->row(), context_.self.node)) return;
  if (urgent_record != nullptr) {
    std::vector<ObjectRecord>& records = urgent_records_[group];
    if (records.size() < context_.options.recovery_batch_objects && !Contains(records, *urgent_record)) {
      records.push_back(*urgent_record);
    }
    return;
  }
  const bool has_batch =
      std::any_of(batches_.begin(), batches_.end(), [&](const auto& item) { return item.second.group == group; });
  if (!has_batch && !groups_.Find(group)->replica().HasReachedFillLimit()) schedule_.AddGroup(group);
}

void PayloadRecovery::Pull(GroupId group, const ObjectRecord& record, std::function<void(bool)> done) {
  if (groups_.Find(group) == nullptr) return done(false);
  const Replica& replica = groups_.Find(group)->replica();
  Batch batch{group, {record}, ListSources(replica)};
  std::vector<NodeId> possible_holders = batch.sources;
  for (const Member voter : replica.row().voters) {
    if (voter != context_.self && !replica.IsReplaced(voter)) possible_holders.push_back(voter.node);
  }
  if (batch.sources.empty()) return done(possible_holders.empty());
  batch.done = [possible_holders, done = std::move(done)](const std::vector<NodeId>& denying_nodes) {
    done(std::ranges::all_of(possible_holders, [&](NodeId node) { return Contains(denying_nodes, node); }) ||
         KASKADE_PLANTED_BUG("take_silence_for_denial"));
  };
  SendBatch(std::move(batch));
}

void PayloadRecovery::HandleReply(RecoveryReply&& reply) {
  const auto found = batches_.find(reply.tag);
  // No RecoveryRequest was sent for the batch of a blob.
  if (found == batches_.end() || (!found->second.lease && !KASKADE_PLANTED_BUG("accept_reply_for_blob_batch"))) return;
  auto item = batches_.extract(found);
  Batch& batch = item.mapped();
  uint64_t received_size = 0;
  for (const std::optional<Bytes>& payload : reply.payloads) received_size += payload ? payload->size() : 0;
  uint64_t overhead_size = 0;
  for (const ObjectRecord& record : batch.records) overhead_size += EstimateSize(record);
  // A refusal or a timeout has no payload slots.
  const bool denies_remainder = reply.payloads.size() == batch.records.size();
  if (const std::unique_ptr<PullLease> lease = std::move(batch.lease))
    denies_remainder ? lease->HandleDenial(received_size, overhead_size) : lease->HandleReply(received_size);
  if (denies_remainder) batch.denying_nodes.push_back(batch.sources.front());
  reply.payloads.resize(batch.records.size());
  std::vector<ObjectRecord> remaining;
  for (size_t index = 0; index < batch.records.size(); ++index) {
    ObjectRecord& record = batch.records[index];
    const std::optional<Bytes>& payload = reply.payloads[index];
    context_.counters.recovery_bytes += payload ? Encode(payload->size()).size() + 1 + payload->size() : 1;
    if (payload && IsInlinePayloadOf(record, *payload)) {
      context_.counters.recovered_payload_bytes += record.size;
      Repair(batch.group, record, *payload);
    } else {
      remaining.push_back(std::move(record));
    }
  }
  // A source that lacks a few payloads, which may have been replaced since, keeps its run.
  if (2 * remaining.size() > batch.records.size()) schedule_.AvoidSource(batch.group, batch.sources.front());
  batch.records = std::move(remaining);
  batch.sources.erase(batch.sources.begin());
  SendToNextSource(std::move(batch));
}

TimePoint PayloadRecovery::Poll() {
  if (batches_.empty() && schedule_.IsEmpty() && urgent_records_.empty()) return kNever;
  const TimePoint now = context_.clock.now;
  std::vector<uint64_t> overdue_tags;
  for (auto& [tag, batch] : batches_) {
    if (!batch.lease) continue;
    if (now >= batch.deadline && batch.lease->TryExtend()) batch.deadline = now + context_.options.request_hold_time;
    if (now >= batch.deadline || !context_.map.GetNode(batch.sources.front()).up) overdue_tags.push_back(tag);
  }
  for (const uint64_t tag : overdue_tags) HandleReply({.tag = tag});

  if (context_.store.GetSpaceState() != SpaceState::kNormal) {
    schedule_.Clear();
    urgent_records_.clear();
  }
  TimePoint deadline = now;
  for (size_t count = 0; deadline <= now; ++count) {
    blob_fetcher_.SendWaitingRequests();
    if (schedule_.IsEmpty() && urgent_records_.empty()) {
      deadline = kNever;
    } else if (deadline = GetStartTime(); deadline <= now) {
      // Turns end at once without a live source. The count bounds this step of the event loop.
      if (count == kMaxTurnsInOnePoll) return now + 1us;
      deadline = urgent_records_.empty() ? StartPassTurn() : StartUrgentTurn();
    }
  }
  for (const auto& [tag, batch] : batches_) deadline = std::min(deadline, batch.deadline);
  return deadline;
}

TimePoint PayloadRecovery::GetStartTime() const {
  if (batches_.size() >= context_.options.max_recovery_batches || blob_fetcher_.IsSaturated()) return kNever;
  return pacer_.IsDiskBehind() || !HasSpaceForBatch() ? context_.clock.now + kBacklogPollInterval : context_.clock.now;
}

TimePoint PayloadRecovery::StartUrgentTurn() {
  auto& [group, pending] = *urgent_records_.begin();
  const std::vector<NodeId> sources = ListSourcesOfPass(group);
  if (!sources.empty()) {
    if (const TimePoint time = pacer_.GetPullTime(sources.front()); time > context_.clock.now) return time;
    const auto end = pending.begin() + static_cast<ptrdiff_t>(CountTurnRecords(pending));
    std::vector<ObjectRecord> records(pending.begin(), end);
    pending.erase(pending.begin(), end);
    StartBatches(group, std::move(records), sources);
  }
  if (sources.empty() || pending.empty()) urgent_records_.erase(urgent_records_.begin());
  return context_.clock.now;
}

TimePoint PayloadRecovery::StartPassTurn() {
  // Metadata comes first: until a group has it, new writes have only 2 copies.
  if (context_.running_catch_ups != 0 && !batches_.empty()) return kNever;
  RecoveryRun* chosen = nullptr;
  TimePoint deadline = kNever;
  for (RecoveryRun* run : schedule_.ListCurrentRuns()) {
    if (run->page == RecoveryRun::Page::kAbsent) LoadPage(*run);
    if (run->page == RecoveryRun::Page::kLoading) continue;
    const TimePoint pull_time = pacer_.GetPullTime(run->source);
    deadline = std::min(deadline, pull_time);
    run->has_awaited_source |= pacer_.GetLoad(run->source) >= 1;
    if (pull_time > context_.clock.now) continue;
    if (chosen == nullptr || pacer_.GetLoad(run->source) < pacer_.GetLoad(chosen->source)) chosen = run;
  }
  if (chosen == nullptr) return deadline;
  const GroupId group = chosen->group;
  std::vector<ObjectRecord> records = TakeRecords(*chosen);
  if (records.empty() || groups_.Find(group)->replica().HasReachedFillLimit()) {
    schedule_.RemoveRun(chosen->id);
    return context_.clock.now;
  }
  std::vector<NodeId> sources = ListSourcesOfPass(group);
  // A few payloads arrive sooner from all sources at once.
  if (context_.store.GetMissingCount(group) * (records.front().size + kMinPayloadReadBytes) > kMaxScatteredBytes) {
    const auto source = std::ranges::find(sources, chosen->source);
    std::rotate(sources.begin(), source, std::next(source));
  }
  schedule_.RecordTurn(*chosen, records, context_.clock.now);
  StartBatches(group, std::move(records), sources);
  return context_.clock.now;
}

// Replies are stored even while the store is backlogged, so together they may take only half of its free space
// (journal/store-garbage-collection.md).
bool PayloadRecovery::HasSpaceForBatch() const {
  if (!context_.store.HasCredit(SpaceUse::kPayload)) return false;
  return batches_.empty() || (batches_.size() + 1) * 2 * context_.options.max_message_bytes <=
                                 context_.store.GetStatistics().available_bytes / 2;
}

// Rule K: a store evicts payloads below half of its reserve, so these blobs must leave it 3/4.
bool PayloadRecovery::HasSpaceForBlob(GroupId group, const ObjectRecord& record) const {
  const Store& store = context_.store;
  if (store.HasCompleteBlob(group, record.blob.value())) return true;
  if (KASKADE_PLANTED_BUG("pull_blob_without_space")) return true;
  const auto count_unstaged_bytes = [&](GroupId blob_group, const ObjectRecord& put) {
    return put.blob ? put.size - std::min(put.size, store.GetStagedSize(blob_group, *put.blob)) : 0;
  };
  const StoreStatistics statistics = store.GetStatistics();
  uint64_t needed_bytes = statistics.reserve_bytes / 4 + count_unstaged_bytes(group, record);
  for (const auto& [tag, batch] : batches_) needed_bytes += count_unstaged_bytes(batch.group, batch.records.front());
  const uint64_t uncollected_bytes =
      std::min(statistics.garbage_bytes, statistics.used_bytes / kUncollectedGarbageDivisor);
  return needed_bytes <= store.GetCredit(SpaceUse::kPayload) + statistics.garbage_bytes - uncollected_bytes;
}

RecoverySchedule::GroupInfo PayloadRecovery::DescribeGroup(GroupId group_id) const {
  const Group* group = groups_.Find(group_id);
  if (group == nullptr || !group->replica().IsVoterOrTarget()) return {};
  const Replica& replica = group->replica();
  const TargetSet voters = replica.ListOtherLiveNodes(replica.row().voters);
  RecoverySchedule::GroupInfo info{.live_voter_count = voters.size(), .last_index = replica.log.commit_index()};
  // A stand-in has few payloads.
  std::ranges::remove_copy(voters, std::back_inserter(info.sources), replica.row().stand_in);
  if (info.sources.empty()) {
    info.sources = ListSources(replica);
  } else {
    // The nodes that rebuild the groups of one set of nodes then start with different sources.
    std::ranges::rotate(info.sources, info.sources.begin() + static_cast<ptrdiff_t>(group_id % info.sources.size()));
  }
  return info;
}

void PayloadRecovery::LoadPage(RecoveryRun& run) {
  run.page = RecoveryRun::Page::kLoading;
  const ScanQuery query{.kind = ScanQuery::Kind::kMissing, .after_index = run.cursor, .limit = GetScanLimit(run)};
  context_.store.PrefetchScan(run.group, query, [this, id = run.id] {
    if (RecoveryRun* found = schedule_.FindRun(id)) found->page = RecoveryRun::Page::kLoaded;
  });
}

size_t PayloadRecovery::GetScanLimit(const RecoveryRun& run) const {
  const size_t limit = context_.options.recovery_batch_objects;
  return std::min(pacer_.HasClientTraffic() ? (limit + 1) / 2 : limit, run.scan_limit);
}

std::vector<ObjectRecord> PayloadRecovery::TakeRecords(RecoveryRun& run) const {
  run.page = RecoveryRun::Page::kAbsent;
  std::vector<ObjectRecord> records = context_.store.ScanMissing(run.group, run.cursor, GetScanLimit(run));
  std::erase_if(records, [&](const ObjectRecord& record) { return record.position.index > run.end_index; });
  if (!records.empty()) records.resize(CountTurnRecords(records));
  return records;
}

size_t PayloadRecovery::CountTurnRecords(const std::vector<ObjectRecord>& records) const {
  const uint64_t max_size = std::min<uint64_t>(pacer_.GetRequestSize(), 2 * context_.options.max_message_bytes);
  size_t count = 1;
  for (uint64_t size = records.front().size; count < records.size(); ++count) {
    size += records[count].size;
    if (size > max_size) break;
  }
  return count;
}

std::vector<NodeId> PayloadRecovery::ListSources(const Replica& replica) const {
  const GroupRow& row = replica.row();
  const auto is_unusable = [&](NodeId node) { return node == context_.self.node || !context_.map.GetNode(node).up; };
  std::vector<NodeId> sources = ListMemberNodes(row);
  for (const auto& [node, expiry_time] : replica.former_holders) {
    if (!Contains(sources, node) && PullsFromFormerMembers(replica) &&
        !KASKADE_PLANTED_BUG("release_past_members_early"))
      sources.push_back(node);
  }
  std::erase_if(sources, is_unusable);
  // ListMemberNodes puts the voters first. A stand-in has few payloads, so it is never the first choice.
  const auto voter_count = std::ranges::count_if(row.voters, [&](Member voter) { return !is_unusable(voter.node); });
  const std::span voters = std::span(sources).first(voter_count);
  if (voters.empty()) return sources;
  std::ranges::rotate(voters, voters.begin() + static_cast<ptrdiff_t>(batch_count_ % voters.size()));
  const auto get_load = [&](NodeId node) { return std::pair(node == row.stand_in, pacer_.GetLoad(node)); };
  std::ranges::iter_swap(voters.begin(), std::ranges::min_element(voters, {}, get_load));
  return sources;
}

std::vector<NodeId> PayloadRecovery::ListSourcesOfPass(GroupId group_id) const {
  const Group* group = groups_.Find(group_id);
  // A past member's records are outdated, and the group is about to be deleted here.
  return group != nullptr && group->replica().IsVoterOrTarget() ? ListSources(group->replica()) : std::vector<NodeId>();
}

void PayloadRecovery::StartBatches(GroupId group, std::vector<ObjectRecord> records,
                                   const std::vector<NodeId>& sources) {
  for (const ObjectRecord& record : records) {
    if (record.blob && HasSpaceForBlob(group, record)) SendBatch({group, {record}, sources});
  }
  std::erase_if(records, [](const ObjectRecord& record) { return record.blob.has_value(); });
  if (!records.empty()) SendBatch({group, std::move(records), sources});
}

void PayloadRecovery::SendBatch(Batch batch) {
  ++batch_count_;
  const ObjectRecord& record = batch.records.front();
  if (!record.blob) return SendToNextSource(std::move(batch));

  const uint64_t tag = ++context_.last_tag;
  BlobSource source{batch.group, *record.blob, {record.size, record.crc32c}, batch.sources, record.position};
  source.is_urgent = batch.done != nullptr;
  batches_[tag] = std::move(batch);
  blob_fetcher_.Fetch(std::move(source), [this, tag](const BlobOutcome& outcome) {
    const Batch finished = std::move(batches_.extract(tag).mapped());
    if (!outcome.denying_nodes.empty()) schedule_.MarkFailed(finished.group, true);
    if (outcome.last_source != finished.sources.front())
      schedule_.AvoidSource(finished.group, finished.sources.front());
    if (outcome.held) Repair(finished.group, finished.records.front(), {});
    const bool may_be_intact = outcome.held || outcome.has_read_error;
    if (finished.done) finished.done(may_be_intact ? std::vector<NodeId>() : outcome.denying_nodes);
  });
}

void PayloadRecovery::SendToNextSource(Batch batch) {
  if (batch.records.empty()) batch.denying_nodes.clear();
  if (batch.records.empty() || batch.sources.empty()) {
    if (!batch.denying_nodes.empty()) schedule_.MarkFailed(batch.group, true);
    if (batch.done) batch.done(batch.denying_nodes);
    return;
  }
  RecoveryRequest request{.tag = ++context_.last_tag, .group = batch.group};
  uint64_t size = 0;
  for (const ObjectRecord& record : batch.records) {
    request.objects.push_back({record.key, record.position});
    size += record.size;
  }
  batch.lease = pacer_.StartPull(batch.sources.front(), size, batch.records.size());
  const PeerId source = MakeNodePeer(batch.sources.front());
  batch.deadline = context_.clock.now + context_.options.request_hold_time;
  batches_[request.tag] = std::move(batch);
  Message message = std::move(request);
  context_.counters.recovery_bytes += MeasureMessage(message);
  context_.network.Send(source, std::move(message));
}

void PayloadRecovery::Repair(GroupId group_id, const ObjectRecord& record, const Bytes& payload) {
  Group* group = groups_.Find(group_id);
  Store& store = context_.store;
  if (group == nullptr || !store.HasCredit(SpaceUse::kPayload)) return;
  KASKADE_COVER("recovery: repair a payload");
  group->replica().RepairPayload(record, payload);
  schedule_.MarkFailed(group_id, false);
  if (store.GetMissingCount(group_id) == 0) groups_.Wake(group_id);
}

}  // namespace kaskade
