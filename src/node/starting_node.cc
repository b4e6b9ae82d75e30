#include "node/starting_node.h"

#include "wire/message_validation.h"

namespace kaskade {

void StartingNode::HandleMessage(PeerId sender, Message&& message) {
  if (!AdmitMessage(sender, message, network_, clock_.now) || witness_.HandleMessage(sender, message)) return;
  if (std::optional<Message> refusal = MakeRefusal(message, ReplyCode::kNotServing))
    network_.Send(sender, std::move(*refusal));
}

TimePoint StartingNode::Poll() {
  witness_.Poll();
  if (clock_.now >= next_status_time_) {
    network_.Multicast(MakeMonitorPeers(options_.monitor_count), witness_.GetStatus());
    next_status_time_ = clock_.now + options_.monitor_retry_interval;
  }
  return next_status_time_;
}

}  // namespace kaskade
