#include "node/status_reporter.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace kaskade {
namespace {

std::pair<bool, bool> GetQuarantineState(const NodeStatus& status) {
  const QuarantineStatus quarantine = status.quarantine ? *status.quarantine : QuarantineStatus();
  return {quarantine.version_count != 0, quarantine.unchecked_copy_count != 0};
}

// Whether the monitors must learn of the difference at once.
bool DiffersInHealth(const NodeStatus& left, const NodeStatus& right) {
  return std::tie(left.slow, left.stopping, left.space, left.groups) !=
             std::tie(right.slow, right.stopping, right.space, right.groups) ||
         GetQuarantineState(left) != GetQuarantineState(right);
}

}  // namespace

StatusReporter::StatusReporter(const NodeOptions& options, Incarnation incarnation, const Clock& clock,
                               const ClusterMap& map, const Store& store, const EpochMark& epoch_mark,
                               const FailureDetector& detector, DataService& data_service, Network& network)
    : options_(options),
      incarnation_(incarnation),
      clock_(clock),
      map_(map),
      store_(store),
      epoch_mark_(epoch_mark),
      detector_(detector),
      data_service_(data_service),
      network_(network) {}

NodeStatus StatusReporter::MakeStatus() const {
  const StoreStatistics statistics = store_.GetStatistics();
  const StoreIdentity identity = store_.GetIdentity();
  // Rule K: only the credit of other voters lets writes outrun this store's garbage collection so far.
  const bool is_outrun = store_.GetSpaceState() == SpaceState::kNormal && !store_.HasCredit(SpaceUse::kPayload);
  NodeStatus status{.incarnation = incarnation_,
                    .map_epoch = map_.epoch,
                    .durable_sequence = store_.GetDurableSequence(),
                    .slow = slow_disk_detector_.IsSlow(clock_.now) || is_outrun,
                    .stopping = is_stopping_,
                    .space = store_.GetSpaceState(),
                    .used_bytes = statistics.used_bytes,
                    .available_bytes = statistics.available_bytes,
                    .groups = data_service_.CollectHealth(),
                    .store_id = identity.store_id,
                    .boot_count = identity.boot_count,
                    .newest_row_version = epoch_mark_.GetEpoch()};
  if (map_.HasVersion(ClusterVersion::kServersAfter030)) {
    status.quarantine = QuarantineStatus{data_service_.GetQuarantinedCount(), data_service_.CountUncheckedCopies(),
                                         incarnation_, ToMicroseconds(clock_.now.time_since_epoch())};
  }
  return status;
}

void StatusReporter::AnswerStatusRequest(PeerId monitor) const {
  SendStatus({monitor}, MakeStatus(), data_service_.ListAwaitedNodes());
}

void StatusReporter::SendStatus(const std::vector<PeerId>& monitors, const NodeStatus& status,
                                const std::vector<AwaitedNodes>& waits) const {
  const auto lag_us = static_cast<uint32_t>(std::min<uint64_t>(ToMicroseconds(data_service_.GetCopyLag()), UINT32_MAX));
  for (const PeerId monitor : monitors) {
    if (!network_.IsConnected(monitor)) continue;
    if (!waits.empty() || !sent_waits_.empty()) network_.Send(monitor, WaitReport{map_.epoch, waits});
    if (lag_us != 0) network_.Send(monitor, CopyLagReport{lag_us});
    if (const uint64_t count = data_service_.GetQuarantinedCount(); count != 0 && !status.quarantine)
      network_.Send(monitor, QuarantineReport{count});
  }
  network_.Multicast(monitors, status);
}

void StatusReporter::PostponeStatus() {
  if (is_stopping_ || !map_.GetNode(options_.id).up) return;
  const TimePoint latest_time = status_check_time_ + 8 * options_.status_check_interval;
  next_status_check_time_ =
      std::max(next_status_check_time_, std::min(clock_.now + 4 * options_.status_check_interval, latest_time));
}

void StatusReporter::CheckStatus() {
  status_check_time_ = clock_.now;
  next_status_check_time_ = clock_.now + options_.status_check_interval;
  slow_disk_detector_.AddSample(store_.GetStatistics(), store_.GetDurableSequence(), detector_.GetRecentLag(),
                                clock_.now);
  NodeStatus status = MakeStatus();
  // It asks to be marked up, or to be marked down.
  const bool awaits_mark = map_.GetNode(options_.id).up == status.stopping;
  const Duration interval = awaits_mark ? options_.monitor_retry_interval : options_.status_interval;
  std::vector<AwaitedNodes> waits = data_service_.ListAwaitedNodes();
  const bool has_changed = !sent_status_ || DiffersInHealth(status, *sent_status_) || waits != sent_waits_;
  if (!has_changed && clock_.now < status_time_ + interval) return;
  SendStatus(monitors_, status, waits);
  sent_waits_ = std::move(waits);
  sent_status_ = std::move(status);
  status_time_ = clock_.now;
}

void StatusReporter::MarkStopping() {
  is_stopping_ = true;
  next_status_check_time_ = {};
}

}  // namespace kaskade
