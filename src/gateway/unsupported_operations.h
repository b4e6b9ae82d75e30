#pragma once

#include <optional>
#include <string_view>

#include "gateway/s3_request.h"

namespace kaskade::gateway {

// Returns the name of the operation that `request` asks for, if the S3 API has it and the gateway does not. It only
// chooses an error: ValidateRequest also refuses operations that are unknown here.
std::optional<std::string_view> FindUnsupportedOperation(const S3Request& request);

}  // namespace kaskade::gateway
