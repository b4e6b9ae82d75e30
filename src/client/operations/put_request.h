#pragma once

#include <string>

#include "client/client_context.h"

namespace kaskade {

// Returns the put of `key` with `options`, still without request ID and payload, or the limit that it exceeds.
Result<WriteRequest> MakePutRequest(std::string key, const PutOptions& options);

// Starts `request` with `payload` inside it. Requires: `payload` is within the inline limit.
void StartInlinePut(ClientContext& context, TimePoint deadline, WriteRequest&& request, Bytes payload,
                    Callback<Result<Version>>&& done);

}  // namespace kaskade
