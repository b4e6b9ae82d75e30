#include "simulation/feed_consumer.h"

#include "base/instrumentation.h"
#include "map/retained_key.h"
#include "simulation/describe.h"

namespace kaskade::simulation {
namespace {

constexpr PeerId kConsumer = {Role::kClient, 8};

bool IsShown(const std::string& key) { return !IsRetainedKey(key) && !IsGroupLocalKey(key); }

// Returns the newest put or delete of each key through `index`.
std::map<std::string, const ObjectRecord*> ReplayLog(const CommittedLog& log, LogIndex index) {
  std::map<std::string, const ObjectRecord*> records;
  for (const LogEntry& entry : log.GetEntries()) {
    if (entry.index() > index) break;
    entry.VisitChanges([&](const ObjectRecord& record) {
      if (IsShown(record.key)) records[record.key] = &record;
    });
  }
  return records;
}

// A primary that has just taken over may not have applied the last entry yet. A voter that has yet to fork
// holds the keys in an ancestor of `group`.
const MemoryGroup& FindNewestCopy(const Cluster& cluster, GroupId group) {
  const MemoryGroup* newest = nullptr;
  for (const Member voter : cluster.GetMap().groups[group].voters) {
    const MemoryGroup* copy = cluster.FindCopy(cluster.nodes[voter.node].GetImage(), group);
    if (copy != nullptr && (newest == nullptr || copy->snapshot.applied > newest->snapshot.applied)) newest = copy;
  }
  if (newest == nullptr) throw Failure("feed: no voter stores group {}", group);
  return *newest;
}

}  // namespace

FeedConsumer::FeedConsumer(Cluster& cluster, const Invariants& invariants)
    : Process(cluster.environment, cluster.fabric, kConsumer), cluster_(cluster), invariants_(invariants) {}

Actor& FeedConsumer::CreateActor() {
  Random& random = environment_.random;
  ClientCoreOptions options = environment_.scenario.client;
  options.client.timeout = random.DrawFlag(0.5) ? 500ms : 25s;
  core_ = ClientCore::Create(clock_, *this, options, random.DrawBits(), std::make_shared<ClientMemory>(SIZE_MAX));
  stream_ = std::make_shared<ChangeStreamState>(
      ChangeStreamState{.cursor = *ChangeCursor::Open(options_, {}), .page_size = random.DrawOneOf({1U, 2U, 1000U})});
  copy_ = saved_copy_;
  round_start_indexes_.clear();
  RunLater(Duration(), [this] { StartRead(); });
  return *core_;
}

void FeedConsumer::DestroyActor() {
  core_->CancelAll();
  core_.reset();
}

void FeedConsumer::StartRead() {
  if (round_start_indexes_.empty()) {
    for (const GroupId group : cluster_.GetMap().groups.GetIds())
      round_start_indexes_[group] = invariants_.GetLog(group).GetLastPosition().index;
  }
  core_->ReadChanges(stream_, [this](const Result<ChangePage>& page) { HandlePage(page); });
}

void FeedConsumer::HandlePage(const Result<ChangePage>& page) {
  if (!IsRunning() || page.code() == StatusCode::kCancelled) return;
  if (!page.ok() && page.code() != StatusCode::kUnavailable) throw Failure("feed: {}", page.status().message());
  if (page.ok()) {
    for (const Change& change : page->changes) ApplyChange(change);
    CheckCompleteGroups();
  }
  if (page.ok() && page->is_current) {
    CheckRound();
    round_start_indexes_.clear();
    ++round_count_;
  }
  Random& random = environment_.random;
  if (random.DrawFlag(0.3)) {
    options_.cursor = stream_->cursor.Serialize();
    saved_copy_ = copy_;
  }
  // Long gaps let tombstones be purged.
  const bool has_gap = !page.ok() || random.DrawFlag(0.2);
  RunLater(has_gap ? random.DrawDuration(10ms, 2s) : Duration(), [this] { StartRead(); });
}

void FeedConsumer::ApplyChange(const Change& change) {
  const ObjectInfo& object = change.object;
  if (change.kind == Change::Kind::kPut) {
    copy_[object.key] = {object.version};
  } else if (change.kind == Change::Kind::kDelete) {
    copy_.erase(object.key);
  }
  const auto is_in_range = [&](const std::string& key) {
    const uint64_t hash = GetKeyHash(key) >> 32;
    return change.first_hash <= hash && hash <= change.last_hash;
  };
  if (change.kind == Change::Kind::kRescan || change.kind == Change::Kind::kLoss) {
    change.kind == Change::Kind::kRescan ? KASKADE_COVER("feed: rescan after a purge") : KASKADE_COVER("feed: loss");
    for (auto& [key, copied] : copy_) copied.is_unconfirmed |= is_in_range(key);
  } else if (change.kind == Change::Kind::kRescanEnd) {
    std::erase_if(copy_, [&](const auto& item) { return item.second.is_unconfirmed && is_in_range(item.first); });
  }
  if (change.kind != Change::Kind::kLoss || cluster_.has_lost_term_ends) return;
  for (const GroupId group : ListGroupsInRange(cluster_.GetMap(), {change.first_hash, change.last_hash})) {
    if (!IsLost(group)) throw Failure("feed: false loss of group {}", group);
  }
}

void FeedConsumer::CheckCompleteGroups() const {
  for (const auto& [group, progress] : stream_->groups) {
    const ChangeCursor::Group& cursor = stream_->cursor.groups[progress.cursor_index];
    if (!cursor.feed.IsComplete()) continue;
    for (const GroupId leaf : cluster_.GetMap().groups.ListLeaves(group)) CheckCompleteLeaf(leaf, cursor.feed.position);
  }
}

void FeedConsumer::CheckCompleteLeaf(GroupId group, LogIndex position) const {
  if (IsLost(group)) return;
  const CommittedLog& log = invariants_.GetLog(group);
  if (position > log.GetLastPosition().index) throw Failure("feed: group {} is read past its log", group);
  const auto expected_records = ReplayLog(log, position);
  for (const auto& [key, newest] : log.GetRecords()) {
    const auto record = expected_records.find(key);
    const bool exists = record != expected_records.end() && record->second->kind == EntryKind::kPut;
    const auto copied = copy_.find(key);
    if (copied == copy_.end() ? !exists : exists && copied->second.version == record->second->position) continue;
    throw Failure("feed: wrong copy of {:?} at index {} of group {}", key, position, group);
  }
}

void FeedConsumer::CheckRound() const {
  for (const auto& [group, index] : round_start_indexes_) {
    for (const GroupId leaf : cluster_.GetMap().groups.ListLeaves(group)) CheckShownEntries(leaf, index);
  }
}

void FeedConsumer::CheckShownEntries(GroupId group, LogIndex through_index) const {
  if (IsLost(group)) return;
  const CommittedLog& log = invariants_.GetLog(group);
  for (const auto& [key, record] : ReplayLog(log, through_index)) {
    const auto copied = copy_.find(key);
    if (copied != copy_.end() ? copied->second.version >= record->position
                              : log.HasDeleteAfter(key, record->position.index - 1)) {
      continue;
    }
    throw Failure("feed: a current page has not shown {}", Describe(*record));
  }
}

void FeedConsumer::CheckFinalCopy() const {
  const ClusterMap& map = cluster_.GetMap();
  size_t object_count = 0;
  for (const GroupId group : map.groups.GetIds()) {
    for (const auto& [key, object] : FindNewestCopy(cluster_, group).objects) {
      const ObjectRecord& record = object.stored.record;
      if (record.kind != EntryKind::kPut || !IsShown(key) || map.GetGroupOfKey(key) != group) continue;
      ++object_count;
      const auto copied = copy_.find(key);
      if (copied == copy_.end() || copied->second.version != record.position) {
        throw Failure("feed: the final copy lacks {}", Describe(record));
      }
    }
  }
  if (copy_.size() != object_count)
    throw Failure("feed: the final copy has {} keys, not {}", copy_.size(), object_count);
}

}  // namespace kaskade::simulation
