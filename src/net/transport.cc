#include "net/transport.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <csignal>
#include <list>

#include "base/check.h"
#include "base/status.h"
#include "net/authenticator.h"
#include "net/connection.h"
#include "net/datagram_socket.h"
#include "net/listener.h"
#include "net/resolver.h"

namespace kaskade {
namespace {

constexpr Duration kHandshakeTimeout = 5s;
constexpr size_t kMaxHandshakeCount = 4096;  // Beyond this, an accepted connection ends the oldest handshake.
constexpr Duration kMinBackoff = 10ms;
constexpr Duration kMaxBackoff = 50ms;
constexpr Duration kDeniedBackoff = 250ms;
constexpr Duration kWarningInterval = 1s;

// Indexed by Channel. The bulk limit is higher, so that transfers, which have windows of their own, do not pause
// appends.
constexpr std::array<size_t, 2> kCongestionSizes{size_t{4} << 20, size_t{32} << 20};
constexpr size_t kMaxQueuedSize = size_t{256} << 20;

constexpr size_t kMaxInboxSize = size_t{128} << 10;  // Payloads must still be in the CPU's cache for their handlers.
constexpr size_t kMinPrefetchCount = 4;              // The misses of fewer messages hardly overlap.

struct PeerIdHash {
  size_t operator()(PeerId peer) const { return (peer.id * 4) + static_cast<size_t>(peer.role); }
};

const Chunk* FindChunk(const Message& message) {
  if (const auto* read = std::get_if<ReadReply>(&message)) return read->chunk ? &*read->chunk : nullptr;
  if (const auto* payload = std::get_if<PayloadReply>(&message)) return &payload->chunk;
  if (const auto* stage = std::get_if<StageRequest>(&message)) return &stage->chunk;
  return nullptr;
}

class SocketTransport;
struct Link;

// A connection with its handshake.
class Session final : public Connection {
 public:
  enum class State : uint8_t { kAwaitingHello, kAwaitingChallenge, kAwaitingProof, kRefused, kEstablished };

  Session(SocketTransport& transport, ConnectionScheduler& scheduler)
      : Connection(scheduler, {.max_frame_size = kMaxHandshakeFrameSize}), transport_(transport) {}

  State state = State::kAwaitingHello;
  Handshake handshake;
  TimePoint handshake_deadline;
  Link* link = nullptr;  // Null while an accepted connection is not authenticated.
  std::list<std::shared_ptr<Session>>::iterator position;

 private:
  Status HandleFrame(const Frame& frame) override;
  void HandleFailure(const Status& cause) override;

  SocketTransport& transport_;
};

// One channel to one peer, across reconnections.
struct Link {
  bool IsEstablished() const { return session != nullptr && session->state == Session::State::kEstablished; }
  bool AcceptsAttachments() const { return IsEstablished() && (session->handshake.features & kAttachmentFeature) != 0; }
  size_t GetQueuedSize() const { return IsEstablished() ? session->GetOutputSize() : waiting_frames.size(); }

  Session* session = nullptr;
  FrameQueue waiting_frames;  // Until `session` is established.
  bool dial_queued = false;   // It is in SocketTransport::dial_queue_.
  TimePoint next_dial_time;
  Duration backoff{};
};

struct Peer {
  Link& GetLink(Channel channel) { return links[static_cast<size_t>(channel)]; }

  std::string address;
  std::array<Link, 2> links;
};

class SocketTransport final : public Transport {
 public:
  SocketTransport(EventLoop& loop, Authenticator authenticator, const NetworkInjection& injection)
      : loop_(loop),
        clock_(loop.GetClock()),
        authenticator_(std::move(authenticator)),
        self_(authenticator_.GetSelf()),
        injection_(injection),
        scheduler_(loop, injection) {}

  ~SocketTransport() override {
    FlushOutput();
    for (const auto& session : handshakes_) session->Close();
    for (const auto& session : established_) session->Close();
  }

