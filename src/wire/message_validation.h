#pragma once

// The limits and invariants of messages that do not depend on the receiver's state (docs/wire.md). Nodes and monitors
// pass every message through AdmitMessage, so their handlers may rely on all of them.

#include <optional>
#include <string_view>

#include "wire/network.h"

namespace kaskade {

inline constexpr size_t kMaxEncodedMetadataSize = 2 * kMaxMetadataSize;
inline constexpr uint32_t kMaxListLimit = 10000;
inline constexpr size_t kMaxRecoveryObjectCount = 256;  // Of one RecoveryRequest.
inline constexpr size_t kMaxAdminRequestSize = size_t{4} << 20;

// Returns the first limit or invariant that `message` violates, or null. It visits the fields of every type by
// reflection, so a new type gets the checks of the structs that it contains.
const char* FindViolation(const Message& message);

// Returns whether `message` is valid. If not, it logs the violation, and answers a request with kInvalid.
bool AdmitMessage(PeerId sender, const Message& message, Network& network, TimePoint now);

// Returns the reply with `code` to a client's or admin's `request`, or nothing if `request` has no such reply.
std::optional<Message> MakeRefusal(const Message& request, ReplyCode code);

// Logs that a message of `sender` is dropped for `reason`, at most once a second on each thread.
void LogDroppedMessage(PeerId sender, std::string_view reason, TimePoint now);

}  // namespace kaskade
