#pragma once

#include <functional>
#include <map>
#include <memory>

#include "replication/catch_up/page_window.h"
#include "replication/catch_up/recovery_pacer.h"
#include "replication/replica.h"

namespace kaskade {

// Where the next page starts. See CatchUpRequest.
struct PageCursor {
  LogIndex index = 0;
  LogIndex previous_applied = 0;
};

// Rule C: the transfer of pages from one incarnation of one source. It sends the requests within the node's limits,
// repeats them after a timeout, and delivers the pages in order. What they mean is up to its owner.
class PageReader {
 public:
  // Returns whether the page that follows `page` is the next one needed.
  using PageHandler = std::function<bool(const CatchUpReply& page, const PackedPayloads& payloads)>;

  enum class Priority : uint8_t {
    kUrgent,  // Does not queue behind the node's other groups.
    kNormal,
    kPaced,  // Also obeys GroupOptions::stand_in_page_interval.
  };

  static Priority ChoosePriority(const Replica& replica);

  PageReader(Replica& replica, Member source, Incarnation source_incarnation)
      : replica_(replica), source_(source), source_incarnation_(source_incarnation) {}
  PageReader(const PageReader&) = delete;
  PageReader& operator=(const PageReader&) = delete;
  ~PageReader() { ReleaseSlot(); }

  // Requests the page at `cursor` if the limits allow it, and returns when to poll again. With `accepts_payloads`, it
  // may ask for the inline payloads too. Requires: !IsAwaitingPage().
  TimePoint RequestPage(PageCursor cursor, Priority priority, bool accepts_payloads);
  // Passes `reply`, and the pages that had overtaken it, to `handle_page`. `payloads` are those of a RefillReply.
  void HandleReply(const CatchUpReply& reply, const PackedPayloads& payloads, const PageHandler& handle_page);
  // Ends the request if it is overdue. Returns when to poll again. Requires: IsAwaitingPage().
  TimePoint PollRequest();
  // Lets another group of this node pull pages, until the next RequestPage.
  void ReleaseSlot();

  bool IsAwaitingPage() const { return tag_ != 0; }
  bool has_timed_out() const { return has_timed_out_; }
  Member source() const { return source_; }
  Incarnation source_incarnation() const { return source_incarnation_; }

 private:
  Duration GetRequestTimeout() const { return timeout_factor_ * 5 * replica_.options().resend_interval; }
  void HandleTimeout();
  // Returns whether a request may be sent now. Takes one of the node's slots, unless the source is silent.
  bool TryTakeSlot(Priority priority);
  // Whether the overdue reply may wait on a slow link, on which bytes from the source still arrive.
  bool MayReplyBeQueued() const;

  Replica& replica_;
  const Member source_;
  const Incarnation source_incarnation_;
  bool has_slot_ = false;
  bool has_timed_out_ = false;
  uint64_t tag_ = 0;                              // Of the next page in flight, or 0.
  uint64_t last_tag_ = 0;                         // Of the last page that was requested.
  std::map<uint64_t, CatchUpReply> early_pages_;  // By tag. Their prefetch ended before that of page `tag_`.
  PageWindow window_;
  TimePoint request_time_;
  TimePoint request_deadline_;
  int timeout_factor_ = 1;            // Doubles with each timeout, since a late page is dropped and asked for again.
  std::unique_ptr<PullLease> lease_;  // If that request is a RefillRequest.
  uint64_t expected_payload_bytes_ = replica_.options().min_recovery_request_bytes;  // Of the next page.
};

// How often the owner of a PageReader checks a limit that has no deadline.
inline constexpr Duration kPagePollInterval = 5ms;

// Stores the floor of `notice`, which lets a PageReader deliver the page with its tag.
void HandleTimeFloor(Replica& replica, const TimeFloorNotice& notice);

}  // namespace kaskade
