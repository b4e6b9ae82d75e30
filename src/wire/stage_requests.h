#pragma once

// Rule L: the two StageRequests without bytes. Both follow from the rules for ordinary chunks, so a node of any release
// handles them, at least while it has space.

#include "wire/client_messages.h"

namespace kaskade {

// No blob has this digest, and a node deletes an incomplete blob that does not match its digest.
inline constexpr BlobDigest kDiscardDigest{.size = 0, .crc32c = 1};

// Asks for the staged size, and postpones the expiry of an incomplete blob.
inline StageRequest MakeSizeQuery(const RequestHeader& header, RequestId blob) {
  return {.header = header, .blob = blob};
}

inline bool IsSizeQuery(const StageRequest& request) { return request.chunk.size() == 0 && !request.digest; }

// Deletes the blob. It needs no reply. Requires: the client has not sent the write of the blob, and never will.
inline StageRequest MakeDiscardRequest(const RequestHeader& header, RequestId blob) {
  return {.header = header, .blob = blob, .digest = kDiscardDigest};
}

inline bool IsDiscardRequest(const StageRequest& request) { return request.digest == kDiscardDigest; }

}  // namespace kaskade
