#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "net/authenticator.h"
#include "net/connection.h"
#include "net/inbox.h"
#include "net/resolver.h"

namespace kaskade {

class LinkTable;
struct Link;

using IdentityCallback = std::function<void(const Result<uint64_t>& instance)>;

// A connection with its handshake.
class Session final : public Connection {
 public:
  enum class State : uint8_t { kAwaitingHello, kAwaitingChallenge, kAwaitingProof, kRefused, kEstablished };

  Session(LinkTable& table, ConnectionScheduler& scheduler)
      : Connection(scheduler, {.max_frame_size = kMaxHandshakeFrameSize}), table_(table) {}

  State state = State::kAwaitingHello;
  Handshake handshake;
  TimePoint handshake_deadline;
  Link* link = nullptr;  // Null while an accepted connection is not authenticated.
  std::list<std::shared_ptr<Session>>::iterator position;
  std::string dialed_address;   // With `identified`; numeric.
  IdentityCallback identified;  // Instead of `link`, for LinkTable::IdentifyProcess.

 private:
  Status HandleFrame(const Frame& frame) override;
  void HandleFailure(const Status& cause) override;

  LinkTable& table_;
};

// One channel to one peer, across reconnections.
struct Link {
  bool IsEstablished() const { return session != nullptr && session->state == Session::State::kEstablished; }
  size_t GetQueuedSize() const { return IsEstablished() ? session->GetOutputSize() : waiting_size; }
  // Whether the peer is known not to understand the message type `type`.
  bool RejectsType(size_t type) const {
    if (type < kFirstUpgradedMessageType || !IsEstablished()) return false;
    return session->handshake.GetSupportedVersion() <
           (type < kFirstVersion4MessageType ? ClusterVersion::kUpgradedServers : ClusterVersion::kServersAfter030);
  }
  // `frame` is a result of MakeMessageFrame. It is dropped, now or after the handshake, if RejectsType holds.
  void AppendFrame(const Bytes& frame);
  std::vector<Bytes> TakeWaitingFrames() {
    waiting_size = 0;
    return std::exchange(waiting_frames, {});
  }
  void UpdateCharge() const {
    if (session != nullptr) session->UpdateCharge();
  }

  Session* session = nullptr;
  std::vector<Bytes> waiting_frames;  // Until `session` is established, which decides the form of their headers.
  size_t waiting_size = 0;
  bool dial_queued = false;  // It is in LinkTable::dial_queue_.
  TimePoint next_dial_time;
  Duration backoff{};
};

// Keeps one authenticated connection for each peer and channel: dialing with backoff, handshakes, and replacement.
// Frames of established connections, and disconnects, go to `inbox`.
class LinkTable {
 public:
  LinkTable(EventLoop& loop, Authenticator& authenticator, const NetworkInjection& injection, Inbox& inbox,
            size_t client_memory_bytes);
  ~LinkTable();

  // As in Network.
  void SetAddress(PeerId id, const std::string& address);
  void SetClusterVersion(ClusterVersion version);
  void Connect(PeerId id);
  bool IsCongested(PeerId id) const;
  BulkProgress GetBulkProgress(PeerId id) const;
  TimePoint GetPartialMessageTime(PeerId id) const;
  bool IsConnected(PeerId id) const;
  ClusterVersion GetSupportedVersion(PeerId id) const;

  // As in Transport.
  std::string DescribeAddress(PeerId id) const;
  void ReloadKeys();
  std::string FindDifferentKey(PeerId id) const;
  std::vector<OutdatedClient> ListOutdatedClients() const;
  void IdentifyProcess(PeerId id, const std::string& address, IdentityCallback done);

  // Both drop their argument if `id` is a client without a connection, or too much is queued for it. A reply whose
  // payload exceeds the clients' budget becomes a refusal with kOverloaded.
  void QueueMessage(PeerId id, const Message& message);
  void QueueFrame(PeerId id, Channel channel, const Bytes& frame);

  // Returns nothing while the address of `id` is unknown or unresolved.
  std::optional<SocketAddress> ResolveAddress(PeerId id);

  void AcceptSocket(FileDescriptor socket);
  void ServeInput();
  // Returns when ServeInput and this function must run again at the latest.
  TimePoint FlushOutput();

  // Logs at most once a second. The client library reports errors to its caller, and never logs.
  void LogWarning(const Status& cause);

 private:
  friend class Session;

  struct Peer {
    Link& GetLink(Channel channel) { return links[static_cast<size_t>(channel)]; }

    std::string address;
    std::array<Link, 2> links;
  };

  struct Identification {
    PeerId id;
    std::string address;
    IdentityCallback done;
  };

  struct PeerIdHash {
    size_t operator()(PeerId peer) const { return (peer.id * kRoleCount) + static_cast<size_t>(peer.role); }
  };

  Peer* FindPeer(PeerId id) const;
  const Session* FindEstablishedSession(PeerId id, Channel channel) const;
  Peer& GetPeer(PeerId id);
  Link* PrepareLink(PeerId id, Channel channel);
  bool IsBudgeted(Role role) const { return self_.role == Role::kNode && role == Role::kClient; }
  void CloseExcludedSessions();
  void CloseStalledClients();
  void QueueDial(PeerId id, Channel channel, Link& link);
  TimePoint DialQueuedLinks();
  Status DialLink(PeerId id, Channel channel, Peer& peer);
  // Returns null while `address` is being resolved.
  Result<Session*> DialSession(PeerId id, Channel channel, const std::string& host_and_port);
  TimePoint DialIdentifications();
  void FailLink(PeerId id, Link& link, const Status& cause);
  void ReportDisconnect(PeerId id, const Status& cause);

  Result<Session*> OpenSession(FileDescriptor socket);
  Status HandleFrame(Session& session, const Frame& frame);
  Status HandleHello(Session& session, std::string_view frame);
  Status HandleChallenge(Session& session, std::string_view frame);
  void AssignInjectedDelay(Session& session) const;
  void EstablishSession(Session& session);
  void AssignSession(Link& link, Session& session);
  void FailSession(Session& session, const Status& cause);
  void CloseSession(Session& session);
  void LogFailure(const Session& session, const Status& cause);

  const Clock& clock_;
  Authenticator& authenticator_;
  const PeerId self_;
  const NetworkInjection& injection_;
  Inbox& inbox_;
  ConnectionScheduler scheduler_;
  Resolver resolver_;

  boost::unordered_flat_map<PeerId, std::unique_ptr<Peer>, PeerIdHash> peers_;
  std::list<std::shared_ptr<Session>> handshakes_;  // In deadline order.
  std::list<std::shared_ptr<Session>> established_;
  std::vector<std::pair<PeerId, Channel>> dial_queue_;
  std::vector<Identification> identifications_;  // Not yet dialed.
  std::vector<PeerId> disconnected_clients_;     // To be erased from `peers_`, unless they have a connection by then.
  TimePoint next_warning_time_;
  TimePoint next_stall_check_time_;
};

}  // namespace kaskade
