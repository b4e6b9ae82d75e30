#include "gateway/s3_request.h"

#include <arpa/inet.h>

#include <algorithm>

#include "base/config/address.h"
#include "base/status.h"
#include "gateway/s3_error.h"
#include "gateway/text.h"
#include "gateway/versions/version_keys.h"

namespace kaskade::gateway {
namespace {

constexpr std::string_view kLowercaseAndDigits = "abcdefghijklmnopqrstuvwxyz0123456789";

std::string DecodeComponent(std::string_view text, UriComponent component) {
  std::optional<std::string> decoded = DecodeUri(text, component);
  if (!decoded || !IsValidUtf8(*decoded)) throw S3Error(kInvalidUri, "The URI is not percent-encoded UTF-8.");
  return std::move(*decoded);
}

std::vector<Field> ParseQuery(std::string_view query) {
  std::vector<Field> parameters;
  for (std::string_view item : SplitList(query, '&')) {
    std::string name = DecodeComponent(TakeToken(item, '='), UriComponent::kQuery);
    parameters.push_back({std::move(name), DecodeComponent(item, UriComponent::kQuery)});
  }
  return parameters;
}

bool IsIpv4Address(std::string_view text) {
  in_addr address{};
  return inet_pton(AF_INET, std::string(text).c_str(), &address) == 1;
}

std::string NormalizeHost(std::string_view host) {
  if (host.ends_with('.')) host.remove_suffix(1);
  return ConvertToLowercase(host);
}

// Returns whether `host` can be BUCKET.DOMAIN for some domain.
bool MayNameBucket(std::string_view host) {
  const ptrdiff_t dot_count = std::ranges::count(host, '.');
  // "s3" is too short for a bucket, and the endpoint is no top-level domain.
  if (host.starts_with("s3.") && dot_count <= 2 && !host.ends_with(".localhost")) return false;
  return dot_count != 0 && !IsIpv4Address(host);
}

// The JavaScript SDK presigns an upload before it has the body, and so states the CRC32 of no bytes.
void RemovePlaceholderChecksum(std::vector<Field>& query_headers) {
  if (FindField(query_headers, "x-amz-sdk-checksum-algorithm") != "CRC32" ||
      FindField(query_headers, "x-amz-checksum-crc32") != "AAAAAA==") {
    return;
  }
  std::erase_if(query_headers, [](const Field& field) {
    return field.name == "x-amz-sdk-checksum-algorithm" || field.name == "x-amz-checksum-crc32";
  });
}

std::optional<uint64_t> ParseNumericField(std::string_view name, std::optional<std::string_view> text) {
  if (!text) return std::nullopt;
  const auto number = ParseUnsigned(*text);
  if (!number) throw S3Error(kInvalidArgument, "{} must be a non-negative integer, not '{}'.", name, *text);
  return number;
}

}  // namespace

std::optional<uint64_t> S3Request::FindNumericHeader(std::string_view name) const {
  return ParseNumericField(name, FindHeader(name));
}

std::optional<uint64_t> S3Request::FindNumericParameter(std::string_view name) const {
  return ParseNumericField(name, FindParameter(name));
}

std::string S3Request::GetUrl() const {
  // A proxy that ends TLS says so. A client that lies here misleads only itself.
  const bool has_tls =
      http.peer.has_tls || FindField(http.headers, "x-forwarded-proto").value_or("").starts_with("https");
  return fmt::format("{}://{}{}", has_tls ? "https" : "http", FindField(http.headers, "host").value_or(""),
                     EncodeUri(path, UriComponent::kPath));
}

Result<std::vector<std::string>> ParseDomains(std::vector<std::string> names, std::string_view listen_address) {
  for (const std::string& name : names) {
    if (name.empty() || name.starts_with('.') || name.find_first_of(":/*, ") != std::string::npos) {
      return MakeError(StatusCode::kInvalidArgument,
                       "--domain '{}' must be one host name, without a scheme, a port or a wildcard", name);
    }
  }
  if (const Result<HostAndPort> address = ParseAddress(listen_address); address.ok()) names.push_back(address->host);
  for (std::string& name : names) name = NormalizeHost(name);
  return names;
}

std::optional<std::string> FindBucketOfHost(std::string_view host_header, const std::vector<std::string>& domains) {
  const std::string host = NormalizeHost(TakeToken(host_header, ':'));
  std::optional<size_t> bucket_size;  // The longest matching domain wins.
  for (const std::string& domain : domains) {
    if (host == domain) return "";
    if (host.size() <= domain.size() + 1 || !host.ends_with(domain)) continue;
    const size_t size = host.size() - domain.size() - 1;
    if (host[size] == '.') bucket_size = std::min(size, bucket_size.value_or(size));
  }
  if (!bucket_size && MayNameBucket(host)) return std::nullopt;
  return host.substr(0, bucket_size.value_or(0));
}

S3Request ParseS3Request(const HttpRequest& http, const std::vector<std::string>& domains) {
  if (!http.target.starts_with('/')) throw S3Error(kInvalidUri, "The request target must start with '/'.");
  S3Request request{http};
  std::string_view query = http.target;
  request.path = DecodeComponent(TakeToken(query, '?'), UriComponent::kPath);
  request.parameters = ParseQuery(query);
  for (const Field& parameter : request.parameters) {
    std::string name = ConvertToLowercase(parameter.name);
    if (name.starts_with("x-amz-")) request.query_headers.push_back({std::move(name), parameter.value});
  }
  RemovePlaceholderChecksum(request.query_headers);
  std::string_view key = std::string_view(request.path).substr(1);
  std::string_view host = FindField(http.headers, "host").value_or("");
  const std::optional<std::string> host_bucket = FindBucketOfHost(host, domains);
  if (!host_bucket) {
    throw S3Error(kInvalidRequest,
                  "The gateway cannot tell whether the Host '{}' names a bucket. Start it with --domain and the host "
                  "name of the endpoint URL.",
                  TakeToken(host, ':'));
  }
  request.bucket = host_bucket->empty() ? TakeToken(key, '/') : *host_bucket;
  request.key = key;
  if (!key.empty()) {
    if (request.bucket.empty()) throw S3Error(kInvalidBucketName, "The bucket name is empty.");
    ValidateKey(key);
  }
  return request;
}

bool IsValidBucketName(std::string_view name) {
  if (name.size() < 3 || name.size() > 63 || name.ends_with('.') || IsIpv4Address(name)) return false;
  while (!name.empty()) {
    const std::string_view label = TakeToken(name, '.');
    if (label.empty() || label.starts_with('-') || label.ends_with('-')) return false;
    for (const char character : label) {
      if (character != '-' && kLowercaseAndDigits.find(character) == std::string_view::npos) return false;
    }
  }
  return true;
}

void ValidateKey(std::string_view key) {
  if (key.size() > kMaxS3KeySize) {
    throw S3Error(kKeyTooLong, "The key has {} bytes; the limit is {}.", key.size(), kMaxS3KeySize);
  }
  if (key.empty() || !IsValidUtf8(key)) throw S3Error(kInvalidArgument, "The key must be non-empty UTF-8.");
}

void ValidateHeaderValue(std::string_view name, std::string_view value) {
  const auto is_control = [](uint8_t byte) { return (byte < 0x20 && byte != '\t') || byte == 0x7F; };
  if (std::ranges::any_of(value, is_control)) throw S3Error(kInvalidArgument, "{} has a control character.", name);
}

ObjectName ParseCopySource(std::string_view header) {
  const bool has_query = header.find('?') != std::string_view::npos;
  // As in S3, '+' is a space here (journal/bugs/s3-copy-source-plus.md).
  const std::string path = DecodeComponent(TakeToken(header, '?'), UriComponent::kQuery);
  std::optional<Version> version_id;
  if (has_query) {
    if (TakeToken(header, '=') != "versionId") {
      throw S3Error(kInvalidArgument, "Only versionId may follow '?' in x-amz-copy-source. Percent-encode the key.");
    }
    version_id = ParseVersionId(header);
  }
  std::string_view key = path;
  if (key.starts_with('/')) key.remove_prefix(1);
  const std::string_view bucket = TakeToken(key, '/');
  if (bucket.empty() || key.empty()) throw S3Error(kInvalidArgument, "x-amz-copy-source must be BUCKET/KEY.");
  ValidateKey(key);
  return {std::string(bucket), std::string(key), version_id};
}

std::optional<ByteRange> RangeHeader::Resolve(uint64_t size) const {
  const uint64_t offset = first ? *first : size - std::min(size, last.value_or(0));
  if (offset >= size) return std::nullopt;
  return ByteRange{offset, (first && last ? std::min(*last, size - 1) + 1 : size) - offset};
}

std::optional<RangeHeader> ParseRange(std::string_view header) {
  if (TakeToken(header, '=') != "bytes" || header.find('-') == std::string_view::npos) return std::nullopt;
  const std::string_view first_text = TakeToken(header, '-');
  const RangeHeader range{ParseUnsigned(first_text), ParseUnsigned(header)};
  if ((!range.first && !first_text.empty()) || (!range.last && !header.empty())) return std::nullopt;
  if ((!range.first && !range.last) || (range.first && range.last && *range.first > *range.last)) return std::nullopt;
  return range;
}

bool MatchesEtag(std::string_view header, std::string_view etag) {
  return std::ranges::any_of(SplitList(header), [etag](std::string_view item) {
    return item == "*" || RemoveQuotes(item) == RemoveQuotes(etag);
  });
}

std::string_view RemoveQuotes(std::string_view text) {
  const bool quoted = text.size() >= 2 && text.starts_with('"') && text.ends_with('"');
  return quoted ? text.substr(1, text.size() - 2) : text;
}

}  // namespace kaskade::gateway
