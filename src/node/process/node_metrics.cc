#include "node/process/node_metrics.h"

#include <algorithm>
#include <array>
#include <utility>

namespace kaskade {
namespace {

void WriteStoreMetrics(const Store& store, MetricsWriter& writer) {
  const StoreStatistics statistics = store.GetStatistics();
  writer.AddGauge("kaskade_store_used_bytes", "Disk space in use.", static_cast<double>(statistics.used_bytes));
  writer.AddGauge("kaskade_store_available_bytes", "Disk space left.", static_cast<double>(statistics.available_bytes));
  writer.AddGauge("kaskade_store_garbage_bytes", "Part of the used space that the store frees when it needs it.",
                  static_cast<double>(statistics.garbage_bytes));
  writer.AddGauge("kaskade_store_capacity_bytes", "Size of the file system, or the lower --capacity-bytes.",
                  static_cast<double>(statistics.capacity_bytes));
  writer.AddGauge("kaskade_store_full", "1 if the store admits no new payloads.",
                  store.GetSpaceState() == SpaceState::kNormal ? 0 : 1);
  writer.AddGauge("kaskade_store_last_sync_seconds", "Duration of the latest sync.",
                  ToSeconds(statistics.last_sync_time));
  writer.AddGauge("kaskade_store_pending_sync_seconds", "Age of the oldest unfinished sync.",
                  ToSeconds(statistics.pending_sync_time));
  writer.AddCounter("kaskade_store_durable_mutations_total", "Mutations made durable since the store was created.",
                    static_cast<double>(store.GetDurableSequence()));
}

void WriteScrubMetrics(const ScrubProgress& progress, MetricsWriter& writer) {
  writer.AddGauge("kaskade_store_scrub_running", "1 during a scrub pass.", progress.finished_fraction ? 1 : 0);
  writer.AddGauge("kaskade_store_scrub_progress_ratio", "The finished part of the running scrub pass.",
                  progress.finished_fraction.value_or(0));
  writer.AddCounter("kaskade_store_scrub_bytes_total", "Bytes that the scrub has read; at least 4096 for a record.",
                    static_cast<double>(progress.read_bytes));
  writer.AddCounter("kaskade_store_scrub_passes_total", "Scrub passes that have ended since the process started.",
                    static_cast<double>(progress.pass_count));
}

void WriteGroupMetrics(DataService& data_service, MetricsWriter& writer) {
  static constexpr std::array kStateNames = {
      std::pair(GroupState::kPeering, "peering"), std::pair(GroupState::kDegraded, "degraded"),
      std::pair(GroupState::kClean, "clean"), std::pair(GroupState::kStalled, "stalled")};
  const std::vector<GroupHealth> groups = data_service.CollectHealth();
  for (const auto& [state, name] : kStateNames) {
    writer.AddGauge("kaskade_node_led_groups", "Groups of which this node is the primary.",
                    static_cast<double>(std::ranges::count(groups, state, &GroupHealth::state)), {{"state", name}});
  }
  const InspectReply inspection = data_service.Inspect({});
  for (const auto& [name, value] : inspection.gauges) {
    writer.AddGauge("kaskade_node_" + name, "Current number of " + name + " on this node.", static_cast<double>(value));
  }
  for (const auto& [name, value] : inspection.counters) {
    const bool is_time = name.ends_with("_us");
    const std::string metric = is_time ? name.substr(0, name.rfind('_')) + "_seconds" : name;
    writer.AddCounter("kaskade_node_" + metric + "_total", "Total of " + metric + " since the node booted.",
                      static_cast<double>(value) / (is_time ? 1e6 : 1));
  }
}

}  // namespace

void NodeMetrics::ObserveSync(const Store& store) {
  if (std::exchange(durable_sequence_, store.GetDurableSequence()) == store.GetDurableSequence()) return;
  const Duration sync_time = store.GetStatistics().last_sync_time;
  if (std::exchange(last_sync_time_, sync_time) != sync_time) sync_seconds_.AddObservation(ToSeconds(sync_time));
}

void NodeMetrics::WriteMetrics(NodeId id, Node& node, const DiskStore& store, MetricsWriter& writer) const {
  const ClusterMap& map = node.GetMap();
  DataService* data_service = node.GetDataService();
  writer.AddGauge("kaskade_node_map_epoch", "Epoch of this node's map.", static_cast<double>(map.epoch));
  writer.AddGauge("kaskade_node_up", "1 if this node has booted and its map shows it as up.",
                  data_service != nullptr && map.GetNode(id).up ? 1 : 0);
  request_timer_.WriteMetrics(writer);
  writer.AddHistogram("kaskade_store_sync_seconds", "Duration of the journal's syncs.", sync_seconds_);
  WriteStoreMetrics(store, writer);
  WriteScrubMetrics(store.GetScrubProgress(), writer);
  if (data_service != nullptr) WriteGroupMetrics(*data_service, writer);
}

}  // namespace kaskade
