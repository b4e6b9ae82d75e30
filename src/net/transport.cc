#include "net/transport.h"

#include <algorithm>
#include <boost/mp11/algorithm.hpp>
#include <csignal>

#include "base/status.h"
#include "net/datagram_socket.h"
#include "net/link_table.h"
#include "net/listener.h"

namespace kaskade {
namespace {

class SocketTransport final : public Transport {
 public:
  SocketTransport(EventLoop& loop, Authenticator authenticator, NetworkInjection injection, Duration busy_poll_time,
                  const TransportOptions& options)
      : loop_(loop),
        authenticator_(std::move(authenticator)),
        injection_(std::move(injection)),
        busy_poll_time_(busy_poll_time),
        links_(loop_, authenticator_, injection_, inbox_, options.client_memory_bytes),
        observe_reply_(options.observe_reply) {}

  ~SocketTransport() override { FlushOutput(); }

  Status Listen(const std::string& address) {
    Result<FileDescriptor> stream = ListenTcp(address, injection_.HasDelay());
    KASKADE_RETURN_IF_ERROR(stream.status());
    Result<FileDescriptor> datagram = BindUdp(address, injection_.HasDelay() || injection_.switches);
    KASKADE_RETURN_IF_ERROR(datagram.status());
    listening_socket_ = std::move(*stream);
    datagram_socket_.emplace(std::move(*datagram), injection_);
    return {};
  }

  void Attach(Actor& actor) override {
    inbox_.Attach(actor);
    if (listening_socket_.is_open()) {
      listener_.emplace(loop_, std::move(listening_socket_),
                        [this](FileDescriptor socket) { links_.AcceptSocket(std::move(socket)); });
    }
    loop_.AddInputHandler([this, lifetime = std::weak_ptr(lifetime_)] {
      if (lifetime.expired()) return;
      links_.ServeInput();
      inbox_.DeliverEvents();
    });
    loop_.AddPoller([this, &actor, lifetime = std::weak_ptr(lifetime_)] {
      if (lifetime.expired()) return kNever;
      const TimePoint deadline = actor.Poll();
      return lifetime.expired() ? kNever : std::min(deadline, FlushOutput());
    });
  }

  PeerId GetSelf() const override { return self_; }
  uint64_t GetInstance() const override { return authenticator_.GetInstance(); }

  void IdentifyProcess(PeerId id, const std::string& address, IdentityCallback done) override {
    links_.IdentifyProcess(id, address, std::move(done));
  }

  std::string DescribeAddress(PeerId id) const override { return links_.DescribeAddress(id); }

  void ReloadKeys() override { links_.ReloadKeys(); }

  std::string FindDifferentKey(PeerId id) const override { return links_.FindDifferentKey(id); }

  void SetAddress(PeerId id, const std::string& address) override { links_.SetAddress(id, address); }

  std::vector<OutdatedClient> ListOutdatedClients() const override { return links_.ListOutdatedClients(); }

  void SetClusterVersion(ClusterVersion version) override { links_.SetClusterVersion(version); }
  ClusterVersion GetSupportedVersion(PeerId id) const override { return links_.GetSupportedVersion(id); }

  void Connect(PeerId id) override { links_.Connect(id); }

  void Send(PeerId id, Message message) override {
    if (id == self_) return inbox_.AddOwnMessage(std::move(message));
    if (observe_reply_ && !IsServerRole(id.role)) observe_reply_(id, message);
    links_.QueueMessage(id, message);
  }

  void Multicast(const std::vector<PeerId>& ids, const Message& message) override {
    const Bytes frame = MakeMessageFrame(message);
    for (const PeerId id : ids) {
      if (id == self_) {
        inbox_.AddOwnMessage(message);
      } else {
        links_.QueueFrame(id, GetChannel(message), frame);
      }
    }
  }

  bool IsCongested(PeerId id) const override { return links_.IsCongested(id); }

