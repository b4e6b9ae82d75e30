#pragma once

// Reads the headers and parameters that several operations have. Every function throws S3Error.

#include <array>
#include <optional>
#include <string_view>
#include <vector>

#include "gateway/handlers.h"

namespace kaskade::gateway {

// The standard headers that are stored with an object, and that response-* parameters override.
inline constexpr std::array<std::string_view, 6> kStoredHeaderNames = {
    "cache-control", "content-disposition", "content-encoding", "content-language", "content-type", "expires"};

inline constexpr uint64_t kMaxPageSize = 1000;

// Returns the standard headers and the user metadata to store.
std::vector<Field> GetStoredHeaders(const S3Request& request);

// Returns the request's object, with the parameter versionId.
ObjectName GetVersionedName(const Context& context);

// Reads If-Match and If-None-Match.
WriteCondition GetWriteCondition(const S3Request& request);

// Returns the request's body, verified against the digests that the request states.
ContentSource GetBodySource(Context& context);

// Returns the parameter `name`, at most and by default kMaxPageSize.
size_t GetPageSize(const S3Request& request, std::string_view name);

std::optional<uint32_t> FindPartNumber(const S3Request& request);

// Evaluates the headers `prefix` + "if-match" and the like, as RFC 9110 orders them. Throws PreconditionFailed, or
// returns false if the object is "not modified".
bool CheckReadConditions(const S3Request& request, std::string_view prefix, const StoredObject& object);

}  // namespace kaskade::gateway
