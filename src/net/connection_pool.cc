#include "net/connection_pool.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <utility>

#include "base/background_thread.h"
#include "base/random.h"
#include "wire/pool_tag.h"

namespace kaskade {
namespace {

// Calls `visit` with each tag of a client's request, or of a reply to one.
template <typename Body>
void VisitTags(Body& body, const auto& visit) {
  if constexpr (std::same_as<Body, ForwardedStageRequest>) {
    VisitTags(body.stage, visit);
    for (StageHop& hop : body.hops) visit(hop.tag);
  } else if constexpr (std::same_as<Body, RelayRequest>) {
    if (body.write) VisitTags(*body.write, visit);
    if (body.list) VisitTags(*body.list, visit);
  } else if constexpr (std::same_as<Body, DelimitedListRequest>) {
    VisitTags(body.list, visit);
  } else if constexpr (requires { body.header.tag; }) {
    visit(body.header.tag);
  } else if constexpr (requires { body.tag; }) {
    visit(body.tag);
  }
}

// The tag 0 stays, since it means that no reply is needed.
void AddMemberToTags(Message& request, size_t member_index) {
  const auto add_member = [&](uint64_t& tag) { tag |= tag != 0 ? (member_index + 1) << kPoolTagShift : 0; };
  std::visit([&](auto& body) { VisitTags(body, add_member); }, request);
}

std::optional<size_t> TakeMemberFromTag(Message& reply) {
  uint64_t bits = 0;
  const auto take_member = [&](uint64_t& tag) { bits = std::exchange(tag, tag & ~kPoolTagMask) & kPoolTagMask; };
  std::visit([&](auto& body) { VisitTags(body, take_member); }, reply);
  return bits != 0 ? std::optional((bits >> kPoolTagShift) - 1) : std::nullopt;
}

}  // namespace

class ConnectionPool::Shard final : private Actor {
 public:
  // Returns null at a limit of the process.
  static std::unique_ptr<Shard> Start(ConnectionPool& pool, uint64_t instance) {
    Result<std::unique_ptr<EventLoop>> loop = EventLoop::Create();
    if (!loop.ok()) return nullptr;
    auto transport = Transport::Create(**loop, pool.config_, {.self = pool.options_.identity, .instance = instance});
    if (!transport.ok()) return nullptr;
    auto shard = std::make_unique<Shard>(pool, *std::move(loop), *std::move(transport));
    shard->thread_ = StartBackgroundThread([&loop = *shard->loop_] {
      ::pthread_setname_np(::pthread_self(), "kaskade-pool");
      loop.Run();
    });
    return shard->thread_ ? std::move(shard) : nullptr;
  }

  Shard(ConnectionPool& pool, std::unique_ptr<EventLoop> loop, std::unique_ptr<Transport> transport)
      : pool_(pool), loop_(std::move(loop)), transport_(std::move(transport)) {
    loop_->AddInputHandler([this] { batch_mutex_.lock(); });
    transport_->Attach(*this);
    loop_->AddPoller([this] {
      batch_mutex_.unlock();
      return kNever;
    });
  }

  ~Shard() override {
    loop_->Post([this] { loop_->Stop(); });
    if (thread_) thread_->join();
  }

  void PostCommands(size_t member_index, std::vector<Command> commands) {
    loop_->Post([this, member_index, commands = std::move(commands)]() mutable {
      for (Command& command : commands) RunCommand(member_index, command);
    });
  }

  template <typename Value>
  Value QueryConnection(PeerId peer, Value (Network::*query)(PeerId) const) {
    const std::lock_guard lock(batch_mutex_);
    return (*transport_.*query)(peer);
  }

 private:
  void RunCommand(size_t member_index, Command& command) {
    member_count_ = std::max(member_count_, member_index + 1);
    const PeerId peer = MakeNodePeer(command.node);
    if (auto* message = std::get_if<Message>(&command.action)) {
      if (std::holds_alternative<MapRequest>(*message)) map_requesters_[command.node].push_back(member_index);
      AddMemberToTags(*message, member_index);
      transport_->Send(peer, std::move(*message));
    } else if (const auto* address = std::get_if<std::string>(&command.action)) {
      transport_->SetAddress(peer, *address);
    } else {
      transport_->Connect(peer);
    }
  }

  // A node answers each MapRequest, in order. Every member can use any MapUpdate, so a mismatch after a disconnect only
  // costs a repetition.
  std::optional<size_t> TakeMapRequester(NodeId node) {
    std::vector<size_t>& requesters = map_requesters_[node];
    if (requesters.empty()) return std::nullopt;
    const size_t member_index = requesters.front();
    requesters.erase(requesters.begin());
    return member_index;
  }

  void HandleMessage(PeerId sender, Message&& message) override {
    const auto node = static_cast<NodeId>(sender.id);
    const std::optional<size_t> member_index =
        std::holds_alternative<MapUpdate>(message) ? TakeMapRequester(node) : TakeMemberFromTag(message);
    if (member_index && *member_index < member_count_) events_[*member_index].push_back({node, std::move(message)});
  }

  void HandleDisconnect(PeerId peer, const Status& cause) override {
    const auto node = static_cast<NodeId>(peer.id);
    map_requesters_.erase(node);
    for (size_t index = 0; index < member_count_; ++index) events_[index].push_back({node, cause});
  }

  TimePoint Poll() override {
    for (size_t index = 0; index < member_count_; ++index) {
      if (!events_[index].empty()) pool_.PostEvents(index, std::exchange(events_[index], {}));
    }
    return kNever;
  }

