#include "node/data/early_messages.h"

#include <utility>

#include "wire/message_codec.h"

namespace kaskade {
namespace {

constexpr size_t kMaxMessageCount = 1024;
constexpr size_t kMaxByteCount = size_t{64} << 20;

}  // namespace

std::optional<GroupId> FindAddressedGroup(const Message& message) {
  using Found = std::optional<GroupId>;
  return std::visit(Overloaded{[](const ForwardedStageRequest& request) -> Found { return request.stage.header.group; },
                               [](const RecoveryRequest& request) -> Found { return request.group; },
                               [](const auto& body) -> Found {
                                 if constexpr (requires { body.header.group; }) return body.header.group;
                                 if constexpr (requires { body.page.header.group; }) return body.page.header.group;
                                 return std::nullopt;
                               }},
                    message);
}

bool EarlyMessages::Defer(PeerId sender, Message& message) {
  if (messages_.size() >= kMaxMessageCount || byte_count_ >= kMaxByteCount) return false;
  if (messages_.empty()) deadline_ = context_.clock.now + context_.options.sweep_interval;
  byte_count_ += MeasureMessage(message);
  messages_.push_back({sender, std::move(message)});
  return true;
}

void EarlyMessages::RequestMap(NodeId node) {
  if (asked_nodes_.insert(node).second) context_.network.Send(MakeNodePeer(node), MapRequest{context_.map.epoch});
}

std::vector<ReceivedMessage> EarlyMessages::TakeAll() {
  asked_nodes_.clear();
  byte_count_ = 0;
  return std::exchange(messages_, {});
}

std::vector<ReceivedMessage> EarlyMessages::TakeExpired() {
  asked_nodes_.clear();
  return context_.clock.now >= deadline_ ? TakeAll() : std::vector<ReceivedMessage>();
}

}  // namespace kaskade
