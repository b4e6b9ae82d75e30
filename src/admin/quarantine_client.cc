#include "admin/quarantine_client.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "base/checksum.h"
#include "base/status.h"

namespace kaskade {
namespace {

using Action = QuarantineRequest::Action;

void AddHolder(QuarantineItem& item, QuarantinedVersion version, NodeId node, bool is_truncated) {
  item.holders.push_back({node, is_truncated, version.lacks_payload});
  // The reported versions are listed first, so their cause takes precedence.
  if (item.holders.size() > 1) version.cause = item.version.cause;
  if (item.holders.size() == 1 || item.version.lacks_payload) item.version = std::move(version);
}

}  // namespace

QuarantineListing QuarantineClient::ListVersions(const std::string& prefix, bool includes_truncated) {
  std::map<std::pair<std::string, LogPosition>, QuarantineItem> items;
  std::set<NodeId> silent_nodes;
  for (const bool is_truncated : {false, true}) {
    if (is_truncated && !includes_truncated) break;
    std::map<NodeId, QuarantineRequest> requests;
    for (NodeId node = 0; node < map_.nodes.size(); ++node) {
      if (map_.nodes[node].address.empty() || silent_nodes.contains(node)) continue;
      if (map_.nodes[node].up) {
        requests[node] = {.action = Action::kList, .is_truncated = is_truncated, .prefix = prefix};
      } else {
        silent_nodes.insert(node);
      }
    }
    while (!requests.empty()) {
      std::map<NodeId, QuarantineReply> replies = admin_.CallQuarantines(requests, timeout_);
      for (auto& [node, request] : std::exchange(requests, {})) {
        if (!replies.contains(node)) silent_nodes.insert(node);
        std::vector<QuarantinedVersion>& page = replies[node].versions;
        if (page.empty()) continue;
        request.versions = {{page.back().record.key, page.back().record.position}};
        requests[node] = std::move(request);
        for (QuarantinedVersion& version : page) {
          QuarantineItem& item = items[{version.record.key, version.record.position}];
          AddHolder(item, std::move(version), node, is_truncated);
        }
      }
    }
  }
  QuarantineListing listing{.silent_nodes = {silent_nodes.begin(), silent_nodes.end()}};
  for (auto& [id, item] : items) {
    // A prefix that contains a zero byte can also match the suffix of a stored key.
    if (id.first.starts_with(prefix)) listing.items.push_back(std::move(item));
  }
  for (auto first = listing.items.begin(); first != listing.items.end();) {
    const auto end = std::find_if(first, listing.items.end(), [&](const QuarantineItem& item) {
      return item.version.record.key != first->version.record.key;
    });
    // A salvage has lost the term of the first version, so only the indexes order this key's.
    if (first->version.record.position.term == 0)
      std::ranges::stable_sort(first, end, {},
                               [](const QuarantineItem& item) { return item.version.record.position.index; });
    first = end;
  }
  return listing;
}

Result<QuarantineReply> QuarantineClient::CallNode(NodeId node, const QuarantineRequest& request) {
  std::map<NodeId, QuarantineReply> replies = admin_.CallQuarantines({{node, request}}, timeout_);
  if (replies.empty()) return MakeError(StatusCode::kUnavailable, "node {} does not answer", node);
  const StatusCode code = replies[node].code;
  if (code != StatusCode::kOk) return MakeError(code, "node {} cannot read its quarantined copy", node);
  return std::move(replies[node]);
}

Status QuarantineClient::DiscardVersions(std::span<const QuarantineItem> items) {
  std::map<std::pair<NodeId, bool>, std::vector<QuarantineRequest>> requests;
  for (const QuarantineItem& item : items) {
    for (const QuarantineItem::Holder& holder : item.holders) {
      std::vector<QuarantineRequest>& pages = requests[{holder.node, holder.is_truncated}];
      if (pages.empty() || pages.back().versions.size() == kMaxQuarantinePageSize)
        pages.push_back({.action = Action::kDiscard, .is_truncated = holder.is_truncated});
      pages.back().versions.push_back({item.version.record.key, item.version.record.position});
    }
  }
  for (const auto& [holder, pages] : requests) {
    for (const QuarantineRequest& page : pages) KASKADE_RETURN_IF_ERROR(CallNode(holder.first, page).status());
  }
  return {};
}

ChunkReader QuarantineClient::OpenPayload(QuarantineItem item) {
  return [this, item = std::move(item), offset = uint64_t{0}, crc32c = uint32_t{0}]() mutable -> Result<Bytes> {
    const ObjectRecord& record = item.version.record;
    while (offset < record.size) {
      const QuarantineItem::Holder& holder = item.holders.front();
      const Result<QuarantineReply> reply = CallNode(holder.node, {.action = Action::kRead,
                                                                   .is_truncated = holder.is_truncated,
                                                                   .versions = {{record.key, record.position}},
                                                                   .offset = offset});
      if (!reply.ok()) {
        if (item.holders.size() == 1) return reply.status();
        item.holders.erase(item.holders.begin());
        continue;
      }
      const Bytes& data = reply->chunk.data;
      if (data.empty()) break;
      crc32c = ComputeCrc32c(data.view(), crc32c);
      offset += data.size();
      return data;
    }
    if (offset == record.size && crc32c == record.crc32c) return Bytes();
    return MakeError(StatusCode::kCorrupted, "the quarantined copy does not match size {} and crc32c {:08x}",
                     record.size, record.crc32c);
  };
}

Result<std::optional<ObjectRecord>> QuarantineClient::FindAppliedRecord(const ObjectRecord& quarantined) {
  const GroupRow& row = map_.groups.at(map_.GetGroupOfKey(quarantined.key));
  std::map<NodeId, QuarantineRequest> requests;
  for (const Member voter : row.voters) {
    if (map_.IsLive(voter))
      requests[voter.node] = {.action = Action::kLookUp,
                              .versions = {{.key = quarantined.key, .position = quarantined.position}}};
  }
  const std::map<NodeId, QuarantineReply> replies = admin_.CallQuarantines(requests, timeout_);
  if (replies.empty()) return MakeError(StatusCode::kUnavailable, "no voter of its group answers");
  std::optional<ObjectRecord> newest;
  bool may_be_purged = false;
  for (const auto& [node, reply] : replies) {
    may_be_purged |= reply.code == StatusCode::kOutcomeUnknown;
    for (const QuarantinedVersion& version : reply.versions) {
      if (!newest || newest->position < version.record.position) newest = version.record;
    }
  }
  if (newest) return newest;
  const Status unknown(StatusCode::kOutcomeUnknown, "it may have been deleted without a tombstone that remains");
  // Only in a restarted group, and after the upgrade, does the delete of an absent key leave a tombstone. A term of an
  // abandoned map was lost through a restore, which restarts no group.
  if (may_be_purged || row.lineage == 0 || !map_.HasVersion(ClusterVersion::kServersAfter030)) return unknown;
  const Epoch term = quarantined.position.term;
  if (!has_tombstones_by_term_.contains(term)) {
    const Result<nlohmann::json> reply = admin_.CallMonitor({{"command", "check-term"}, {"term", term}}, timeout_);
    KASKADE_RETURN_IF_ERROR(reply.status());
    has_tombstones_by_term_[term] = reply->at("has_tombstones").get<bool>();
  }
  if (!has_tombstones_by_term_.at(term)) return unknown;
  return newest;
}

std::vector<NodeId> QuarantineClient::ListNodesWithForkedCopies() {
  std::map<NodeId, std::vector<GroupId>> requests;
  for (const GroupId group : map_.groups.GetIds()) {
    const GroupRow& row = map_.groups[group];
    for (NodeId node = 0; row.lineage != 0 && node < map_.nodes.size(); ++node) {
      if (map_.nodes[node].up && !NamesNode(row, node)) requests[node].push_back(group);
    }
  }
  if (requests.empty()) return {};
  const std::map<NodeId, InspectReply> replies = admin_.InspectNodes(requests, timeout_);
  const auto is_forked = [&](const GroupInspection& copy) { return copy.lineage != map_.groups[copy.group].lineage; };
  std::vector<NodeId> nodes;
  for (const auto& [node, groups] : requests) {
    const auto reply = replies.find(node);
    if (reply == replies.end() || std::ranges::any_of(reply->second.groups, is_forked)) nodes.push_back(node);
  }
  return nodes;
}

}  // namespace kaskade
