#pragma once

// The file of S3 keys. Each line is "ACCESS_KEY SECRET_KEY read-write" or "... read-only"; '#' starts a comment line.

#include <filesystem>
#include <map>
#include <string>
#include <string_view>
#include <utility>

#include "kaskade/status.h"

namespace kaskade::gateway {

struct Credential {
  std::string secret;
  bool read_only = true;
};

// By access key.
using Credentials = std::map<std::string, Credential, std::less<>>;

// An error names the line, but never quotes it. A file without keys is an error.
Result<Credentials> ParseCredentials(std::string_view text);
Result<Credentials> LoadCredentials(const std::filesystem::path& path);

// Appends a random key to `path`, which is created readable by its owner only. Returns the access key and the secret.
Result<std::pair<std::string, std::string>> AddCredential(const std::filesystem::path& path, bool read_only);

}  // namespace kaskade::gateway
