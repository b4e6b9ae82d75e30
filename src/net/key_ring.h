#pragma once

// The secret keys of a process (docs/wire.md). Not thread-safe.

#include <nettle/hmac.h>

#include <array>
#include <initializer_list>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/config/config.h"
#include "wire/network.h"

namespace kaskade {

enum class KeyKind : uint8_t { kCluster, kClient, kAdmin, kGateway };

inline constexpr size_t kMacSize = 32;

const char* GetKeyName(KeyKind kind);
// Returns the kind of key with which a process of `role` signs its first frame.
KeyKind GetKeyKind(Role role);

class MacKey {
 public:
  using Parts = std::initializer_list<std::string_view>;

  MacKey(KeyKind kind, const SecretKey& secret);

  KeyKind kind() const { return kind_; }
  bool HasSameSecret(const MacKey& other) const { return secret_ == other.secret_; }

  // Returns the HMAC-SHA256 of `parts`.
  std::string ComputeMac(Parts parts);
  bool VerifyMac(std::string_view mac, Parts parts);

 private:
  KeyKind kind_;
  SecretKey secret_;
  hmac_sha256_ctx context_{};
};

// A process signs with the first key of a file, and accepts all.
class KeyRing {
 public:
  // Reads the key files that `self` needs. The file of the gateway key may be absent.
  static Result<KeyRing> Load(const Config& config, PeerId self);

  // Both return null if there is no such key.
  std::shared_ptr<MacKey> GetSigningKey(KeyKind kind) const;
  std::shared_ptr<MacKey> FindKey(KeyKind kind, std::string_view mac, MacKey::Parts parts) const;

  bool Contains(const MacKey& key) const;
  // Returns the number of keys of each kind, for a log.
  std::string Describe() const;

 private:
  Status LoadFile(KeyKind kind, const std::filesystem::path& path);

  std::array<std::vector<std::shared_ptr<MacKey>>, 4> keys_;  // By KeyKind.
};

}  // namespace kaskade
