// Sends generated, well-formed messages to the nodes and monitors of a test cluster, and prints how many it sent and
// how many requests were refused as invalid. It sends every type that its role may, but nothing that a correct receiver
// must believe: as a node it is no member of any group, carries no row, and sends nothing to the monitors.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <map>

#include "base/status.h"
#include "map/map_limits.h"
#include "net/message_rules.h"
#include "net/transport.h"
#include "support/wire/message_generator.h"
#include "wire/message_codec.h"

namespace kaskade {
namespace {

constexpr NodeId kUnusedNode = kMaxNodeCount - 1;
constexpr size_t kBurstSize = 50;

class MessageSender final : public Actor {
 public:
  MessageSender(EventLoop& loop, Network& network, Role role, size_t count)
      : loop_(loop), network_(network), role_(role), count_(count) {
    network_.Send(MakeMonitorPeer(0), MapRequest{});
  }

  void HandleMessage(PeerId /*sender*/, Message&& message) override {
    if (const auto* update = std::get_if<MapUpdate>(&message); update != nullptr && map_.epoch == 0) {
      for (const MapDelta& delta : DecodeDeltas(*update)) map_.ApplyDelta(delta);
      for (NodeId node = 0; node < map_.nodes.size(); ++node) {
        network_.SetAddress(MakeNodePeer(node), map_.nodes[node].address);
      }
    }
    std::visit(
        [this](const auto& body) {
          if constexpr (requires { body.header.code; }) invalid_count_ += body.header.code == ReplyCode::kInvalid;
        },
        message);
  }

  void HandleDisconnect(PeerId /*peer*/, const Status& cause) override {
    status_ = cause;
    loop_.Stop();
  }

  TimePoint Poll() override {
    const TimePoint now = loop_.GetClock().now;
    if (map_.epoch == 0) return kNever;
    if (now < next_burst_time_) return next_burst_time_;
    if (sent_count_ >= count_ && invalid_count_ != 0) loop_.Stop();
    for (size_t index = 0; index < kBurstSize; ++index) SendMessage();
    return next_burst_time_ = now + 1ms;
  }

  Status PrintResult() const {
    fmt::print("{} {}\n", sent_count_, invalid_count_);
    return status_;
  }

 private:
  void SendMessage() {
    const std::string input = MakeRandomInput(++seed_, 512);
    MessageGenerator generator(input);
    const bool is_for_monitor = role_ != Role::kNode && generator.DrawBelow(4) == 0;
    const PeerId receiver = is_for_monitor ? MakeMonitorPeer(0) : MakeNodePeer(generator.DrawBelow(map_.nodes.size()));
    auto message = generator.Generate<Message>();
    std::visit([&](auto& body) { AimMessage(body, receiver); }, message);
    if (!IsPermitted(message, receiver) || network_.IsCongested(receiver)) return;
    network_.Send(receiver, std::move(message));
    ++sent_count_;
  }

  // Lets `body` pass the checks of its group and term.
  template <typename Body>
  void AimMessage(Body& body, PeerId receiver) const {
    if constexpr (requires { body.page.header; }) AimMessage(body.page, receiver);
    if constexpr (requires { body.header.receiver_incarnation; }) {
      const GroupId group = body.header.group % map_.groups.GetCount();
      body.header = {.group = group,
                     .term = map_.groups[group].term,
                     .row_version = map_.groups[group].version,
                     .sender = {kUnusedNode, 1},
                     .receiver_incarnation = map_.GetNode(receiver.id).incarnation};
    }
    if constexpr (std::same_as<Body, WriteRequest>) {
      body.header.group = map_.GetGroupOfKey(body.key);
      body.issued_unix_us += loop_.GetClock().unix_us;
      if (body.payload) body.digest = {body.payload->size(), ComputeCrc32c(body.payload->view())};
    }
  }

  // Any other message would only close the connection.
  bool IsPermitted(const Message& message, PeerId receiver) const {
    std::string encoded;
    Encoder encoder(encoded);
    EncodeMessage(message, encoder);
    Message decoded;
    return encoded.size() <= kMaxChunkSize &&
           DecodePermittedMessage(decoded, encoded, nullptr, role_, receiver.role).ok();
  }

  EventLoop& loop_;
  Network& network_;
  const Role role_;
  const size_t count_;
  ClusterMap map_;
  uint64_t seed_ = 0;
  size_t sent_count_ = 0;
  size_t invalid_count_ = 0;
  TimePoint next_burst_time_;
  Status status_;
};

Status SendMessages(const std::string& config_path, Role role, size_t count) {
  const Result<Config> config = LoadConfig(config_path);
  KASKADE_RETURN_IF_ERROR(config.status());
  const Result<std::unique_ptr<EventLoop>> loop = EventLoop::Create();
  KASKADE_RETURN_IF_ERROR(loop.status());
  const Result<std::unique_ptr<Transport>> transport = Transport::Create(**loop, *config, {{role, kUnusedNode}});
  KASKADE_RETURN_IF_ERROR(transport.status());
  MessageSender sender(**loop, **transport, role, count);
  (*transport)->Attach(sender);
  (*loop)->Run();
  return sender.PrintResult();
}

}  // namespace
}  // namespace kaskade

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  using kaskade::Role;
  const std::map<std::string, Role> roles{{"client", Role::kClient}, {"admin", Role::kAdmin}, {"node", Role::kNode}};
  std::string config_path;
  std::string role;
  size_t count = 0;
  CLI::App application("Sends generated messages to a test cluster");
  application.add_option("config", config_path)->required();
  application.add_option("role", role)->required()->check(CLI::IsMember(roles));
  application.add_option("count", count, "The least number of messages")->required();
  CLI11_PARSE(application, argc, argv);
  const kaskade::Status status = kaskade::SendMessages(config_path, roles.at(role), count);
  if (!status.ok()) fmt::print(stderr, "{}\n", status.message());
  return status.ok() ? 0 : 1;
}
