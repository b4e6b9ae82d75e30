#pragma once

// For tests: a ClientCore on a scripted network and clock.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/checksum.h"
#include "client/client_core.h"

namespace kaskade {

template <typename Request>
struct SentRequest {
  NodeId node = kNoNode;
  Request request;
};

class RecordingNetwork final : public Network {
 public:
  void SetAddress(PeerId /*peer*/, const std::string& /*address*/) override {}
  void Connect(PeerId /*peer*/) override {}
  void Send(PeerId peer, Message message) override { messages.emplace_back(peer, std::move(message)); }
  bool IsCongested(PeerId /*peer*/) const override { return false; }
  BulkProgress GetBulkProgress(PeerId /*peer*/) const override { return bulk_progress; }
  bool IsConnected(PeerId peer) const override { return !Contains(unconnected_peers, peer); }
  void SendDatagram(PeerId /*peer*/, const Message& /*message*/) override { ADD_FAILURE(); }
  std::vector<Datagram> ReceiveDatagrams() override { return {}; }

  std::vector<std::pair<PeerId, Message>> messages;
  std::vector<PeerId> unconnected_peers;
  BulkProgress bulk_progress;
};

// The map has 6 nodes. Its only group has the voters 0 (the primary), 1 and 2.
class ClientFixture : public testing::Test {
 protected:
  static constexpr Epoch kEpoch = 10;
  static constexpr uint32_t kChunkSize = 16;
  static constexpr uint32_t kInlineLimit = 8;

  ClientFixture() {
    options_.chunk_size = kChunkSize;
    options_.window_chunks = 2;
    map_ = {.epoch = kEpoch, .settings = {.inline_limit = kInlineLimit}, .groups = {MakeRow(kEpoch, 0)}};
    map_.nodes.assign(6, {.address = "127.0.0.1:1", .generation = 1, .up = true, .in = true});
  }

  void SetUp() override { StartClient(); }

  static Member MakeMember(NodeId node) { return {node, 1}; }

  static GroupRow MakeRow(Epoch epoch, NodeId primary) {
    return {.version = RowVersion(epoch),
            .term = Term(epoch),
            .primary = MakeMember(primary),
            .voters = {MakeMember(0), MakeMember(1), MakeMember(2)},
            .targets = {0, 1, 2}};
  }

  static Chunk MakeChunk(std::string_view data) { return {Bytes::Copy(data), ComputeCrc32c(data)}; }

  static ObjectRecord MakeRecord(LogIndex index, std::string_view payload) {
    return {
        .position = {kEpoch, index}, .kind = EntryKind::kPut, .size = payload.size(), .crc32c = ComputeCrc32c(payload)};
  }

  // A reply with a row announces that row's version.
  static ReplyHeader MakeHeader(uint64_t tag, ReplyCode code = ReplyCode::kOk, std::optional<GroupRow> row = {}) {
    return {.tag = tag,
            .code = code,
            .map_epoch = kEpoch,
            .row_version = row ? row->version : RowVersion(kEpoch),
            .row = row};
  }

  static ReadReply MakeReadReply(const SentRequest<ReadRequest>& sent, const ObjectRecord& record = {},
                                 std::optional<std::string_view> payload = {}) {
    ReadReply reply{.header = MakeHeader(sent.request.header.tag),
                    .member = MakeMember(sent.node),
                    .from_primary = sent.node == 0,
                    .record = record,
                    .committed = record.ChangesKey()};
    if (payload) reply.chunk = MakeChunk(*payload);
    return reply;
  }

  template <typename T>
  static Callback<T> StoreIn(std::optional<T>& result) {
    return [&result](T value) {
      EXPECT_FALSE(result.has_value());
      result.emplace(std::move(value));
    };
  }

  template <typename Request>
  static std::vector<NodeId> GetNodes(const std::vector<SentRequest<Request>>& requests) {
    std::vector<NodeId> nodes;
    nodes.reserve(requests.size());
    for (const auto& sent : requests) nodes.push_back(sent.node);
    return nodes;
  }

  void CreateClient() {
    network_.messages.clear();
    client_ = ClientCore::Create(clock_, network_, options_, 1, memory_);
    Poll();
  }

  void StartClient() {
    CreateClient();
    client_->HandleMessage(MakeMonitorPeer(0), MakeMapUpdate(map_.MakeSnapshot()));
    Poll();
    network_.messages.clear();
  }

  void Poll() {
    do {
      poll_time_ = client_->Poll();
    } while (poll_time_ <= clock_.now);
  }

  // Polls only at the times that the client asks for.
  void AdvanceTime(Duration duration) {
    Poll();
    for (const TimePoint end = clock_.now + duration; clock_.now < end;) {
      const TimePoint next = std::min(end, poll_time_);
      clock_.unix_us += ToMicroseconds(next - clock_.now);
      clock_.now = next;
      if (next == poll_time_) Poll();
    }
  }

  void Deliver(NodeId node, Message message) {
    client_->HandleMessage(MakeNodePeer(node), std::move(message));
    Poll();
  }

  void Disconnect(NodeId node) {
    client_->HandleDisconnect(MakeNodePeer(node), {StatusCode::kIoError, "connection reset"});
    Poll();
  }

  // Removes and returns the messages of one type that went to peers of `role`, in the order of their IDs.
  template <typename Request>
  std::vector<SentRequest<Request>> TakeRequests(Role role = Role::kNode) {
    Poll();
    std::vector<SentRequest<Request>> requests;
    std::erase_if(network_.messages, [&](const auto& entry) {
      const auto* request = entry.first.role == role ? std::get_if<Request>(&entry.second) : nullptr;
      if (request == nullptr) return false;
      const auto node = static_cast<NodeId>(entry.first.id);
      requests.insert(std::ranges::upper_bound(requests, node, {}, &SentRequest<Request>::node), {node, *request});
      return true;
    });

    return requests;
  }

  // Answers every pending ReadRequest with `record`, and the primary's with `payload` too.
  void AnswerReads(const ObjectRecord& record, std::optional<std::string_view> payload = {}) {
    for (const auto& sent : TakeRequests<ReadRequest>()) {
      Deliver(sent.node, MakeReadReply(sent, record, sent.node == 0 ? payload : std::nullopt));
    }
  }

  Clock clock_{.now = TimePoint() + 1h, .unix_us = 1'000'000'000};
  RecordingNetwork network_;
  ClientCoreOptions options_;
  std::shared_ptr<ClientMemory> memory_ = std::make_shared<ClientMemory>(SIZE_MAX);
  ClusterMap map_;
  std::unique_ptr<ClientCore> client_;
  TimePoint poll_time_ = kNever;
};

}  // namespace kaskade
