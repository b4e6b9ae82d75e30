#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "client/client_context.h"

namespace kaskade {

// Rule I4: gets one page from some server of a slice. It asks the next server after a refusal, a reset connection, a
// delay, or a page that omits many groups.
class SliceRequest {
 public:
  SliceRequest(ClientContext& context, uint32_t slice, IndexListRequest request)
      : context_(context), slice_(slice), request_(std::move(request)) {}

  // Both return whether the event concerned this request.
  bool HandleReply(IndexListReply& reply);
  bool HandleDisconnect(uint32_t server);

  // Sends what is due. Returns when to call it again, or kNever once it is done.
  TimePoint Advance(const std::function<uint64_t()>& create_tag);
  // Requires: it is done. If no server can answer, the page omits the whole slice.
  IndexPage TakePage() { return *std::move(page_); }
  bool HasMetOverload() const { return overload_count_ != 0; }

 private:
  struct Attempt {
    uint32_t server = 0;
    uint64_t tag = 0;  // Until it has ended.
    TimePoint send_time;
  };

  // Returns when the first awaited server is no longer worth waiting for, or kNever if none is.
  TimePoint FindGiveUpTime() const;
  size_t CountOmittedGroups(const IndexPage& page) const;

  ClientContext& context_;
  const uint32_t slice_;
  IndexListRequest request_;
  std::vector<uint32_t> unasked_servers_;  // In this pass over the servers.
  std::vector<Attempt> attempts_;
  TimePoint next_pass_time_ = TimePoint::min();
  TimePoint hedge_time_ = TimePoint::min();
  uint32_t overload_count_ = 0;
  bool is_overloaded_ = false;  // A server has said so in this pass.
  bool is_backing_off_ = false;
  std::optional<IndexPage> page_;  // The one that omits least.
  bool is_done_ = false;
};

}  // namespace kaskade
