#include "net/authenticator.h"

#include <algorithm>

#include "base/log.h"
#include "base/random.h"
#include "base/status.h"
#include "wire/key_access.h"
#include "wire/message_codec.h"

namespace kaskade {
namespace {

constexpr std::string_view kMagic = "KASKADE";
constexpr uint32_t kMinVersion = 1;
constexpr uint32_t kMaxVersion = 1;
constexpr uint64_t kFeatures = kRequiredFeatures | kClusterVersionFeature | kVersion4Feature;
constexpr std::array kComparedKeyKinds{KeyKind::kClient, KeyKind::kAdmin, KeyKind::kGateway};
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

Status MakeWrongKeyError(KeyKind kind) {
  return MakeError(StatusCode::kPermissionDenied, "authentication failed: the two sides have different {} keys",
                   GetKeyName(kind));
}

}  // namespace

Result<Authenticator> Authenticator::Create(const Config& config, PeerId self, std::optional<uint64_t> instance) {
  Authenticator result;
  result.config_ = config;
  result.instance_ = instance.value_or(GenerateRandomInteger());
  const uint64_t random_id = (result.instance_ & ~kGatewayIdBit) | (self.id & kGatewayIdBit);
  result.self_ = {self.role, IsServerRole(self.role) ? self.id : random_id};
  KASKADE_RETURN_IF_ERROR(result.ReloadKeys());
  return result;
}

Status Authenticator::ReloadKeys() {
  Result<KeyRing> keys = KeyRing::Load(config_, self_);
  KASKADE_RETURN_IF_ERROR(keys.status());
  if (keys_.GetSigningKey(KeyKind::kGateway) && !keys->GetSigningKey(KeyKind::kGateway)) {
    return MakeError(StatusCode::kNotFound, "gateway_key_file: {} does not exist", config_.gateway_key_file.string());
  }
  keys_ = *std::move(keys);
  return {};
}

std::shared_ptr<MacKey> Authenticator::GetOwnGatewayKey() const {
  return IsGateway(self_) ? keys_.GetSigningKey(KeyKind::kGateway) : nullptr;
}

bool Authenticator::HasNewKeys(const Handshake& handshake) const {
  const auto is_new = [](const std::shared_ptr<MacKey>& key, const std::shared_ptr<MacKey>& used_key) {
    return key && !(used_key && key->HasSameSecret(*used_key));
  };
  return is_new(keys_.GetSigningKey(GetKeyKind(self_.role)), handshake.key) ||
         is_new(GetOwnGatewayKey(), handshake.gateway_key);
}

Status Authenticator::CheckPeer(const Handshake& handshake) const {
  // A client may have read newer keys, while its peer still accepts these.
  for (const MacKey* key : {handshake.key.get(), handshake.gateway_key.get()}) {
    if (key == nullptr || !IsServerRole(self_.role) || keys_.Contains(*key)) continue;
    return MakeError(StatusCode::kUnavailable, "the connection's {} key was removed", GetKeyName(key->kind()));
  }
  return CheckVersion(handshake, cluster_version_);
}

Status Authenticator::CheckVersion(const Handshake& handshake, ClusterVersion version) const {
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
  if (version < refusing_version) return {};
  const bool is_node_or_monitor = handshake.peer.role == Role::kNode || handshake.peer.role == Role::kMonitor;
  if (is_node_or_monitor && version == ClusterVersion::kServersAfter030 && handshake.GetSupportedVersion() < version) {
    return refuse("release 0.3.0 or earlier, but cluster version 4 needs a later one");
  }
  if (handshake.IsOutdated()) {
    return refuse(
        fmt::format("release 0.2.0, but cluster version {} needs 0.3.0 or later", static_cast<uint32_t>(version)));
  }
  if (!IsGateway(handshake.peer) || handshake.gateway_key) return {};
  return MakeError(
      StatusCode::kPermissionDenied,
      "{} has no gateway key{}, which cluster version 3 needs; copy one gateway.key to all gateways and servers",
      keys_.GetSigningKey(KeyKind::kGateway) ? "the gateway" : DescribePeer(self_),
      keys_.GetSigningKey(KeyKind::kGateway) ? " that the server accepts" : "");
}

std::string Authenticator::MakeHello(Handshake& handshake) {
  handshake.transcript = Encode(Hello{std::string(kMagic), kMinVersion, kMaxVersion, kFeatures, config_.cluster_id,
                                      self_, handshake.peer, handshake.channel, instance_, GenerateNonce()}) +
                         EncodeKeyDigests(handshake.peer.role);
  handshake.key = keys_.GetSigningKey(GetKeyKind(self_.role));
  handshake.gateway_key = GetOwnGatewayKey();
  if (handshake.gateway_key) handshake.transcript += handshake.gateway_key->ComputeMac({"G", handshake.transcript});
  handshake.transcript += handshake.key->ComputeMac({"H", handshake.transcript});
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
  if (hello.cluster_id != config_.cluster_id) {
    return MakeError(StatusCode::kPermissionDenied, "{} than cluster_id '{}'", kOtherClusterReason,
                     EscapeText(hello.cluster_id.substr(0, 128)));
  }
  const KeyKind kind = GetKeyKind(role);
  if (!keys_.GetSigningKey(kind)) {
    return MakeError(StatusCode::kPermissionDenied, "the acceptor has no setting '{}_key_file'", GetKeyName(kind));
  }
  const std::shared_ptr<MacKey> key = keys_.FindKey(kind, bytes.mac, {"H", bytes.content});
  if (!key) return MakeWrongKeyError(kind);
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
               .transcript = std::string(frame),
               .key = key};
  if (IsGateway(hello.initiator)) {
    const SignedBytes inner(bytes.content);
    handshake.gateway_key = keys_.FindKey(KeyKind::kGateway, inner.mac, {"G", inner.content});
  }
  return CheckPeer(handshake);
}

