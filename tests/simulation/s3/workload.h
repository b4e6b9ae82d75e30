#pragma once

#include <array>
#include <map>
#include <string>

#include "simulation/s3/s3_client.h"

namespace kaskade::simulation::s3 {

// Concurrent clients that share a few keys and uploads, and repeat their requests as SDKs and proxies do.
class Workload {
 public:
  Workload(Environment& environment, S3Client& client) : environment_(environment), client_(client) {}

  // Sends about `request_count` requests, which use no upload of an earlier call, and returns when all have ended.
  Task<> Run(size_t request_count);

  uint32_t GetFirstUpload() const { return first_upload_; }
  // Returns a request without a condition. A completion names the parts that were last acknowledged.
  Request MakeUploadRequest(Action action, uint32_t upload);

 private:
  Task<> RunClient();
  Task<> RunAction(Action action);
  // Also sends duplicates and retries.
  Task<Response> SendRequest(Request request);
  Task<Response> SendOnce(Request request);
  Task<> SendDuplicate(Request request);

  Request DrawRequest(Action action, uint32_t object);
  Request DrawUploadRequest(Action action, uint32_t upload);
  void RecordVersions(const Request& request, const Response& response);
  void DrawData(Request& request);
  void DrawCondition(Request& request);
  bool IsDone() const;

  Environment& environment_;
  S3Client& client_;
  size_t operation_count_limit_ = 0;
  uint32_t first_upload_ = 0;
  size_t running_count_ = 0;  // Clients and duplicates.
  size_t unknown_outcome_count_ = 0;
  size_t upload_attempt_count_ = 0;
  size_t copy_attempt_count_ = 0;
  uint32_t last_tag_ = 0;
  uint32_t last_data_number_ = 0;
  std::array<std::string, kMaxObjectCount> last_etags_;
  std::array<std::vector<std::string>, kMaxObjectCount> version_ids_;  // Those that a client has seen and not deleted.
  std::array<std::map<uint32_t, std::string>, kMaxUploadCount> part_etags_;
};

}  // namespace kaskade::simulation::s3
