#include "gateway/buckets/key_listing.h"
#include "gateway/handlers.h"
#include "gateway/http/date.h"
#include "gateway/legacy/open_upload_converter.h"
#include "gateway/request_options.h"
#include "gateway/responses.h"
#include "gateway/versions/version_listing.h"

namespace kaskade::gateway {
namespace {

// What the four listings of a bucket have in common.
class Listing {
 public:
  Listing(Context& context, std::string_view root_name, std::string_view page_size_name)
      : xml(root_name), context_(context) {
    const S3Request& request = context.request;
    url_encoded_ = request.FindParameter("encoding-type") == "url";
    query.prefix = request.FindParameter("prefix").value_or("");
    query.delimiter = request.FindParameter("delimiter").value_or("");
    query.max_count = GetPageSize(request, page_size_name);
  }

  // Returns the bucket, as read after the listing.
  Task<Bucket> ReadObjects() {
    query.is_hidden = IsPlaceholder;
    for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
      const Bucket bucket = co_await context_.buckets.GetCached(context_.name.bucket);
      query.native_prefix = bucket.GetObjectKey("");
      page = co_await ListKeys(context_.storage, query);
      // After the loss of a fence, a listed object may be that of a put that is racing with the bucket's deletion.
      if (page.entries.empty()) {
        const std::optional<Bucket> current = co_await context_.buckets.Find(bucket.name);
        if (current && current->id == bucket.id) co_return *current;
      } else {
        const std::optional<Bucket> retained = co_await context_.buckets.Retain(bucket);
        if (retained) co_return *retained;
      }
    }
    ThrowTooManyConflicts();
  }

  void AddKey(std::string_view name, std::string_view key) {
    xml.Add(name, url_encoded_ ? EncodeUri(key, UriComponent::kPath) : key);
  }

  // Adds the elements of an object, and leaves its element open.
  void OpenObject(std::string_view name, const std::string& key, const ObjectInfo& info, bool with_owner) {
    const StoredObject object = HasRecord(info) ? StoredObject::Decode(info) : StoredObject();
    xml.Open(name);
    AddKey("Key", key);
    const auto format_date = name == "Version" ? FormatIsoDateWithMilliseconds : FormatIsoDate;
    xml.Add("LastModified", format_date(object.modified_unix_us)).Add("ETag", object.GetEtag());
    xml.AddNumber("Size", object.record.content.size).Add("StorageClass", "STANDARD");
    AddChecksumAlgorithmAndType(xml, object.record.content.checksum);
    if (with_owner) AddOwner(xml);
  }

  void AddContents(bool with_owner) {
    xml.Add("Name", context_.name.bucket).AddNumber("MaxKeys", query.max_count);
    for (const KeyEntry& entry : page.entries) {
      if (!entry.info) continue;
      OpenObject("Contents", entry.key, *entry.info, with_owner);
      xml.Close();
    }
  }

  HttpResponse Finish() {
    if (!query.delimiter.empty()) AddKey("Delimiter", query.delimiter);
    if (url_encoded_) xml.Add("EncodingType", "url");
    xml.AddBoolean("IsTruncated", page.truncated);
    for (const KeyEntry& entry : page.entries) {
      if (entry.info) continue;
      xml.Open("CommonPrefixes");
      AddKey("Prefix", entry.key);
      xml.Close();
    }
    return xml.Finish();
  }

  KeyQuery query;
  KeyPage page;
  XmlWriter xml;

 private:
  Context& context_;
  bool url_encoded_ = false;
};

}  // namespace

Task<HttpResponse> HandleListObjects(Context& context) {
  Listing listing(context, "ListBucketResult", "max-keys");
  listing.query.marker = context.request.FindParameter("marker").value_or("");
  co_await listing.ReadObjects();
  listing.AddKey("Prefix", listing.query.prefix);
  listing.AddKey("Marker", listing.query.marker);
  if (listing.page.truncated) listing.AddKey("NextMarker", listing.page.entries.back().key);
  listing.AddContents(true);
  co_return listing.Finish();
}

Task<HttpResponse> HandleListObjectsV2(Context& context) {
  const S3Request& request = context.request;
  Listing listing(context, "ListBucketResult", "max-keys");
  if (const auto start_after = request.FindParameter("start-after")) {
    listing.query.marker = *start_after;
    listing.AddKey("StartAfter", *start_after);
  }
  if (const auto token = request.FindParameter("continuation-token")) {
    const std::optional<std::string> marker = DecodeHex(*token);
    if (!marker) throw S3Error(kInvalidArgument, "The continuation token is not valid.");
    if (!marker->empty()) listing.query.marker = *marker;
    listing.xml.Add("ContinuationToken", *token);
  }
  co_await listing.ReadObjects();
  listing.AddKey("Prefix", listing.query.prefix);
  listing.xml.AddNumber("KeyCount", listing.page.entries.size());
  if (listing.page.truncated) listing.xml.Add("NextContinuationToken", EncodeHex(listing.page.entries.back().key));
  listing.AddContents(ConvertToLowercase(request.FindParameter("fetch-owner").value_or("")) == "true");
  co_return listing.Finish();
}

