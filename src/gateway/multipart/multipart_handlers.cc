#include "gateway/handlers.h"
#include "gateway/http/date.h"
#include "gateway/objects/copy_source.h"
#include "gateway/request_options.h"
#include "gateway/responses.h"

namespace kaskade::gateway {
namespace {

std::string GetUploadId(const S3Request& request) {
  return std::string(request.FindParameter("uploadId").value_or(""));
}

uint32_t GetPartNumber(const S3Request& request) {
  const std::optional<uint32_t> number = FindPartNumber(request);
  if (!number) throw S3Error(kInvalidArgument, "The parameter partNumber is missing.");
  return *number;
}

Checksum GetChecksumKind(const S3Request& request) {
  Checksum checksum{FindRequestedAlgorithm(request)};
  const bool has_composite = checksum.algorithm != Algorithm::kNone && checksum.algorithm != Algorithm::kCrc64Nvme;
  const auto type = request.FindHeader("x-amz-checksum-type");
  if (type && !(*type == "COMPOSITE" && has_composite) && !(*type == "FULL_OBJECT" && IsCrc(checksum.algorithm))) {
    throw S3Error(kInvalidRequest, "The checksum type '{}' cannot be used with the algorithm '{}'.", *type,
                  GetAlgorithmName(checksum.algorithm));
  }
  checksum.composite = has_composite && type != "FULL_OBJECT";
  return checksum;
}

RequestedPart ParsePart(const XmlElement& element) {
  const auto number = ParseUnsigned(TrimSpaces(FindField(element.children, "PartNumber").value_or("")));
  const auto etag = FindField(element.children, "ETag");
  if (element.name != "Part" || !number || !etag) {
    throw S3Error(kMalformedXml, "Each element must be a <Part> with a <PartNumber> and an <ETag>.");
  }
  RequestedPart part{*number, std::string(TrimSpaces(*etag))};
  for (const Algorithm algorithm : kChecksumAlgorithms) {
    if (const auto checksum = FindField(element.children, GetChecksumElementName(algorithm))) {
      part.checksum_algorithm = algorithm;
      part.checksum = *checksum;
    }
  }
  if (element.children.size() != (part.checksum_algorithm == Algorithm::kNone ? 2 : 3)) {
    throw S3Error(kMalformedXml, "Part {} has a repeated or unsupported element.", *number);
  }
  return part;
}

CompletionRequest ParseCompletion(const S3Request& request, std::string_view document) {
  CompletionRequest completion;
  for (const XmlElement& element : ParseXml(document, "CompleteMultipartUpload")) {
    RequestedPart part = ParsePart(element);
    if (!completion.parts.empty() && part.number <= completion.parts.back().number) {
      throw S3Error(kInvalidPartOrder, "Part {} follows part {}.", part.number, completion.parts.back().number);
    }
    if (part.number > kMaxPartNumber) throw S3Error(kInvalidPart, "Part numbers end at {}.", kMaxPartNumber);
    completion.parts.push_back(std::move(part));
  }
  if (completion.parts.empty()) throw S3Error(kMalformedXml, "The request lists no part.");
  completion.condition = GetWriteCondition(request);
  completion.size = request.FindNumericHeader("x-amz-mp-object-size");
  if (const auto type = request.FindHeader("x-amz-checksum-type")) completion.composite_checksum = *type == "COMPOSITE";
  StatedChecksum checksum = FindChecksumHeader(request);
  completion.checksum_algorithm = checksum.algorithm;
  completion.checksum = std::move(checksum.value);
  return completion;
}

}  // namespace

Task<HttpResponse> HandleCreateMultipartUpload(Context& context) {
  ObjectRecord object;
  object.headers = GetStoredHeaders(context.request);
  object.content.checksum = GetChecksumKind(context.request);
  const std::string upload_id = co_await context.uploads.Create(context.name, object);
  XmlWriter xml("InitiateMultipartUploadResult");
  xml.Add("Bucket", context.name.bucket).Add("Key", context.name.key).Add("UploadId", upload_id);
  HttpResponse response = xml.Finish();
  if (const Checksum& checksum = object.content.checksum; checksum.algorithm != Algorithm::kNone) {
    response.AddHeader("x-amz-checksum-algorithm", GetAlgorithmName(checksum.algorithm));
    AddChecksumTypeHeader(response, checksum);
  }
  co_return response;
}

Task<HttpResponse> HandleUploadPart(Context& context) {
  const uint32_t number = GetPartNumber(context.request);
  ContentSource source = GetBodySource(context);
  const MultipartStore::SourceFunction open_source = [&](const OpenUpload& upload) -> Task<ContentSource> {
    const Algorithm algorithm = upload.record.object.content.checksum.algorithm;
    if (algorithm == Algorithm::kNone) co_return source;
    if (source.checksum_algorithm != Algorithm::kNone && source.checksum_algorithm != algorithm) {
      throw S3Error(kInvalidRequest, "The upload has the checksum algorithm {}, but the part has {}.",
                    GetAlgorithmName(algorithm), GetAlgorithmName(source.checksum_algorithm));
    }
    source.checksum_algorithm = algorithm;
    co_return source;
  };
  const WrittenContent written =
      co_await context.uploads.WritePart(context.name, GetUploadId(context.request), number, open_source);
  co_return MakeUploadResponse(written.content);
}

Task<HttpResponse> HandleUploadPartCopy(Context& context) {
  const uint32_t number = GetPartNumber(context.request);
  CopySource copy_source;
  const MultipartStore::SourceFunction open_source = [&](const OpenUpload& upload) -> Task<ContentSource> {
    copy_source = co_await OpenCopySource(context);
    co_return copy_source.MakeContentSource(upload.record.object.content.checksum.algorithm);
  };
  const WrittenContent written =
      co_await context.uploads.WritePart(context.name, GetUploadId(context.request), number, open_source);
  const std::optional<uint64_t> modified_unix_us = co_await FindModificationTime(context.storage, written);
  HttpResponse response = StartCopyResult("CopyPartResult", written.content, modified_unix_us).Finish();
  AddVersionIdHeader(response, copy_source.reader->GetVersionId(), kSourceVersionIdHeader);
  co_return response;
}

Task<HttpResponse> HandleCompleteMultipartUpload(Context& context) {
  context.body.IgnoreChecksum();  // Here the header describes the object.
  const std::string document = co_await context.body.ReadDocument(context.storage.GetExecutor());
  const CompletionRequest completion = ParseCompletion(context.request, document);
  const CompletedObject object =
      co_await context.uploads.Complete(context.name, GetUploadId(context.request), completion);
  XmlWriter xml("CompleteMultipartUploadResult");
  xml.Add("Location", context.request.GetUrl());
  xml.Add("Bucket", context.name.bucket).Add("Key", context.name.key);
  xml.Add("ETag", FormatEtag(object.content, object.part_count));
  const Checksum& checksum = object.content.checksum;
  AddChecksumElement(xml, checksum, object.part_count);
  AddChecksumTypeElement(xml, checksum);
  HttpResponse response = xml.Finish();
  AddVersionIdHeader(response, object.version_id);
  co_return response;
}

Task<HttpResponse> HandleAbortMultipartUpload(Context& context) {
  co_await context.uploads.Abort(context.name, GetUploadId(context.request));
  co_return MakeEmptyResponse(204);
}

Task<HttpResponse> HandleListParts(Context& context) {
  const size_t max_count = GetPageSize(context.request, "max-parts");
  uint64_t marker = std::min(context.request.FindNumericParameter("part-number-marker").value_or(0), kMaxPartNumber);
  const OpenUpload upload = co_await context.uploads.GetOpen(context.name, GetUploadId(context.request));
  XmlWriter xml("ListPartsResult");
  xml.Add("Bucket", context.name.bucket).Add("Key", context.name.key).Add("UploadId", upload.keys.id);
  AddOwner(xml, "Initiator");
  AddOwner(xml);
  xml.Add("StorageClass", "STANDARD").AddNumber("PartNumberMarker", marker).AddNumber("MaxParts", max_count);
  AddChecksumAlgorithmAndType(xml, upload.record.object.content.checksum);
  ListPage page = co_await context.uploads.ListParts(upload, marker, max_count + 1);
  xml.AddBoolean("IsTruncated", page.truncated || page.objects.size() > max_count);
  page.objects.resize(std::min(page.objects.size(), max_count));
  for (const ObjectInfo& info : page.objects) {
    const auto part = DecodeRecord<PartRecord>(info);
    marker = part.number;
    xml.Open("Part").AddNumber("PartNumber", part.number).Add("LastModified", FormatIsoDate(info.modified_unix_us));
    xml.Add("ETag", FormatEtag(part.content)).AddNumber("Size", part.content.size);
    AddChecksumElement(xml, part.content.checksum);
    xml.Close();
  }
  co_return xml.AddNumber("NextPartNumberMarker", marker).Finish();
}

}  // namespace kaskade::gateway
