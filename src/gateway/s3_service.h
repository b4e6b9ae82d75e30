#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "gateway/auth/signature.h"
#include "gateway/http/http_server.h"
#include "gateway/multipart/multipart.h"
#include "gateway/request_metrics.h"

namespace kaskade::gateway {

// Authenticates S3 requests and runs them, on the thread of `executor`.
class S3Service final : public HttpHandler {
 public:
  S3Service(Client& client, Executor& executor, S3Credentials credentials, std::vector<std::string> domains,
            RequestMetrics& metrics, std::shared_ptr<RetainedVersions> retained_versions,
            uint64_t min_part_size = kMinPartSize);

  void SetCredentials(S3Credentials credentials) { authenticator_.SetCredentials(std::move(credentials)); }

  Task<HttpResponse> HandleRequest(const HttpRequest& http, ByteSource& http_body) override;
  HttpResponse RefuseRequest(const S3Error& error) override;
  Duration GetReadLatency() const override { return storage_.GetReadLatency(); }

 private:
  HttpResponse MakeErrorResponse(const S3Error& error);
  std::string GenerateRequestId() { return fmt::format("{}{:010X}", request_id_prefix_, ++request_count_); }

  Storage storage_;
  BucketCatalog buckets_;
  MultipartStore uploads_;
  RecentPuts recent_puts_;
  Authenticator authenticator_;
  const std::vector<std::string> domains_;
  RequestMetrics& metrics_;
  const std::string request_id_prefix_;
  uint64_t request_count_ = 0;
};

}  // namespace kaskade::gateway
