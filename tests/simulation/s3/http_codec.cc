#include "simulation/s3/http_codec.h"

#include <fmt/format.h>

#include <pugixml.hpp>

#include "base/base64.h"
#include "base/text.h"
#include "gateway/auth/signature.h"
#include "gateway/http/date.h"
#include "gateway/objects/digest.h"
#include "simulation/s3/gateway_process.h"

namespace kaskade::simulation::s3 {
namespace {

struct UnsignedRequest {
  std::string method;
  std::string path;
  std::string query;  // In canonical form.
  std::string body;
  std::map<std::string, std::string> headers;
};

std::string GetBucketPath(uint32_t object) { return "/" + GetBucketName(GetBucketIndex(object)); }
std::string GetObjectPath(uint32_t object) { return GetBucketPath(object) + "/" + GetKeyName(object); }

std::string EncodeCompletion(const Request& request) {
  std::string parts;
  for (const auto& [number, etag] : request.part_etags) {
    parts += fmt::format("<Part><PartNumber>{}</PartNumber><ETag>{}</ETag></Part>", number, etag);
  }
  return fmt::format("<CompleteMultipartUpload>{}</CompleteMultipartUpload>", parts);
}

UnsignedRequest EncodeDeleteObjects(const Request& request) {
  const std::string condition = request.if_match.empty() ? "" : fmt::format("<ETag>{}</ETag>", request.if_match);
  const std::string body =
      fmt::format("<Delete><Object><Key>{}</Key>{}</Object></Delete>", GetKeyName(request.object), condition);
  const std::string digest = EncodeBase64(gateway::ComputeDigest(gateway::Algorithm::kMd5, body));
  return {"POST", GetBucketPath(request.object), "delete=", body, {{"content-md5", digest}}};
}

UnsignedRequest EncodeLifecycle(const Request& request) {
  if (request.day_count == 0) return {"DELETE", GetBucketPath(request.object), "lifecycle="};
  const std::string abort = fmt::format(
      "<AbortIncompleteMultipartUpload><DaysAfterInitiation>{}</DaysAfterInitiation></AbortIncompleteMultipartUpload>",
      request.day_count);
  const std::string noncurrent =
      fmt::format("<NoncurrentVersionExpiration><NoncurrentDays>{}</NoncurrentDays></NoncurrentVersionExpiration>",
                  request.day_count);
  return {"PUT", GetBucketPath(request.object), "lifecycle=",
          fmt::format("<LifecycleConfiguration><Rule><Status>Enabled</Status><Prefix>{}</Prefix>"
                      "<Expiration><Days>{}</Days></Expiration>{}{}</Rule></LifecycleConfiguration>",
                      request.covers_bucket ? "" : GetKeyName(request.object), request.day_count,
                      request.aborts_uploads ? abort : "", request.expires_versions ? noncurrent : "")};
}

UnsignedRequest EncodeAction(const Request& request) {
  const std::string bucket = GetBucketPath(request.object);
  const std::string object = GetObjectPath(request.object);
  const std::string upload = "uploadId=" + request.upload_id;
  const std::string part = fmt::format("partNumber={}&{}", request.part_number, upload);
  const std::pair<const std::string, std::string> source("x-amz-copy-source", GetObjectPath(request.source));
  switch (request.action) {
    case Action::kCreateBucket:  // Outside us-east-1, so that the response tells whether the bucket existed.
      return {"PUT", bucket, "",
              "<CreateBucketConfiguration><LocationConstraint>eu-west-1</LocationConstraint>"
              "</CreateBucketConfiguration>"};
    case Action::kDeleteBucket:
      return {"DELETE", bucket};
    case Action::kHeadBucket:
      return {"HEAD", bucket};
    case Action::kListBuckets:
      return {"GET", "/"};
    case Action::kPutObject:
      return {"PUT", object, "", request.data};
    case Action::kGetObject:
      return {"GET", object};
    case Action::kHeadObject:
      return {"HEAD", object};
    case Action::kCopyObject:
      return {"PUT", object, "", "", {source, {"x-amz-metadata-directive", request.tag == 0 ? "COPY" : "REPLACE"}}};
    case Action::kDeleteObject:
      return {"DELETE", object};
    case Action::kDeleteObjects:
      return EncodeDeleteObjects(request);
    case Action::kListObjects:
      return {"GET", bucket, "list-type=2"};
    case Action::kCreateUpload:
      return {"POST", object, "uploads="};
    case Action::kUploadPart:
      return {"PUT", object, part, request.data};
    case Action::kUploadPartCopy:
      return {"PUT", object, part, "", {source}};
    case Action::kListParts:
      return {"GET", object, upload};
    case Action::kCompleteUpload:
      return {"POST", object, upload, EncodeCompletion(request)};
    case Action::kAbortUpload:
      return {"DELETE", object, upload};
    case Action::kSetLifecycle:
      return EncodeLifecycle(request);
    case Action::kEnableVersioning:
      return {"PUT", bucket,
              "versioning=", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"};
    case Action::kGetVersion:
      return {"GET", object, "versionId=" + request.version_id};
    case Action::kDeleteVersion:
      return {"DELETE", object, "versionId=" + request.version_id};
    case Action::kListVersions:
      return {"GET", bucket, "versions="};
    default:
      return {"GET", bucket, "uploads="};
  }
}

EncodedRequest SignRequest(UnsignedRequest request, uint64_t unix_us) {
  const std::string timestamp = gateway::FormatCompactDate(unix_us);
  request.headers["host"] = "127.0.0.1";
  request.headers["x-amz-content-sha256"] = gateway::kUnsignedPayload;
  request.headers["x-amz-date"] = timestamp;
  gateway::HttpRequest http{request.method, request.path + (request.query.empty() ? "" : "?") + request.query};
  http.content_length = request.body.size();
  std::string names;
  std::string lines;
  for (const auto& [name, value] : request.headers) {
    names.append(names.empty() ? "" : ";").append(name);
    lines.append(name).append(":").append(value).append("\n");
    http.headers.push_back({name, value});
  }
  const std::string scope = timestamp.substr(0, 8) + "/eu-west-1/s3/aws4_request";
  gateway::SignatureChain chain(gateway::DeriveSigningKey(kSecretKey, scope), timestamp, scope);
  const std::string& signature = chain.SignRequest(fmt::format("{}\n{}\n{}\n{}\n{}\n{}", request.method, request.path,
                                                               request.query, lines, names, gateway::kUnsignedPayload));
  http.headers.push_back(
      {"authorization", fmt::format("AWS4-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, Signature={}", kAccessKey,
                                    scope, names, signature)});
  return {std::move(http), std::move(request.body)};
}

std::string_view FindHeader(const gateway::HttpResponse& http, std::string_view name) {
  for (std::string_view lines = http.header_lines; !lines.empty();) {
    std::string_view line = TakeToken(lines, '\n');
    if (TakeToken(line, ':') == name) return line.substr(1, line.size() - 2);
  }
  return {};
}

std::string RemoveQuotes(std::string etag) {
  std::erase(etag, '"');
  return etag;
}

}  // namespace

EncodedRequest EncodeRequest(const Request& request, uint64_t unix_us) {
  UnsignedRequest encoded = EncodeAction(request);
  if (request.tag != 0) encoded.headers[std::string(kTagHeader)] = std::to_string(request.tag);
  if (!request.if_match.empty() && request.action != Action::kDeleteObjects) {
    encoded.headers["if-match"] = fmt::format("\"{}\"", request.if_match);
  }
  if (request.if_none_match) encoded.headers["if-none-match"] = "*";
  if (const std::optional<ByteRange>& range = request.range) {
    encoded.headers["range"] = fmt::format("bytes={}-{}", range->offset, range->offset + range->length - 1);
  }
  return SignRequest(std::move(encoded), unix_us);
}

Response DecodeResponse(const Request& request, const gateway::HttpResponse& http) {
  pugi::xml_document document;
  document.load_buffer(http.body.data(), http.body.size());
  const pugi::xml_node root = document.document_element();
  if (const pugi::xml_node error = request.action == Action::kDeleteObjects ? root.child("Error") : pugi::xml_node();
      error || http.status >= 300) {
    const pugi::xml_node details = error ? error : root;
    return {details.child("Code").text().as_string("NoErrorCode"), details.child_value("Message")};
  }
  Response response;
  response.etag = RemoveQuotes(root.child("ETag") ? root.child_value("ETag") : std::string(FindHeader(http, "ETag")));
  response.tag = ParseUnsigned<uint32_t>(FindHeader(http, kTagHeader)).value_or(0);
  if (request.action == Action::kCreateUpload) response.upload_id = root.child_value("UploadId");
  response.is_truncated = root.child("IsTruncated").text().as_bool() || root.child("ContinuationToken");
  const auto add_entries = [&](pugi::xml_node parent, const char* element_name, const char* key_name) {
    for (const pugi::xml_node entry : parent.children(element_name)) {
      const std::string key = entry.child_value(key_name);
      if (response.entries.emplace(key, RemoveQuotes(entry.child_value("ETag"))).second) continue;
      throw Failure("repeated entry: {} lists {} twice", Describe(request), key);
    }
  };
  response.version_id = root.child("Deleted") ? root.child("Deleted").child_value("DeleteMarkerVersionId")
                                              : FindHeader(http, "x-amz-version-id");
  for (const pugi::xml_node entry : root.children()) {
    if (!entry.child("VersionId")) continue;
    const std::string key = entry.child_value("Key");
    response.versions.push_back({ParseUnsigned<uint32_t>(key.substr(key.find('-') + 1)).value(),
                                 entry.child_value("VersionId"), RemoveQuotes(entry.child_value("ETag"))});
  }
  add_entries(root.child("Buckets"), "Bucket", "Name");
  add_entries(root, "Contents", "Key");
  add_entries(root, "Upload", "UploadId");
  add_entries(root, "Part", "PartNumber");
  return response;
}

}  // namespace kaskade::simulation::s3
