#pragma once

#include <array>
#include <string_view>

#include "gateway/handlers.h"

namespace kaskade::gateway {

enum class Resource : uint8_t { kService, kBucket, kObject };

enum class Body : uint8_t {
  kNone,
  kRead,
  kForm,  // It has the signature, the key and the headers; see FormUpload.
  kIgnored,
};

// Each list has names that are separated by spaces. "x*" matches a prefix.
using NameLists = std::array<std::string_view, 4>;

struct Operation {
  bool IsWrite() const { return method != "GET" && method != "HEAD"; }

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

// Returns the operation that the method, the resource and the selecting parameters of `request` fit, or null.
const Operation* MatchOperation(const S3Request& request);
// Throws S3Error if `request` has a parameter or a header that asks for something that `operation` would not do.
void ValidateRequest(const Operation& operation, const S3Request& request);
// Throws the S3Error for a request that matches no operation.
[[noreturn]] void RefuseUnmatchedRequest(const S3Request& request);

// Returns the value of the Allow header for the resource of `request`.
std::string ListAllowedMethods(const S3Request& request);

inline constexpr std::string_view kUnknownOperation = "Unknown";

// Names the operation that `request` asks for, even if it is refused. The result has static storage.
std::string_view GetOperationName(const S3Request& request);

}  // namespace kaskade::gateway
