#include "admin/index_report.h"

#include "base/status.h"
#include "map/index_slices.h"

namespace kaskade {
namespace {

constexpr Duration kReplyTimeout = 2s;  // A server waits up to 1 s for a group.

// Returns the reply of `server`, or why it has none that counts.
Result<IndexStatusReply> TakeReply(AdminClient& client, const Config& config, const ClusterMap& map, uint32_t server,
                                   std::map<uint32_t, IndexStatusReply>& replies) {
  const auto make_error = [](std::string cause) { return Status(StatusCode::kUnavailable, std::move(cause)); };
  const auto reply = replies.find(server);
  if (reply == replies.end()) {
    const Status connection = client.GetConnectionStatus(MakeIndexPeer(server));
    if (!connection.ok()) return make_error(connection.message());
    return make_error(fmt::format("index server {} at {} does not answer", server, config.index_servers[server]));
  }
  if (reply->second.code == ReplyCode::kOverloaded)
    return make_error(fmt::format("index server {} is overloaded", server));
  if (reply->second.code != ReplyCode::kOk) {
    return make_error(
        fmt::format("index server {} has no map of cluster version 2 or later, or its disk hangs", server));
  }
  const uint32_t slice_count = GetSliceCount(config.index_servers.size());
  if (reply->second.slice != GetSliceRange(map, server % slice_count, slice_count)) {
    return make_error(fmt::format("index server {} runs with another setting index_servers; restart it", server));
  }
  return std::move(reply->second);
}

// Returns one reply with all buckets.
Result<IndexStatusReply> FetchServerUsage(AdminClient& client, const Config& config, const ClusterMap& map,
                                          uint32_t server) {
  IndexStatusReply total{.next_bucket = ""};
  while (total.next_bucket) {
    auto replies = client.CallIndexServers({{server, {.first_bucket = total.next_bucket}}}, kReplyTimeout);
    Result<IndexStatusReply> reply = TakeReply(client, config, map, server, replies);
    KASKADE_RETURN_IF_ERROR(reply.status());
    total.omitted_group_count = std::max(total.omitted_group_count, reply->omitted_group_count);
    total.has_stale_rows |= reply->has_stale_rows;
    std::ranges::move(reply->buckets, std::back_inserter(total.buckets));
    total.next_bucket = reply->next_bucket;
  }
  return total;
}

}  // namespace

std::vector<IndexServerHealth> FetchIndexHealth(AdminClient& client, const Config& config, const ClusterMap& map) {
  const auto server_count = static_cast<uint32_t>(config.index_servers.size());
  std::map<uint32_t, IndexStatusRequest> requests;
  for (uint32_t server = 0; server < server_count; ++server) requests[server] = {};
  std::map<uint32_t, IndexStatusReply> replies = client.CallIndexServers(requests, kReplyTimeout);
  std::vector<IndexServerHealth> servers;
  for (uint32_t server = 0; server < server_count; ++server) {
    const Result<IndexStatusReply> reply = TakeReply(client, config, map, server, replies);
    servers.push_back({server % GetSliceCount(server_count), config.index_servers[server], reply.status().message(),
                       reply.ok() ? reply->group_count : 0, reply.ok() ? reply->omitted_group_count : 0});
  }
  return servers;
}

void UsageReport::AddUsage(const BucketUsage& usage) {
  BucketUsage& total = buckets.try_emplace(usage.name, BucketUsage{usage.name}).first->second;
  total.object_count += usage.object_count;
  total.byte_count += usage.byte_count;
}

UsageReport FetchUsage(AdminClient& client, const Config& config, const ClusterMap& map) {
  const auto get_inexactness = [](const IndexStatusReply& reply) {
    return (2 * uint64_t{reply.omitted_group_count}) + (reply.has_stale_rows ? 1 : 0);
  };
  UsageReport report;
  const uint32_t slice_count = GetSliceCount(config.index_servers.size());
  for (uint32_t slice = 0; slice < slice_count; ++slice) {
    if (!GetSliceRange(map, slice, slice_count)) continue;
    std::optional<IndexStatusReply> best;
    std::vector<std::string> errors;
    for (uint32_t server = slice; server < config.index_servers.size(); server += slice_count) {
      if (best && get_inexactness(*best) == 0) break;
      Result<IndexStatusReply> reply = FetchServerUsage(client, config, map, server);
      if (!reply.ok()) {
        errors.push_back(reply.status().message());
      } else if (!best || get_inexactness(*reply) < get_inexactness(*best)) {
        best = *std::move(reply);
      }
    }
    if (!best || get_inexactness(*best) != 0) report.inexact_slices.push_back(slice);
    if (!best) {
      report.status = MakeError(StatusCode::kUnavailable, "slice {} has no server: {}", slice, fmt::join(errors, "; "));
      continue;
    }
    for (const BucketUsage& usage : best->buckets) report.AddUsage(usage);
  }
  return report;
}

}  // namespace kaskade