  Status Listen(const std::string& address) {
    Result<FileDescriptor> stream = ListenTcp(address, injection_.HasDelay());
    KASKADE_RETURN_IF_ERROR(stream.status());
    Result<FileDescriptor> datagram = BindUdp(address, injection_.HasDelay());
    KASKADE_RETURN_IF_ERROR(datagram.status());
    listening_socket_ = std::move(*stream);
    datagram_socket_.emplace(std::move(*datagram), injection_);
    return {};
  }

  void Attach(Actor& actor) override {
    KASKADE_CHECK(actor_ == nullptr);
    actor_ = &actor;
    if (listening_socket_.is_open()) {
      listener_.emplace(loop_, std::move(listening_socket_), [this](FileDescriptor socket) {
        if (handshakes_.size() >= kMaxHandshakeCount) {
          FailSession(*handshakes_.front(), {StatusCode::kUnavailable, "too many unfinished handshakes"});
        }
        if (const auto session = OpenSession(std::move(socket)); !session.ok()) LogWarning(session.status());
      });
    }
    loop_.AddInputHandler([this, lifetime = std::weak_ptr(lifetime_)] {
      if (!lifetime.expired()) ServeInput();
    });
    loop_.AddPoller([this, lifetime = std::weak_ptr(lifetime_)] {
      if (lifetime.expired()) return kNever;
      const TimePoint deadline = actor_->Poll();
      return lifetime.expired() ? kNever : std::min(deadline, FlushOutput());
    });
  }

  void SetAddress(PeerId id, const std::string& address) override {
    Peer& peer = GetPeer(id);
    if (peer.address == address || std::exchange(peer.address, address).empty()) return;
    for (const Channel channel : {Channel::kControl, Channel::kBulk}) {
      Link& link = peer.GetLink(channel);
      link.next_dial_time = {};
      link.backoff = {};
      if (link.session == nullptr) continue;
      if (link.IsEstablished()) ReportDisconnect(id, {StatusCode::kUnavailable, "the address changed"});
      CloseSession(*link.session);
      QueueDial(id, channel, link);
    }
  }

  void Connect(PeerId id) override {
    if (!IsServerRole(id.role) || id == self_) return;
    Peer& peer = GetPeer(id);
    for (Link& link : peer.links) {
      if (link.session == nullptr || !IsTcpBackingOff(link.session->GetSocket())) continue;
      FailLink(id, link, {StatusCode::kUnavailable, "the connection stalled"});
    }
    QueueDial(id, Channel::kControl, peer.GetLink(Channel::kControl));
  }

  void Send(PeerId id, Message message) override {
    if (id == self_) return messages_to_self_.push_back(std::move(message));
    const Channel channel = GetChannel(message);
    FrameQueue* queue = PrepareQueue(id, channel);
    if (queue == nullptr) return;
    const Chunk* chunk = FindChunk(message);
    const bool has_attachment = chunk != nullptr && chunk->size() >= Chunk::kMinAttachmentSize &&
                                FindPeer(id)->GetLink(channel).AcceptsAttachments();
    // The connection that asked for the extent has failed.
    if (!has_attachment && chunk != nullptr && chunk->extent) return;
    queue->AppendMessage(message, scheduler_.GetBufferPool(), has_attachment ? chunk : nullptr);
  }

  void Multicast(const std::vector<PeerId>& ids, const Message& message) override {
    const Bytes frame = MakeMessageFrame(message);
    for (const PeerId id : ids) {
      if (id == self_) {
        messages_to_self_.push_back(message);
      } else if (FrameQueue* queue = PrepareQueue(id, GetChannel(message))) {
        queue->AppendFrame(frame);
      }
    }
  }

  bool IsCongested(PeerId id) const override {
    const Peer* peer = FindPeer(id);
    return peer != nullptr && (peer->links[0].GetQueuedSize() > kCongestionSizes[0] ||
                               peer->links[1].GetQueuedSize() > kCongestionSizes[1]);
  }

  bool AcceptsAttachments(PeerId id) const override {
    const Peer* peer = FindPeer(id);
    return peer != nullptr && std::ranges::any_of(peer->links, &Link::AcceptsAttachments);
  }

