#include "node/storage_reporter.h"

#include <algorithm>
#include <utility>

#include "kaskade/batch.h"

namespace kaskade {
namespace {

// Together about 1.5% of a core.
constexpr size_t kKeysPerStep = 512;
constexpr Duration kStepInterval = 10ms;
constexpr size_t kSeekCost = 16;  // In keys.

constexpr Duration kIdleInterval = 500ms;
constexpr uint64_t kRecordOverheadBytes = 100;  // In the journal and the index.
constexpr uint64_t kIndexedKeyCount = 3;        // The index has each key this often.

// A changed group is counted again once it has had a write for this many objects, or after this time for each object.
constexpr uint64_t kObjectsPerWrite = 32;
constexpr Duration kRecountTimePerObject = 10ms;

}  // namespace

StorageReporter::StorageReporter(const NodeOptions& options, StorageReport report, const Clock& clock,
                                 const ClusterMap& map, Store& store, const DataService& data_service, Network& network)
    : options_(options),
      report_(std::move(report)),
      clock_(clock),
      map_(map),
      store_(store),
      data_service_(data_service),
      network_(network) {}

TimePoint StorageReporter::Poll() {
  const auto is_counting = [&] { return scan_ || !due_groups_.empty(); };
  if (clock_.now < next_step_time_) return is_counting() ? next_step_time_ : kNever;
  if (!is_counting() && map_.HasVersion(ClusterVersion::kUpgradedClients)) QueueDueGroups();
  for (size_t cost = 0; cost < kKeysPerStep && is_counting() && !is_prefetching_; cost += kSeekCost) {
    if (!scan_) {
      const GroupId group = due_groups_.back();
      due_groups_.pop_back();
      scan_ = Scan{{{group}, data_service_.FindAppliedIndex(group).value_or(0), clock_.now}};
    }
    cost += ContinueScan(kKeysPerStep - cost, /*may_wait=*/false);
  }
  if (clock_.now >= next_report_time_ || (has_new_count_ && !is_counting())) {
    SendReport(MakeMonitorPeers(options_.monitor_count));
    has_new_count_ = false;
    next_report_time_ = clock_.now + options_.status_interval;
  }
  next_step_time_ = clock_.now + (is_counting() ? kStepInterval : kIdleInterval);
  return is_counting() ? next_step_time_ : kNever;
}

void StorageReporter::SendReport(const std::vector<PeerId>& monitors) const {
  StorageReport report = report_;
  for (const auto& [group, count] : counts_) {
    if (data_service_.FindAppliedIndex(group)) report.groups.push_back(count.usage);
  }
  if (map_.HasVersion(ClusterVersion::kServersAfter030)) {
    for (GroupUsage& usage : report.groups) usage.fork_bytes = uint64_t{counts_.at(usage.group).group_local_bytes};
    report.garbage_bytes = store_.GetStatistics().garbage_bytes;
  }
  for (const PeerId monitor : monitors) {
    if (network_.IsConnected(monitor)) network_.Send(monitor, report);
  }
}

void StorageReporter::QueueDueGroups() {
  std::erase_if(counts_, [&](const auto& entry) { return !data_service_.FindAppliedIndex(entry.first); });
  // All at once, so that they share a report.
  const bool may_recount = clock_.now >= next_recount_time_;
  if (may_recount) next_recount_time_ = clock_.now + options_.status_interval;
  for (const GroupHealth& health : data_service_.CollectHealth()) {
    const std::optional<LogIndex> applied_index = data_service_.FindAppliedIndex(health.group);
    if (health.state == GroupState::kPeering || !applied_index) continue;
    const auto count = counts_.find(health.group);
    if (count == counts_.end() || (may_recount && IsDue(count->second, *applied_index)))
      due_groups_.push_back(health.group);
  }
}

bool StorageReporter::IsDue(const Count& count, LogIndex applied_index) const {
  const Duration age = clock_.now - count.time;
  if (applied_index == count.applied_index) return false;
  const uint64_t object_count = count.usage.object_count;
  return applied_index - count.applied_index >= object_count / kObjectsPerWrite ||
         static_cast<uint64_t>(age / kRecountTimePerObject) >= object_count;
}

size_t StorageReporter::ContinueScan(size_t key_limit, bool may_wait) {
  GroupUsage& usage = scan_->count.usage;
  if (!data_service_.FindAppliedIndex(usage.group)) {
    scan_.reset();
    return 0;
  }
  if (scan_->tombstone_cursor) return CountTombstones(key_limit);
  size_t visited_count = 0;
  bool has_more = false;
  const auto select = [&](std::string_view key, bool is_put) {
    has_more = visited_count == key_limit;
    if (has_more) return KeyAction::kStop;
    ++visited_count;
    scan_->cursor = key;
    return is_put ? KeyAction::kCopy : KeyAction::kSkip;
  };
  const KeyScan page = store_.ScanKeys(usage.group, "", std::string(scan_->cursor), may_wait, select);
  for (const ObjectRecord& record : page.records) {
    usage.bytes += record.size + record.key.size() + record.metadata.size() + kRecordOverheadBytes;
    ++usage.object_count;
    if (IsGroupLocalKey(record.key)) {
      scan_->count.group_local_bytes +=
          kIndexedKeyCount * (record.key.size() + record.metadata.size()) + kRecordOverheadBytes;
    }
    const uint64_t hash = GetKeyHash(record.key);
    scan_->run_length = std::exchange(scan_->run_hash, hash) == hash ? scan_->run_length + 1 : 1;
    usage.largest_hash_object_count = std::max(usage.largest_hash_object_count, scan_->run_length);
  }
  if (page.needs_prefetch) {
    is_prefetching_ = true;
    store_.PrefetchScan(usage.group, {ScanQuery::Kind::kKeys, 0, "", scan_->cursor, kKeysPerStep + 1}, [this] {
      is_prefetching_ = false;
      ContinueScan(kKeysPerStep, /*may_wait=*/true);
    });
    return key_limit;
  }
  if (has_more) return visited_count;
  if (map_.HasVersion(ClusterVersion::kServersAfter030)) {
    usage.tombstone_bytes = uint64_t{0};
    scan_->tombstone_cursor = data_service_.GetPurgeHorizon(usage.group);
  } else {
    FinishScan();
  }
  return visited_count;
}

size_t StorageReporter::CountTombstones(size_t record_limit) {
  const GroupId group = scan_->count.usage.group;
  const ScanQuery query{.after_index = scan_->tombstone_cursor.value(), .limit = record_limit};
  const size_t cost =
      std::min<LogIndex>(record_limit, std::max(scan_->count.applied_index, query.after_index) - query.after_index);
  is_prefetching_ = true;
  store_.PrefetchScan(group, query, [this, group, query] {
    is_prefetching_ = false;
    const std::vector<ObjectRecord> records = store_.ScanByIndex(group, query.after_index, query.limit);
    for (const ObjectRecord& record : records) {
      if (record.kind == EntryKind::kDelete)
        *scan_->count.usage.tombstone_bytes += kIndexedKeyCount * record.key.size() + kRecordOverheadBytes;
      scan_->tombstone_cursor = record.position.index;
    }
    if (records.size() < query.limit || scan_->tombstone_cursor >= scan_->count.applied_index) FinishScan();
  });
  return cost;
}

void StorageReporter::FinishScan() {
  counts_.insert_or_assign(scan_->count.usage.group, scan_->count);
  has_new_count_ = true;
  scan_.reset();
}

}  // namespace kaskade
