#pragma once

// Messages between an operator's tools and a monitor. They need the admin key.

#include <string>

#include "kaskade/status.h"

namespace kaskade {

struct AdminRequest {
  uint64_t tag = 0;
  std::string json;  // {"command": NAME, ...}
};

struct AdminReply {
  uint64_t tag = 0;
  StatusCode code = StatusCode::kOk;
  std::string json;  // The result, or the error message as plain text.
};

}  // namespace kaskade
