#include "simulation/index_process.h"

#include "map/index_slices.h"
#include "simulation/describe.h"

namespace kaskade::simulation {
namespace {

// Keys are "k" and a number, so its first digit serves as the bucket.
std::optional<BucketUsage> MeasureUsage(const ObjectRecord& record) {
  return BucketUsage{record.key.substr(0, 2), 1, record.size};
}

}  // namespace

IndexProcess::IndexProcess(Cluster& cluster, uint32_t index)
    : Process(cluster.environment, cluster.fabric, MakeIndexPeer(index)), cluster_(cluster) {}

Actor& IndexProcess::CreateActor() {
  IndexOptions options = environment_.scenario.index;
  options.slice = GetId().id % options.slice_count;
  options.seed = environment_.random.DrawBits();
  options.measure_usage = MeasureUsage;
  TaskRunner& runner = *this;
  return server_.emplace(clock_, *this, std::move(options), store_, runner, *LoadIndex(store_, "simulation"));
}

void IndexProcess::DestroyActor() {
  server_.reset();
  if (HasPower()) return;
  Random& random = environment_.random;
  const size_t write_count = store_.GetWriteCount();
  store_.TruncateWrites(write_count -
                        random.DrawInteger(0, random.DrawOneOf({std::min<size_t>(3, write_count), write_count})));
}

void IndexProcess::RunTask(const std::function<void()>& work, const std::function<void()>& done) {
  const auto draw_delay = [this] {
    const Duration delay = environment_.random.DrawDuration(10us, environment_.scenario.sync_delay);
    return std::max(delay, environment_.random.DrawFlag(0.5) ? slow_store_end_time_ - environment_.GetTime() : delay);
  };
  RunLater(draw_delay(), [this, work, done, delay = draw_delay()] {
    work();
    RunLater(delay, done);
  });
}

void IndexProcess::ScheduleFault() {
  environment_.Schedule(environment_.random.AddJitter(environment_.scenario.index_fault_gap), [this] {
    if (!environment_.AreFaultsActive()) return;
    InjectFault();
    ScheduleFault();
  });
}

void IndexProcess::InjectFault() {
  enum class Kind : uint8_t { kKill, kPowerLoss, kWipe, kPause, kSlowStore, kCutOffNodes, kHoldPages };
  Random& random = environment_.random;
  const auto kind = static_cast<Kind>(random.DrawInteger(0, static_cast<int>(Kind::kHoldPages)));
  const TimePoint end_time = environment_.GetFaultEnd(random.DrawDuration(1ms, environment_.scenario.index_fault_gap));
  KASKADE_TRACE(environment_, "FAULT #{} of {}", static_cast<int>(kind), Describe(GetId()));
  switch (kind) {
    case Kind::kKill:
    case Kind::kPowerLoss:
    case Kind::kWipe:
      Kill(kind == Kind::kPowerLoss);
      if (kind == Kind::kWipe) store_.TruncateWrites(0);
      return StartAt(end_time);
    case Kind::kPause:
      return PauseUntil(end_time);
    case Kind::kSlowStore:
      slow_store_end_time_ = end_time;
      return;
    case Kind::kCutOffNodes:
      for (const Process& node : cluster_.nodes) {
        if (random.DrawFlag(0.5)) cluster_.fabric.CutLink(node, *this, random.DrawFlag(0.5), end_time);
      }
      return;
    case Kind::kHoldPages:
      return cluster_.fabric.HoldMessages<FeedPageReply>(*this, end_time);
  }
}

std::optional<std::string> IndexProcess::FindDifference() const {
  const SliceFollower* follower = server_ ? server_->GetFollower() : nullptr;
  if (follower == nullptr || follower->GetOmittedCount() != 0) return Describe(GetId()) + " is not current";
  const ClusterMap& map = cluster_.GetMap();
  std::map<std::string, std::string> expected_rows;
  std::map<std::string, StoredUsage> usages;
  for (const GroupId group : ListGroupsInRange(map, follower->GetSlice())) {
    const MemoryGroup* copy = cluster_.nodes[map.groups[group].primary.node].GetImage().FindGroup(group);
    if (copy == nullptr) return "a primary lacks its group";
    for (const auto& [key, object] : copy->objects) {
      const ObjectRecord& record = object.stored.record;
      if (record.kind != EntryKind::kPut || IsGroupLocalKey(key)) continue;
      expected_rows[MakeRowKey(kObjectSpace, key)] = Describe(record.position);
      StoredUsage& usage = usages[MakeRowKey(kUsageSpace, MeasureUsage(record)->name)];
      usage = {usage.row_count + 1, usage.object_count + 1, usage.byte_count + record.size};
    }
  }
  for (const auto& [key, usage] : usages) expected_rows[key] = Encode(usage);
  std::map<std::string, std::string> rows;
  for (const auto& [key, value] : store_.GetRows()) {
    if (key.starts_with(kUsageSpace)) rows[key] = value;
    if (key.starts_with(kObjectSpace))
      rows[key] = Describe(Decode<ObjectRecord>(ObjectRow(value).encoded_record)->position);
  }
  const auto [row, expected_row] = std::ranges::mismatch(rows, expected_rows);
  if (row == rows.end() && expected_row == expected_rows.end()) return std::nullopt;
  const auto describe = [](const auto& entry, const auto& end) {
    return entry == end ? "no row" : fmt::format("{:?} = {:?}", entry->first, entry->second);
  };
  return fmt::format("a row differs: {} has {}; expected {}", Describe(GetId()), describe(row, rows.end()),
                     describe(expected_row, expected_rows.end()));
}

}  // namespace kaskade::simulation