Task<HttpResponse> HandleListObjectVersions(Context& context) {
  Listing listing(context, "ListVersionsResult", "max-keys");
  listing.query.marker = context.request.FindParameter("key-marker").value_or("");
  const std::string_view version_marker = context.request.FindParameter("version-id-marker").value_or("");
  const Version id_marker = version_marker.empty() ? kNullVersionId : ParseVersionId(version_marker).value();
  const Bucket bucket = co_await listing.ReadObjects();
  KeyPage objects = std::exchange(listing.page, KeyPage());
  VersionPage page;
  if (bucket.IsVersioned()) {
    page = co_await ListVersions(context.storage, bucket, listing.query, id_marker, std::move(objects));
  } else {
    page = MakeNullVersionPage(std::move(objects));
  }
  XmlWriter& xml = listing.xml;
  listing.AddKey("Prefix", listing.query.prefix);
  listing.AddKey("KeyMarker", listing.query.marker);
  xml.Add("VersionIdMarker", version_marker).Add("Name", context.name.bucket);
  xml.AddNumber("MaxKeys", listing.query.max_count);
  listing.page.truncated = page.end.has_value();
  if (page.end) {
    listing.AddKey("NextKeyMarker", page.end->key);
    xml.Add("NextVersionIdMarker", FormatVersionId(page.end->version_id));
  }
  for (const VersionEntry& entry : page.entries) {
    if (!entry.info) {
      listing.page.entries.push_back({entry.key});
      continue;
    }
    if (IsDeleteMarker(*entry.info)) {
      xml.Open("DeleteMarker");
      listing.AddKey("Key", entry.key);
      AddOwner(xml.Add("LastModified", FormatIsoDateWithMilliseconds(entry.info->modified_unix_us)));
    } else {
      listing.OpenObject("Version", entry.key, *entry.info, true);
    }
    xml.Add("VersionId", FormatVersionId(entry.version_id)).AddBoolean("IsLatest", entry.is_latest).Close();
  }
  co_return listing.Finish();
}

Task<HttpResponse> HandleListMultipartUploads(Context& context) {
  Listing listing(context, "ListMultipartUploadsResult", "max-uploads");
  const Bucket bucket = co_await context.buckets.GetCurrent(context.name.bucket);
  const std::string_view id_marker = context.request.FindParameter("upload-id-marker").value_or("");
  KeyQuery& query = listing.query;
  query.native_prefix = bucket.GetKeyPrefix(kOpenUploadPrefix);
  query.marker = context.request.FindParameter("key-marker").value_or("");
  const std::string legacy_prefix =
      bucket.GetKeyPrefix(legacy::kUploadIndexPrefix) + query.prefix.substr(0, kMaxS3KeySize);
  co_await legacy::ConvertIndexedUploads(context.storage, legacy_prefix);
  listing.page = co_await ListOpenUploads(context.storage, query, std::string(id_marker));
  // An upload may be missing because of a completion that is racing with the bucket's deletion.
  const bool exists = co_await context.buckets.RetainUnlessEmpty(bucket);
  if (!exists) ThrowNoSuchBucket(bucket.name);

  const std::vector<KeyEntry>& entries = listing.page.entries;
  XmlWriter& xml = listing.xml;
  xml.Add("Bucket", bucket.name).Add("UploadIdMarker", id_marker).AddNumber("MaxUploads", query.max_count);
  listing.AddKey("Prefix", query.prefix);
  listing.AddKey("KeyMarker", query.marker);
  if (listing.page.truncated) {
    const KeyEntry& last = entries.back();
    listing.AddKey("NextKeyMarker", last.key);
    xml.Add("NextUploadIdMarker", last.info ? UploadKeys::Parse(last.info->key).id : "");
  }
  for (const KeyEntry& entry : entries) {
    const auto upload = entry.info ? FindRecord<OpenUploadRecord>(*entry.info, kRecordName) : std::nullopt;
    if (!upload) continue;
    xml.Open("Upload");
    listing.AddKey("Key", entry.key);
    AddOwner(xml, "Initiator");
    AddOwner(xml);
    xml.Add("UploadId", upload->object.upload_id).Add("StorageClass", "STANDARD");
    AddChecksumAlgorithmAndType(xml, upload->object.content.checksum);
    xml.Add("Initiated", FormatIsoDate(upload->created_unix_us)).Close();
  }
  co_return listing.Finish();
}

}  // namespace kaskade::gateway
