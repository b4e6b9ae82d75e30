#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "gateway/http_server.h"
#include "gateway/multipart.h"
#include "gateway/signature.h"
#include "metrics/metrics.h"

namespace kaskade::gateway {

// Thread-safe.
class RequestMetrics {
 public:
  // `operation` must be a string literal.
  void RecordRequest(std::string_view operation, int status, double seconds);
  void Write(MetricsWriter& writer) const;

 private:
  mutable std::mutex mutex_;
  std::map<std::pair<std::string_view, int>, uint64_t> counts_;
  std::map<std::string_view, MetricHistogram> durations_;
};

// Authenticates S3 requests and runs them, on the thread of `executor`.
class S3Service final : public HttpHandler {
 public:
  S3Service(Client& client, Executor& executor, Credentials credentials, std::vector<std::string> domains,
            RequestMetrics& metrics);

  Task<HttpResponse> HandleRequest(const HttpRequest& http, ByteSource& http_body) override;
  HttpResponse MakeErrorResponse(const S3Error& error) override;

 private:
  std::string GenerateRequestId() { return fmt::format("{}{:010X}", request_id_prefix_, ++request_count_); }

  Storage storage_;
  BucketCatalog buckets_;
  MultipartStore uploads_;
  Authenticator authenticator_;
  const std::vector<std::string> domains_;
  RequestMetrics& metrics_;
  const std::string request_id_prefix_;
  uint64_t request_count_ = 0;
};

}  // namespace kaskade::gateway
