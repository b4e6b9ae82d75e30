#pragma once

// Connections to nodes that the clients of one process share (journal/shared-connections.md).

#include <memory>
#include <mutex>
#include <string>
#include <variant>
#include <vector>

#include "net/transport.h"

namespace kaskade {

class PooledNetwork;

struct ConnectionPoolOptions {
  PeerId identity;
  size_t thread_count = 1;
  // Up to this size of the cluster, each client keeps its own connections, and the pool starts no thread.
  size_t max_unshared_node_count = 0;
};

// Threads that each own the connections to some of the nodes. Nodes see the whole pool as one client. Thread-safe.
class ConnectionPool {
 public:
  ConnectionPool(Config config, const ConnectionPoolOptions& options);
  ~ConnectionPool();

 private:
  friend class PooledNetwork;
  class Shard;

  static constexpr size_t kMaxMemberCount = 63;

  struct ConnectCommand {};
  // A string is the node's address.
  struct Command {
    NodeId node = 0;
    std::variant<Message, std::string, ConnectCommand> action;
  };
  // A Status is the cause of a disconnect.
  struct Event {
    NodeId node = 0;
    std::variant<Message, Status> content;
  };

  // Starts the threads if necessary. Returns the member's index, or nothing if the pool is full or cannot start.
  std::optional<size_t> AddMember(PooledNetwork& network);
  void RemoveMember(size_t index);
  // Drops `events` if no member has `index`.
  void PostEvents(size_t index, std::vector<Event> events);

  const Config config_;
  const ConnectionPoolOptions options_;
  std::mutex mutex_;                     // Guards `members_`, and `shards_` until there is a member.
  std::vector<PooledNetwork*> members_;  // Null once removed.
  std::vector<std::unique_ptr<Shard>> shards_;
};

// The Network of one client. It uses `transport`, and for nodes `pool` from when it learns of enough of them. Replies
// to earlier requests still arrive then. Use it on the thread of `loop`, and destroy it after that loop has stopped.
class PooledNetwork final : public Network, private Actor {
 public:
  PooledNetwork(EventLoop& loop, Transport& transport, std::shared_ptr<ConnectionPool> pool)
      : loop_(loop), transport_(transport), pool_(std::move(pool)) {}
  ~PooledNetwork() override;

  // As Transport::Attach.
  void Attach(Actor& actor);

  void SetAddress(PeerId peer, const std::string& address) override;
  void Connect(PeerId peer) override;
  void Send(PeerId peer, Message message) override;
  // For a shared connection, these four may wait until its thread has finished a batch.
  bool IsCongested(PeerId peer) const override;
  BulkProgress GetBulkProgress(PeerId peer) const override;
  TimePoint GetPartialMessageTime(PeerId peer) const override;
  bool IsConnected(PeerId peer) const override;
  void SendDatagram(PeerId /*peer*/, const Message& /*message*/) override {}
  std::vector<Datagram> ReceiveDatagrams() override { return {}; }

 private:
  friend class ConnectionPool;

  void HandleMessage(PeerId sender, Message&& message) override { actor_->HandleMessage(sender, std::move(message)); }
  void PrefetchMessages(std::span<const ReceivedMessage> messages) const override {
    actor_->PrefetchMessages(messages);
  }
  void HandleDisconnect(PeerId peer, const Status& cause) override { actor_->HandleDisconnect(peer, cause); }
  TimePoint Poll() override;

  bool IsShared(PeerId peer) const { return member_index_ && peer.role == Role::kNode; }
  void JoinPool();
  void QueueCommand(ConnectionPool::Command command);
  void FlushCommands();
  void HandleEvents(std::vector<ConnectionPool::Event>& events);
  template <typename Value>
  Value QueryConnection(PeerId peer, Value (Network::*query)(PeerId) const) const;

  EventLoop& loop_;
  Transport& transport_;
  const std::shared_ptr<ConnectionPool> pool_;
  Actor* actor_ = nullptr;
  std::optional<size_t> member_index_;
  bool has_tried_to_join_ = false;
  std::vector<std::string> addresses_;    // By node, until it joins.
  std::vector<PeerId> pending_connects_;  // They wait for the end of the batch, in which it may yet join.
  std::vector<std::vector<ConnectionPool::Command>> commands_;  // By shard.
  std::vector<bool>
      has_answered_;  // By node: whether a shared connection has delivered a message, and not failed since.
};

}  // namespace kaskade
