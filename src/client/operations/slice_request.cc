#include "client/operations/slice_request.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace kaskade {

size_t SliceRequest::CountOmittedGroups(const IndexPage& page) const {
  size_t count = 0;
  for (const HashRange range : page.omitted_ranges) count += ListGroupsInRange(context_.map, range).size();
  return count;
}

bool SliceRequest::HandleReply(IndexListReply& reply) {
  const auto attempt = std::ranges::find(attempts_, reply.header.tag, &Attempt::tag);
  if (attempt == attempts_.end() || is_done_) return false;
  attempt->tag = 0;
  if (attempt + 1 == attempts_.end()) hedge_time_ = TimePoint::min();
  is_overloaded_ |= reply.header.code == ReplyCode::kOverloaded;
  if (reply.header.code != ReplyCode::kOk) return true;
  if (reply.page.omitted_ranges.empty()) context_.index_router.RecordCompletePage(slice_);
  const size_t omitted_count = CountOmittedGroups(reply.page);
  if (page_ && CountOmittedGroups(*page_) <= omitted_count) return true;
  page_ = std::move(reply.page);
  context_.index_router.PreferServer(attempt->server);
  is_done_ = omitted_count <= context_.options.max_omitted_groups;
  return true;
}

bool SliceRequest::HandleDisconnect(uint32_t server) {
  bool was_waiting = false;
  for (Attempt& attempt : attempts_) {
    if (attempt.server == server) was_waiting |= std::exchange(attempt.tag, 0) != 0;
  }
  if (was_waiting && attempts_.back().tag == 0) hedge_time_ = TimePoint::min();
  return was_waiting;
}

TimePoint SliceRequest::FindGiveUpTime() const {
  TimePoint time = kNever;
  for (const Attempt& attempt : attempts_) {
    if (attempt.tag == 0) continue;
    const TimePoint silence_start = context_.index_router.GetSilenceStart(attempt.server, attempt.send_time);
    const TimePoint give_up_time = silence_start + context_.options.index_silence_timeout;
    if (give_up_time > context_.clock.now) time = std::min(time, give_up_time);
  }
  return time;
}

TimePoint SliceRequest::Advance(const std::function<uint64_t()>& create_tag) {
  const TimePoint now = context_.clock.now;
  if (is_done_) return kNever;
  if (is_backing_off_ && now < next_pass_time_) return next_pass_time_;
  if (unasked_servers_.empty() && now >= next_pass_time_) {
    // A server that answers others is slow or has lost the request, so its first attempt stays valid.
    std::erase_if(attempts_, [](const Attempt& attempt) { return attempt.tag == 0; });
    unasked_servers_ = context_.index_router.ListServers(slice_);
    next_pass_time_ = now + (2 * context_.options.index_silence_timeout);
    hedge_time_ = TimePoint::min();
    is_backing_off_ = false;
  }
  while (!unasked_servers_.empty() && (now >= hedge_time_ || FindGiveUpTime() == kNever)) {
    if (!attempts_.empty()) KASKADE_COVER("client_asks_another_index_server");
    const uint32_t server = unasked_servers_.front();
    unasked_servers_.erase(unasked_servers_.begin());
    request_.tag = attempts_.emplace_back(Attempt{server, create_tag(), now}).tag;
    hedge_time_ = now + context_.options.index_hedge_delay;
    context_.index_router.RecordRequest(server);
    context_.network.Send(MakeIndexPeer(server), request_);
  }
  if (!unasked_servers_.empty()) return hedge_time_;
  const TimePoint give_up_time = FindGiveUpTime();
  if (give_up_time != kNever && (!page_ || now < hedge_time_)) {
    return std::min({give_up_time, next_pass_time_, page_ ? hedge_time_ : kNever});
  }
  // Direct listings would pass the overload on to the nodes.
  if (std::exchange(is_overloaded_, false)) {
    is_backing_off_ = true;
    return next_pass_time_ = context_.ComputeRetryTime(3 + overload_count_++);
  }
  if (!page_) page_ = IndexPage{.omitted_ranges = {request_.slice}};
  is_done_ = true;
  return kNever;
}

}  // namespace kaskade
