#pragma once

// The boundary between the state machines, which do no I/O, and their drivers: the event loop and the simulator.

#include <compare>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/clock.h"
#include "wire/message.h"

namespace kaskade {

// What a peer has authenticated as. The driver delivers only the message types that a role may send.
enum class Role : uint8_t { kNode, kMonitor, kClient, kAdmin, kIndex };
inline constexpr size_t kRoleCount = 5;

struct PeerId {
  Role role = Role::kNode;
  uint64_t id = 0;  // A node ID, the index of a monitor or an index server, or else a number that the driver assigns.

  auto operator<=>(const PeerId&) const = default;
};

inline PeerId MakeNodePeer(NodeId node) { return {Role::kNode, node}; }
inline PeerId MakeMonitorPeer(uint32_t index) { return {Role::kMonitor, index}; }
inline PeerId MakeIndexPeer(uint32_t index) { return {Role::kIndex, index}; }

inline std::vector<PeerId> MakeMonitorPeers(size_t monitor_count) {
  std::vector<PeerId> peers(monitor_count);
  for (uint32_t index = 0; index < monitor_count; ++index) peers[index] = MakeMonitorPeer(index);
  return peers;
}

struct Datagram {
  PeerId sender;
  Message message;
};

struct ReceivedMessage {
  PeerId sender;
  Message message;
};

// When bytes last moved on a bulk connection, also within a message.
struct BulkProgress {
  TimePoint send_time = TimePoint::min();     // The peer has acknowledged them.
  TimePoint receive_time = TimePoint::min();  // Set only while a message is incomplete.
  size_t unacknowledged_size = 0;             // Of the bytes queued for the peer, in the process and in the kernel.
};

inline constexpr size_t kMaxMessageBatchSize = 32;  // Of Actor::PrefetchMessages.

// No call blocks or calls back into the Actor.
class Network {
 public:
  virtual ~Network() = default;

  // Sets the "host:port" of a node. The driver knows those of the monitors and the index servers.
  virtual void SetAddress(PeerId peer, const std::string& address) = 0;

  // A server calls this with each map. It disconnects and refuses the peers whose release `version` excludes.
  virtual void SetClusterVersion(ClusterVersion /*version*/) {}
  // Returns the highest version that the release of `peer` supports, or version 1 without a connection. Only the
  // decision to raise the cluster version may depend on it.
  virtual ClusterVersion GetSupportedVersion(PeerId /*peer*/) const { return ClusterVersion::kServersAfter030; }

  // Opens a connection ahead of its first use, unless one is open or opening. Replaces one that has stalled.
  virtual void Connect(PeerId peer) = 0;

  // Queues `message`, connecting first if necessary. Messages usually arrive in order, but may be lost or reordered.
  // Bulk messages travel on a separate connection, so that they never delay others.
  virtual void Send(PeerId peer, Message message) = 0;

  // Sends `message` to each of `peers`, in that order. A driver may override it to encode the message only once.
  virtual void Multicast(const std::vector<PeerId>& peers, const Message& message) {
    for (const PeerId peer : peers) Send(peer, message);
  }

  // Whether so much is queued for `peer` that senders of payloads should pause.
  virtual bool IsCongested(PeerId peer) const = 0;

  // Tells a slow link from a silent peer. It may cost a system call.
  virtual BulkProgress GetBulkProgress(PeerId /*peer*/) const { return {}; }
  // Returns when bytes of an incomplete message last arrived on the other connection, or TimePoint::min().
  virtual TimePoint GetPartialMessageTime(PeerId /*peer*/) const { return TimePoint::min(); }

  // Whether a handshake with `peer` has completed on a connection that is still open.
  virtual bool IsConnected(PeerId /*peer*/) const { return true; }

  virtual void SendDatagram(PeerId peer, const Message& message) = 0;
  // Returns the datagrams that arrived since the last call. Their arrival does not wake the Actor.
  virtual std::vector<Datagram> ReceiveDatagrams() = 0;
};

// A node, monitor or client. Its driver updates the Clock, delivers a batch of events, calls Poll, and then flushes.
class Actor {
 public:
  virtual ~Actor() = default;

  virtual void HandleMessage(PeerId sender, Message&& message) = 0;

  // Announces the next calls of HandleMessage, so that their cache misses can overlap. Must change no state.
  virtual void PrefetchMessages(std::span<const ReceivedMessage> /*messages*/) const {}

  // A connection to `peer` was reset or could not be opened; messages may have been lost. `cause` is kPermissionDenied
  // if authentication failed.
  virtual void HandleDisconnect(PeerId peer, const Status& cause) = 0;

  // Does the work that is due, and returns when to call it again at the latest.
  virtual TimePoint Poll() = 0;
};

}  // namespace kaskade
