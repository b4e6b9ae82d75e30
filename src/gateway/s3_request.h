#pragma once

// Parsers for the target and the headers of an S3 request. Those that return no Result throw S3Error.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "gateway/http/http.h"
#include "kaskade/client.h"

namespace kaskade::gateway {

inline constexpr size_t kMaxS3KeySize = 1024;

struct S3Request {
  // Returns a header, or the x-amz-* query parameter that stands for it in a presigned URL.
  std::optional<std::string_view> FindHeader(std::string_view name) const {
    const auto value = FindField(http.headers, name);
    return value ? value : FindField(query_headers, name);
  }
  std::optional<std::string_view> FindParameter(std::string_view name) const { return FindField(parameters, name); }
  // Each returns nothing if the field is absent, and throws if it is not a number.
  std::optional<uint64_t> FindNumericHeader(std::string_view name) const;
  std::optional<uint64_t> FindNumericParameter(std::string_view name) const;
  // Returns the URL that the client used, without its query.
  std::string GetUrl() const;

  const HttpRequest& http;
  std::string path;                  // Decoded.
  std::string bucket;                // Empty for a request to the service.
  std::string key;                   // Empty for a request to a bucket.
  std::vector<Field> parameters;     // Decoded, in the order sent.
  std::vector<Field> query_headers;  // The x-amz-* parameters, with lowercase names.
};

// Returns `names` and the host name in `listen_address`, in the form that ParseS3Request takes.
Result<std::vector<std::string>> ParseDomains(std::vector<std::string> names, std::string_view listen_address);

// Returns BUCKET for a Host of the form BUCKET.DOMAIN, with DOMAIN among `domains`. Returns an empty name if the Host
// is one of `domains` or cannot have that form, and nothing for any other Host.
std::optional<std::string> FindBucketOfHost(std::string_view host_header, const std::vector<std::string>& domains);

// The path names the bucket if FindBucketOfHost returns an empty name. If that returns nothing, the request is refused.
S3Request ParseS3Request(const HttpRequest& http, const std::vector<std::string>& domains);

bool IsValidBucketName(std::string_view name);
// Accepts 1 to kMaxS3KeySize bytes of UTF-8.
void ValidateKey(std::string_view key);
// Accepts text that can be sent as the value of a response header.
void ValidateHeaderValue(std::string_view name, std::string_view value);

struct ObjectName {
  std::string bucket;
  std::string key;
  std::optional<Version> version_id;  // Only of a read or a delete.
};

ObjectName ParseCopySource(std::string_view header);

// "bytes=FIRST-LAST". Without `first`, it selects the final `last` bytes.
struct RangeHeader {
  // Returns the selected bytes of an object with `size` bytes, or nothing if there are none.
  std::optional<ByteRange> Resolve(uint64_t size) const;

  std::optional<uint64_t> first;
  std::optional<uint64_t> last;
};

// Returns nothing for a malformed header or several ranges; HTTP has the server send the whole object then.
std::optional<RangeHeader> ParseRange(std::string_view header);

// Returns whether the If-Match or If-None-Match list `header` is "*" or has `etag`. Quotes are optional.
bool MatchesEtag(std::string_view header, std::string_view etag);
std::string_view RemoveQuotes(std::string_view text);

}  // namespace kaskade::gateway
