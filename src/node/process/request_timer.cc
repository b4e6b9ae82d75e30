#include "node/process/request_timer.h"

#include <boost/container_hash/hash.hpp>
#include <optional>

namespace kaskade {
namespace {

enum class Kind : uint8_t { kRead, kWrite, kList, kUploadChunk, kDownloadChunk };
constexpr std::array kKindNames{"read", "write", "list", "upload_chunk", "download_chunk"};

constexpr Duration kSlotTimeout = 60s;  // Frees the slot of a request that gets no reply.

struct TaggedRequest {
  Kind kind;
  uint64_t tag;
};

std::optional<TaggedRequest> ClassifyRequest(const Message& message) {
  if (const auto* read = std::get_if<ReadRequest>(&message); read && read->path != ReadPath::kConfirm) {
    return {{Kind::kRead, read->header.tag}};
  }
  if (const auto* write = std::get_if<WriteRequest>(&message)) return {{Kind::kWrite, write->header.tag}};
  if (const auto* list = std::get_if<ListRequest>(&message)) return {{Kind::kList, list->tag}};
  if (const auto* delimited = std::get_if<DelimitedListRequest>(&message)) return {{Kind::kList, delimited->list.tag}};
  if (const auto* read = std::get_if<PayloadRequest>(&message)) return {{Kind::kDownloadChunk, read->header.tag}};
  const auto* forwarded = std::get_if<ForwardedStageRequest>(&message);
  const auto* stage = forwarded != nullptr ? &forwarded->stage : std::get_if<StageRequest>(&message);
  if (stage != nullptr && stage->header.tag != 0) return {{Kind::kUploadChunk, stage->header.tag}};
  return std::nullopt;
}

template <typename Body>
concept ClientReply = std::same_as<decltype(Body::header), ReplyHeader>;

uint64_t HashRequest(PeerId client, uint64_t tag) {
  size_t hash = client.id;
  boost::hash_combine(hash, tag);
  return hash;
}

}  // namespace

MetricHistogram MakeLatencyHistogram() {
  return MetricHistogram({0.0001, 0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1, 10});
}

RequestTimer::RequestTimer(const Clock& clock)
    : clock_(clock), histograms_(kKindNames.size(), MakeLatencyHistogram()) {}

void RequestTimer::HandleRequest(PeerId client, const Message& message) {
  const std::optional<TaggedRequest> request = ClassifyRequest(message);
  if (!request) return;
  const uint64_t hash = HashRequest(client, request->tag);
  Slot& slot = slots_[hash % slots_.size()];
  if (slot.start_time < clock_.now - kSlotTimeout) slot = {hash, clock_.now, static_cast<uint8_t>(request->kind)};
}

void RequestTimer::HandleReply(PeerId client, const Message& message) {
  const ReplyHeader* header = std::visit(Overloaded{[](const ClientReply auto& reply) { return &reply.header; },
                                                    [](const auto&) -> const ReplyHeader* { return nullptr; }},
                                         message);
  if (header == nullptr) return;
  const uint64_t hash = HashRequest(client, header->tag);
  Slot& slot = slots_[hash % slots_.size()];
  if (slot.request_hash != hash || slot.start_time == TimePoint::min()) return;
  histograms_[slot.kind].AddObservation(ToSeconds(clock_.now - slot.start_time));
  slot = {};
}

void RequestTimer::WriteMetrics(MetricsWriter& writer) const {
  for (size_t kind = 0; kind < kKindNames.size(); ++kind) {
    writer.AddHistogram("kaskade_node_request_seconds", "Time from a client's request to its reply, for a sample.",
                        histograms_[kind], {{"operation", kKindNames.at(kind)}});
  }
}

}  // namespace kaskade
