#pragma once

// Authentication of connections and datagrams (docs/wire.md). The only I/O is that of key files.

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/codec.h"
#include "base/config/config.h"
#include "net/key_ring.h"
#include "net/message_rules.h"
#include "wire/network.h"

namespace kaskade {

// The start of the reason for which every release refuses the handshake of another cluster.
inline constexpr std::string_view kOtherClusterReason = "the acceptor belongs to another cluster";

inline constexpr size_t kMaxHandshakeFrameSize = 1024;

// The bits of Handshake::features that release 34df209 sets. It reduces its protocol for a peer without them.
inline constexpr uint64_t kRequiredFeatures = 1 | 4 | 8 | 16;
// Set from release 0.3.0 on: the process knows the cluster versions up to 3.
inline constexpr uint64_t kClusterVersionFeature = 32;
// Set in a Challenge: the acceptor has the initiator's gateway key, which signs the rest of the handshake.
inline constexpr uint64_t kGatewayKeyFeature = 64;
// Set by the releases after 0.3.0: the process knows cluster version 4.
inline constexpr uint64_t kVersion4Feature = 128;

// The state of one connection's three-frame handshake, and its outcome.
struct Handshake {
  PeerId peer;
  Channel channel = Channel::kControl;
  uint64_t peer_instance = 0;  // Random for each process.
  uint32_t version = 0;
  uint64_t features = 0;           // Those that both sides support.
  bool already_connected = false;  // The acceptor has another connection to the initiator on this channel.
  std::string different_key;       // The setting of a key that the peer, a server, holds and this server does not.
  std::string transcript;
  std::shared_ptr<MacKey> key;          // Of the Hello.
  std::shared_ptr<MacKey> gateway_key;  // Null unless the initiator is a gateway, and both sides have it.

  MacKey& GetSessionKey() const { return gateway_key ? *gateway_key : *key; }
  // Whether the peer runs release 0.2.0.
  bool IsOutdated() const { return (features & kClusterVersionFeature) == 0; }
  ClusterVersion GetSupportedVersion() const {
    if (IsOutdated()) return ClusterVersion::kMixedServers;
    return (features & kVersion4Feature) != 0 ? ClusterVersion::kServersAfter030 : ClusterVersion::kUpgradedClients;
  }
};

// Holds the identity and keys of a process. Not thread-safe.
class Authenticator {
 public:
  // Reads the keys that `self.role` needs. A client or admin gets a random ID, with the kGatewayIdBit of `self`.
  // That ID follows from `instance`, which is random if unset.
  static Result<Authenticator> Create(const Config& config, PeerId self, std::optional<uint64_t> instance = {});

  PeerId GetSelf() const { return self_; }
  uint64_t GetInstance() const { return instance_; }

  ClusterVersion GetClusterVersion() const { return cluster_version_; }
  void SetClusterVersion(ClusterVersion version) { cluster_version_ = version; }
  // Fails with kPermissionDenied if the cluster version `version` excludes the peer.
  Status CheckVersion(const Handshake& handshake, ClusterVersion version) const;
  // Also fails if the keys of `handshake` have been removed.
  Status CheckPeer(const Handshake& handshake) const;

  // Reads the key files again. After an error the previous keys stay in use.
  Status ReloadKeys();
  std::string DescribeKeys() const { return keys_.Describe(); }
  // Whether a new Hello would have other keys than that of `handshake`.
  bool HasNewKeys(const Handshake& handshake) const;

  // The steps of a handshake in order, alternating between initiator and acceptor. MakeHello needs `peer` and
  // `channel`, and MakeChallenge needs `already_connected`. A wrong key or another cluster gives kPermissionDenied.
  std::string MakeHello(Handshake& handshake);
  Status VerifyHello(std::string_view frame, Handshake& handshake);
  std::string MakeChallenge(Handshake& handshake);
  Status VerifyChallenge(std::string_view frame, Handshake& handshake);
  std::string MakeProof(const Handshake& handshake);
  Status VerifyProof(std::string_view frame, const Handshake& handshake);

  // Returns the frame that replaces the challenge, and makes VerifyChallenge fail with `cause`.
  static std::string MakeRefusal(const Status& cause);

  // Requires: this process is a node or a monitor.
  std::string SealDatagram(PeerId receiver, const Message& message);
  Result<Datagram> OpenDatagram(std::string_view packet);

 private:
  // Servers append this to Hello and Challenge for each other: digests of their keys for the other roles.
  std::string EncodeKeyDigests(Role peer_role) const;
  // Reads the peer's digests, if any follow, and returns Handshake::different_key.
  std::string CompareKeyDigests(Decoder& decoder) const;
  std::shared_ptr<MacKey> GetOwnGatewayKey() const;

  Config config_;
  PeerId self_;
  uint64_t instance_ = 0;
  ClusterVersion cluster_version_ = ClusterVersion::kMixedServers;
  KeyRing keys_;
};

}  // namespace kaskade
