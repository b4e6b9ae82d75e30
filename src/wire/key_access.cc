#include "wire/key_access.h"

#include <algorithm>

#include "base/status.h"
#include "kaskade/batch.h"
#include "map/retained_key.h"
#include "wire/batch_rules.h"

namespace kaskade {
namespace {

bool IsS3Key(std::string_view key) { return !FindS3Prefix(key).empty(); }

bool IsPrivileged(RequestId request) { return request.sequence >= kFirstPrivilegedSequence; }

bool IsPrivileged(const WriteRequest& request) {
  const auto is_s3_record = [](const auto& record) {
    return IsS3Key(record.key) || IsS3Key(FindGarbageKey(record.key, record.metadata));
  };
  // A move would end the downloads of its source by restricted clients, which read a used blob only under its key.
  if (is_s3_record(request) || IsPrivileged(request.request) || !FindMoveSource(request).empty()) return true;
  return request.batch && (std::ranges::any_of(request.batch->side_writes, is_s3_record) ||
                           std::ranges::any_of(request.batch->conditions, IsS3Key, &KeyCondition::key));
}

}  // namespace

std::string_view FindS3Prefix(std::string_view key) {
  for (const std::string_view outer_prefix :
       {std::string_view(), kRoutedKeyPrefix, kGroupLocalKeyPrefix, kRetainedKeyPrefix}) {
    if (key.starts_with(outer_prefix) && key.substr(outer_prefix.size()).starts_with(kS3KeyPrefix)) {
      return key.substr(0, outer_prefix.size() + kS3KeyPrefix.size());
    }
  }
  return {};
}

std::string_view GetRetainedKeyMark(std::string_view key) { return IsS3Key(key) ? kS3KeyPrefix : ""; }

bool IsRestricted(PeerId sender, const ClusterMap& map) {
  return sender.role == Role::kClient && !IsGateway(sender) && map.HasVersion(ClusterVersion::kUpgradedClients);
}

bool MayAccessKey(PeerId sender, const ClusterMap& map, std::string_view key) {
  return !IsRestricted(sender, map) || !(IsS3Key(key) || key.starts_with(kReleasedBlobKeyPrefix));
}

bool MayUseRequestId(PeerId sender, const ClusterMap& map, RequestId request) {
  return !IsRestricted(sender, map) || !IsPrivileged(request);
}

bool MayAccessKeys(PeerId sender, const ClusterMap& map, const Message& message) {
  if (!IsRestricted(sender, map)) return true;
  return !std::visit(
      Overloaded{[](const ReadRequest& read) { return IsS3Key(read.key); },
                 [](const PayloadRequest& read) { return IsS3Key(read.key); },
                 [](const WriteRequest& write) { return IsPrivileged(write); },
                 [](const StageRequest& stage) { return IsPrivileged(stage.blob); },
                 [](const ForwardedStageRequest& forwarded) { return IsPrivileged(forwarded.stage.blob); },
                 [](const LeaseRequest& request) { return IsPrivileged(request.lease.id); },
                 [](const ListRequest& list) { return IsS3Key(list.prefix); },
                 [](const DelimitedListRequest& delimited) { return IsS3Key(delimited.list.prefix); },
                 [](const RelayRequest& relay) {
                   return (relay.write && IsPrivileged(*relay.write)) ||
                          (relay.list && IsS3Key(relay.list->list.prefix));
                 },
                 [](const auto&) { return false; }},
      message);
}

std::string_view FindHiddenPrefix(const ClusterMap& map, std::string_view listing_prefix, std::string_view key) {
  const std::string_view prefix = FindS3Prefix(key);
  const bool is_hidden = prefix.size() > listing_prefix.size() && map.HasVersion(ClusterVersion::kUpgradedClients);
  return is_hidden ? prefix : std::string_view();
}

Status MakeKeyAccessError() {
  return MakeError(StatusCode::kPermissionDenied, "keys under {} need the gateway key or the admin key (--admin)",
                   kS3KeyPrefix);
}

}  // namespace kaskade
