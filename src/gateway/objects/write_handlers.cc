#include "base/instrumentation.h"
#include "gateway/browser/form_upload.h"
#include "gateway/handlers.h"
#include "gateway/http/date.h"
#include "gateway/objects/copy_source.h"
#include "gateway/request_memory.h"
#include "gateway/request_options.h"
#include "gateway/responses.h"
#include "gateway/runtime/fair_queue.h"
#include "gateway/runtime/request_scope.h"

namespace kaskade::gateway {
namespace {

WriteCondition ParseDeleteCondition(std::optional<std::string_view> etag, std::optional<std::string_view> size,
                                    std::optional<std::string_view> modified_time) {
  WriteCondition condition;
  condition.if_match = etag;
  if (size) condition.size = ParseUnsigned(*size);
  if (modified_time) condition.modified_unix_s = ParseDate(*modified_time);
  if ((size && !condition.size) || (modified_time && !condition.modified_unix_s)) {
    throw S3Error(kInvalidArgument, "The size or the time in the condition of a delete is malformed.");
  }
  return condition;
}

// A key with scopes cannot destroy what versioning keeps.
Task<DeleteResult> DeleteAuthorizedObject(Context& context, const ObjectName& name, const WriteCondition& condition) {
  if (name.version_id && !context.credential->IsUnlimited())
    return DeleteVersionOfUnversionedBucket(context.storage, context.buckets, name, condition);
  return DeleteObject(context.storage, context.buckets, name, condition);
}

// `fields` are the children of an <Object> of DeleteObjects.
Task<DeleteResult> DeleteListedObject(Context& context, const std::vector<Field>& fields) {
  ObjectName name{context.name.bucket, std::string(FindField(fields, "Key").value_or(""))};
  ValidateKey(name.key);
  AuthorizeObject(*context.credential, name.bucket, name.key);
  name.version_id = ParseVersionId(FindField(fields, "VersionId"));
  const WriteCondition condition =
      ParseDeleteCondition(FindField(fields, "ETag"), FindField(fields, "Size"), FindField(fields, "LastModifiedTime"));
  co_return co_await DeleteAuthorizedObject(context, name, condition);
}

// Returns the indexes of `objects` in two steps. The second has the newest named version of each key that has several:
// while that exists, the deletes of the others do not conflict.
std::array<std::vector<size_t>, 2> PlanDeletes(const std::vector<XmlElement>& objects) {
  const auto get_order = [&](size_t index) {  // IDs sort by age, except for null.
    const std::string_view version_id = FindField(objects[index].children, "VersionId").value_or("");
    return std::pair(version_id.size(), version_id);
  };
  std::array<std::vector<size_t>, 2> steps;
  std::map<std::string_view, std::vector<size_t>> versions_by_key;
  for (size_t index = 0; index < objects.size(); ++index) {
    const std::vector<Field>& fields = objects[index].children;
    (FindField(fields, "VersionId") ? versions_by_key[FindField(fields, "Key").value_or("")] : steps[0])
        .push_back(index);
  }
  for (const auto& [key, indexes] : versions_by_key) {
    const size_t newest = std::ranges::max(indexes, {}, get_order);
    for (const size_t index : indexes) steps.at(index == newest && indexes.size() > 1 ? 1 : 0).push_back(index);
  }
  return steps;
}

void ValidateListedObject(const XmlElement& element) {
  size_t known_count = 0;
  for (const std::string_view name : {"Key", "VersionId", "ETag", "Size", "LastModifiedTime"}) {
    known_count += static_cast<size_t>(FindField(element.children, name).has_value());
  }
  if (element.name != "Object" || !FindField(element.children, "Key") || known_count != element.children.size()) {
    throw S3Error(kMalformedXml, "<Delete> must consist of <Quiet> and of <Object> elements with one <Key> each.");
  }
}

// Reads the source once, and writes it. Throws ConditionalRequestConflict if a write of the target interferes.
Task<HttpResponse> CopyObject(Context& context, Algorithm algorithm, bool copies_headers, bool is_self_copy) {
  const S3Request& request = context.request;
  const CopySource copy_source = co_await OpenCopySource(context);
  const ObjectRecord& record = copy_source.reader->GetObject().record;
  if (algorithm == Algorithm::kNone) algorithm = record.content.checksum.algorithm;
  const ContentSource source = copy_source.MakeContentSource(algorithm);
  WriteCondition condition = GetWriteCondition(request);
  if (is_self_copy && !KASKADE_PLANTED_BUG("s3_unconditional_self_copy")) {
    condition.copied_version.emplace(copy_source.reader->GetObjectKey(), copy_source.reader->GetObjectKeyVersion());
  }
  std::vector<Field> headers = copies_headers ? record.headers : GetStoredHeaders(request);
  const WrittenContent written =
      co_await WriteObject(context.storage, context.buckets, context.name, source, std::move(headers), condition);
  const std::optional<uint64_t> modified_unix_us = co_await FindModificationTime(context.storage, written);
  XmlWriter xml = StartCopyResult("CopyObjectResult", written.content, modified_unix_us);
  AddChecksumTypeElement(xml, written.content.checksum);
  HttpResponse response = xml.Finish();
  AddVersionIdHeader(response, written.version_id);
  AddVersionIdHeader(response, copy_source.reader->GetVersionId(), kSourceVersionIdHeader);
  co_return response;
}

Task<HttpResponse> StoreBody(Context& context, bool is_form) {
  ContentSource source = GetBodySource(context);
  const WriteCondition condition = GetWriteCondition(context.request);
  std::optional<PutSequencer::Put> sequenced_put;
  Executor& executor = context.storage.GetExecutor();
  RequestScope* scope = co_await CurrentScope();
  if (condition.IsEmpty()) {
    sequenced_put.emplace(*context.put_sequencer, executor, context.name, context.body.GetArrivalTime(), scope,
                          context.body.IsOrderedByConnection());
  }
  if (!source.size) {
    co_await context.body.Prefetch(executor, ContentWriter::GetMemorySize);
    source.size = context.body.GetSize();
  }
  const WrittenContent written =
      co_await WriteObject(context.storage, context.buckets, context.name, source, GetStoredHeaders(context.request),
                           condition, sequenced_put ? &*sequenced_put : nullptr);
  const Content& content = written.content;
  HttpResponse response =
      MakeUploadResponse(content, is_form ? MakeFormResponse(context.request, FormatEtag(content)) : HttpResponse());
  AddChecksumTypeHeader(response, content.checksum);
  AddVersionIdHeader(response, written.version_id);
  co_return response;
}

}  // namespace

Task<HttpResponse> HandlePutObject(Context& context) { return StoreBody(context, /*is_form=*/false); }

Task<HttpResponse> HandlePostObject(Context& context) { return StoreBody(context, /*is_form=*/true); }

Task<HttpResponse> HandleCopyObject(Context& context) {
  const S3Request& request = context.request;
  const std::string_view directive = request.FindHeader("x-amz-metadata-directive").value_or("COPY");
  if (directive != "COPY" && directive != "REPLACE") {
    throw S3Error(kInvalidArgument, "x-amz-metadata-directive must be COPY or REPLACE, not '{}'.", directive);
  }
  const Algorithm algorithm = FindRequestedAlgorithm(request);
  const ObjectName source_name = ParseCopySource(request.FindHeader("x-amz-copy-source").value_or(""));
  bool is_self_copy = source_name.bucket == context.name.bucket && source_name.key == context.name.key;
  if (is_self_copy && source_name.version_id) {  // It restores that version.
    const Bucket bucket = co_await context.buckets.GetCurrent(context.name.bucket);
    is_self_copy = !bucket.IsVersioned();
  }
  if (is_self_copy && directive == "COPY" && algorithm == Algorithm::kNone) {
    throw S3Error(kInvalidRequest, "A copy of an object to itself must replace its metadata.");
  }
  for (int attempt = 1;; ++attempt) {
    try {
      co_return co_await CopyObject(context, algorithm, directive == "COPY", is_self_copy);
    } catch (const S3Error& error) {
      if (error.code() != kConditionalRequestConflict || attempt == kMaxAttempts) throw;
    }
  }
}

Task<HttpResponse> HandleDeleteObject(Context& context) {
  const S3Request& request = context.request;
  const ObjectName name = GetVersionedName(context);
  const WriteCondition condition =
      ParseDeleteCondition(request.FindHeader("if-match"), request.FindHeader("x-amz-if-match-size"),
                           request.FindHeader("x-amz-if-match-last-modified-time"));
  const DeleteResult result = co_await DeleteAuthorizedObject(context, name, condition);
  HttpResponse response = MakeEmptyResponse(204);
  AddVersionIdHeader(response, result.version_id);
  if (result.is_delete_marker) response.AddHeader("x-amz-delete-marker", "true");
  co_return response;
}

Task<HttpResponse> HandleDeleteObjects(Context& context) {
  co_await context.buckets.GetCurrent(context.name.bucket);
  const std::string document = co_await context.body.ReadDocument(context.storage.GetExecutor());
  std::vector<XmlElement> objects = ParseXml(document, "Delete");
  bool quiet = false;
  std::erase_if(objects, [&](const XmlElement& element) {
    if (element.name == "Quiet") quiet = ConvertToLowercase(element.text) == "true";
    return element.name == "Quiet";
  });
  std::ranges::for_each(objects, ValidateListedObject);
  if (objects.empty() || objects.size() > kMaxDeletedKeyCount) {
    throw S3Error(kMalformedXml, "<Delete> must list 1 to {} objects, not {}.", kMaxDeletedKeyCount, objects.size());
  }

  std::vector<std::optional<S3Error>> errors(objects.size());
  std::vector<DeleteResult> results(objects.size());
  RequestScope* scope = co_await CurrentScope();
  const auto delete_object = [&](size_t index) -> Task<> {
    co_await FairTurn(FlowKind::kListedKey, FairQueue::kListedKeyCost);
    try {
      results[index] = co_await DeleteListedObject(context, objects[index].children);
      if (scope != nullptr) scope->RecordProgress();
    } catch (const S3Error& error) {
      errors[index] = error;
    }
  };
  // None waits for another to end, so they share the nodes' syncs, and an unavailable group delays only its own keys.
  const std::array<std::vector<size_t>, 2> steps = PlanDeletes(objects);
  for (const std::vector<size_t>& indexes : steps) {
    const auto delete_planned_object = [&](size_t position) { return delete_object(indexes[position]); };
    co_await RunConcurrently(context.storage.GetExecutor(), indexes.size(), delete_planned_object, objects.size());
  }

  XmlWriter xml("DeleteResult");
  for (size_t index = 0; index < objects.size(); ++index) {
    const std::optional<S3Error>& error = errors[index];
    if (!error || error->code() == kInternalError) {
      context.deleted_keys.emplace_back(FindField(objects[index].children, "Key").value_or(""));
    }
    if (quiet && !error) continue;
    xml.Open(error ? "Error" : "Deleted");
    for (const auto& [name, value] : objects[index].children) {
      if (name == "Key" || name == "VersionId") xml.Add(name, value);
    }
    if (results[index].is_delete_marker) {
      xml.AddBoolean("DeleteMarker", true);
      xml.Add("DeleteMarkerVersionId", FormatVersionId(results[index].version_id.value()));
    }
    if (error) xml.Add("Code", error->code().name).Add("Message", error->what());
    xml.Close();
  }
  co_return xml.Finish();
}

}  // namespace kaskade::gateway
