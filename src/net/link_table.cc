#include "net/link_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/descriptor_budget.h"
#include "base/status.h"

namespace kaskade {
namespace {

constexpr Duration kHandshakeTimeout = 5s;
constexpr size_t kMaxHandshakeCount = 4096;       // Beyond this, an accepted connection ends the oldest handshake.
constexpr size_t kMaxReserveHandshakeCount = 32;  // The same, once the descriptors for clients are used up.
constexpr Duration kStallCheckInterval = 1s;
constexpr Duration kMinBackoff = 10ms;
constexpr Duration kMaxBackoff = 50ms;
constexpr Duration kDeniedBackoff = 250ms;
constexpr Duration kWarningInterval = 1s;

// Indexed by Channel. The bulk limit is higher, so that transfers, which have windows of their own, do not pause
// appends.
constexpr std::array<size_t, 2> kCongestionSizes{size_t{4} << 20, size_t{32} << 20};
// Above the size at which a client's requests are no longer read, plus the replies to one batch of them. So only
// requests that were admitted earlier, and have waited, get here.
constexpr size_t kClientCongestionSize = size_t{10} << 20;
constexpr size_t kMaxQueuedSize = size_t{256} << 20;

const Chunk* FindChunk(const Message& message) {
  if (const auto* read = std::get_if<ReadReply>(&message)) return read->chunk ? &*read->chunk : nullptr;
  if (const auto* payload = std::get_if<PayloadReply>(&message)) return &payload->chunk;
  if (const auto* stage = std::get_if<StageRequest>(&message)) return &stage->chunk;
  if (const auto* forwarded = std::get_if<ForwardedStageRequest>(&message)) return &forwarded->stage.chunk;
  if (const auto* refill = std::get_if<RefillReply>(&message)) return &refill->payloads.chunk;
  return nullptr;
}

// Requires: `message` is a ReadReply or a PayloadReply.
Message MakeOverloadedReply(const Message& message) {
  const auto* read = std::get_if<ReadReply>(&message);
  ReplyHeader header = read != nullptr ? read->header : std::get<PayloadReply>(message).header;
  header.code = ReplyCode::kOverloaded;
  return read != nullptr ? Message(ReadReply{header}) : Message(PayloadReply{header});
}

}  // namespace

Status Session::HandleFrame(const Frame& frame) { return table_.HandleFrame(*this, frame); }

void Session::HandleFailure(const Status& cause) { table_.FailSession(*this, cause); }

void Link::AppendFrame(const Bytes& frame) {
  if (!IsEstablished()) {
    waiting_frames.push_back(frame);
    waiting_size += frame.size();
    return;
  }
  size_t type = 0;
  Decoder(frame.view().substr(kFrameHeaderSize)).Read(type);
  if (!RejectsType(type)) session->PrepareOutput().AppendFrame(frame);
}

LinkTable::LinkTable(EventLoop& loop, Authenticator& authenticator, const NetworkInjection& injection, Inbox& inbox,
                     size_t client_memory_bytes)
    : clock_(loop.GetClock()),
      authenticator_(authenticator),
      self_(authenticator.GetSelf()),
      injection_(injection),
      inbox_(inbox),
      scheduler_(loop, injection, client_memory_bytes) {}

LinkTable::~LinkTable() {
  for (const auto& session : handshakes_) session->Close();
  for (const auto& session : established_) session->Close();
}

void LinkTable::SetAddress(PeerId id, const std::string& address) {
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

void LinkTable::SetClusterVersion(ClusterVersion version) {
  if (authenticator_.GetClusterVersion() == version) return;
  authenticator_.SetClusterVersion(version);
  CloseExcludedSessions();
}

void LinkTable::ReloadKeys() {
  if (const Status status = authenticator_.ReloadKeys(); !status.ok()) {
    return spdlog::error("{}; the previous keys stay in use", status.message());
  }
  spdlog::info("loaded the keys: {}", authenticator_.DescribeKeys());
  CloseExcludedSessions();
}

void LinkTable::CloseExcludedSessions() {
  for (const std::shared_ptr<Session>& session : std::vector(established_.begin(), established_.end())) {
    if (const Status status = authenticator_.CheckPeer(session->handshake); !status.ok()) {
      FailSession(*session, status);
    }
  }
}

void LinkTable::Connect(PeerId id) {
  if (!IsServerRole(id.role) || id == self_) return;
  Peer& peer = GetPeer(id);
  for (Link& link : peer.links) {
    if (link.session == nullptr || !IsTcpBackingOff(link.session->GetSocket())) continue;
    FailLink(id, link, {StatusCode::kUnavailable, "the connection stalled"});
  }
  QueueDial(id, Channel::kControl, peer.GetLink(Channel::kControl));
}

// Returns the link that takes a message, or null if it must be dropped.
Link* LinkTable::PrepareLink(PeerId id, Channel channel) {
  Peer* peer = IsServerRole(id.role) ? &GetPeer(id) : FindPeer(id);
  if (peer == nullptr) return nullptr;
  Link& link = peer->GetLink(channel);
  if (link.GetQueuedSize() > kMaxQueuedSize) {
    FailLink(id, link, MakeError(StatusCode::kUnavailable, "more than {} bytes are queued", kMaxQueuedSize));
    return nullptr;
  }
  if (link.IsEstablished()) return &link;
  if (!IsServerRole(id.role)) return nullptr;
  QueueDial(id, channel, link);
  return &link;
}

bool LinkTable::IsCongested(PeerId id) const {
  const Peer* peer = FindPeer(id);
  if (IsBudgeted(id.role)) {
    // Replies to a client without a connection are dropped.
    const Session* session = peer != nullptr ? peer->links[0].session : nullptr;
    return session == nullptr || session->GetChargedSize() > kClientCongestionSize || !session->AdmitsPayload(1);
  }
  return peer != nullptr &&
         (peer->links[0].GetQueuedSize() > kCongestionSizes[0] || peer->links[1].GetQueuedSize() > kCongestionSizes[1]);
}

const Session* LinkTable::FindEstablishedSession(PeerId id, Channel channel) const {
  Peer* peer = FindPeer(id);
  return peer != nullptr && peer->GetLink(channel).IsEstablished() ? peer->GetLink(channel).session : nullptr;
}

BulkProgress LinkTable::GetBulkProgress(PeerId id) const {
  const Session* session = FindEstablishedSession(id, Channel::kBulk);
  if (session == nullptr) return {};
  return {session->GetDeliveryTime(), session->GetPartialFrameTime(), session->GetUnacknowledgedSize()};
}

TimePoint LinkTable::GetPartialMessageTime(PeerId id) const {
  const Session* session = FindEstablishedSession(id, Channel::kControl);
  return session != nullptr ? session->GetPartialFrameTime() : TimePoint::min();
}

bool LinkTable::IsConnected(PeerId id) const {
  const Peer* peer = FindPeer(id);
  return peer != nullptr && std::ranges::any_of(peer->links, &Link::IsEstablished);
}

ClusterVersion LinkTable::GetSupportedVersion(PeerId id) const {
  const Session* session = FindEstablishedSession(id, Channel::kControl);
  return session != nullptr ? session->handshake.GetSupportedVersion() : ClusterVersion::kMixedServers;
}

std::string LinkTable::DescribeAddress(PeerId id) const {
  const Session* session = FindEstablishedSession(id, Channel::kControl);
  return session != nullptr ? DescribeRemoteAddress(session->GetSocket()) : "a closed connection";
}

std::string LinkTable::FindDifferentKey(PeerId id) const {
  const Peer* peer = FindPeer(id);
  return peer != nullptr && peer->links[0].IsEstablished() ? peer->links[0].session->handshake.different_key : "";
}

std::vector<OutdatedClient> LinkTable::ListOutdatedClients() const {
  std::vector<OutdatedClient> clients;
  for (const std::shared_ptr<Session>& session : established_) {
    if (IsServerRole(session->handshake.peer.role) ||
        authenticator_.CheckVersion(session->handshake, ClusterVersion::kUpgradedClients).ok()) {
      continue;
    }
    const std::string address = DescribeRemoteAddress(session->GetSocket());
    clients.push_back({session->handshake.peer_instance, address.substr(0, address.rfind(':'))});
    if (clients.size() == kMaxOutdatedClientCount) break;
  }
  return clients;
}

// The sender of a request that is dropped here repeats it.
void LinkTable::IdentifyProcess(PeerId id, const std::string& address, IdentityCallback done) {
  if (identifications_.size() + handshakes_.size() >= kMaxHandshakeCount) return;
  identifications_.push_back({id, address, std::move(done)});
}

void LinkTable::QueueMessage(PeerId id, const Message& message) {
  Link* link = PrepareLink(id, GetChannel(message));
  // A client that uploads may have only one of the two connections.
  if (link == nullptr && std::holds_alternative<StageReply>(message)) link = PrepareLink(id, Channel::kBulk);
  if (link == nullptr || link->RejectsType(message.index())) return;
  // The request for a chunk must not wait behind the chunks of uploads. Its reply needs only an open bulk connection.
  if (std::holds_alternative<PayloadRequest>(message) && link->IsEstablished() &&
      link->GetQueuedSize() > Chunk::kMinAttachmentSize) {
    if (GetPeer(id).GetLink(Channel::kControl).IsEstablished()) link = PrepareLink(id, Channel::kControl);
    if (link == nullptr) return;
  }
  const Chunk* chunk = FindChunk(message);
  const bool has_attachment = chunk != nullptr && chunk->size() >= Chunk::kMinAttachmentSize && link->IsEstablished();
  // The connection that asked for the extent has failed.
  if (!has_attachment && chunk != nullptr && chunk->extent) return;
  if (!link->IsEstablished()) return link->AppendFrame(MakeMessageFrame(message));
  // Reads that waited for the disk or for a failover may complete together, long after their requests were admitted.
  if (chunk != nullptr && !chunk->extent && !link->session->AdmitsPayload(chunk->size())) {
    link->session->PrepareOutput().AppendMessage(MakeOverloadedReply(message), scheduler_.GetBufferPool());
  } else {
    link->session->PrepareOutput().AppendMessage(message, scheduler_.GetBufferPool(), has_attachment ? chunk : nullptr);
  }
  link->UpdateCharge();
}

void LinkTable::QueueFrame(PeerId id, Channel channel, const Bytes& frame) {
  Link* link = PrepareLink(id, channel);
  if (link == nullptr) return;
  link->AppendFrame(frame);
  link->UpdateCharge();
}

std::optional<SocketAddress> LinkTable::ResolveAddress(PeerId id) {
  const Peer* peer = FindPeer(id);
  if (peer == nullptr || peer->address.empty()) return std::nullopt;
  const std::optional<Result<SocketAddress>> address = resolver_.Resolve(peer->address, clock_.now);
  if (!address || !address->ok()) return std::nullopt;
  return **address;
}

void LinkTable::AcceptSocket(FileDescriptor socket) {
  if (handshakes_.size() >= (MayClientKeepDescriptor(socket.get()) ? kMaxHandshakeCount : kMaxReserveHandshakeCount)) {
    FailSession(*handshakes_.front(), {StatusCode::kUnavailable, "too many unfinished handshakes"});
  }
  if (const auto session = OpenSession(std::move(socket)); !session.ok()) LogWarning(session.status());
}

void LinkTable::ServeInput() {
  scheduler_.ReadConnections();
  while (!handshakes_.empty() && handshakes_.front()->handshake_deadline <= clock_.now) {
    FailSession(*handshakes_.front(),
                MakeError(StatusCode::kUnavailable, "no handshake within {} s", kHandshakeTimeout / 1s));
  }
  if (scheduler_.GetBudget().IsScarce() && clock_.now >= next_stall_check_time_) CloseStalledClients();
  for (const PeerId id : disconnected_clients_) {
    const Peer* peer = FindPeer(id);
    if (peer != nullptr && peer->links[0].session == nullptr && peer->links[1].session == nullptr) peers_.erase(id);
  }
  disconnected_clients_.clear();
}

// The largest go first. Nothing else ends a paused client that has sent part of a frame.
void LinkTable::CloseStalledClients() {
  next_stall_check_time_ = clock_.now + kStallCheckInterval;
  std::vector<Session*> stalled_sessions;
  for (const auto& session : established_) {
    if (!session->TakeProgressFlag() && session->GetChargedSize() > 0) stalled_sessions.push_back(session.get());
  }
  std::ranges::sort(stalled_sessions, std::greater(), &Session::GetChargedSize);
  for (Session* session : stalled_sessions) {
    if (!scheduler_.GetBudget().IsScarce()) return;
    const Status cause = MakeError(StatusCode::kUnavailable,
                                   "it stalled with {} buffered bytes while --client-memory-mb is nearly used up",
                                   session->GetChargedSize());
    LogFailure(*session, cause);
    FailSession(*session, cause);
  }
}

TimePoint LinkTable::FlushOutput() {
  TimePoint deadline = identifications_.empty() ? kNever : DialIdentifications();
  if (!dial_queue_.empty()) deadline = std::min(deadline, DialQueuedLinks());
  deadline = std::min(deadline, scheduler_.WriteConnections());
  if (scheduler_.GetBudget().IsScarce()) deadline = std::min(deadline, next_stall_check_time_);
  return handshakes_.empty() ? deadline : std::min(deadline, handshakes_.front()->handshake_deadline);
}

void LinkTable::LogWarning(const Status& cause) {
  if (!IsServerRole(self_.role) || clock_.now < next_warning_time_) return;
  next_warning_time_ = clock_.now + kWarningInterval;
  spdlog::warn("{}", cause.message());
}

Status LinkTable::HandleFrame(Session& session, const Frame& frame) {
  switch (session.state) {
    case Session::State::kEstablished:
      return inbox_.AddFrame(session.handshake.peer, frame);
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

void LinkTable::FailSession(Session& session, const Status& cause) {
  // Resets and timeouts are routine; the other errors need an operator.
  if (cause.code() != StatusCode::kIoError && cause.code() != StatusCode::kUnavailable) LogFailure(session, cause);
  if (session.identified) session.identified(cause.AddContext("connecting to " + session.dialed_address));
  if (session.link == nullptr) return CloseSession(session);
  FailLink(session.handshake.peer, *session.link, cause);
}

LinkTable::Peer* LinkTable::FindPeer(PeerId id) const {
  const auto found = peers_.find(id);
  return found == peers_.end() ? nullptr : found->second.get();
}

LinkTable::Peer& LinkTable::GetPeer(PeerId id) {
  std::unique_ptr<Peer>& peer = peers_[id];
  if (!peer) peer = std::make_unique<Peer>();
  return *peer;
}

void LinkTable::ReportDisconnect(PeerId id, const Status& cause) {
  const std::string& address = GetPeer(id).address;
  inbox_.AddDisconnect(id, cause.AddContext(DescribePeer(id) + (address.empty() ? "" : " at " + address)));
  if (!IsServerRole(id.role)) disconnected_clients_.push_back(id);
}

void LinkTable::QueueDial(PeerId id, Channel channel, Link& link) {
  if (link.session == nullptr && !std::exchange(link.dial_queued, true)) dial_queue_.emplace_back(id, channel);
}

// Returns the time of the next attempt.
TimePoint LinkTable::DialQueuedLinks() {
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

Status LinkTable::DialLink(PeerId id, Channel channel, Peer& peer) {
  if (peer.address.empty()) return {StatusCode::kUnavailable, "its address is not known"};
  Link& link = peer.GetLink(channel);
  const Result<Session*> session = DialSession(id, channel, peer.address);
  KASKADE_RETURN_IF_ERROR(session.status());
  if (*session == nullptr) {
    link.next_dial_time = clock_.now + kMinBackoff;
  } else {
    AssignSession(link, **session);
  }
  return {};
}

TimePoint LinkTable::DialIdentifications() {
  if (injection_.DropsOutgoing()) return clock_.now + NetworkInjection::kSwitchCheckInterval;
  std::erase_if(identifications_, [this](Identification& identification) {
    // On the bulk channel, the peer does not take it for a duplicate of a connection that it is dialing itself.
    const Result<Session*> session = DialSession(identification.id, Channel::kBulk, identification.address);
    if (!session.ok()) identification.done(session.status());
    if (!session.ok() || *session == nullptr) return !session.ok();
    (*session)->dialed_address = FormatAddress(**resolver_.Resolve(identification.address, clock_.now));
    (*session)->identified = std::move(identification.done);
    return true;
  });
  return identifications_.empty() ? kNever : clock_.now + kMinBackoff;
}

Result<Session*> LinkTable::DialSession(PeerId id, Channel channel, const std::string& host_and_port) {
  const std::optional<Result<SocketAddress>> address = resolver_.Resolve(host_and_port, clock_.now);
  if (!address) return nullptr;
  KASKADE_RETURN_IF_ERROR(address->status());
  Result<FileDescriptor> socket = ConnectTcp(**address, injection_.HasDelay());
  // A local failure, such as a lack of descriptors, is no evidence about the peer.
  if (!socket.ok()) return Status(StatusCode::kUnavailable, socket.status().message());
  const Result<Session*> opened = OpenSession(std::move(*socket));
  KASKADE_RETURN_IF_ERROR(opened.status());
  Session& session = **opened;
  session.state = Session::State::kAwaitingChallenge;
  session.handshake = {.peer = id, .channel = channel};
  session.PrepareOutput().AppendFrame(MakeFrame(authenticator_.MakeHello(session.handshake)));
  return &session;
}

Result<Session*> LinkTable::OpenSession(FileDescriptor socket) {
  auto session = std::make_shared<Session>(*this, scheduler_);
  KASKADE_RETURN_IF_ERROR(session->Open(std::move(socket)));
  session->handshake_deadline = clock_.now + kHandshakeTimeout;
  session->position = handshakes_.insert(handshakes_.end(), session);
  return session.get();
}

// A receiver applies the injected delay, and wakes twice for it. To spare the many nodes that, their clients and
// monitors apply it in both directions.
void LinkTable::AssignInjectedDelay(Session& session) const {
  const auto get_rank = [](Role role) { return role == Role::kNode ? 0 : (IsServerRole(role) ? 1 : 2); };
  const int own_rank = get_rank(self_.role);
  const int peer_rank = get_rank(session.handshake.peer.role);
  session.GetPolicy().delays_input = own_rank >= peer_rank;
  session.GetPolicy().delays_output = own_rank > peer_rank;
}

Status LinkTable::HandleHello(Session& session, std::string_view frame) {
  Handshake& handshake = session.handshake;
  Status status = authenticator_.VerifyHello(frame, handshake);
  if (status.ok() && IsBudgeted(handshake.peer.role) && !MayClientKeepDescriptor(session.GetSocket())) {
    status = MakeError(StatusCode::kUnavailable,
                       "too many clients: half of the node's descriptor limit of {} is in use", GetDescriptorLimit());
  }
  if (!status.ok()) {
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

Status LinkTable::HandleChallenge(Session& session, std::string_view frame) {
  Handshake& handshake = session.handshake;
  if (const Status status = authenticator_.VerifyChallenge(frame, handshake); !status.ok()) {
    // A library cannot use SIGHUP. It reads its key files again when it is refused, and retries if they have changed.
    if (status.code() != StatusCode::kPermissionDenied || IsServerRole(self_.role)) return status;
    if (!authenticator_.HasNewKeys(handshake)) std::ignore = authenticator_.ReloadKeys();
    return authenticator_.HasNewKeys(handshake) ? Status(StatusCode::kUnavailable, "the key has changed") : status;
  }
  if (session.identified) {
    session.identified(handshake.peer_instance);
    CloseSession(session);
    return {};
  }
  AssignInjectedDelay(session);
  // If both sides dial at once, exactly one gives way before any message is sent: the side whose peer has already
  // completed its own connection, or else the side with the higher ID.
  if (IsServerRole(self_.role) && (handshake.already_connected || self_ > handshake.peer)) {
    const auto duplicate = std::ranges::find_if(handshakes_, [&](const std::shared_ptr<Session>& other) {
      return other->state == Session::State::kAwaitingProof && other->handshake.peer == handshake.peer &&
             other->handshake.channel == handshake.channel && other->handshake.peer_instance == handshake.peer_instance;
    });
    if (duplicate != handshakes_.end()) {
      AssignSession(*session.link, **duplicate);
      return {};
    }
  }
  session.PrepareOutput().AppendFrame(MakeFrame(authenticator_.MakeProof(handshake)));
  EstablishSession(session);
  return {};
}

void LinkTable::EstablishSession(Session& session) {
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
  policy.uses_budget = IsBudgeted(handshake.peer.role);
  // Servers always read from each other: if both stopped for their output, neither would continue.
  if (!IsServerRole(handshake.peer.role)) {
    policy.max_output_while_reading = kCongestionSizes[static_cast<size_t>(handshake.channel)];
  }
  // Otherwise the first upload that takes a new path would wait for a handshake.
  if (self_.role == Role::kNode && handshake.peer.role == Role::kNode && self_ < handshake.peer &&
      !peer.address.empty()) {
    QueueDial(handshake.peer, Channel::kBulk, peer.GetLink(Channel::kBulk));
  }
  session.PrepareOutput().EnableSizeChecks();
  for (const Bytes& frame : link.TakeWaitingFrames()) link.AppendFrame(frame);
}

// Closes the link's other session, if any. Requires: that session is not established.
void LinkTable::AssignSession(Link& link, Session& session) {
  if (link.session != nullptr && link.session != &session) CloseSession(*link.session);
  link.session = &session;
  session.link = &link;
}

// Drops the link's connection and messages. After an established connection, the next attempt is immediate.
void LinkTable::FailLink(PeerId id, Link& link, const Status& cause) {
  if (!link.IsEstablished()) {
    link.backoff = cause.code() == StatusCode::kPermissionDenied
                       ? kDeniedBackoff
                       : std::clamp(2 * link.backoff, kMinBackoff, kMaxBackoff);
    link.next_dial_time = clock_.now + link.backoff;
  }
  link.TakeWaitingFrames();
  ReportDisconnect(id, cause);
  if (link.session != nullptr) CloseSession(*link.session);
}

// May destroy `session`.
void LinkTable::CloseSession(Session& session) {
  session.Close();
  if (session.link != nullptr) std::exchange(session.link, nullptr)->session = nullptr;
  (session.state == Session::State::kEstablished ? established_ : handshakes_).erase(session.position);
}

void LinkTable::LogFailure(const Session& session, const Status& cause) {
  LogWarning(cause.AddContext("connection with " + DescribeRemoteAddress(session.GetSocket())));
}

}  // namespace kaskade
