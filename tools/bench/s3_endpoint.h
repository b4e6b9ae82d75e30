#pragma once

#include <string>
#include <string_view>

#include "base/clock.h"
#include "kaskade/status.h"
#include "net/socket.h"

namespace kaskade {

inline constexpr std::string_view kBenchBucket = "kaskade-bench";

struct S3Endpoint {
  std::string host_and_port;
  SocketAddress address{};
  std::string access_key;
  std::string secret_key;
  std::string region;
  Duration network_delay{};  // Injected, one way.
};

// Reads the file s3.env in the directory of `config_path`, and never the environment.
Result<S3Endpoint> LoadS3Endpoint(const std::string& config_path);

// Creates kBenchBucket unless it exists. Returns the prefix of its objects' native keys, which determine their groups.
Result<std::string> CreateBenchBucket(const S3Endpoint& endpoint, const std::string& config_path, Duration timeout);

}  // namespace kaskade
