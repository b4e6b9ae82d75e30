#pragma once

#include <utility>
#include <vector>

#include "net/frame.h"
#include "wire/network.h"

namespace kaskade {

// Decodes frames, and delivers them to an Actor in batches that it can prefetch. The actor learns of the end of a
// connection after that connection's messages, and before those of its successor.
class Inbox {
 public:
  explicit Inbox(PeerId self) : self_(self) {}

  // Required before AddFrame and DeliverEvents, which call `actor`.
  void Attach(Actor& actor);

  // Fails if `frame` is malformed, or `sender` may not send its message.
  Status AddFrame(PeerId sender, const Frame& frame);
  void AddOwnMessage(Message message) { own_messages_.push_back(std::move(message)); }
  void AddDisconnect(PeerId peer, Status cause) { disconnects_.push_back({peer, std::move(cause)}); }

  // Events that the actor causes meanwhile may remain.
  void DeliverEvents();
  bool HasEvents() const { return !disconnects_.empty() || !own_messages_.empty(); }
  // Returns whether a frame was added since the previous call.
  bool TakeFrameFlag() { return std::exchange(has_new_frame_, false); }

 private:
  struct Disconnect {
    PeerId peer;
    Status cause;
  };

  void DeliverBatch();
  void DeliverDisconnects();

  const PeerId self_;
  Actor* actor_ = nullptr;
  std::vector<ReceivedMessage> batch_;
  size_t batch_size_ = 0;  // Of its frames, in bytes.
  bool has_new_frame_ = false;
  std::vector<Disconnect> disconnects_;
  std::vector<Message> own_messages_;
};

}  // namespace kaskade
