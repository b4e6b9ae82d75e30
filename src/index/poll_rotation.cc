#include "index/poll_rotation.h"

namespace kaskade {
namespace {

constexpr int kBurstPollCount = 64;
constexpr int kBatchPollCount = 16;  // At the rate limit, the loop wakes once for this many.
constexpr Duration kOverlapMemory = 100ms;

}  // namespace

// A random first round keeps a reply to an earlier process of this server from counting.
PollRotation::PollRotation(const Clock& clock, const IndexOptions& options, const ClusterMap& map)
    : clock_(clock),
      options_(options),
      map_(map),
      first_round_((options.seed >> 16) + 1),
      round_(first_round_),
      limiter_(kBurstPollCount * options.poll_cost) {}

Round PollRotation::StartRound(Round min_round) {
  if (std::exchange(has_sent_round_, false) || round_ < min_round) ++round_;
  return round_;
}

NodeId PollRotation::TakeNextNode() {
  while (nodes_.size() < map_.nodes.size()) {
    nodes_.push_back({.node = static_cast<NodeId>(nodes_.size())});
    idle_nodes_.insert(nodes_.back());
  }
  while (!awaited_nodes_.empty() && awaited_nodes_.begin()->time + options_.poll_timeout <= clock_.now) {
    idle_nodes_.insert(awaited_nodes_.extract(awaited_nodes_.begin()));
  }
  while (std::max(GetIdleNodeTime(), limiter_.GetAdmissionTime()) <= clock_.now) {
    auto entry = idle_nodes_.extract(idle_nodes_.begin());
    const NodeId node = entry.value().node;
    entry.value() = nodes_[node] = {round_, clock_.now, node};
    has_sent_round_ = true;
    awaited_nodes_.insert(std::move(entry));
    if (!map_.nodes[node].up) continue;
    limiter_.ChargeCost(clock_.now, options_.poll_cost);
    return node;
  }
  return kNoNode;
}

void PollRotation::RecordReply(NodeId node) {
  if (node < nodes_.size()) idle_nodes_.insert(awaited_nodes_.extract(nodes_[node]));
}

void PollRotation::RepeatPoll(NodeId node) {
  if (node >= nodes_.size() || idle_nodes_.erase(nodes_[node]) == 0) return;
  nodes_[node].round = 0;
  idle_nodes_.insert(nodes_[node]);
}

TimePoint PollRotation::GetIdleNodeTime() const {
  if (idle_nodes_.empty()) return kNever;
  const auto [round, send_time, node] = *idle_nodes_.begin();
  if (round == round_) return kNever;
  if (clock_.now >= overlap_time_ + kOverlapMemory) return send_time;
  return send_time + std::min<Duration>(options_.shared_poll_cost * nodes_.size(), options_.max_shared_poll_interval);
}

TimePoint PollRotation::GetNextTime() const {
  TimePoint time = GetIdleNodeTime();
  const TimePoint admission_time = limiter_.GetAdmissionTime();
  if (time < admission_time) time = admission_time + (kBatchPollCount * options_.poll_cost);
  return awaited_nodes_.empty() ? time : std::min(time, awaited_nodes_.begin()->time + options_.poll_timeout);
}

}  // namespace kaskade
