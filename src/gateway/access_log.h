#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/background_writer.h"
#include "base/file_descriptor.h"
#include "gateway/s3_request.h"

namespace kaskade::gateway {

// What is known of one request when its response starts. An empty field is unknown, or does not apply.
struct RequestRecord {
  Clock start;
  Duration response_time{};
  const HttpRequest* http = nullptr;
  const S3Request* request = nullptr;
  std::string_view request_id;
  std::string_view access_key;  // Only if the signature is valid.
  std::string_view operation;
  int status = 0;
  std::string_view error_code;
  uint64_t response_size = 0;
  std::vector<std::string> deleted_keys;  // Of DeleteObjects: those that it has deleted, or may have.
};

// A file with one JSON object for each request (docs/s3.md). Thread-safe.
class AccessLog {
 public:
  static Result<std::unique_ptr<AccessLog>> Open(const std::string& path);
  AccessLog(std::string path, FileDescriptor file);

  // Makes later writes go to the file that has the path now. After an error they go to the previous one.
  Status Reopen();
  // Never blocks.
  void Append(const RequestRecord& record);

 private:
  const std::string path_;
  const FileDescriptor file_;
  BackgroundWriter writer_;
};

}  // namespace kaskade::gateway
