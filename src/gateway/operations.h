#pragma once

#include <array>
#include <string_view>

#include "gateway/handlers.h"

namespace kaskade::gateway {

enum class Resource : uint8_t { kService, kBucket, kObject };

enum class Body : uint8_t { kNone, kRead };

// Each list has names that are separated by spaces. "x*" matches a prefix.
using NameLists = std::array<std::string_view, 4>;

struct Operation {
  bool IsWrite() const { return method != "GET" && method != "HEAD"; }
  // Whether it needs every group. ListBuckets does not, so it must not wait for the memory of those that do.
  bool IsListing() const { return name.starts_with("List") && resource != Resource::kService; }

  std::string_view name;
  std::string_view method;
  Resource resource = Resource::kService;
  Access access = Access::kAllBuckets;
  std::string_view required_parameter;
  std::string_view required_header;
  Task<HttpResponse> (*handler)(Context&) = nullptr;
  // The other parameters and headers that the operation understands.
  NameLists parameters;
  NameLists headers;
  Body body = Body::kNone;
};

// Returns the operation that `request` asks for. Throws S3Error if there is none, or if the request has a
// parameter or a header that asks for something that the operation would not do.
const Operation& FindOperation(const S3Request& request);

// Returns the value of the Allow header for the resource of `request`.
std::string ListAllowedMethods(const S3Request& request);

inline constexpr std::string_view kUnknownOperation = "Unknown";

// Names the operation that `request` asks for, even if it is refused. The result has static storage.
std::string_view GetOperationName(const S3Request& request);

}  // namespace kaskade::gateway
