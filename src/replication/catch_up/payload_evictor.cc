#include "replication/catch_up/payload_evictor.h"

#include <algorithm>
#include <numeric>

#include "base/instrumentation.h"
#include "map/domain_rule.h"
#include "wire/message_validation.h"

namespace kaskade {
namespace {

constexpr uint64_t kMaxBatchBytes = uint64_t{64} << 20;
constexpr uint64_t kMinReadBytesPerSecond = 10'000'000;  // A holder that reads slower is not awaited.
constexpr int kPagesPerSweep = 1000;
constexpr uint64_t kMaxLostReserveCount = 3;  // An eviction may precede its space by that many reserves.
constexpr int kMaxPauseExponent = 12;

bool HoldsPayload(Store& store, GroupId group, const ObjectReference& object) {
  const std::optional<StoredObject> stored = store.Lookup(group, object.key);
  return stored && stored->record.position == object.position && !stored->missing;
}

// The space returns only with the next checkpoint and garbage collection, so a higher rate would evict too much.
uint64_t GetBytesPerSweep(const Store& store) { return std::max<uint64_t>(store.GetStatistics().reserve_bytes / 2, 1); }

}  // namespace

// No eviction helps a store that lacks only inodes.
bool PayloadEvictor::NeedsSpace() const {
  const Store& store = context_.store;
  return store.GetSpaceState() == SpaceState::kExhausted && context_.clock.now >= resume_time_ &&
         store.GetCredit(SpaceUse::kNewRecord) <= store.GetStatistics().reserve_bytes / 4;
}

// A store that shrinks and stays exhausted loses that space to another program. Only a further eviction shows whether
// that program has stopped, so the pauses between those double.
void PayloadEvictor::PauseIfSpaceIsLost() {
  const StoreStatistics statistics = context_.store.GetStatistics();
  const uint64_t live_bytes = statistics.used_bytes - std::min(statistics.garbage_bytes, statistics.used_bytes);
  if (context_.store.HasCredit(SpaceUse::kRetention)) {
    peak_live_bytes_ = 0;
    pause_count_ = 0;
    resume_time_ = {};
  }
  peak_live_bytes_ = std::min(std::max(peak_live_bytes_, live_bytes), statistics.capacity_bytes);
  const uint64_t tolerated_bytes = kMaxLostReserveCount * statistics.reserve_bytes;
  if (live_bytes + tolerated_bytes >= peak_live_bytes_ || !NeedsSpace()) return;
  peak_live_bytes_ = live_bytes + tolerated_bytes;
  pause_count_ = std::min(pause_count_ + 1, kMaxPauseExponent);
  resume_time_ = context_.clock.now + context_.options.sweep_interval * (1 << pause_count_);
}

TargetSet PayloadEvictor::ListHolders(GroupId group_id) const {
  const Group* group = groups_.Find(group_id);
  if (group == nullptr || !group->replica().HasHistory() || !NeedsSpace()) return {};
  const GroupRow& row = group->row();
  TargetSet nodes = group->replica().ListOtherLiveNodes(row.voters);
  nodes.erase(std::ranges::remove_if(nodes, [&](NodeId node) { return !Contains(row.targets, node); }).begin(),
              nodes.end());
  if (!Contains(row.targets, context_.self.node) || nodes.size() != kQuorumSize) return {};
  // With fewer than 3 racks, this copy may be the only one outside the rack or the host of the others.
  const DomainCounts shared = CountInDomains(context_.map, nodes, nodes.front());
  const DomainCounts own = CountInDomains(context_.map, nodes, context_.self.node);
  const bool is_only_outside =
      (shared.rack == kQuorumSize && own.rack == 0) || (shared.host == kQuorumSize && own.host == 0);
  return is_only_outside ? TargetSet() : nodes;
}

void PayloadEvictor::Sweep() {
  if (context_.store.GetSpaceState() == SpaceState::kNormal) cursors_.clear();
  PauseIfSpaceIsLost();
  if (pending_groups_.empty() && context_.map.HasVersion(ClusterVersion::kServersAfter030) && NeedsSpace())
    pending_groups_.assign(groups_.ids().begin(), groups_.ids().end());
}

TimePoint PayloadEvictor::PollBatch() {
  const TimePoint now = context_.clock.now;
  if (batch_ && now >= batch_->deadline) SkipGroup();
  while (!batch_ && !is_loading_ && !pending_groups_.empty()) {
    if (ListHolders(pending_groups_.front()).empty()) {
      SkipGroup();
    } else if (limiter_.TryAdmit(now, context_.options.sweep_interval / kPagesPerSweep)) {
      LoadPage(pending_groups_.front());
    } else {
      return limiter_.GetAdmissionTime();
    }
  }
  return batch_ ? batch_->deadline : kNever;
}

void PayloadEvictor::SkipGroup() {
  batch_.reset();
  pending_groups_.pop_front();
}

void PayloadEvictor::LoadPage(GroupId group) {
  is_loading_ = true;
  Store& store = context_.store;
  const ScanQuery query{.after_index = cursors_[group].index, .limit = context_.options.recovery_batch_objects};
  store.PrefetchScan(group, query, [this, &store, group, query] {
    const auto page =
        std::make_shared<std::vector<ObjectRecord>>(store.ScanByIndex(group, query.after_index, query.limit));
    store.PrefetchForInstall(group, *page, [this, group, page] {
      is_loading_ = false;
      StartBatch(group, *page);
    });
  });
}

void PayloadEvictor::StartBatch(GroupId group, const std::vector<ObjectRecord>& page) {
  const TargetSet holders = ListHolders(group);
  Cursor& cursor = cursors_[group];
  if (page.empty()) cursor = {.index = cursor.retry_index.value_or(cursor.index)};
  if (holders.empty() || page.empty()) return SkipGroup();
  Batch batch{.request = {++context_.last_tag, group, RemoveBallot(groups_.Find(group)->row().version)},
              .awaited_nodes = holders};
  std::vector<ObjectReference>& objects = batch.request.objects;
  uint64_t bytes = 0;
  for (const ObjectRecord& record : page) {
    if (bytes >= std::min(GetBytesPerSweep(context_.store), kMaxBatchBytes) ||
        objects.size() == kMaxRecoveryObjectCount)
      break;
    batch.end_index = record.position.index;
    ObjectReference object{record.key, record.position};
    if (record.size <= context_.options.min_eviction_ratio * EstimateSize(record) ||
        !HoldsPayload(context_.store, group, object))
      continue;
    objects.push_back(std::move(object));
    bytes += record.size;
  }
  if (objects.empty()) {
    cursor.index = batch.end_index;
    return;
  }
  batch.holder_counts.resize(objects.size());
  batch.deadline = context_.clock.now + 2 * context_.options.request_hold_time +
                   std::chrono::seconds(bytes / kMinReadBytesPerSecond);
  batch_ = std::move(batch);
  for (const NodeId node : holders) context_.network.Send(MakeNodePeer(node), batch_->request);
}

void PayloadEvictor::HandleReply(NodeId sender, const EvictionReply& reply) {
  if (!batch_ || reply.tag != batch_->request.tag || !Contains(batch_->awaited_nodes, sender)) return;
  if (reply.is_refused) return SkipGroup();
  batch_->awaited_nodes.erase(std::ranges::find(batch_->awaited_nodes, sender));
  for (uint32_t index = 0; index < batch_->holder_counts.size(); ++index)
    batch_->holder_counts[index] += Contains(reply.held_indexes, index) ? 1 : 0;
  if (batch_->awaited_nodes.empty()) EvictBatch();
}

void PayloadEvictor::EvictBatch() {
  Store& store = context_.store;
  const GroupId group = batch_->request.group;
  if (ListHolders(group).empty() || !store.HasCredit(SpaceUse::kDelete)) return SkipGroup();
  // Under a later row, a holder may have been released because this copy was complete.
  bool is_row_current = RemoveBallot(groups_.Find(group)->row().version) == batch_->request.row_version;
  if (KASKADE_PLANTED_BUG("evict_under_later_row")) is_row_current = true;
  if (!is_row_current) return SkipGroup();
  size_t required_count = kQuorumSize;
  if (KASKADE_PLANTED_BUG("evict_beside_one_holder")) required_count = 1;
  Cursor& cursor = cursors_[group];
  uint64_t bytes = 0;
  for (size_t index = 0; index < batch_->holder_counts.size(); ++index) {
    const ObjectReference& object = batch_->request.objects[index];
    if (!HoldsPayload(store, group, object)) continue;
    const ObjectRecord record = store.Lookup(group, object.key).value().record;
    if (batch_->holder_counts[index] < required_count ||
        (record.blob && context_.quarantine.NeedsPayload(group, record.blob))) {
      cursor.retry_index = cursor.retry_index.value_or(object.position.index - 1);
      continue;
    }
    KASKADE_COVER("evictor: evict a payload");
    store.EvictPayload(group, object.key);
    bytes += record.size;
  }
  store.RequestSync();
  groups_.Wake(group);
  // A holder may have read the whole batch although nothing was evicted.
  const double sweep_count = bytes == 0 ? 1 : static_cast<double>(bytes) / static_cast<double>(GetBytesPerSweep(store));
  // One large blob frees much more than that rate, but no later than a small one.
  limiter_.ChargeCost(context_.clock.now, std::chrono::duration_cast<Duration>(context_.options.sweep_interval *
                                                                               std::min(sweep_count, 2.0)));
  cursor.index = batch_->end_index;
  if (bytes == 0) return SkipGroup();
  batch_.reset();
}

// Beside a second full target the group takes no puts anyway, so each payload keeps its three copies.
bool EvictionServer::MayConfirm(const EvictionRequest& request) const {
  const Group* group = groups_.Find(request.group);
  if (group == nullptr || !group->replica().HasHistory() || !group->replica().IsVoter()) return false;
  if (context_.store.GetSpaceState() != SpaceState::kNormal) return false;
  bool is_evicting = evictor_.IsEvicting(request.group);
  if (KASKADE_PLANTED_BUG("confirm_while_evicting")) is_evicting = false;
  bool has_same_row = RemoveBallot(group->row().version) == request.row_version;
  if (KASKADE_PLANTED_BUG("confirm_eviction_of_other_row")) has_same_row = true;
  return !is_evicting && has_same_row;
}

void EvictionServer::HandleRequest(NodeId sender, EvictionRequest&& request) {
  if (!MayConfirm(request) || request.objects.empty() || context_.HasTooManyPendingReads())
    return context_.network.Send(MakeNodePeer(sender), EvictionReply{request.tag, /*is_refused=*/true});
  const auto records = std::make_shared<std::vector<ObjectRecord>>();
  for (const ObjectReference& object : request.objects)
    records->push_back({.position = object.position, .kind = EntryKind::kPut, .key = object.key});
  const EvictionRequest& stored = checks_.insert_or_assign(sender, Check{std::move(request)}).first->second.request;
  ++context_.pending_reads;
  context_.store.PrefetchForInstall(stored.group, *records, [this, sender, tag = stored.tag, records] {
    --context_.pending_reads;
    const auto found = checks_.find(sender);
    if (found == checks_.end() || found->second.request.tag != tag) return;
    Check& check = found->second;
    check.held_indexes.resize(check.request.objects.size());
    std::iota(check.held_indexes.begin(), check.held_indexes.end(), 0);
    DropAbsentPayloads(check);
    Verification range{.group = check.request.group, .is_urgent = true};
    if (!check.held_indexes.empty() && !KASKADE_PLANTED_BUG("confirm_unread_eviction")) {
      const auto get_log_index = [&](uint32_t index) { return check.request.objects[index].position.index; };
      const auto [first, last] = std::ranges::minmax(check.held_indexes, {}, get_log_index);
      range.verified_index = range.after_index = get_log_index(first) - 1;
      range.through_index = get_log_index(last);
    }
    check.verification = context_.host.VerifyPayloads(range);
  });
}

void EvictionServer::DropAbsentPayloads(Check& check) const {
  std::erase_if(check.held_indexes, [&](uint32_t index) {
    return !HoldsPayload(context_.store, check.request.group, check.request.objects[index]);
  });
}

void EvictionServer::Poll() {
  for (auto check = checks_.begin(); check != checks_.end();)
    check = PollCheck(check->first, check->second) ? checks_.erase(check) : std::next(check);
}

bool EvictionServer::PollCheck(NodeId requester, Check& check) {
  if (!MayConfirm(check.request)) {
    context_.network.Send(MakeNodePeer(requester), EvictionReply{check.request.tag, /*is_refused=*/true});
    return true;
  }
  if (!check.verification || !check.verification->IsDone()) return false;
  if (!check.sequence) {
    DropAbsentPayloads(check);
    check.sequence = KASKADE_PLANTED_BUG("confirm_unsynced_eviction") ? 0 : context_.store.RequestSync();
  }
  if (context_.store.GetDurableSequence() < *check.sequence) return false;
  DropAbsentPayloads(check);
  context_.network.Send(MakeNodePeer(requester),
                        EvictionReply{check.request.tag, /*is_refused=*/false, std::move(check.held_indexes)});
  return true;
}

}  // namespace kaskade
