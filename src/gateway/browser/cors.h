#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "gateway/xml.h"

namespace kaskade::gateway {

// The CORS configuration of a bucket. The first rule that matches a request decides.
class CorsRules {
 public:
  // Throws S3Error unless `document` is a valid CORSConfiguration.
  static CorsRules Parse(std::string_view document);

  HttpResponse Format() const;

  // Adds the Access-Control-* headers for `request`, which may be a preflight, and returns whether a rule allows it.
  // Adds Vary whenever there is a rule, or a cache would give a response without those headers to a page.
  bool AddHeaders(const HttpRequest& request, HttpResponse& response) const;

 private:
  using Rule = std::vector<Field>;  // The children of a <CORSRule>.

  std::vector<Rule> rules_;
};

}  // namespace kaskade::gateway
