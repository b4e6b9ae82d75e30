#pragma once

// The file of S3 keys. Each line is "ACCESS_KEY SECRET_KEY read-write" or "... read-only"; '#' starts a comment line.

#include <filesystem>
#include <map>
#include <string>
#include <string_view>
#include <utility>

#include "kaskade/status.h"

namespace kaskade {

struct S3Credential {
  std::string secret;
  bool read_only = true;
  int line_number = 0;
};

// By access key.
using S3Credentials = std::map<std::string, S3Credential, std::less<>>;

// An error names the line, but never quotes it. A file without keys is an error.
Result<S3Credentials> ParseS3Credentials(std::string_view text);
Result<S3Credentials> LoadS3Credentials(const std::filesystem::path& path);

// Appends a random key to `path`, which is created readable by its owner only. Returns the access key and the secret.
Result<std::pair<std::string, std::string>> AddS3Credential(const std::filesystem::path& path, bool read_only);

}  // namespace kaskade
