#pragma once

// The file of S3 keys. Each line is "ACCESS_KEY SECRET_KEY read-write" or "... read-only", and then any number of
// scopes: "BUCKET" or "BUCKET/PREFIX", percent-encoded. '#' starts a comment line.

#include <filesystem>
#include <map>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "kaskade/status.h"

namespace kaskade::gateway {

// The objects of `bucket` whose keys start with `prefix`.
struct KeyScope {
  std::string bucket;
  std::string prefix;
};

struct S3Credential {
  bool IsUnlimited() const { return scopes.empty(); }
  // Whether it reaches every object of `bucket` whose key starts with `prefix`.
  bool CoversPrefix(std::string_view bucket, std::string_view prefix) const;
  // Whether it reaches any part of `bucket`.
  bool OverlapsBucket(std::string_view bucket) const;

  std::string secret;
  bool read_only = true;
  int line_number = 0;
  std::vector<KeyScope> scopes;  // Without any, the key reaches all buckets.
};

// By access key.
using S3Credentials = std::map<std::string, S3Credential, std::less<>>;

// Parses "BUCKET" or "BUCKET/PREFIX", without percent-encoding. An error never quotes `text`.
Result<KeyScope> ParseKeyScope(std::string_view text);

// An error names the line, but never quotes it.
Result<S3Credentials> ParseS3Credentials(std::string_view text);
Result<S3Credentials> LoadS3Credentials(const std::filesystem::path& path);

// Appends a random key to `path`, which is created readable by its owner only. Returns the access key and the secret.
Result<std::pair<std::string, std::string>> AddS3Credential(const std::filesystem::path& path, bool read_only,
                                                            const std::vector<KeyScope>& scopes);

}  // namespace kaskade::gateway
