#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "gateway/access_log.h"
#include "gateway/auth/signature.h"
#include "gateway/browser/form_upload.h"
#include "gateway/buckets/configuration_cache.h"
#include "gateway/http/http_server.h"
#include "gateway/multipart/multipart.h"
#include "gateway/readiness.h"
#include "gateway/request_metrics.h"

namespace kaskade::gateway {

// What the services of one gateway's threads share. Each member is constant or thread-safe.
struct SharedState {
  std::vector<std::string> domains;
  std::unique_ptr<AccessLog> access_log;  // May be null.
  std::unique_ptr<ObjectCache> cache;     // May be null.
  RequestMetrics metrics;
  PutSequencer put_sequencer;
  std::atomic<uint64_t> configuration_change_count = 0;
  std::atomic<uint64_t> space_refusal_count = 0;  // Of the responses with InsufficientStorage.
};

// Authenticates S3 requests and runs them, on the thread of `executor`.
class S3Service final : public HttpHandler {
 public:
  S3Service(Client& client, Executor& executor, S3Credentials credentials, SharedState& shared,
            uint64_t min_part_size = kMinPartSize);

  void SetCredentials(const std::shared_ptr<const S3Credentials>& credentials) {
    authenticator_.SetCredentials(credentials);
  }

  Task<HttpResponse> HandleRequest(const HttpRequest& http, ByteSource& http_body) override;
  HttpResponse RefuseRequest(const HttpRequest& http, const S3Error& error) override;
  Duration GetReadLatency() const override { return storage_.GetReadLatency(); }

 private:
  Task<HttpResponse> HandleS3Request(const HttpRequest& http, ByteSource& http_body);
  // Authenticates, authorizes and runs `record.request`. For a PostObject it sets `form`, into which `record` then
  // points.
  Task<HttpResponse> RunRequest(RequestRecord& record, ByteSource& http_body, std::unique_ptr<FormUpload>& form);
  Task<> AddCorsHeaders(const S3Request& request, HttpResponse& response);
  std::string GenerateRequestId();
  // Adds the request's ID to `response`, and the request to the metrics and the access log.
  void FinishRequest(RequestRecord& record, HttpResponse& response);

  SharedState& shared_;
  Storage storage_;
  BucketCatalog buckets_;
  ConfigurationCache configurations_;
  MultipartStore uploads_;
  ReadinessProbe readiness_;
  FairQueue fair_queue_;
  Authenticator authenticator_;
  const std::string request_id_prefix_;
  uint64_t request_count_ = 0;
};

}  // namespace kaskade::gateway
