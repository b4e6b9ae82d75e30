#include "gateway/request_options.h"

#include "gateway/http/date.h"

namespace kaskade::gateway {
namespace {

constexpr std::string_view kUserMetadataPrefix = "x-amz-meta-";
constexpr size_t kMaxUserMetadataSize = 2048;
// With the key and the digests, the record must fit in kMaxMetadataSize.
constexpr size_t kMaxStoredHeadersSize = 6144;

// "aws-chunked" describes the request, not the object.
std::string RemoveAwsChunked(std::string_view encodings) {
  std::vector<std::string_view> items = SplitList(encodings);
  const auto is_aws_chunked = [](std::string_view item) { return ConvertToLowercase(item) == "aws-chunked"; };
  if (std::erase_if(items, is_aws_chunked) == 0) return std::string(encodings);
  return fmt::format("{}", fmt::join(items, ", "));
}

// Returns the ETag list in the header `name`. If-None-Match compares weakly, and a compressing proxy adds "W/".
std::optional<std::string> FindEtags(const S3Request& request, std::string_view name) {
  const auto header = request.FindHeader(name);
  if (!header) return std::nullopt;
  std::vector<std::string_view> etags = SplitList(*header);
  if (etags.empty() && request.http.method != "GET" && request.http.method != "HEAD") {
    throw S3Error(kInvalidArgument, "{} must be * or a list of ETags.", name);
  }
  for (std::string_view& etag : etags) {
    if (name.ends_with("if-none-match") && etag.starts_with("W/")) etag.remove_prefix(2);
  }
  return fmt::format("{}", fmt::join(etags, ","));
}

std::optional<int64_t> FindDate(const S3Request& request, std::string_view name) {
  const auto header = request.FindHeader(name);
  if (!header) return std::nullopt;
  const std::optional<int64_t> date = ParseDate(*header);
  // Without If-Modified-Since, a read only loses an optimization.
  if (date || name == "if-modified-since") return date;
  throw S3Error(kInvalidArgument, "{} must be an HTTP date, not '{}'.", name, *header);
}

}  // namespace

std::vector<Field> GetStoredHeaders(const S3Request& request) {
  std::vector<Field> headers;
  size_t user_metadata_size = 0;
  for (const std::vector<Field>* fields : {&request.http.headers, &request.query_headers}) {
    for (const auto& [name, value] : *fields) {
      if (name.starts_with(kUserMetadataPrefix)) {
        if (FindField(headers, name)) continue;
        if (name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789!#$%&'*+-.^_`|~") != std::string::npos) {
          throw S3Error(kInvalidArgument, "The metadata name '{}' is not a valid header name.", name);
        }
        ValidateHeaderValue(name, value);
        user_metadata_size += name.size() - kUserMetadataPrefix.size() + value.size();
        headers.push_back({name, value});
      } else if (std::ranges::find(kStoredHeaderNames, name) != kStoredHeaderNames.end()) {
        std::string stored_value = name == "content-encoding" ? RemoveAwsChunked(value) : value;
        if (!stored_value.empty()) headers.push_back({name, std::move(stored_value)});
      }
    }
  }
  if (user_metadata_size > kMaxUserMetadataSize || Encode(headers).size() > kMaxStoredHeadersSize) {
    throw S3Error(kMetadataTooLarge, "User metadata is limited to {} bytes, and all stored headers to {}.",
                  kMaxUserMetadataSize, kMaxStoredHeadersSize);
  }
  return headers;
}

ObjectName GetVersionedName(const Context& context) {
  return {context.name.bucket, context.name.key, ParseVersionId(context.request.FindParameter("versionId"))};
}

WriteCondition GetWriteCondition(const S3Request& request) {
  WriteCondition condition;
  condition.if_match = FindEtags(request, "if-match");
  condition.if_none_match = FindEtags(request, "if-none-match");
  return condition;
}

ContentSource GetBodySource(Context& context) {
  RequestBody& body = context.body;
  if (!context.request.http.content_length && !context.request.http.chunked) {
    throw S3Error(kMissingContentLength, "The request needs Content-Length or Transfer-Encoding.");
  }
  const Algorithm stated = body.GetChecksumAlgorithm();
  return {body, body.GetSize() ? body.GetSize() : context.request.http.max_content_length,
          stated != Algorithm::kNone ? stated : FindRequestedAlgorithm(context.request), body.DelegatePayloadHash(),
          [&body](const Content& content, std::string_view sha256) {
            body.VerifyPayloadHash(sha256);
            body.VerifyContent(content);
          }};
}

size_t GetPageSize(const S3Request& request, std::string_view name) {
  return std::min(request.FindNumericParameter(name).value_or(kMaxPageSize), kMaxPageSize);
}

std::optional<uint32_t> FindPartNumber(const S3Request& request) {
  const std::optional<uint64_t> number = request.FindNumericParameter("partNumber");
  if (number && (*number < 1 || *number > kMaxPartNumber)) {
    throw S3Error(kInvalidArgument, "partNumber must be 1 to {}, not {}.", kMaxPartNumber, *number);
  }
  return number;
}

bool CheckReadConditions(const S3Request& request, std::string_view prefix, const StoredObject& object) {
  const auto is_condition = [](const Field& header) { return header.name.starts_with("if-"); };
  if (prefix.empty() && std::ranges::none_of(request.http.headers, is_condition)) return true;
  const auto find_etags = [&](std::string_view name) { return FindEtags(request, std::string(prefix).append(name)); };
  const auto find_date = [&](std::string_view name) { return FindDate(request, std::string(prefix).append(name)); };
  if (const auto etags = find_etags("if-match")) {
    if (!MatchesEtag(*etags, object.GetEtag())) ThrowPreconditionFailed();
  } else if (const auto date = find_date("if-unmodified-since")) {
    if (object.GetModifiedUnixSeconds() > *date) ThrowPreconditionFailed();
  }
  if (const auto etags = find_etags("if-none-match")) return !MatchesEtag(*etags, object.GetEtag());
  const auto date = find_date("if-modified-since");
  return !date || object.GetModifiedUnixSeconds() > *date;
}

}  // namespace kaskade::gateway
