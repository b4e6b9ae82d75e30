#include "net/key_ring.h"

#include <fmt/ranges.h>
#include <nettle/memops.h>
#include <unistd.h>

#include <algorithm>

#include "base/status.h"
#include "net/message_rules.h"
#include "wire/key_access.h"

namespace kaskade {

const char* GetKeyName(KeyKind kind) {
  constexpr std::array kNames{"cluster", "client", "admin", "gateway"};
  return kNames.at(static_cast<size_t>(kind));
}

KeyKind GetKeyKind(Role role) {
  if (IsServerRole(role)) return KeyKind::kCluster;
  return role == Role::kClient ? KeyKind::kClient : KeyKind::kAdmin;
}

MacKey::MacKey(KeyKind kind, const SecretKey& secret) : kind_(kind), secret_(secret) {
  hmac_sha256_set_key(&context_, secret_.size(), secret_.data());
}

std::string MacKey::ComputeMac(Parts parts) {
  for (const std::string_view part : parts) {
    hmac_sha256_update(&context_, part.size(), reinterpret_cast<const uint8_t*>(part.data()));
  }
  std::string mac(kMacSize, '\0');
  hmac_sha256_digest(&context_, mac.size(), reinterpret_cast<uint8_t*>(mac.data()));  // Also resets `context_`.
  return mac;
}

bool MacKey::VerifyMac(std::string_view mac, Parts parts) {
  return mac.size() == kMacSize && memeql_sec(mac.data(), ComputeMac(parts).data(), kMacSize) != 0;
}

Result<KeyRing> KeyRing::Load(const Config& config, PeerId self) {
  KeyRing ring;
  const bool is_server = IsServerRole(self.role);
  for (const auto& [kind, path] :
       {std::pair{KeyKind::kCluster, config.cluster_key_file}, std::pair{KeyKind::kClient, config.client_key_file},
        std::pair{KeyKind::kAdmin, config.admin_key_file}}) {
    if (kind == GetKeyKind(self.role) || (is_server && !path.empty()))
      KASKADE_RETURN_IF_ERROR(ring.LoadFile(kind, path));
  }
  // A cluster of release 0.2.0 has no such file, and needs none without gateways.
  if ((is_server || IsGateway(self)) && (::access(config.gateway_key_file.c_str(), F_OK) == 0 || errno != ENOENT)) {
    KASKADE_RETURN_IF_ERROR(ring.LoadFile(KeyKind::kGateway, config.gateway_key_file));
  }
  return ring;
}

Status KeyRing::LoadFile(KeyKind kind, const std::filesystem::path& path) {
  const std::string setting = fmt::format("{}_key_file", GetKeyName(kind));
  if (path.empty()) return MakeError(StatusCode::kInvalidArgument, "the configuration lacks setting '{}'", setting);
  const Result<std::vector<SecretKey>> secrets = LoadKeys(path);
  KASKADE_RETURN_IF_ERROR(secrets.status().AddContext(setting));
  for (const SecretKey& secret : *secrets) {
    keys_[static_cast<size_t>(kind)].push_back(std::make_shared<MacKey>(kind, secret));
  }
  return {};
}

std::shared_ptr<MacKey> KeyRing::GetSigningKey(KeyKind kind) const {
  const auto& keys = keys_[static_cast<size_t>(kind)];
  return keys.empty() ? nullptr : keys.front();
}

std::shared_ptr<MacKey> KeyRing::FindKey(KeyKind kind, std::string_view mac, MacKey::Parts parts) const {
  const auto& keys = keys_[static_cast<size_t>(kind)];
  const auto found = std::ranges::find_if(keys, [&](const auto& key) { return key->VerifyMac(mac, parts); });
  return found == keys.end() ? nullptr : *found;
}

bool KeyRing::Contains(const MacKey& key) const {
  return std::ranges::any_of(keys_[static_cast<size_t>(key.kind())],
                             [&](const auto& own_key) { return own_key->HasSameSecret(key); });
}

std::string KeyRing::Describe() const {
  std::vector<std::string> counts;
  counts.reserve(keys_.size());
  for (size_t kind = 0; kind < keys_.size(); ++kind) {
    counts.push_back(fmt::format("{} {}", keys_[kind].size(), GetKeyName(static_cast<KeyKind>(kind))));
  }
  return fmt::format("{}", fmt::join(counts, ", "));
}

}  // namespace kaskade
