#include "replication/catch_up/page_reader.h"

#include <algorithm>

#include "base/codec.h"
#include "base/instrumentation.h"
#include "store/time_floor.h"

namespace kaskade {
namespace {

constexpr Duration kRefillPollInterval = 1ms;
constexpr int kMaxTimeoutFactor = 8;
constexpr Duration kMaxQueueingTime = 60s;  // The largest pages of 12 groups take 20 s at 10 Mbit/s.

// Rule M: whether `page` is a last page whose TimeFloorNotice was lost, as when the connection failed between the two.
bool LacksTimeFloor(const Replica& replica, const CatchUpReply& page) {
  return page.is_last && replica.time_floor_tag < page.tag &&
         replica.context.map.HasVersion(ClusterVersion::kUpgradedServers);
}

}  // namespace

// The group waits for its primary. A stand-in's records are a precaution while two other voters are live and not slow.
PageReader::Priority PageReader::ChoosePriority(const Replica& replica) {
  const NodeContext& context = replica.context;
  const GroupRow& row = replica.row();
  if (row.primary == context.self) return Priority::kUrgent;
  const auto is_healthy = [&](Member voter) {
    return voter != context.self && context.map.IsLive(voter) && !context.map.GetNode(voter.node).slow;
  };
  const bool is_paced = row.stand_in == context.self.node && IsQuorum(std::ranges::count_if(row.voters, is_healthy));
  return is_paced ? Priority::kPaced : Priority::kNormal;
}

TimePoint PageReader::RequestPage(PageCursor cursor, Priority priority, bool accepts_payloads) {
  NodeContext& context = replica_.context;
  if (!TryTakeSlot(priority) || (priority != Priority::kUrgent && context.store.IsBacklogged()))
    return replica_.now() + kPagePollInterval;
  const bool is_series = window_.page_count() > 1 && !KASKADE_PLANTED_BUG("fixed_catch_up_page") &&
                         !KASKADE_PLANTED_BUG("request_single_pages");
  RecoveryPacer& pacer = context.host.GetRecoveryPacer();
  const bool refills = accepts_payloads && has_slot_ && !is_series && !has_timed_out_ && pacer.MayRefill() &&
                       context.store.ScanByIndex(replica_.group, cursor.index, 1).empty();
  if (refills && expected_payload_bytes_ != 0 &&
      (pacer.IsDiskBehind() || replica_.now() < pacer.GetPullTime(source_.node)))
    return replica_.now() + kRefillPollInterval;
  if (priority == Priority::kPaced &&
      !context.stand_in_limiter.TryAdmit(replica_.now(), context.options.stand_in_page_interval)) {
    KASKADE_COVER("catch-up: pace a stand-in");
    ReleaseSlot();
    return context.stand_in_limiter.GetAdmissionTime();
  }
  if (refills) lease_ = pacer.StartRefill(source_.node, expected_payload_bytes_);
  tag_ = context.last_tag + 1;
  last_tag_ = context.last_tag += is_series ? window_.page_count() : 1;
  early_pages_.clear();
  request_time_ = replica_.now();
  request_deadline_ = request_time_ + GetRequestTimeout();
  const CatchUpRequest request{replica_.MakeHeader(source_incarnation_), tag_, cursor.index, cursor.previous_applied};
  if (is_series) {
    replica_.Send(source_, CatchUpSeriesRequest{request, window_.page_count()});
  } else {
    replica_.Send(source_, refills ? Message(RefillRequest{request}) : Message(request));
  }
  return request_deadline_;
}

void PageReader::HandleReply(const CatchUpReply& reply, const PackedPayloads& payloads,
                             const PageHandler& handle_page) {
  if (tag_ == 0 || reply.tag < tag_ || reply.tag > last_tag_ || reply.snapshot.lineage != replica_.row().lineage)
    return;
  if (reply.tag != tag_) {
    early_pages_.try_emplace(reply.tag, reply);
    return;
  }
  tag_ = 0;
  const Duration round_time = replica_.now() - request_time_;
  if (round_time < GetRequestTimeout() / 4) timeout_factor_ = std::max(timeout_factor_ / 2, 1);
  if (const std::unique_ptr<PullLease> lease = std::move(lease_)) {
    expected_payload_bytes_ = payloads.chunk.size();
    lease->HandleReply(expected_payload_bytes_);
  }
  DataCounters& counters = replica_.context.counters;
  counters.recovery_bytes += 1 + Encode(reply).size();  // MeasureMessage would first copy every record.
  counters.catch_up_records += reply.records.size();
  if (LacksTimeFloor(replica_, reply) || !handle_page(reply, payloads)) {
    window_ = {};
  } else if (reply.is_last || reply.tag == last_tag_) {
    window_.EndRound(reply, /*is_timely=*/round_time < GetRequestTimeout() / timeout_factor_);
  } else {
    KASKADE_COVER("catch-up: a series of pages");
    tag_ = reply.tag + 1;
    request_deadline_ = replica_.now() + GetRequestTimeout();
    if (const auto early_page = early_pages_.extract(tag_)) HandleReply(early_page.mapped(), {}, handle_page);
  }
}

TimePoint PageReader::PollRequest() {
  if (replica_.now() >= request_deadline_ && MayReplyBeQueued()) request_deadline_ += GetRequestTimeout();
  if (replica_.now() < request_deadline_) return request_deadline_;
  HandleTimeout();
  return replica_.now() + 2 * kPagePollInterval;
}

void PageReader::ReleaseSlot() {
  if (std::exchange(has_slot_, false)) --replica_.context.running_catch_ups;
}

void PageReader::HandleTimeout() {
  NodeContext& context = replica_.context;
  context.host.SuspectNode(source_.node);
  if (context.answered_tags[source_.node] < tag_ &&
      context.network.GetBulkProgress(MakeNodePeer(source_.node)).receive_time < request_time_)
    context.silent_sources.try_emplace(source_.node, replica_.now());
  tag_ = 0;
  lease_.reset();
  window_ = {};
  has_timed_out_ = true;
  timeout_factor_ = std::min(2 * timeout_factor_, kMaxTimeoutFactor);
  ReleaseSlot();
}

// The groups of a silent source would hold every slot until their timeouts. They take none, but share a rate limit.
bool PageReader::TryTakeSlot(Priority priority) {
  NodeContext& context = replica_.context;
  if (has_slot_) return true;
  if (priority != Priority::kUrgent) {
    if (const auto silent = context.silent_sources.find(source_.node); silent != context.silent_sources.end()) {
      if (replica_.now() < silent->second) return false;
      silent->second = replica_.now() + context.options.resend_interval;
      return true;
    }
    if (context.running_catch_ups >= context.options.max_running_catch_ups) return false;
  }
  has_slot_ = true;
  ++context.running_catch_ups;
  return true;
}

// A repetition would only queue behind that reply. One timeout comes first, since a request may also be dropped.
bool PageReader::MayReplyBeQueued() const {
  // The connection keeps the order, so the reply to a later request shows that this one was lost.
  if (replica_.context.answered_tags[source_.node] > last_tag_) return false;
  return timeout_factor_ > 1 && replica_.now() < request_time_ + kMaxQueueingTime &&
         replica_.context.network.GetBulkProgress(MakeNodePeer(source_.node)).receive_time >
             replica_.now() - GetRequestTimeout();
}

void HandleTimeFloor(Replica& replica, const TimeFloorNotice& notice) {
  const TombstoneTimes times{notice.unix_us, notice.leading_unix_us ? *notice.leading_unix_us : 0};
  RaiseTimeFloors(replica.context.store, replica.group, times, replica.context.clock.unix_us);
  replica.time_floor_tag = std::max(replica.time_floor_tag, notice.tag);
}

}  // namespace kaskade
