#pragma once

#include <string_view>

#include "gateway/handlers.h"

namespace kaskade::gateway {

enum class Resource : uint8_t { kService, kBucket, kObject };

struct Operation {
  bool IsWrite() const { return method != "GET" && method != "HEAD"; }

  std::string_view name;
  std::string_view method;
  Resource resource = Resource::kService;
  std::string_view required_parameter;
  std::string_view required_header;
  Task<HttpResponse> (*handler)(Context&) = nullptr;
  // The other parameters and headers that the operation understands, separated by spaces. "x*" matches a prefix.
  std::string_view parameters;
  std::string_view headers;
};

// Returns the operation that `request` asks for. Throws NotImplemented if there is none, or if the request has a
// parameter or a header that asks for something that the operation would not do.
const Operation& FindOperation(const S3Request& request);

}  // namespace kaskade::gateway