  void SendDatagram(PeerId id, const Message& message) override {
    const Peer* peer = FindPeer(id);
    if (!datagram_socket_ || peer == nullptr || peer->address.empty()) return;
    const std::optional<Result<SocketAddress>> address = resolver_.Resolve(peer->address, clock_.now);
    if (address && address->ok()) datagram_socket_->QueuePacket(**address, authenticator_.SealDatagram(id, message));
  }

  std::vector<Datagram> ReceiveDatagrams() override {
    std::vector<Datagram> datagrams;
    if (!datagram_socket_) return datagrams;
    for (const std::string& packet : datagram_socket_->ReceivePackets(clock_)) {
      if (Result<Datagram> datagram = authenticator_.OpenDatagram(packet); datagram.ok()) {
        datagrams.push_back(std::move(*datagram));
      } else {
        LogWarning(datagram.status());
      }
    }
    return datagrams;
  }

  Status HandleFrame(Session& session, const Frame& frame) {
    switch (session.state) {
      case Session::State::kEstablished:
        return DeliverMessage(session.handshake.peer, frame);
      case Session::State::kAwaitingHello:
        return HandleHello(session, frame.body);
      case Session::State::kAwaitingChallenge:
        return HandleChallenge(session, frame.body);
      case Session::State::kAwaitingProof:
        KASKADE_RETURN_IF_ERROR(authenticator_.VerifyProof(frame.body, session.handshake));
        EstablishSession(session);
        return {};
      case Session::State::kRefused:
        break;
    }
    return {StatusCode::kCorrupted, "a frame follows a refused handshake"};
  }

  void FailSession(Session& session, const Status& cause) {
    // Resets and timeouts are routine; the other errors need an operator.
    if (cause.code() != StatusCode::kIoError && cause.code() != StatusCode::kUnavailable) LogFailure(session, cause);
    if (session.link == nullptr) return CloseSession(session);
    FailLink(session.handshake.peer, *session.link, cause);
  }

 private:
  struct Disconnect {
    PeerId peer;
    Status cause;
  };

  Peer* FindPeer(PeerId id) const {
    const auto found = peers_.find(id);
    return found == peers_.end() ? nullptr : found->second.get();
  }

  Peer& GetPeer(PeerId id) {
    std::unique_ptr<Peer>& peer = peers_[id];
    if (!peer) peer = std::make_unique<Peer>();
    return *peer;
  }

  // Returns where to append a message, or null if it must be dropped.
  FrameQueue* PrepareQueue(PeerId id, Channel channel) {
    Peer* peer = IsServerRole(id.role) ? &GetPeer(id) : FindPeer(id);
    if (peer == nullptr) return nullptr;
    Link& link = peer->GetLink(channel);
    if (link.GetQueuedSize() > kMaxQueuedSize) {
      FailLink(id, link, MakeError(StatusCode::kUnavailable, "more than {} bytes are queued", kMaxQueuedSize));
      return nullptr;
    }
    if (link.IsEstablished()) return &link.session->PrepareOutput();
    if (!IsServerRole(id.role)) return nullptr;
    QueueDial(id, channel, link);
    return &link.waiting_frames;
  }

  void ServeInput() {
    DeliverDisconnects();
    scheduler_.ReadConnections();
    DeliverInbox();
    for (Message& message : std::exchange(messages_to_self_, {})) actor_->HandleMessage(self_, std::move(message));
    while (!handshakes_.empty() && handshakes_.front()->handshake_deadline <= clock_.now) {
      FailSession(*handshakes_.front(),
                  MakeError(StatusCode::kUnavailable, "no handshake within {} s", kHandshakeTimeout / 1s));
    }
    DeliverDisconnects();
  }

  // Returns when ServeInput and this function must run again at the latest.
  TimePoint FlushOutput() {
    TimePoint deadline = dial_queue_.empty() ? kNever : DialQueuedLinks();
    deadline = std::min(deadline, scheduler_.WriteConnections());
    if (datagram_socket_) datagram_socket_->FlushPackets();
    if (!disconnects_.empty() || !messages_to_self_.empty()) return TimePoint::min();
    return handshakes_.empty() ? deadline : std::min(deadline, handshakes_.front()->handshake_deadline);
  }

