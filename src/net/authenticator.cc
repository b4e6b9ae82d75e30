#include "net/authenticator.h"

#include <nettle/memops.h>

#include <algorithm>

#include "base/log.h"
#include "base/random.h"
#include "base/status.h"
#include "wire/message_codec.h"

namespace kaskade {
namespace {

constexpr std::string_view kMagic = "KASKADE";
constexpr uint32_t kMinVersion = 1;
constexpr uint32_t kMaxVersion = 1;
constexpr uint64_t kFeatures = kRequiredFeatures | kClusterVersionFeature;
constexpr size_t kMacSize = 32;
constexpr size_t kNonceSize = 16;

// Later versions may append fields to Hello and Challenge, and must keep these.
struct Hello {
  std::string magic;
  uint32_t min_version = 0;
  uint32_t max_version = 0;
  uint64_t features = 0;
  std::string cluster_id;
  PeerId initiator;
  PeerId acceptor;
  Channel channel = Channel::kControl;
  uint64_t instance = 0;
  std::string nonce;
};

struct Challenge {
  StatusCode code = StatusCode::kOk;  // If not kOk, only `reason` is meaningful, and the MAC is zeros.
  std::string reason;
  uint32_t version = 0;
  uint64_t features = 0;
  uint64_t instance = 0;
  bool already_connected = false;
  std::string nonce;
};

struct DatagramHeader {
  uint32_t version = 0;
  PeerId sender;
  PeerId receiver;
};

// A frame or packet that ends with a MAC. Both parts are empty if it is too short for one.
struct SignedBytes {
  explicit SignedBytes(std::string_view bytes) {
    if (bytes.size() < kMacSize) return;
    content = bytes.substr(0, bytes.size() - kMacSize);
    mac = bytes.substr(content.size());
  }

