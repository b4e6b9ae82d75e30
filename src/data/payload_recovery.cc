#include "data/payload_recovery.h"

#include <algorithm>
#include <span>
#include <tuple>

#include "base/instrumentation.h"
#include "group/read.h"
#include "wire/message_codec.h"

namespace kaskade {
namespace {

constexpr Duration kBacklogPollInterval = 5ms;
constexpr size_t kScanLimitAfterBlob = 8;

// Whether `node` is the stand-in of `row`, and 2 targets keep the payloads available without it.
bool IsMetadataOnly(const ClusterMap& map, const GroupRow& row, NodeId node) {
  return row.stand_in == node && std::ranges::count_if(row.voters, [&](Member voter) {
                                   return map.IsLive(voter) && Contains(row.targets, voter.node);
                                 }) >= 2;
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
  if (!has_batch) passes_.try_emplace(group);
}

void PayloadRecovery::HandleReply(RecoveryReply&& reply) {
  const auto found = batches_.find(reply.tag);
  // No RecoveryRequest was sent for the batch of a blob.
  if (found == batches_.end() ||
      (found->second.records.front().blob && !KASKADE_PLANTED_BUG("accept_reply_for_blob_batch")))
    return;
  auto item = batches_.extract(found);
  Batch& batch = item.mapped();
  pacer_.HandleReplyDelay(batch.sources.front(),
                          context_.clock.now - (batch.deadline - context_.options.request_hold_time));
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
  batch.records = std::move(remaining);
  batch.sources.erase(batch.sources.begin());
  SendToNextSource(std::move(batch));
}

TimePoint PayloadRecovery::Poll() {
  if (batches_.empty() && passes_.empty() && urgent_records_.empty()) {
    pacer_.Reset();
    return kNever;
  }
  const TimePoint now = context_.clock.now;
  std::vector<uint64_t> overdue_tags;
  for (const auto& [tag, batch] : batches_) {
    if (now >= batch.deadline) overdue_tags.push_back(tag);
  }
  for (const uint64_t tag : overdue_tags) HandleReply({.tag = tag});

  if (context_.store.GetSpaceState() != SpaceState::kNormal) {
    passes_.clear();
    urgent_records_.clear();
  }
  const size_t window = GetWindow();
  while (!urgent_records_.empty() && batches_.size() < 2 * window) {
    auto item = urgent_records_.extract(urgent_records_.begin());
    for (ObjectRecord& record : item.mapped()) {
      if (record.blob) StartBatch(item.key(), {record});
    }
    std::erase_if(item.mapped(), [](const ObjectRecord& record) { return record.blob.has_value(); });
    StartBatch(item.key(), std::move(item.mapped()));
  }
  TimePoint deadline = kNever;
  // The count bounds the loop when batches end at once, as they do without a live source.
  for (size_t count = 0; !passes_.empty() && batches_.size() < window; ++count) {
    if (now < pacer_.next_pull_time() || context_.store.IsBacklogged() || !HasSpaceForBatch() || count == window) {
      deadline = now < pacer_.next_pull_time() ? pacer_.next_pull_time() : now + kBacklogPollInterval;
      break;
    }
    const auto pass = ChoosePass();
    const GroupId group = pass->first;
    if (pass->second.page == Pass::Page::kLoading) break;  // So are all others.
    if (pass->second.page == Pass::Page::kAbsent) LoadPage(group, pass->second);
    if (pass->second.page == Pass::Page::kLoading) continue;
    std::vector<ObjectRecord> records = TakeRecords(group, pass->second);
    pass->second.last_turn = ++turn_;
    if (records.empty()) passes_.erase(pass);
    StartBatch(group, std::move(records));
  }
  for (const auto& [tag, batch] : batches_) deadline = std::min(deadline, batch.deadline);
  return deadline;
}

size_t PayloadRecovery::GetWindow() {
  // Metadata comes first: until a group has it, new writes have only 2 copies.
  if (context_.running_catch_ups != 0) return 1;
  return pacer_.GetWindow();
}

// Replies are stored even while the store is backlogged, so together they may take only half of its free space
// (journal/store-garbage-collection.md).
bool PayloadRecovery::HasSpaceForBatch() const {
  return batches_.empty() ||
         (batches_.size() + 1) * GetMaxBatchBytes() <= context_.store.GetStatistics().available_bytes / 2;
}

std::map<GroupId, PayloadRecovery::Pass>::iterator PayloadRecovery::ChoosePass() {
  const auto get_rank = [&](const std::pair<const GroupId, Pass>& pass) {
    const Group* group = groups_.Find(pass.first);
    const size_t live_count = group == nullptr ? 0 : group->replica().ListOtherLiveNodes(group->row().voters).size();
    return std::tuple(pass.second.page == Pass::Page::kLoading, std::min<size_t>(live_count, 2), pass.second.last_turn);
  };
  return std::min_element(passes_.begin(), passes_.end(),
                          [&](const auto& left, const auto& right) { return get_rank(left) < get_rank(right); });
}

void PayloadRecovery::LoadPage(GroupId group, Pass& pass) {
  pass.page = Pass::Page::kLoading;
  const ScanQuery query{
      .kind = ScanQuery::Kind::kMissing, .after_index = pass.cursor, .limit = context_.options.recovery_batch_objects};
  context_.store.PrefetchScan(group, query, [this, group] {
    if (const auto found = passes_.find(group); found != passes_.end()) found->second.page = Pass::Page::kLoaded;
  });
}

std::vector<ObjectRecord> PayloadRecovery::TakeRecords(GroupId group, Pass& pass) const {
  pass.page = Pass::Page::kAbsent;
  if (groups_.Find(group) == nullptr) return {};
  size_t limit = context_.options.recovery_batch_objects;
  if (pacer_.HasClientTraffic()) limit = (limit + 1) / 2;
  // A batch holds one blob, so a long scan among blobs would be wasted.
  if (pass.is_after_blob) limit = std::min(limit, kScanLimitAfterBlob);
  std::vector<ObjectRecord> records = context_.store.ScanMissing(group, pass.cursor, limit);
  if (records.empty()) return records;
  size_t count = 1;
  if (!records.front().blob) {
    for (uint64_t size = records.front().size;
         count < records.size() && !records[count].blob && size < GetMaxBatchBytes(); ++count) {
      size += records[count].size;
    }
  }
  records.resize(count);
  pass.cursor = records.back().position.index;
  pass.is_after_blob = records.back().blob.has_value();
  return records;
}

std::vector<NodeId> PayloadRecovery::ListSources(const GroupRow& row) const {
  const auto is_unusable = [&](NodeId node) { return node == context_.self.node || !context_.map.GetNode(node).up; };
  std::vector<NodeId> sources = ListMemberNodes(row);
  std::erase_if(sources, is_unusable);
  // ListMemberNodes puts the voters first. A stand-in has few payloads, so it is never the first choice.
  const auto voter_count = std::ranges::count_if(row.voters, [&](Member voter) { return !is_unusable(voter.node); });
  const std::span voters = std::span(sources).first(voter_count);
  if (voters.empty()) return sources;
  std::ranges::rotate(voters, voters.begin() + static_cast<ptrdiff_t>(batch_count_ % voters.size()));
  const auto get_load = [&](NodeId node) {
    return std::pair(node == row.stand_in, std::ranges::count_if(batches_, [&](const auto& item) {
                       return item.second.sources.front() == node;
                     }));
  };
  std::ranges::iter_swap(voters.begin(), std::ranges::min_element(voters, {}, get_load));
  return sources;
}

void PayloadRecovery::StartBatch(GroupId group_id, std::vector<ObjectRecord> records) {
  Group* group = groups_.Find(group_id);
  if (group == nullptr || records.empty()) return;
  // A past member's records are outdated, and the group is about to be deleted here.
  if (!group->replica().IsVoterOrTarget()) return;
  std::vector<NodeId> sources = ListSources(group->row());
  if (sources.empty()) return;
  uint64_t size = 0;
  for (const ObjectRecord& record : records) size += record.size;
  pacer_.CountPulledBytes(size);
  pacer_.CountPulledObjects(records.size());
  ++batch_count_;
  const std::optional<RequestId> blob = records.front().blob;
  if (!blob) return SendToNextSource({group_id, std::move(records), std::move(sources)});

  const uint64_t tag = ++context_.last_tag;
  BlobSource source{group_id, *blob, {records.front().size, records.front().crc32c}, sources, records.front().position};
  batches_[tag] = {group_id, std::move(records), std::move(sources)};
  blob_fetcher_.Fetch(std::move(source), [this, tag](bool held) {
    const auto item = batches_.extract(tag);
    pacer_.GrowWindow();
    if (held) Repair(item.mapped().group, item.mapped().records.front(), {});
  });
}

void PayloadRecovery::SendToNextSource(Batch batch) {
  if (batch.records.empty() || batch.sources.empty()) return;
  RecoveryRequest request{.tag = ++context_.last_tag, .group = batch.group};
  for (const ObjectRecord& record : batch.records) request.objects.push_back({record.key, record.position});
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
  if (group == nullptr || store.GetSpaceState() == SpaceState::kExhausted) return;
  KASKADE_COVER("recovery: repair a payload");
  group->replica().RepairPayload(record, payload);
  if (store.GetMissingCount(group_id) == 0) groups_.Wake(group_id);
}

}  // namespace kaskade
