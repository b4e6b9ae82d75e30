#pragma once

// For tests: nodes that answer the requests of transfers.

#include <map>
#include <set>

#include "support/client/client_fixture.h"
#include "wire/stage_requests.h"

namespace kaskade {

inline std::string MakePayload(size_t size) {
  std::string payload;
  for (size_t index = 0; index < size; ++index) payload.push_back(static_cast<char>(index * 7));
  return payload;
}

class TransferFixture : public ClientFixture {
 protected:
  void AnswerPings(NodeId node) {
    if (std::erase_if(network_.messages, [&](const auto& entry) {
          return entry.first == MakeNodePeer(node) && std::holds_alternative<MapRequest>(entry.second);
        }) != 0) {
      Deliver(node, MapUpdate{});
    }
  }

  // The time in which a ping shows a failure, with the timers' delays.
  Duration GetProbeTime() const { return options_.read_hedge_delay.initial + 2ms; }
};

class UploadFixture : public TransferFixture {
 protected:
  // Answers the pending requests as nodes do, except at `silent_nodes_`, and lets a millisecond pass.
  void StageChunks() {
    for (const auto& [node, request] : TakeRequests<PayloadRequest>()) {
      if (!silent_nodes_.contains(node))
        Deliver(node, ReadStagedBytes(node, request.header.tag, request.offset, request.length));
    }
    std::vector<SentRequest<ForwardedStageRequest>> requests;
    std::erase_if(network_.messages, [&](const auto& entry) {
      const auto node = static_cast<NodeId>(entry.first.id);
      if (const auto* stage = std::get_if<StageRequest>(&entry.second)) {
        requests.push_back({node, {*stage}});
      } else if (const auto* forwarded = std::get_if<ForwardedStageRequest>(&entry.second)) {
        requests.push_back({node, *forwarded});
      } else {
        return false;
      }
      client_sent_size_ += requests.back().request.stage.chunk.size();
      return true;
    });
    for (const auto& [node, request] : requests) ReceiveChunk(node, request);
    for (NodeId node = 0; node < map_.nodes.size(); ++node) {
      if (!silent_nodes_.contains(node)) AnswerPings(node);
    }
    AdvanceTime(1ms);
  }

  PayloadReply ReadStagedBytes(NodeId node, uint64_t tag, uint64_t offset, uint32_t length) {
    if (offset + length > staged_[node].size()) return {MakeHeader(tag, ReplyCode::kPayloadMissing)};
    return {MakeHeader(tag), MakeChunk(staged_[node].substr(offset, length))};
  }

  void ReceiveChunk(NodeId node, ForwardedStageRequest request) {
    StageRequest& stage = request.stage;
    sent_sizes_[node] += stage.chunk.size();
    if (silent_nodes_.contains(node)) return;
    if (request.copy_length != 0) {
      const PayloadReply read = ReadStagedBytes(node, request.hops[0].tag, stage.offset, request.copy_length);
      if (read.header.code != ReplyCode::kOk) return Deliver(node, read);
      stage.chunk = read.chunk;
    }
    if (IsDiscardRequest(stage)) staged_[node].clear();
    if (stage.header.tag != 0 && (!hung_nodes_.contains(node) || IsSizeQuery(stage))) {
      std::string& staged = staged_[node];
      ReplyCode code = full_nodes_.contains(node) && !IsSizeQuery(stage) ? ReplyCode::kNoSpace : ReplyCode::kOk;
      if (stage.offset > staged.size()) code = code == ReplyCode::kOk ? ReplyCode::kPayloadMissing : code;
      if (code == ReplyCode::kOk && stage.offset == staged.size()) staged += stage.chunk.data.view();
      Deliver(node, StageReply{.header = MakeHeader(stage.header.tag, code), .staged_size = staged.size()});
    }
    for (auto hop = request.hops.begin(); hop != request.hops.end(); ++hop) {
      stage.header.tag = hop->tag;
      if (!cut_links_.contains(std::minmax(node, hop->node))) {
        ReceiveChunk(hop->node, {stage, {request.is_star ? request.hops.end() : hop + 1, request.hops.end()}});
      }
      if (!request.is_star) break;
    }
  }

  WriteRequest StageUntilWrite() {
    for (int step = 0; step < 10000; ++step) {
      StageChunks();
      const auto writes = TakeRequests<WriteRequest>();
      if (!writes.empty()) return writes[0].request;
    }
    ADD_FAILURE() << "no WriteRequest";
    return {};
  }

  void StageFor(Duration duration) {
    for (const TimePoint end_time = clock_.now + duration; clock_.now < end_time;) StageChunks();
  }

  // Appends `payload_` to the streamed upload.
  Status WritePayload() {
    if (!upload_) upload_ = client_->StartUpload("key");
    std::optional<Status> written;
    upload_->Write(Bytes::Copy(payload_), StoreIn(written));
    written_ += payload_;
    while (!written) StageFor(1ms);
    return *written;
  }

  void SetNodeUp(NodeId node, bool up) {
    map_.nodes[node].up = up;
    up ? void(silent_nodes_.erase(node)) : void(silent_nodes_.insert(node));
    if (!up) Disconnect(node);
    Deliver(5, MakeMapUpdate({.base_epoch = map_.epoch, .epoch = map_.epoch + 1, .nodes = {{node, map_.nodes[node]}}}));
    ++map_.epoch;
  }

  // Finishes the streamed upload, and expects that `holder` has all of it.
  void ExpectCompleteUpload(NodeId holder) {
    upload_->Finish({}, StoreIn(result_));
    EXPECT_THAT(StageUntilWrite().blob_holders, testing::Contains(holder));
    EXPECT_TRUE(staged_[holder] == written_);
  }

  void StartPut() { client_->Put("key", Bytes::Copy(payload_), {}, StoreIn(result_)); }

  std::string payload_ = MakePayload(10 * kChunkSize + 3);
  std::shared_ptr<Upload> upload_;
  std::string written_;
  std::map<NodeId, std::string> staged_;
  std::map<NodeId, size_t> sent_sizes_;
  size_t client_sent_size_ = 0;
  std::set<std::pair<NodeId, NodeId>> cut_links_;
  std::set<NodeId> silent_nodes_;
  std::set<NodeId> full_nodes_;
  std::set<NodeId> hung_nodes_;  // They answer pings and forward chunks, but stage none.
  std::optional<Result<Version>> result_;
};

}  // namespace kaskade
