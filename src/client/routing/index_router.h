#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/clock.h"
#include "map/index_slices.h"

namespace kaskade {

// What a client knows about the index servers. A slice keeps the server that last gave a good answer, and all clients
// start with the same one, so that only one server of each slice polls the nodes at a high rate.
class IndexRouter {
 public:
  IndexRouter(const Clock& clock, uint32_t server_count)
      : clock_(clock),
        servers_(server_count),
        preferred_servers_(kaskade::GetSliceCount(server_count)),
        complete_page_times_(preferred_servers_.size(), TimePoint::min()) {
    for (uint32_t slice = 0; slice < preferred_servers_.size(); ++slice) preferred_servers_[slice] = slice;
  }

  uint32_t GetSliceCount() const { return preferred_servers_.size(); }

  // Returns the servers of `slice`, the preferred one first.
  std::vector<uint32_t> ListServers(uint32_t slice) const {
    std::vector<uint32_t> servers;
    for (uint32_t server = slice; server < servers_.size(); server += GetSliceCount()) servers.push_back(server);
    std::ranges::rotate(servers, std::ranges::find(servers, preferred_servers_[slice]));
    return servers;
  }
  void PreferServer(uint32_t server) { preferred_servers_[server % GetSliceCount()] = server; }

  // A complete page omits no group of its slice.
  void RecordCompletePage(uint32_t slice) { complete_page_times_[slice] = clock_.now; }
  TimePoint GetCompletePageTime(uint32_t slice) const { return complete_page_times_[slice]; }

  void RecordRequest(uint32_t server) {
    servers_[server].request_time = std::min(servers_[server].request_time, clock_.now);
  }
  void RecordReply(uint64_t server) {
    if (server < servers_.size()) servers_[server] = {.reply_time = clock_.now};
  }
  // Returns since when `server` has answered no listing, given a request at `send_time` that it has not answered.
  TimePoint GetSilenceStart(uint32_t server, TimePoint send_time) const {
    return std::min(servers_[server].request_time, std::max(send_time, servers_[server].reply_time));
  }

 private:
  struct ServerState {
    TimePoint reply_time = TimePoint::min();
    TimePoint request_time = kNever;  // Of the first one since that reply.
  };

  const Clock& clock_;
  std::vector<ServerState> servers_;
  std::vector<uint32_t> preferred_servers_;
  std::vector<TimePoint> complete_page_times_;  // By slice.
};

}  // namespace kaskade