  Status DeliverMessage(PeerId sender, const Frame& frame) {
    ReceivedMessage& received = inbox_.emplace_back();
    received.sender = sender;
    Status status =
        DecodePermittedMessage(received.message, frame.body, frame.owner.empty() ? nullptr : &frame.owner, sender.role,
                               self_.role, frame.attachment.empty() ? nullptr : &frame.attachment);
    if (!status.ok()) {
      inbox_.pop_back();
      return status;
    }
    if (!disconnects_.empty()) {
      // The actor learns of the end of an old connection before it gets a message from its successor.
      ReceivedMessage newest = std::move(received);
      inbox_.pop_back();
      DeliverDisconnects();
      inbox_.push_back(std::move(newest));
    }
    inbox_size_ += frame.body.size() + frame.attachment.size();
    if (inbox_.size() == kMaxMessageBatchSize || inbox_size_ >= kMaxInboxSize) DeliverInbox();
    return {};
  }

  void DeliverInbox() {
    if (inbox_.size() >= kMinPrefetchCount) actor_->PrefetchMessages(inbox_);
    for (ReceivedMessage& received : inbox_) actor_->HandleMessage(received.sender, std::move(received.message));
    inbox_.clear();
    inbox_size_ = 0;
  }

  void ReportDisconnect(PeerId id, const Status& cause) {
    const std::string& address = GetPeer(id).address;
    disconnects_.push_back({id, cause.AddContext(DescribePeer(id) + (address.empty() ? "" : " at " + address))});
  }

  void DeliverDisconnects() {
    if (disconnects_.empty()) return;
    DeliverInbox();
    for (const auto& [id, cause] : std::exchange(disconnects_, {})) {
      const Peer* peer = IsServerRole(id.role) ? nullptr : FindPeer(id);
      if (peer != nullptr && peer->links[0].session == nullptr && peer->links[1].session == nullptr) peers_.erase(id);
      actor_->HandleDisconnect(id, cause);
    }
  }

  void QueueDial(PeerId id, Channel channel, Link& link) {
    if (link.session == nullptr && !std::exchange(link.dial_queued, true)) dial_queue_.emplace_back(id, channel);
  }

  // Returns the time of the next attempt.
  TimePoint DialQueuedLinks() {
    if (injection_.DropsOutgoing()) return clock_.now + NetworkInjection::kSwitchCheckInterval;
    TimePoint deadline = kNever;
    std::erase_if(dial_queue_, [&](const std::pair<PeerId, Channel>& entry) {
      Peer& peer = GetPeer(entry.first);
      Link& link = peer.GetLink(entry.second);
      if (link.session == nullptr && link.next_dial_time <= clock_.now) {
        const Status status = DialLink(entry.first, entry.second, peer);
        if (!status.ok()) FailLink(entry.first, link, status);
        link.dial_queued = status.ok();
      }
      if (link.session != nullptr) link.dial_queued = false;
      if (link.dial_queued) deadline = std::min(deadline, link.next_dial_time);
      return !link.dial_queued;
    });
    return deadline;
  }

  Status DialLink(PeerId id, Channel channel, Peer& peer) {
    if (peer.address.empty()) return {StatusCode::kUnavailable, "its address is not known"};
    Link& link = peer.GetLink(channel);
    const std::optional<Result<SocketAddress>> address = resolver_.Resolve(peer.address, clock_.now);
    if (!address) {
      link.next_dial_time = clock_.now + kMinBackoff;
      return {};
    }
    KASKADE_RETURN_IF_ERROR(address->status());
    Result<FileDescriptor> socket = ConnectTcp(**address, injection_.HasDelay());
    // A local failure, such as a lack of descriptors, is no evidence about the peer.
    if (!socket.ok()) return {StatusCode::kUnavailable, socket.status().message()};
    const Result<Session*> opened = OpenSession(std::move(*socket));
    KASKADE_RETURN_IF_ERROR(opened.status());
    Session& session = **opened;
    session.state = Session::State::kAwaitingChallenge;
    session.handshake = {.peer = id, .channel = channel};
    session.PrepareOutput().AppendFrame(MakeFrame(authenticator_.MakeHello(session.handshake)));
    AssignSession(link, session);
    return {};
  }