  BulkProgress GetBulkProgress(PeerId id) const override { return links_.GetBulkProgress(id); }
  TimePoint GetPartialMessageTime(PeerId id) const override { return links_.GetPartialMessageTime(id); }

  bool IsConnected(PeerId id) const override { return links_.IsConnected(id); }

  void SendDatagram(PeerId id, const Message& message) override {
    if (!datagram_socket_) return;
    if (const std::optional<SocketAddress> address = links_.ResolveAddress(id)) {
      datagram_socket_->QueuePacket(*address, authenticator_.SealDatagram(id, message), loop_.GetClock().now);
    }
  }

  std::vector<Datagram> ReceiveDatagrams() override {
    std::vector<Datagram> datagrams;
    if (!datagram_socket_) return datagrams;
    for (const std::string& packet : datagram_socket_->ReceivePackets(loop_.GetClock())) {
      if (Result<Datagram> datagram = authenticator_.OpenDatagram(packet); datagram.ok()) {
        datagrams.push_back(std::move(*datagram));
      } else {
        links_.LogWarning(datagram.status());
      }
    }
    return datagrams;
  }

 private:
  // Returns the latest time of the next batch.
  TimePoint FlushOutput() {
    TimePoint deadline = links_.FlushOutput();
    const TimePoint now = loop_.GetClock().now;
    if (datagram_socket_) deadline = std::min(deadline, datagram_socket_->FlushPackets(now));
    if (inbox_.TakeFrameFlag()) busy_poll_end_time_ = now + busy_poll_time_;
    return inbox_.HasEvents() || now < busy_poll_end_time_ ? TimePoint::min() : deadline;
  }

  EventLoop& loop_;
  Authenticator authenticator_;
  const PeerId self_ = authenticator_.GetSelf();
  const NetworkInjection injection_;
  const Duration busy_poll_time_;
  TimePoint busy_poll_end_time_;
  Inbox inbox_{self_};
  LinkTable links_;
  const std::function<void(PeerId, const Message&)> observe_reply_;
  FileDescriptor listening_socket_;  // Until Attach.
  std::optional<Listener> listener_;
  std::optional<DatagramSocket> datagram_socket_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();  // Tells the loop's callbacks that this object exists.
};

}  // namespace

Result<std::unique_ptr<Transport>> Transport::Create(EventLoop& loop, const Config& config,
                                                     const TransportOptions& options) {
  RaiseDescriptorLimit();
  // Only nodes call sendfile, which has no MSG_NOSIGNAL.
  if (options.self.role == Role::kNode) std::signal(SIGPIPE, SIG_IGN);
  Result<Authenticator> authenticator = Authenticator::Create(config, options.self, options.instance);
  KASKADE_RETURN_IF_ERROR(authenticator.status());
  NetworkInjection injection;
  if (config.injection) {
    injection = {std::chrono::microseconds(config.injection->network_delay_us), options.fault_switches};
    loop.SetTimerResolution(GetInjectionResolution(injection.delay));
  }
  const std::chrono::microseconds busy_poll_time(options.self.role == Role::kMonitor ? 0 : config.busy_poll_us);
  auto transport =
      std::make_unique<SocketTransport>(loop, std::move(*authenticator), injection, busy_poll_time, options);
  if (!options.listen_address.empty()) KASKADE_RETURN_IF_ERROR(transport->Listen(options.listen_address));
  for (uint32_t index = 0; index < config.monitors.size(); ++index) {
    transport->SetAddress(MakeMonitorPeer(index), config.monitors[index]);
  }
  for (uint32_t index = 0; index < config.index_servers.size(); ++index) {
    // An index server dials no other one, and a node must not dial one to deliver a late reply.
    if (!IsServerRole(options.self.role)) transport->SetAddress(MakeIndexPeer(index), config.index_servers[index]);
  }
  return std::unique_ptr<Transport>(std::move(transport));
}

}  // namespace kaskade
