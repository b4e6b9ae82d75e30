// Measures the CPU time of the client core alone for 4 KB requests: replies come from memory, without encoding.

#include <fmt/format.h>

#include <vector>

#include "base/check.h"
#include "base/checksum.h"
#include "client/client_core.h"

namespace kaskade {
namespace {

constexpr NodeId kNodeCount = 1000;
constexpr GroupId kGroupCount = 20000;
constexpr size_t kBatchSize = 512;
constexpr size_t kBatchCount = 4000;

class EchoNetwork final : public Network {
 public:
  EchoNetwork() {
    map.nodes.assign(kNodeCount, {.address = "127.0.0.1:1", .generation = 1, .up = true});
    for (GroupId group = 0; group < kGroupCount; ++group) {
      GroupRow& row = map.groups.AddRoot(GroupRow{.version = 1, .term = 1, .primary = {group % kNodeCount, 1}});
      for (const NodeId step : {0, 1, 2}) row.voters.push_back({(group + step) % kNodeCount, 1});
    }
  }

  void SetAddress(PeerId /*peer*/, const std::string& /*address*/) override {}
  void Connect(PeerId /*peer*/) override {}
  bool IsCongested(PeerId /*peer*/) const override { return false; }
  void SendDatagram(PeerId /*peer*/, const Message& /*message*/) override {}
  std::vector<Datagram> ReceiveDatagrams() override { return {}; }

  void Send(PeerId peer, Message message) override {
    if (const auto* read = std::get_if<ReadRequest>(&message)) {
      requests_.push_back({peer, read->header, true, read->length > 0});
    } else if (const auto* write = std::get_if<WriteRequest>(&message)) {
      requests_.push_back({peer, write->header, false, false});
    }
  }

  void AnswerRequests(Actor& client) {
    for (const auto& [peer, header, is_read, has_payload] : requests_) {
      const ReplyHeader reply_header{.tag = header.tag, .map_epoch = 1, .row_version = 1};
      if (!is_read) {
        client.HandleMessage(peer, WriteReply{.header = reply_header});
        continue;
      }
      client.HandleMessage(peer,
                           ReadReply{.header = reply_header,
                                     .member = {static_cast<NodeId>(peer.id), 1},
                                     .from_primary = peer.id == header.group % kNodeCount,
                                     .record = {.kind = EntryKind::kPut, .size = payload.size(), .crc32c = crc32c_},
                                     .committed = true,
                                     .chunk = has_payload ? std::optional(Chunk{payload, crc32c_}) : std::nullopt});
    }
    requests_.clear();
  }

  ClusterMap map{.epoch = 1};
  const Bytes payload = Bytes::FromString(std::string(4096, 'x'));

 private:
  struct Request {
    PeerId peer;
    RequestHeader header;
    bool is_read = false;
    bool has_payload = false;
  };

  const uint32_t crc32c_ = ComputeCrc32c(payload.view());
  std::vector<Request> requests_;
};

double MeasureNanoseconds(bool is_read) {
  Clock clock = ReadSystemClock();
  EchoNetwork network;
  const std::unique_ptr<ClientCore> client = ClientCore::Create(clock, network, {}, 1, ClientMemory::GetForProcess());
  client->HandleMessage(MakeMonitorPeer(0), MakeMapUpdate(network.map.MakeSnapshot()));
  std::vector<std::string> keys(100003);
  for (size_t index = 0; index < keys.size(); ++index) keys[index] = fmt::format("benchmark/object-{:08}", index);

  size_t success_count = 0;
  const auto count_success = [&](auto result) { success_count += result.ok() ? 1 : 0; };
  const TimePoint start_time = std::chrono::steady_clock::now();
  for (size_t index = 0; index < kBatchCount * kBatchSize; ++index) {
    if (is_read) {
      client->Get(keys[index % keys.size()], {}, count_success);
    } else {
      client->Put(keys[index % keys.size()], network.payload, {}, count_success);
    }
    if ((index + 1) % kBatchSize != 0) continue;
    clock.now += 1ms;
    client->Poll();
    network.AnswerRequests(*client);
  }
  KASKADE_CHECK(success_count == kBatchCount * kBatchSize);
  return (std::chrono::steady_clock::now() - start_time) / 1.0ns / static_cast<double>(success_count);
}

}  // namespace
}  // namespace kaskade

int main() {
  fmt::print("get {:.0f} ns, put {:.0f} ns\n", kaskade::MeasureNanoseconds(true), kaskade::MeasureNanoseconds(false));
}
