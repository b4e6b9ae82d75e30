#pragma once

// `kaskade finish-upgrade` asks every monitor and node which programs the next cluster version would refuse.

#include <cstdint>
#include <string>
#include <vector>

namespace kaskade {

inline constexpr size_t kMaxOutdatedClientCount = 4096;  // In one reply.

// A connected client, gateway or operator's command of release 0.2.0.
struct OutdatedClient {
  uint64_t instance = 0;  // Random for each process.
  std::string host;
};

struct OutdatedClientRequest {
  uint64_t tag = 0;
};

struct OutdatedClientReply {
  uint64_t tag = 0;
  std::vector<OutdatedClient> clients;
};

}  // namespace kaskade
