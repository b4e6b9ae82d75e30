#pragma once

#include <string>

#include "client/client_context.h"

namespace kaskade {

// Returns the put or delete of `key`, still without request ID and payload, or the rule that it violates.
Result<WriteRequest> MakeWriteRequest(EntryKind kind, std::string key, const PutOptions& options);

// Starts `request` with `payload` inside it. Requires: `payload` is within the inline limit.
void StartInlinePut(ClientContext& context, TimePoint deadline, WriteRequest&& request, Bytes payload,
                    Callback<Result<Version>>&& done);

}  // namespace kaskade
