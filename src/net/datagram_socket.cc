#include "net/datagram_socket.h"

#include <algorithm>
#include <array>

#include "base/check.h"

namespace kaskade {
namespace {

constexpr size_t kBatchSize = 32;
constexpr size_t kMaxBatchesPerCall = 512;  // A flood of packets must not stop the event loop.
constexpr size_t kMaxQueuedCount = 65'536;  // In each direction.
constexpr Duration kMaxLinkBacklog = 250ms;

// Returns when a packet of `size` bytes has passed `link`, or nothing if the link's queue is full.
std::optional<TimePoint> PassLink(LinkLimiter& link, size_t size, TimePoint time) {
  if (!link.UpdateRate()) return time;
  if (link.GetIdleTime() > time + kMaxLinkBacklog) return std::nullopt;
  link.AddTransfer(size, time);
  return std::max(time, link.GetIdleTime());
}

}  // namespace

void DatagramSocket::QueuePacket(const SocketAddress& destination, std::string packet, TimePoint now) {
  KASKADE_CHECK(packet.size() <= kMaxPacketSize);
  if (injection_.DropsOutgoing() || outgoing_.size() >= kMaxQueuedCount) return;
  if (const std::optional<TimePoint> time = PassLink(*injection_.outgoing_link, packet.size(), now)) {
    outgoing_.push_back({*time + injection_.GetExtraDelay(), destination, std::move(packet)});
  }
}

TimePoint DatagramSocket::FlushPackets(TimePoint now) {
  const auto end = std::ranges::find_if(outgoing_, [&](const OutgoingPacket& packet) { return packet.due_time > now; });
  const size_t due_count = end - outgoing_.begin();
  for (size_t start = 0; start < due_count;) {
    std::array<mmsghdr, kBatchSize> headers;
    std::array<iovec, kBatchSize> vectors;
    const size_t count = std::min(kBatchSize, due_count - start);
    for (size_t index = 0; index < count; ++index) {
      OutgoingPacket& packet = outgoing_[start + index];
      vectors[index] = {packet.bytes.data(), packet.bytes.size()};
      headers[index] = {.msg_hdr = {.msg_name = &packet.destination,
                                    .msg_namelen = packet.destination.GetSize(),
                                    .msg_iov = &vectors[index],
                                    .msg_iovlen = 1}};
    }
    start += std::max(::sendmmsg(socket_.get(), headers.data(), count, MSG_NOSIGNAL), 1);
  }
  outgoing_.erase(outgoing_.begin(), end);
  return outgoing_.empty() ? kNever : outgoing_.front().due_time;
}

std::vector<std::string> DatagramSocket::ReceivePackets(const Clock& clock) {
  for (size_t batch = 0; batch < kMaxBatchesPerCall && ReadBatch(clock); ++batch) continue;
  std::vector<std::string> packets;
  while (packets.size() < incoming_.size() && incoming_[packets.size()].due_time <= clock.now) {
    packets.push_back(std::move(incoming_[packets.size()].bytes));
  }
  incoming_.erase(incoming_.begin(), incoming_.begin() + std::ssize(packets));
  return packets;
}

bool DatagramSocket::ReadBatch(const Clock& clock) {
  std::array<mmsghdr, kBatchSize> headers;
  std::array<iovec, kBatchSize> vectors;
  std::array<TimestampBuffer, kBatchSize> timestamps;
  std::array<std::array<char, kMaxPacketSize>, kBatchSize> buffers;
  for (size_t index = 0; index < kBatchSize; ++index) {
    vectors[index] = {buffers[index].data(), kMaxPacketSize};
    headers[index] = {.msg_hdr = {.msg_iov = &vectors[index],
                                  .msg_iovlen = 1,
                                  .msg_control = &timestamps[index],
                                  .msg_controllen = sizeof(TimestampBuffer)}};
  }
  const int count = ::recvmmsg(socket_.get(), headers.data(), kBatchSize, 0, nullptr);
  const Duration delay = injection_.delay + injection_.GetExtraDelay();
  for (int index = 0; index < count && !injection_.DropsIncoming() && incoming_.size() < kMaxQueuedCount; ++index) {
    const TimePoint arrival_time = delay > Duration::zero() ? GetArrivalTime(headers[index].msg_hdr, clock) : clock.now;
    const size_t size = headers[index].msg_len;
    if (const std::optional<TimePoint> time = PassLink(*injection_.incoming_link, size, arrival_time)) {
      incoming_.push_back({*time + delay, std::string(buffers[index].data(), size)});
    }
  }
  return count == kBatchSize;
}

}  // namespace kaskade