  std::string_view content;
  std::string_view mac;
};

std::string GenerateNonce() {
  std::string nonce(kNonceSize, '\0');
  FillRandom(nonce.data(), nonce.size());
  return nonce;
}

const char* GetKeyName(Role role) {
  if (IsServerRole(role)) return "cluster";
  return role == Role::kClient ? "client" : "admin";
}

Status MakeWrongKeyError(Role role) {
  return MakeError(StatusCode::kPermissionDenied, "authentication failed: the two sides have different {} keys",
                   GetKeyName(role));
}

}  // namespace

Result<Authenticator> Authenticator::Create(const Config& config, PeerId self) {
  Authenticator result;
  result.cluster_id_ = config.cluster_id;
  FillRandom(&result.instance_, sizeof(result.instance_));
  const bool is_server = IsServerRole(self.role);
  result.self_ = {self.role, is_server ? self.id : result.instance_};
  if (is_server) KASKADE_RETURN_IF_ERROR(result.LoadRoleKey(self.role, "cluster_key_file", config.cluster_key_file));
  if (self.role == Role::kClient || (is_server && !config.client_key_file.empty())) {
    KASKADE_RETURN_IF_ERROR(result.LoadRoleKey(Role::kClient, "client_key_file", config.client_key_file));
  }
  if (self.role == Role::kAdmin || (is_server && !config.admin_key_file.empty())) {
    KASKADE_RETURN_IF_ERROR(result.LoadRoleKey(Role::kAdmin, "admin_key_file", config.admin_key_file));
  }
  return result;
}

Status Authenticator::CheckRelease(const Handshake& handshake) const {
  const bool is_server = IsServerRole(handshake.peer.role);
  const auto refuse = [&](std::string_view cause) {
    return MakeError(StatusCode::kPermissionDenied, "{} runs {}; upgrade it",
                     is_server ? DescribePeer(handshake.peer) : "the client or gateway", cause);
  };
  if ((handshake.features & kRequiredFeatures) != kRequiredFeatures) {
    return refuse("a release before 0.2.0 (commit 34df209), which cannot run beside this one");
  }
  const ClusterVersion refusing_version =
      is_server ? ClusterVersion::kUpgradedServers : ClusterVersion::kUpgradedClients;
  if (!handshake.IsOutdated() || cluster_version_ < refusing_version) return {};
  return refuse(fmt::format("release 0.2.0, but cluster version {} needs 0.3.0 or later",
                            static_cast<uint32_t>(cluster_version_)));
}

std::string Authenticator::MakeHello(Handshake& handshake) {
  handshake.transcript = Encode(Hello{std::string(kMagic), kMinVersion, kMaxVersion, kFeatures, cluster_id_, self_,
                                      handshake.peer, handshake.channel, instance_, GenerateNonce()}) +
                         EncodeKeyDigests(handshake.peer.role);
  handshake.transcript += ComputeMac(self_.role, {"H", handshake.transcript});
  return handshake.transcript;
}

Status Authenticator::VerifyHello(std::string_view frame, Handshake& handshake) {
  const SignedBytes bytes(frame);
  Hello hello;
  Decoder decoder(bytes.content);
  decoder.Read(hello);
  const Role role = hello.initiator.role;
  if (!decoder.ok() || hello.magic != kMagic || static_cast<size_t>(role) >= kRoleCount ||
      hello.channel > Channel::kBulk) {
    return MakeError(StatusCode::kCorrupted, "the first frame is not a Kaskade handshake");
  }
  if (hello.min_version > kMaxVersion || hello.max_version < kMinVersion) {
    return MakeError(StatusCode::kPermissionDenied,
                     "no common wire version: the initiator supports {} to {}, and the acceptor {} to {}",
                     hello.min_version, hello.max_version, kMinVersion, kMaxVersion);
  }
  if (hello.cluster_id != cluster_id_) {
    return MakeError(StatusCode::kPermissionDenied, "{} than cluster_id '{}'", kOtherClusterReason,
                     EscapeText(hello.cluster_id.substr(0, 128)));
  }
  if (!GetContext(role)) {
    return MakeError(StatusCode::kPermissionDenied, "the acceptor has no setting '{}_key_file'", GetKeyName(role));
  }
  if (!VerifyMac(bytes.mac, role, {"H", bytes.content})) return MakeWrongKeyError(role);
  if (hello.acceptor != self_) {
    return MakeError(StatusCode::kUnavailable, "the address belongs to {}, not to {}", DescribePeer(self_),
                     DescribePeer(hello.acceptor));
  }
  handshake = {.peer = hello.initiator,
               .channel = hello.channel,
               .peer_instance = hello.instance,
               .version = std::min(hello.max_version, kMaxVersion),
               .features = hello.features & kFeatures,
               .different_key = CompareKeyDigests(decoder),
               .transcript = std::string(frame)};
  return CheckRelease(handshake);
}

std::string Authenticator::MakeChallenge(Handshake& handshake) {
  const std::string challenge = Encode(Challenge{.version = handshake.version,
                                                 .features = handshake.features,
                                                 .instance = instance_,
                                                 .already_connected = handshake.already_connected,
                                                 .nonce = GenerateNonce()}) +
                                EncodeKeyDigests(handshake.peer.role);
  handshake.transcript += challenge;
  return challenge + ComputeMac(handshake.peer.role, {"C", handshake.transcript});
}

Status Authenticator::VerifyChallenge(std::string_view frame, Handshake& handshake) {
  const SignedBytes bytes(frame);
  Challenge challenge;
  Decoder decoder(bytes.content);
  decoder.Read(challenge);
  if (!decoder.ok()) return MakeError(StatusCode::kCorrupted, "the reply is not a Kaskade handshake");
  if (challenge.code != StatusCode::kOk) {
    const bool is_denied = challenge.code == StatusCode::kPermissionDenied;
    return {is_denied ? StatusCode::kPermissionDenied : StatusCode::kUnavailable, EscapeText(challenge.reason)};
  }
  handshake.transcript += bytes.content;
  if (!VerifyMac(bytes.mac, self_.role, {"C", handshake.transcript})) return MakeWrongKeyError(self_.role);
  if (challenge.version < kMinVersion || challenge.version > kMaxVersion) {
    return MakeError(StatusCode::kPermissionDenied, "the acceptor chose unsupported wire version {}",
                     challenge.version);
  }
  handshake.peer_instance = challenge.instance;
  handshake.version = challenge.version;
  handshake.features = challenge.features & kFeatures;
  handshake.already_connected = challenge.already_connected;
  handshake.different_key = CompareKeyDigests(decoder);
  return CheckRelease(handshake);
}

std::string Authenticator::MakeProof(const Handshake& handshake) {
  return ComputeMac(self_.role, {"P", handshake.transcript});
}

Status Authenticator::VerifyProof(std::string_view frame, const Handshake& handshake) {
  const Role role = handshake.peer.role;
  return VerifyMac(frame, role, {"P", handshake.transcript}) ? CheckRelease(handshake) : MakeWrongKeyError(role);
}

std::string Authenticator::MakeRefusal(const Status& cause) {
  return Encode(Challenge{.code = cause.code(), .reason = cause.message()}) + std::string(kMacSize, '\0');
}

std::string Authenticator::SealDatagram(PeerId receiver, const Message& message) {
  std::string packet;
  Encoder encoder(packet);
  encoder.Write(DatagramHeader{kMinVersion, self_, receiver});
  EncodeMessage(message, encoder);
  packet += ComputeMac(self_.role, {"D", Encode(cluster_id_), packet});
  return packet;
}

Result<Datagram> Authenticator::OpenDatagram(std::string_view packet) {
  const SignedBytes bytes(packet);
  if (!VerifyMac(bytes.mac, self_.role, {"D", Encode(cluster_id_), bytes.content})) {
    return MakeError(StatusCode::kPermissionDenied, "datagram is from another cluster, or has another cluster key");
  }
  DatagramHeader header;
  Decoder decoder(bytes.content);
  decoder.Read(header);
  if (!decoder.ok() || header.version > kMaxVersion || !IsServerRole(header.sender.role) || header.receiver != self_) {
    return MakeError(StatusCode::kCorrupted, "datagram of wire version {} from {} is addressed to {}", header.version,
                     DescribePeer(header.sender), DescribePeer(header.receiver));
  }
  Datagram datagram{header.sender};
  KASKADE_RETURN_IF_ERROR(
      DecodePermittedMessage(datagram.message, decoder.remaining(), nullptr, header.sender.role, self_.role));
  return datagram;
}

std::string Authenticator::EncodeKeyDigests(Role peer_role) {
  if (!IsServerRole(self_.role) || !IsServerRole(peer_role)) return "";
  return Encode(ComputeKeyDigest(Role::kClient)) + Encode(ComputeKeyDigest(Role::kAdmin));
}

std::string Authenticator::ComputeKeyDigest(Role role) { return GetContext(role) ? ComputeMac(role, {"K"}) : ""; }

std::string Authenticator::CompareKeyDigests(Decoder& decoder) {
  for (const Role role : {Role::kClient, Role::kAdmin}) {
    std::string digest;
    decoder.Read(digest);
    if (decoder.ok() && !digest.empty() && digest != ComputeKeyDigest(role)) {
      return fmt::format("{}_key_file", GetKeyName(role));
    }
  }
  return "";
}

Status Authenticator::LoadRoleKey(Role role, const char* setting, const std::filesystem::path& path) {
  if (path.empty()) return MakeError(StatusCode::kInvalidArgument, "the configuration lacks setting '{}'", setting);
  const Result<SecretKey> key = LoadKey(path);
  KASKADE_RETURN_IF_ERROR(key.status().AddContext(setting));
  hmac_sha256_set_key(&GetContext(role).emplace(), key->size(), key->data());
  return {};
}

Authenticator::MacContext& Authenticator::GetContext(Role role) {
  if (IsServerRole(role)) return contexts_[0];
  return contexts_[role == Role::kClient ? 1 : 2];
}

std::string Authenticator::ComputeMac(Role role, std::initializer_list<std::string_view> parts) {
  hmac_sha256_ctx& context = GetContext(role).value();
  for (const std::string_view part : parts) {
    hmac_sha256_update(&context, part.size(), reinterpret_cast<const uint8_t*>(part.data()));
  }
  std::string mac(kMacSize, '\0');
  hmac_sha256_digest(&context, mac.size(), reinterpret_cast<uint8_t*>(mac.data()));  // Also resets `context`.
  return mac;
}

bool Authenticator::VerifyMac(std::string_view mac, Role role, std::initializer_list<std::string_view> parts) {
  return mac.size() == kMacSize && memeql_sec(mac.data(), ComputeMac(role, parts).data(), kMacSize) != 0;
}

}  // namespace kaskade