  Result<Session*> OpenSession(FileDescriptor socket) {
    auto session = std::make_shared<Session>(*this, scheduler_);
    KASKADE_RETURN_IF_ERROR(session->Open(std::move(socket)));
    session->handshake_deadline = clock_.now + kHandshakeTimeout;
    session->position = handshakes_.insert(handshakes_.end(), session);
    return session.get();
  }

  // A receiver applies the injected delay, and wakes twice for it. To spare the many nodes that, their clients and
  // monitors apply it in both directions.
  void AssignInjectedDelay(Session& session) const {
    const auto get_rank = [](Role role) { return role == Role::kNode ? 0 : (role == Role::kMonitor ? 1 : 2); };
    const int own_rank = get_rank(self_.role);
    const int peer_rank = get_rank(session.handshake.peer.role);
    session.GetPolicy().delays_input = own_rank >= peer_rank;
    session.GetPolicy().delays_output = own_rank > peer_rank;
  }

  Status HandleHello(Session& session, std::string_view frame) {
    Handshake& handshake = session.handshake;
    if (const Status status = authenticator_.VerifyHello(frame, handshake); !status.ok()) {
      LogFailure(session, status);
      session.state = Session::State::kRefused;
      session.PrepareOutput().AppendFrame(MakeFrame(Authenticator::MakeRefusal(status)));
      return {};
    }
    Peer* peer = FindPeer(handshake.peer);
    handshake.already_connected = peer != nullptr && peer->GetLink(handshake.channel).IsEstablished();
    session.state = Session::State::kAwaitingProof;
    AssignInjectedDelay(session);
    session.PrepareOutput().AppendFrame(MakeFrame(authenticator_.MakeChallenge(handshake)));
    return {};
  }

  Status HandleChallenge(Session& session, std::string_view frame) {
    Handshake& handshake = session.handshake;
    KASKADE_RETURN_IF_ERROR(authenticator_.VerifyChallenge(frame, handshake));
    AssignInjectedDelay(session);
    // If both sides dial at once, exactly one gives way before any message is sent: the side whose peer has already
    // completed its own connection, or else the side with the higher ID.
    if (IsServerRole(self_.role) && (handshake.already_connected || self_ > handshake.peer)) {
      const auto rival = std::ranges::find_if(handshakes_, [&](const std::shared_ptr<Session>& other) {
        return other->state == Session::State::kAwaitingProof && other->handshake.peer == handshake.peer &&
               other->handshake.channel == handshake.channel &&
               other->handshake.peer_instance == handshake.peer_instance;
      });
      if (rival != handshakes_.end()) {
        AssignSession(*session.link, **rival);
        return {};
      }
    }
    session.PrepareOutput().AppendFrame(MakeFrame(authenticator_.MakeProof(handshake)));
    EstablishSession(session);
    return {};
  }

  void EstablishSession(Session& session) {
    Handshake& handshake = session.handshake;
    Peer& peer = GetPeer(handshake.peer);
    Link& link = peer.GetLink(handshake.channel);
    for (Link& old : peer.links) {
      if (old.IsEstablished() && (&old == &link || old.session->handshake.peer_instance != handshake.peer_instance)) {
        FailLink(handshake.peer, old, {StatusCode::kUnavailable, "a new connection superseded the old one"});
      }
      old.next_dial_time = {};
      old.backoff = {};
    }
    AssignSession(link, session);
    established_.splice(established_.end(), handshakes_, session.position);
    session.state = Session::State::kEstablished;
    std::string().swap(handshake.transcript);
    Connection::Policy& policy = session.GetPolicy();
    policy.max_frame_size = GetMaxMessageSize(handshake.peer.role);
    policy.channel = handshake.channel;
    // Servers always read from each other: if both stopped for their output, neither would continue.
    if (!IsServerRole(handshake.peer.role)) {
      policy.max_output_while_reading = kCongestionSizes[static_cast<size_t>(handshake.channel)];
    }
    if (!link.waiting_frames.empty()) session.PrepareOutput().AppendQueue(link.waiting_frames);
  }

