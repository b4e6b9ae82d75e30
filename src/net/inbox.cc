#include "net/inbox.h"

#include "base/check.h"
#include "net/message_rules.h"

namespace kaskade {
namespace {

constexpr size_t kMaxBatchBytes = size_t{128} << 10;  // Payloads must still be in the CPU's cache for their handlers.
constexpr size_t kMinPrefetchCount = 4;               // The misses of fewer messages hardly overlap.

}  // namespace

void Inbox::Attach(Actor& actor) {
  KASKADE_CHECK(actor_ == nullptr);
  actor_ = &actor;
}

Status Inbox::AddFrame(PeerId sender, const Frame& frame) {
  ReceivedMessage& received = batch_.emplace_back();
  received.sender = sender;
  Status status =
      DecodePermittedMessage(received.message, frame.body, frame.owner.empty() ? nullptr : &frame.owner, sender.role,
                             self_.role, frame.attachment.empty() ? nullptr : &frame.attachment);
  if (!status.ok()) {
    batch_.pop_back();
    return status;
  }
  if (!disconnects_.empty()) {
    // The actor learns of the end of an old connection before it gets a message from its successor.
    ReceivedMessage newest = std::move(received);
    batch_.pop_back();
    DeliverDisconnects();
    batch_.push_back(std::move(newest));
  }
  has_new_frame_ = true;
  batch_size_ += frame.body.size() + frame.attachment.size();
  if (batch_.size() == kMaxMessageBatchSize || batch_size_ >= kMaxBatchBytes) DeliverBatch();
  return {};
}

void Inbox::DeliverBatch() {
  if (batch_.size() >= kMinPrefetchCount) actor_->PrefetchMessages(batch_);
  for (ReceivedMessage& received : batch_) actor_->HandleMessage(received.sender, std::move(received.message));
  batch_.clear();
  batch_size_ = 0;
}

void Inbox::DeliverEvents() {
  DeliverBatch();
  DeliverDisconnects();
  for (Message& message : std::exchange(own_messages_, {})) actor_->HandleMessage(self_, std::move(message));
}

void Inbox::DeliverDisconnects() {
  if (disconnects_.empty()) return;
  DeliverBatch();
  for (const auto& [peer, cause] : std::exchange(disconnects_, {})) actor_->HandleDisconnect(peer, cause);
}

}  // namespace kaskade
