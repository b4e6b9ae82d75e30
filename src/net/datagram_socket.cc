#include "net/datagram_socket.h"

#include <algorithm>
#include <array>

#include "base/check.h"

namespace kaskade {
namespace {

constexpr size_t kBatchSize = 32;
constexpr size_t kMaxBatchesPerCall = 512;  // A flood of packets must not stop the event loop.

}  // namespace

void DatagramSocket::QueuePacket(const SocketAddress& destination, std::string packet) {
  KASKADE_CHECK(packet.size() <= kMaxPacketSize);
  if (!injection_.DropsOutgoing()) outgoing_.push_back({destination, std::move(packet)});
}

void DatagramSocket::FlushPackets() {
  for (size_t start = 0; start < outgoing_.size();) {
    std::array<mmsghdr, kBatchSize> headers;
    std::array<iovec, kBatchSize> vectors;
    const size_t count = std::min(kBatchSize, outgoing_.size() - start);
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
  outgoing_.clear();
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
  for (int index = 0; index < count && !injection_.DropsIncoming(); ++index) {
    const TimePoint due_time =
        injection_.HasDelay() ? GetArrivalTime(headers[index].msg_hdr, clock) + injection_.delay : TimePoint::min();
    incoming_.push_back({due_time, std::string(buffers[index].data(), headers[index].msg_len)});
  }
  return count == kBatchSize;
}

}  // namespace kaskade
