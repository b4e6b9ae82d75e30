#pragma once

// The client's side of S3's HTTP encoding.

#include <string>

#include "gateway/http/http.h"
#include "simulation/s3/request.h"

namespace kaskade::simulation::s3 {

inline constexpr std::string_view kTagHeader = "x-amz-meta-tag";

struct EncodedRequest {
  gateway::HttpRequest http;
  std::string body;
};

// Signs the request for the time `unix_us`.
EncodedRequest EncodeRequest(const Request& request, uint64_t unix_us);

// Does not read `http.stream`.
Response DecodeResponse(const Request& request, const gateway::HttpResponse& http);

}  // namespace kaskade::simulation::s3
