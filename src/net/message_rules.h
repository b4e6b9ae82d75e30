#pragma once

// Which role may send which message to which role, and on which connection.

#include <cstdint>
#include <string>
#include <string_view>

#include "kaskade/status.h"
#include "wire/names.h"
#include "wire/network.h"

namespace kaskade {

// The two connections between a pair of processes.
enum class Channel : uint8_t { kControl, kBulk };

Channel GetChannel(const Message& message);

// Whether processes of `role` listen for connections and have stable IDs.
inline bool IsServerRole(Role role) { return role == Role::kNode || role == Role::kMonitor || role == Role::kIndex; }

// Returns the largest encoded message that a process of `sender` may send.
size_t GetMaxMessageSize(Role sender);

// Decodes one message of an authenticated peer into `message`. Fails with kInvalidArgument if `sender` may not send its
// type to `receiver`, and with kCorrupted if it is malformed. See Decoder for `owner` and `attachment`.
Status DecodePermittedMessage(Message& message, std::string_view input, const Bytes* owner, Role sender, Role receiver,
                              const Bytes* attachment = nullptr);

}  // namespace kaskade
