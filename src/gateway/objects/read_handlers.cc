#include <set>

#include "gateway/handlers.h"
#include "gateway/http/date.h"
#include "gateway/request_options.h"
#include "gateway/responses.h"
#include "gateway/runtime/memory_budget.h"

namespace kaskade::gateway {
namespace {

// Returns the range to fetch together with the object's record, if it is known before that.
std::optional<ByteRange> PredictRange(const S3Request& request, const std::optional<RangeHeader>& range) {
  if (request.http.method == "HEAD" || (range && !range->first)) return std::nullopt;
  if (FindPartNumber(request) > 1U) return std::nullopt;  // Only the manifest has its offset.
  return range ? range->Resolve(ByteRange().length) : ByteRange();
}

// Most revalidations end with 304, so they fetch no bytes with the record. The others take one more round trip.
bool IsRevalidation(const S3Request& request) {
  return request.FindHeader("if-none-match") || request.FindHeader("if-modified-since");
}

// Returns the range to fetch with the record after `attempt` lost the version of which it had selected `range`. The
// next version may have another size, so the margin grows until it covers any object.
ByteRange WidenRange(ByteRange range, int attempt) {
  const uint64_t margin = attempt == 0 ? 0 : uint64_t{1} << (12 + 2 * attempt);
  return {.offset = range.offset - std::min(range.offset, margin)};
}

// A date never matches: two versions can share a second, so it is no strong validator (RFC 9110, 13.1.5).
bool IsRangeCurrent(const S3Request& request, const StoredObject& object) {
  const auto validator = request.FindHeader("if-range");
  return !validator || *validator == object.GetEtag();
}

void AddObjectHeaders(const S3Request& request, const StoredObject& object, HttpResponse& response) {
  response.AddHeader("ETag", object.GetEtag());
  response.AddHeader("Last-Modified", FormatHttpDate(object.modified_unix_us));
  response.AddHeader("Accept-Ranges", "bytes");
  std::vector<Field> overrides;
  for (const std::string_view name : kStoredHeaderNames) {
    if (request.parameters.empty()) break;
    const auto value = request.FindParameter(fmt::format("response-{}", name));
    if (!value) continue;
    ValidateHeaderValue(name, *value);
    response.AddHeader(name, *value);
    overrides.push_back({std::string(name)});
  }
  for (const auto& [name, value] : object.record.headers) {
    if (!FindField(overrides, name)) response.AddHeader(name, value);
  }
  if (!FindField(overrides, "content-type") && !FindField(object.record.headers, "content-type")) {
    response.AddHeader("Content-Type", "binary/octet-stream");
  }
}

// What a GET returns of an object.
struct Selection {
  ByteRange range;
  bool partial = false;
  Checksum checksum;  // Of the selected bytes, if known.
};

Selection SelectPart(const ObjectReader& reader, uint32_t number) {
  const ObjectRecord& object = reader.GetObject().record;
  const uint32_t part_count = std::max(object.part_count, 1U);
  if (number > part_count) throw S3Error(kInvalidPart, "partNumber is {}, but the object has {}.", number, part_count);
  const Content& content = object.part_count == 0 ? object.content : reader.GetParts()[number - 1].content;
  Selection selection{{0, content.size}, content.size != 0, content.checksum};
  for (uint32_t index = 0; index + 1 < number; ++index) selection.range.offset += reader.GetParts()[index].content.size;
  return selection;
}

Selection SelectBytes(const S3Request& request, const StoredObject& object, const std::optional<RangeHeader>& range) {
  const Content& content = object.record.content;
  // RFC 9110, section 14.1.2: a suffix of an empty object is satisfiable, but no Content-Range can express it.
  const bool is_empty_suffix = range && !range->first && range->last != 0 && content.size == 0;
  if (!range || is_empty_suffix || !IsRangeCurrent(request, object))
    return {{0, content.size}, false, content.checksum};
  const std::optional<ByteRange> resolved = range->Resolve(content.size);
  if (!resolved) throw InvalidRangeError(content.size);
  return {*resolved, true};
}

void AddPartAttributes(const S3Request& request, const Manifest& parts, XmlWriter& xml) {
  const uint64_t max_count =
      std::min(request.FindNumericHeader("x-amz-max-parts").value_or(kMaxPageSize), kMaxPageSize);
  const uint64_t begin = std::min(request.FindNumericHeader("x-amz-part-number-marker").value_or(0), parts.size());
  const uint64_t end = std::min(begin + max_count, parts.size());
  xml.Open("ObjectParts").AddNumber("PartsCount", parts.size()).AddNumber("MaxParts", max_count);
  xml.AddNumber("PartNumberMarker", begin).AddNumber("NextPartNumberMarker", end);
  xml.AddBoolean("IsTruncated", end < parts.size());
  for (uint64_t index = begin; index < end; ++index) {
    xml.Open("Part").AddNumber("PartNumber", index + 1).AddNumber("Size", parts[index].content.size);
    AddChecksumElement(xml, parts[index].content.checksum);
    xml.Close();
  }
  xml.Close();
}

// Opens the object, and loads the list of its parts if `with_parts`.
Task<std::unique_ptr<ObjectReader>> OpenObject(Context& context, std::optional<ExpectedRange> range, bool with_parts) {
  const ObjectName name = GetVersionedName(context);
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    std::unique_ptr<ObjectReader> reader = co_await OpenAuthorizedObject(context, name, range);
    bool loaded = true;
    if (with_parts) loaded = co_await reader->LoadParts();
    if (loaded) co_return reader;
    range = ObjectReader::kManifestRange;
    context.cache = nullptr;
  }
  ThrowTooManyConflicts();
}

// Lets a consumer of `kaskade changes` order the object among the lines of its key.
void AddChangeHeader(const Context& context, const ObjectReader& reader, HttpResponse& response) {
  constexpr std::string_view kName = "x-kaskade-change";
  if (context.credential == nullptr || !context.request.FindHeader(kName)) return;
  response.AddHeader(kName, fmt::format("{} {}.{} {}", ParseObjectKey(reader.GetObjectKey()).first.id,
                                        reader.GetObjectKeyVersion().term, reader.GetObjectKeyVersion().index,
                                        reader.GetObject().modified_unix_us));
}

}  // namespace

