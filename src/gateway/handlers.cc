#include "gateway/handlers.h"

#include "base/clock.h"

namespace kaskade::gateway {
namespace {

constexpr std::string_view kUserMetadataPrefix = "x-amz-meta-";
constexpr size_t kMaxUserMetadataSize = 2048;
// With the key and the digests, the record must fit in kMaxMetadataSize.
constexpr size_t kMaxStoredHeadersSize = 6144;

// "aws-chunked" describes the request, not the object.
std::string RemoveAwsChunked(std::string_view encodings) {
  std::vector<std::string_view> items = SplitList(encodings);
  if (std::erase(items, "aws-chunked") == 0) return std::string(encodings);
  return fmt::format("{}", fmt::join(items, ", "));
}

ByteRange GetCopyRange(const S3Request& request) {
  const auto header = request.FindHeader("x-amz-copy-source-range");
  if (!header) return {};
  const std::optional<RangeHeader> range = ParseRange(*header);
  if (!range || !range->first || !range->last || *range->last - *range->first >= kMaxObjectSize) {
    throw S3Error(kInvalidArgument, "x-amz-copy-source-range must be bytes=FIRST-LAST, of at most 5 GiB.");
  }
  return {*range->first, *range->last - *range->first + 1};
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

WriteCondition GetWriteCondition(const S3Request& request) {
  WriteCondition condition;
  condition.if_match = request.FindHeader("if-match");
  condition.if_none_match = request.FindHeader("if-none-match");
  return condition;
}

ContentSource GetBodySource(Context& context) {
  RequestBody& body = context.body;
  if (!context.request.http.content_length && !context.request.http.chunked) {
    throw S3Error(kMissingContentLength, "The request needs Content-Length or Transfer-Encoding.");
  }
  const Algorithm stated = body.GetChecksumAlgorithm();
  return {body, body.GetSize(), stated != Algorithm::kNone ? stated : FindRequestedAlgorithm(context.request),
          [&body](const Content& content) { body.VerifyContent(content); }};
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
  const auto find_header = [&](std::string_view name) { return request.FindHeader(std::string(prefix).append(name)); };
  const auto find_date = [&](std::string_view name) {
    const auto text = find_header(name);
    return text ? ParseDate(*text) : std::nullopt;
  };
  if (const auto etags = find_header("if-match")) {
    if (!MatchesEtag(*etags, object.GetEtag())) ThrowPreconditionFailed();
  } else if (const auto date = find_date("if-unmodified-since")) {
    if (object.GetModifiedUnixSeconds() > *date) ThrowPreconditionFailed();
  }
  if (const auto etags = find_header("if-none-match")) return !MatchesEtag(*etags, object.GetEtag());
  const auto date = find_date("if-modified-since");
  return !date || object.GetModifiedUnixSeconds() > *date;
}

Task<CopySource> OpenCopySource(Context& context) {
  const ObjectName name = ParseCopySource(context.request.FindHeader("x-amz-copy-source").value_or(""));
  const ByteRange requested = GetCopyRange(context.request);
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    CopySource source;
    source.reader = co_await ObjectReader::Open(context.storage, context.buckets, name, requested);
    const StoredObject& object = source.reader->GetObject();
    if (!CheckReadConditions(context.request, "x-amz-copy-source-", object)) ThrowPreconditionFailed();
    const uint64_t size = object.record.content.size;
    source.size = requested.length == ByteRange().length ? size : requested.length;
    if (requested.offset > size || source.size > size - requested.offset) {
      throw S3Error(kInvalidRange, "x-amz-copy-source-range exceeds the source's {} bytes.", size);
    }
    const ByteRange range{requested.offset, source.size};
    const bool selected = co_await source.reader->SelectRange(range);
    if (selected) co_return source;
  }
  ThrowTooManyConflicts();
}

HttpResponse MakeCopyResponse(std::string_view root_name, const Content& content) {
  XmlWriter xml(root_name);
  xml.Add("LastModified", FormatIsoDate(ReadSystemClock().unix_us)).Add("ETag", FormatEtag(content));
  AddChecksumElement(xml, content.checksum);
  return xml.Finish();
}

HttpResponse MakeEmptyResponse(int status) {
  HttpResponse response;
  response.status = status;
  return response;
}

std::string_view GetChecksumTypeName(const Checksum& checksum) {
  return checksum.composite ? "COMPOSITE" : "FULL_OBJECT";
}

void AddChecksumHeader(HttpResponse& response, const Checksum& checksum, uint32_t part_count) {
  if (checksum.algorithm == Algorithm::kNone) return;
  response.AddHeader(GetChecksumHeaderName(checksum.algorithm), FormatChecksum(checksum, part_count));
}

void AddChecksumElement(XmlWriter& xml, const Checksum& checksum, uint32_t part_count) {
  if (checksum.algorithm == Algorithm::kNone) return;
  xml.Add(GetChecksumElementName(checksum.algorithm), FormatChecksum(checksum, part_count));
}

std::string GetChecksumElementName(Algorithm algorithm) {
  return fmt::format("Checksum{}", GetAlgorithmName(algorithm));
}

void AddOwner(XmlWriter& xml, std::string_view element_name) {
  xml.Open(element_name).Add("ID", "kaskade").Add("DisplayName", "kaskade").Close();
}

}  // namespace kaskade::gateway