  ConnectionPool& pool_;
  const std::unique_ptr<EventLoop> loop_;
  const std::unique_ptr<Transport> transport_;
  std::optional<std::thread> thread_;
  std::mutex batch_mutex_;   // The thread holds it while it uses `transport_`.
  size_t member_count_ = 0;  // Above the index of each member that has sent a command.
  std::array<std::vector<Event>, kMaxMemberCount> events_;
  boost::unordered_flat_map<NodeId, std::vector<size_t>> map_requesters_;  // The oldest first.
};

ConnectionPool::ConnectionPool(Config config, const ConnectionPoolOptions& options)
    : config_(std::move(config)), options_(options) {}

ConnectionPool::~ConnectionPool() = default;

std::optional<size_t> ConnectionPool::AddMember(PooledNetwork& network) {
  const std::lock_guard lock(mutex_);
  if (members_.empty()) {
    const uint64_t instance = GenerateRandomInteger();
    while (shards_.size() < options_.thread_count) {
      std::unique_ptr<Shard> shard = Shard::Start(*this, instance);
      if (!shard) break;
      shards_.push_back(std::move(shard));
    }
  }
  if (shards_.empty() || members_.size() == kMaxMemberCount) return std::nullopt;
  members_.push_back(&network);
  return members_.size() - 1;
}

void ConnectionPool::RemoveMember(size_t index) {
  const std::lock_guard lock(mutex_);
  members_[index] = nullptr;
}

void ConnectionPool::PostEvents(size_t index, std::vector<Event> events) {
  const std::lock_guard lock(mutex_);
  PooledNetwork* member = members_[index];
  if (member == nullptr) return;
  member->loop_.Post([member, events = std::move(events)]() mutable { member->HandleEvents(events); });
}

PooledNetwork::~PooledNetwork() {
  if (!member_index_) return;
  FlushCommands();
  pool_->RemoveMember(*member_index_);
}

void PooledNetwork::Attach(Actor& actor) {
  actor_ = &actor;
  transport_.Attach(*this);
}

void PooledNetwork::SetAddress(PeerId peer, const std::string& address) {
  if (IsShared(peer)) return QueueCommand({static_cast<NodeId>(peer.id), address});
  transport_.SetAddress(peer, address);
  if (peer.role != Role::kNode || has_tried_to_join_) return;
  addresses_.resize(std::max<size_t>(addresses_.size(), peer.id + 1));
  addresses_[peer.id] = address;
  const size_t limit = pool_->options_.max_unshared_node_count;
  const auto is_used = [](const std::string& other) { return !other.empty(); };
  if (addresses_.size() > limit && std::cmp_greater(std::ranges::count_if(addresses_, is_used), limit)) JoinPool();
}

void PooledNetwork::JoinPool() {
  has_tried_to_join_ = true;
  std::vector<std::string> addresses = std::exchange(addresses_, {});
  member_index_ = pool_->AddMember(*this);
  if (!member_index_) return;
  commands_.resize(pool_->shards_.size());
  for (NodeId node = 0; node < addresses.size(); ++node) {
    if (!addresses[node].empty()) QueueCommand({node, std::move(addresses[node])});
  }
}

void PooledNetwork::Connect(PeerId peer) { pending_connects_.push_back(peer); }

void PooledNetwork::Send(PeerId peer, Message message) {
  if (IsShared(peer)) return QueueCommand({static_cast<NodeId>(peer.id), std::move(message)});
  transport_.Send(peer, std::move(message));
}

template <typename Value>
Value PooledNetwork::QueryConnection(PeerId peer, Value (Network::*query)(PeerId) const) const {
  if (!IsShared(peer)) return (transport_.*query)(peer);
  return pool_->shards_[peer.id % commands_.size()]->QueryConnection(peer, query);
}

bool PooledNetwork::IsCongested(PeerId peer) const { return QueryConnection(peer, &Network::IsCongested); }

BulkProgress PooledNetwork::GetBulkProgress(PeerId peer) const {
  return QueryConnection(peer, &Network::GetBulkProgress);
}

TimePoint PooledNetwork::GetPartialMessageTime(PeerId peer) const {
  return QueryConnection(peer, &Network::GetPartialMessageTime);
}

bool PooledNetwork::IsConnected(PeerId peer) const {
  if (IsShared(peer) && peer.id < has_answered_.size() && has_answered_[peer.id]) return true;
  return QueryConnection(peer, &Network::IsConnected);
}

TimePoint PooledNetwork::Poll() {
  const TimePoint deadline = actor_->Poll();
  for (const PeerId peer : pending_connects_) {
    IsShared(peer) ? QueueCommand({static_cast<NodeId>(peer.id), ConnectionPool::ConnectCommand()})
                   : transport_.Connect(peer);
  }
  pending_connects_.clear();
  FlushCommands();
  return deadline;
}

void PooledNetwork::QueueCommand(ConnectionPool::Command command) {
  commands_[command.node % commands_.size()].push_back(std::move(command));
}

void PooledNetwork::FlushCommands() {
  for (size_t shard = 0; shard < commands_.size(); ++shard) {
    if (!commands_[shard].empty())
      pool_->shards_[shard]->PostCommands(*member_index_, std::exchange(commands_[shard], {}));
  }
}

void PooledNetwork::HandleEvents(std::vector<ConnectionPool::Event>& events) {
  for (auto& [node, content] : events) {
    auto* message = std::get_if<Message>(&content);
    if (node >= has_answered_.size()) has_answered_.resize(size_t{node} + 1);
    has_answered_[node] = message != nullptr;
    if (message != nullptr) {
      actor_->HandleMessage(MakeNodePeer(node), std::move(*message));
    } else {
      actor_->HandleDisconnect(MakeNodePeer(node), std::get<Status>(content));
    }
  }
}

}  // namespace kaskade