Task<HttpResponse> HandleGetObject(Context& context) {
  const S3Request& request = context.request;
  const std::optional<RangeHeader> range = ParseRange(request.FindHeader("range").value_or(""));
  const std::optional<uint32_t> part_number = FindPartNumber(request);
  if (range && part_number) throw S3Error(kInvalidRequest, "A request cannot have both Range and partNumber.");
  std::optional<ExpectedRange> expected_range = IsRevalidation(request) ? std::nullopt : PredictRange(request, range);
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    std::unique_ptr<ObjectReader> reader = co_await OpenObject(context, expected_range, part_number.has_value());
    const StoredObject& object = reader->GetObject();
    const ObjectRecord& record = object.record;
    HttpResponse response;
    AddObjectHeaders(request, object, response);
    AddVersionIdHeader(response, reader->GetVersionId());
    AddChangeHeader(context, *reader, response);
    if (!CheckReadConditions(request, "", object)) {
      response.status = 304;
      co_return response;
    }
    const Selection selection = part_number ? SelectPart(*reader, *part_number) : SelectBytes(request, object, range);
    if (part_number && record.part_count != 0) {
      response.AddHeader("x-amz-mp-parts-count", std::to_string(record.part_count));
    }
    if (selection.partial) {
      response.status = 206;
      response.AddHeader("Content-Range",
                         fmt::format("bytes {}-{}/{}", selection.range.offset,
                                     selection.range.offset + selection.range.length - 1, record.content.size));
    }
    if (request.FindHeader("x-amz-checksum-mode") == "ENABLED" && selection.checksum.algorithm != Algorithm::kNone) {
      AddChecksumHeader(response, selection.checksum, record.part_count);
      AddChecksumTypeHeader(response, record.content.checksum);
    }
    response.stream_size = selection.range.length;
    if (request.http.method == "HEAD") co_return response;
    const bool selected = co_await reader->SelectRange(selection.range);
    if (!selected) {
      // A read of more than the request has reserved may be dropped, so a range with a fixed offset keeps its length.
      const std::optional<ByteRange> fixed_range =
          range && selection.partial ? PredictRange(request, range) : std::nullopt;
      const uint64_t suffix_length = range && !range->first && selection.partial ? range->last.value() : 0;
      expected_range = ExpectedRange(fixed_range.value_or(WidenRange(selection.range, attempt)), suffix_length);
      if (record.part_count != 0) expected_range = ObjectReader::kManifestRange;
      reader.reset();
      // Each version of an object that grows would otherwise exceed the reservation for the one before it.
      if (attempt != 0 && selection.range.length > kMaxSmallReservation) {
        co_await ReserveMemory(context.storage.GetExecutor(), ObjectReader::kChunkSize);
      }
      context.cache = nullptr;
      continue;
    }
    response.stream = std::move(reader);
    co_return response;
  }
  ThrowTooManyConflicts();
}

Task<HttpResponse> HandleGetObjectAttributes(Context& context) {
  const auto names = SplitList(context.request.FindHeader("x-amz-object-attributes").value_or(""));
  const std::unique_ptr<ObjectReader> reader = co_await OpenObject(context, std::nullopt, true);
  const StoredObject& object = reader->GetObject();
  const Checksum& checksum = object.record.content.checksum;
  XmlWriter xml("GetObjectAttributesResponse");
  for (const std::string_view name : std::set(names.begin(), names.end())) {
    if (name == "ETag") {
      xml.Add(name, RemoveQuotes(object.GetEtag()));
    } else if (name == "ObjectSize") {
      xml.AddNumber(name, object.record.content.size);
    } else if (name == "StorageClass") {
      xml.Add(name, "STANDARD");
    } else if (name == "ObjectParts") {
      if (object.record.part_count != 0) AddPartAttributes(context.request, reader->GetParts(), xml);
    } else if (name != "Checksum") {
      throw S3Error(kInvalidArgument, "x-amz-object-attributes has the unknown attribute '{}'.", name);
    } else if (checksum.algorithm != Algorithm::kNone) {
      AddChecksumElement(xml.Open(name), checksum, object.record.part_count);
      AddChecksumTypeElement(xml, checksum);
      xml.Close();
    }
  }
  HttpResponse response = xml.Finish();
  AddVersionIdHeader(response, reader->GetVersionId());
  response.AddHeader("Last-Modified", FormatHttpDate(object.modified_unix_us));
  co_return response;
}

// No object can have tags. `aws s3 cp` asks for them before it copies a large object.
Task<HttpResponse> HandleGetObjectTagging(Context& context) {
  co_await OpenObject(context, std::nullopt, false);
  co_return XmlWriter("Tagging").Open("TagSet").Finish();
}

}  // namespace kaskade::gateway
