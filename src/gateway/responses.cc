#include "gateway/responses.h"

#include "gateway/http/date.h"
#include "gateway/versions/version_keys.h"

namespace kaskade::gateway {
namespace {

std::string_view GetChecksumTypeName(const Checksum& checksum) {
  return checksum.composite ? "COMPOSITE" : "FULL_OBJECT";
}

}  // namespace

HttpResponse MakeUploadResponse(const Content& content, HttpResponse response) {
  response.AddHeader("ETag", FormatEtag(content));
  AddChecksumHeader(response, content.checksum);
  return response;
}

XmlWriter StartCopyResult(std::string_view root_name, const Content& content,
                          std::optional<uint64_t> modified_unix_us) {
  XmlWriter xml(root_name);
  if (modified_unix_us) xml.Add("LastModified", FormatIsoDate(*modified_unix_us));
  xml.Add("ETag", FormatEtag(content));
  AddChecksumElement(xml, content.checksum);
  return xml;
}

HttpResponse MakeEmptyResponse(int status) {
  HttpResponse response;
  response.status = status;
  return response;
}

void AddVersionIdHeader(HttpResponse& response, std::optional<Version> version_id, std::string_view name) {
  if (version_id) response.AddHeader(name, FormatVersionId(*version_id));
}

void AddChecksumHeader(HttpResponse& response, const Checksum& checksum, uint32_t part_count) {
  if (checksum.algorithm == Algorithm::kNone) return;
  response.AddHeader(GetChecksumHeaderName(checksum.algorithm), FormatChecksum(checksum, part_count));
}

void AddChecksumElement(XmlWriter& xml, const Checksum& checksum, uint32_t part_count) {
  if (checksum.algorithm == Algorithm::kNone) return;
  xml.Add(GetChecksumElementName(checksum.algorithm), FormatChecksum(checksum, part_count));
}

void AddChecksumTypeHeader(HttpResponse& response, const Checksum& checksum) {
  if (checksum.algorithm != Algorithm::kNone) response.AddHeader("x-amz-checksum-type", GetChecksumTypeName(checksum));
}

void AddChecksumTypeElement(XmlWriter& xml, const Checksum& checksum) {
  if (checksum.algorithm != Algorithm::kNone) xml.Add("ChecksumType", GetChecksumTypeName(checksum));
}

void AddChecksumAlgorithmAndType(XmlWriter& xml, const Checksum& checksum) {
  if (checksum.algorithm != Algorithm::kNone) xml.Add("ChecksumAlgorithm", GetAlgorithmName(checksum.algorithm));
  AddChecksumTypeElement(xml, checksum);
}

std::string GetChecksumElementName(Algorithm algorithm) {
  return fmt::format("Checksum{}", GetAlgorithmName(algorithm));
}

void AddOwner(XmlWriter& xml, std::string_view element_name) {
  xml.Open(element_name).Add("ID", "kaskade").Add("DisplayName", "kaskade").Close();
}

}  // namespace kaskade::gateway
