#include "gateway/buckets/bucket_documents.h"
#include "gateway/handlers.h"
#include "gateway/lifecycle/lifecycle_configuration.h"
#include "gateway/lifecycle/rule_permission.h"
#include "gateway/responses.h"

namespace kaskade::gateway {
namespace {

Task<std::string> ReadBucketDocument(Context& context, std::string_view name, ErrorCode absence_code) {
  const Bucket bucket = co_await context.buckets.GetCurrent(context.name.bucket);
  BucketDocument document(context.storage, bucket, name);
  std::string text = co_await document.Read();
  if (document.IsSuspended()) {
    throw S3Error(absence_code,
                  "The {} configuration of the bucket '{}' is not in force, since restarted groups may have lost its "
                  "latest change. Put it again.",
                  name, bucket.name);
  }
  if (text.empty()) throw S3Error(absence_code, "The bucket '{}' has no {} configuration.", bucket.name, name);
  co_return text;
}

Task<HttpResponse> WriteBucketDocument(Context& context, std::string_view name, std::string text, int status) {
  const Bucket bucket = co_await context.buckets.GetCurrent(context.name.bucket);
  BucketDocument document(context.storage, bucket, name);
  co_await document.Write(std::move(text));
  context.configurations->RecordChange();
  if (name == kLifecycleDocument)
    co_await RulePermission::RevokeEarlierRevisions(context.storage, context.buckets, bucket.name);
  co_return MakeEmptyResponse(status);
}

}  // namespace

Task<HttpResponse> HandleGetBucketPolicy(Context& context) {
  HttpResponse response;
  response.body = co_await ReadBucketDocument(context, kPolicyDocument, kNoSuchBucketPolicy);
  response.AddHeader("Content-Type", "application/json");
  co_return response;
}

Task<HttpResponse> HandlePutBucketPolicy(Context& context) {
  const std::string text = co_await context.body.ReadDocument(context.storage.GetExecutor());
  BucketPolicy::Parse(text, context.name.bucket);
  co_return co_await WriteBucketDocument(context, kPolicyDocument, text, 204);
}

Task<HttpResponse> HandleDeleteBucketPolicy(Context& context) {
  return WriteBucketDocument(context, kPolicyDocument, "", 204);
}

Task<HttpResponse> HandleGetBucketCors(Context& context) {
  const std::string text = co_await ReadBucketDocument(context, kCorsDocument, kNoSuchCorsConfiguration);
  co_return CorsRules::Parse(text).Format();
}

Task<HttpResponse> HandlePutBucketCors(Context& context) {
  const std::string text = co_await context.body.ReadDocument(context.storage.GetExecutor());
  CorsRules::Parse(text);
  co_return co_await WriteBucketDocument(context, kCorsDocument, text, 200);
}

Task<HttpResponse> HandleDeleteBucketCors(Context& context) {
  return WriteBucketDocument(context, kCorsDocument, "", 204);
}

Task<HttpResponse> HandleGetBucketLifecycle(Context& context) {
  const std::string text = co_await ReadBucketDocument(context, kLifecycleDocument, kNoSuchLifecycleConfiguration);
  co_return LifecycleConfiguration::ParseDocument(text).Format();
}

Task<HttpResponse> HandlePutBucketLifecycle(Context& context) {
  Executor& executor = context.storage.GetExecutor();
  const std::string text = co_await context.body.ReadDocument(executor);
  const std::string revision = executor.GenerateRandomHex(LifecycleConfiguration::kRevisionSize / 2);
  LifecycleConfiguration configuration = LifecycleConfiguration::Parse(text, revision);
  configuration.SetMinimumSizeOption(context.request.FindHeader(kMinimumSizeHeader));
  HttpResponse response =
      co_await WriteBucketDocument(context, kLifecycleDocument, configuration.FormatDocument(), 200);
  configuration.AddMinimumSizeHeader(response);
  co_return response;
}

Task<HttpResponse> HandleDeleteBucketLifecycle(Context& context) {
  return WriteBucketDocument(context, kLifecycleDocument, "", 204);
}

Task<HttpResponse> HandlePreflight(Context& context) {
  const S3Request& request = context.request;
  if (!request.FindHeader("origin") || !request.FindHeader("access-control-request-method")) {
    throw S3Error(kBadRequest, "An OPTIONS request needs the headers Origin and Access-Control-Request-Method.");
  }
  const auto configuration = co_await context.configurations->Get(request.bucket);
  HttpResponse response;
  if (!configuration->cors_rules.AddHeaders(request.http, response)) {
    throw S3Error(kAccessForbidden, "No CORS rule of the bucket allows this origin, method and these headers.");
  }
  co_return response;
}

}  // namespace kaskade::gateway
