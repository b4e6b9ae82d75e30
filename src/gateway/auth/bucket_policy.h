#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace kaskade::gateway {

// The objects of one bucket that anyone may read.
class BucketPolicy {
 public:
  static constexpr size_t kMaxSize = size_t{20} * 1024;

  // Accepts only statements that allow s3:GetObject to everyone, on keys and prefixes of `bucket`. Throws
  // MalformedPolicy, or NotImplemented for any other part of the policy language.
  static BucketPolicy Parse(std::string_view document, std::string_view bucket);

  bool AllowsRead(std::string_view key) const;

 private:
  std::vector<std::string> patterns_;  // Keys, and prefixes with a final '*'.
};

}  // namespace kaskade::gateway