std::string Authenticator::MakeChallenge(Handshake& handshake) {
  const std::string challenge =
      Encode(Challenge{.version = handshake.version,
                       .features = handshake.features | (handshake.gateway_key ? kGatewayKeyFeature : 0),
                       .instance = instance_,
                       .already_connected = handshake.already_connected,
                       .nonce = GenerateNonce()}) +
      EncodeKeyDigests(handshake.peer.role);
  handshake.transcript += challenge;
  return challenge + handshake.GetSessionKey().ComputeMac({"C", handshake.transcript});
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
  if ((challenge.features & kGatewayKeyFeature) == 0) handshake.gateway_key = nullptr;
  MacKey& key = handshake.GetSessionKey();
  if (!key.VerifyMac(bytes.mac, {"C", handshake.transcript})) return MakeWrongKeyError(key.kind());
  if (challenge.version < kMinVersion || challenge.version > kMaxVersion) {
    return MakeError(StatusCode::kPermissionDenied, "the acceptor chose unsupported wire version {}",
                     challenge.version);
  }
  handshake.peer_instance = challenge.instance;
  handshake.version = challenge.version;
  handshake.features = challenge.features & kFeatures;
  handshake.already_connected = challenge.already_connected;
  handshake.different_key = CompareKeyDigests(decoder);
  return CheckPeer(handshake);
}

std::string Authenticator::MakeProof(const Handshake& handshake) {
  return handshake.GetSessionKey().ComputeMac({"P", handshake.transcript});
}

Status Authenticator::VerifyProof(std::string_view frame, const Handshake& handshake) {
  MacKey& key = handshake.GetSessionKey();
  return key.VerifyMac(frame, {"P", handshake.transcript}) ? CheckPeer(handshake) : MakeWrongKeyError(key.kind());
}

std::string Authenticator::MakeRefusal(const Status& cause) {
  return Encode(Challenge{.code = cause.code(), .reason = cause.message()}) + std::string(kMacSize, '\0');
}

std::string Authenticator::SealDatagram(PeerId receiver, const Message& message) {
  std::string packet;
  Encoder encoder(packet);
  encoder.Write(DatagramHeader{kMinVersion, self_, receiver});
  EncodeMessage(message, encoder);
  packet += keys_.GetSigningKey(KeyKind::kCluster)->ComputeMac({"D", Encode(config_.cluster_id), packet});
  return packet;
}

Result<Datagram> Authenticator::OpenDatagram(std::string_view packet) {
  const SignedBytes bytes(packet);
  if (!keys_.FindKey(KeyKind::kCluster, bytes.mac, {"D", Encode(config_.cluster_id), bytes.content})) {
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

std::string Authenticator::EncodeKeyDigests(Role peer_role) const {
  if (!IsServerRole(self_.role) || !IsServerRole(peer_role)) return "";
  std::string digests;
  for (const KeyKind kind : kComparedKeyKinds) {
    const std::shared_ptr<MacKey> key = keys_.GetSigningKey(kind);
    digests += Encode(key ? key->ComputeMac({"K"}) : "");
  }
  return digests;
}

std::string Authenticator::CompareKeyDigests(Decoder& decoder) const {
  for (const KeyKind kind : kComparedKeyKinds) {
    std::string digest;
    decoder.Read(digest);
    if (decoder.ok() && !digest.empty() && !keys_.FindKey(kind, digest, {"K"})) {
      return fmt::format("{}_key_file", GetKeyName(kind));
    }
  }
  return "";
}

}  // namespace kaskade