  // Closes the link's other session, if any. Requires: that session is not established.
  void AssignSession(Link& link, Session& session) {
    if (link.session != nullptr && link.session != &session) CloseSession(*link.session);
    link.session = &session;
    session.link = &link;
  }

  // Drops the link's connection and messages. After an established connection, the next attempt is immediate.
  void FailLink(PeerId id, Link& link, const Status& cause) {
    if (!link.IsEstablished()) {
      link.backoff = cause.code() == StatusCode::kPermissionDenied
                         ? kDeniedBackoff
                         : std::clamp(2 * link.backoff, kMinBackoff, kMaxBackoff);
      link.next_dial_time = clock_.now + link.backoff;
    }
    link.waiting_frames.ConsumeBytes(link.waiting_frames.size(), scheduler_.GetBufferPool());
    ReportDisconnect(id, cause);
    if (link.session != nullptr) CloseSession(*link.session);
  }

  // May destroy `session`.
  void CloseSession(Session& session) {
    session.Close();
    if (session.link != nullptr) std::exchange(session.link, nullptr)->session = nullptr;
    (session.state == Session::State::kEstablished ? established_ : handshakes_).erase(session.position);
  }

  void LogFailure(const Session& session, const Status& cause) {
    LogWarning(cause.AddContext("connection with " + DescribeRemoteAddress(session.GetSocket())));
  }

  // The client library reports errors to its caller, and never logs.
  void LogWarning(const Status& cause) {
    if (!IsServerRole(self_.role) || clock_.now < next_warning_time_) return;
    next_warning_time_ = clock_.now + kWarningInterval;
    spdlog::warn("{}", cause.message());
  }

  EventLoop& loop_;
  const Clock& clock_;
  Authenticator authenticator_;
  const PeerId self_;
  const NetworkInjection injection_;
  ConnectionScheduler scheduler_;
  Resolver resolver_;
  FileDescriptor listening_socket_;  // Until Attach.
  std::optional<Listener> listener_;
  std::optional<DatagramSocket> datagram_socket_;
  Actor* actor_ = nullptr;

  boost::unordered_flat_map<PeerId, std::unique_ptr<Peer>, PeerIdHash> peers_;
  std::list<std::shared_ptr<Session>> handshakes_;  // In deadline order.
  std::list<std::shared_ptr<Session>> established_;
  std::vector<std::pair<PeerId, Channel>> dial_queue_;
  std::vector<ReceivedMessage> inbox_;  // Decoded and not yet delivered. Empty outside ServeInput.
  size_t inbox_size_ = 0;               // Of their frames.
  std::vector<Disconnect> disconnects_;
  std::vector<Message> messages_to_self_;
  TimePoint next_warning_time_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();  // Tells the loop's callbacks that this object exists.
};

Status Session::HandleFrame(const Frame& frame) { return transport_.HandleFrame(*this, frame); }

void Session::HandleFailure(const Status& cause) { transport_.FailSession(*this, cause); }

}  // namespace

Result<std::unique_ptr<Transport>> Transport::Create(EventLoop& loop, const Config& config,
                                                     const TransportOptions& options) {
  RaiseDescriptorLimit();
  // Only nodes call sendfile, which has no MSG_NOSIGNAL.
  if (options.self.role == Role::kNode) std::signal(SIGPIPE, SIG_IGN);
  Result<Authenticator> authenticator = Authenticator::Create(config, options.self);
  KASKADE_RETURN_IF_ERROR(authenticator.status());
  NetworkInjection injection;
  if (config.injection) {
    injection = {std::chrono::microseconds(config.injection->network_delay_us), options.fault_switches};
  }
  auto transport = std::make_unique<SocketTransport>(loop, std::move(*authenticator), injection);
  if (!options.listen_address.empty()) KASKADE_RETURN_IF_ERROR(transport->Listen(options.listen_address));
  for (uint32_t index = 0; index < config.monitors.size(); ++index) {
    transport->SetAddress(MakeMonitorPeer(index), config.monitors[index]);
  }
  return std::unique_ptr<Transport>(std::move(transport));
}

}  // namespace kaskade
