#pragma once

// Which object keys a peer may use (journal/gateway-role.md).

#include <string_view>

#include "map/cluster_map.h"
#include "wire/network.h"

namespace kaskade {

inline constexpr std::string_view kS3KeyPrefix = ".s3/";

// A gateway is a client whose ID has this bit. From cluster version 3, servers admit it only with the gateway key.
inline constexpr uint64_t kGatewayIdBit = uint64_t{1} << 63;
inline constexpr PeerId kAnyGateway = {Role::kClient, kGatewayIdBit};

inline bool IsGateway(PeerId peer) { return peer.role == Role::kClient && (peer.id & kGatewayIdBit) != 0; }

// Gateways and admins number their requests from this sequence on, so that a blob shows its writer's role before any
// record names it. Those of release 0.3.0 start at 0.
inline constexpr uint64_t kFirstPrivilegedSequence = uint64_t{1} << 48;

// Returns the start of `key` through kS3KeyPrefix if that begins the key, or the name of a routed, group-local or
// retained key. Otherwise the result is empty.
std::string_view FindS3Prefix(std::string_view key);

// Returns the mark for MakeRetainedKey that makes a retained value of `key` an S3 key if `key` is one.
std::string_view GetRetainedKeyMark(std::string_view key);

// Whether `sender` is a native client, from cluster version 3.
bool IsRestricted(PeerId sender, const ClusterMap& map);
// False only for a restricted sender, and an S3 key or one that names a released blob. `key` may also be the prefix of
// a listing.
bool MayAccessKey(PeerId sender, const ClusterMap& map, std::string_view key);
// False only for a restricted sender, and a request or blob of a gateway or an admin.
bool MayUseRequestId(PeerId sender, const ClusterMap& map, RequestId request);
// Checks the keys that a request names, and the ID that it writes under. MayReadBlob checks a blob that it reads.
bool MayAccessKeys(PeerId sender, const ClusterMap& map, const Message& message);

// Returns a prefix of `key` whose keys a listing of `listing_prefix` omits, or an empty view. This does not depend on
// the caller, so that it also holds for a relayed listing.
std::string_view FindHiddenPrefix(const ClusterMap& map, std::string_view listing_prefix, std::string_view key);

// The error for ReplyCode::kDenied.
Status MakeKeyAccessError();

}  // namespace kaskade
