#include "batcher.h"

#include <netinet/ip.h>
#include <netinet/udp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <optional>

namespace kaskade {
namespace {

// Ends a batch even if packets are queued as fast as they are read.
constexpr int kMaxBatchPacketCount = 16384;
constexpr size_t kReceiveBufferSize = size_t{1} << 20;

// Returns nothing unless `bytes` starts with a whole IPv4 packet.
std::optional<iphdr> ParseHeader(std::string_view bytes) {
  iphdr header{};
  if (bytes.size() < sizeof(header)) return std::nullopt;
  std::memcpy(&header, bytes.data(), sizeof(header));
  const size_t size = ntohs(header.tot_len);
  if (header.version != IPVERSION || size < sizeof(header) || size > bytes.size()) return std::nullopt;
  return header;
}

}  // namespace

BatchSender::BatchSender(int device, int socket, uint16_t port, size_t max_datagram_size, TrafficCounters& counters)
    : device_(device),
      socket_(socket),
      port_(port),
      max_datagram_size_(max_datagram_size),
      counters_(counters),
      buffer_(IP_MAXPACKET) {}

void BatchSender::ForwardPackets() {
  for (int count = 0; count < kMaxBatchPacketCount; ++count) {
    const ssize_t size = ::read(device_, buffer_.data(), buffer_.size());
    if (size <= 0) break;
    const std::optional<iphdr> header = ParseHeader({buffer_.data(), static_cast<size_t>(size)});
    if (!header) continue;  // The kernel sends IPv6 solicitations to every new device.
    std::string& batch = batches_[header->daddr];
    if (batch.size() + size > max_datagram_size_) SendBatch(header->daddr, batch);
    batch.append(buffer_.data(), size);
    ++counters_.packet_count;
  }
  for (auto& [destination, batch] : batches_) SendBatch(destination, batch);
}

void BatchSender::SendBatch(in_addr_t destination, std::string& batch) {
  if (batch.empty()) return;
  const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port_), .sin_addr = {destination}};
  const ssize_t size =
      ::sendto(socket_, batch.data(), batch.size(), 0, reinterpret_cast<const sockaddr*>(&address), sizeof(address));
  ++(size < 0 ? counters_.error_count : counters_.datagram_count);
  counters_.byte_count += batch.size();
  batch.clear();
}

BatchReceiver::BatchReceiver(int socket, int device, in_addr_t own_address, TrafficCounters& counters)
    : socket_(socket), device_(device), own_address_(own_address), counters_(counters), buffer_(kReceiveBufferSize) {}

bool BatchReceiver::DeliverPackets() {
  size_t used_size = 0;
  while (buffer_.size() - used_size >= IP_MAXPACKET) {
    sockaddr_in sender{};
    socklen_t sender_size = sizeof(sender);
    char* const datagram = buffer_.data() + used_size;
    const ssize_t size =
        ::recvfrom(socket_, datagram, IP_MAXPACKET, 0, reinterpret_cast<sockaddr*>(&sender), &sender_size);
    if (size < 0) break;
    SplitDatagram({datagram, static_cast<size_t>(size)}, sender.sin_addr.s_addr);
    used_size += size;
    ++counters_.datagram_count;
  }
  std::ranges::stable_sort(packets_, {}, &Packet::port);
  for (const Packet& packet : packets_) {
    if (::write(device_, packet.bytes.data(), packet.bytes.size()) < 0) ++counters_.error_count;
  }
  counters_.packet_count += packets_.size();
  counters_.byte_count += used_size;
  packets_.clear();
  return buffer_.size() - used_size < IP_MAXPACKET;
}

void BatchReceiver::SplitDatagram(std::string_view datagram, in_addr_t sender) {
  while (!datagram.empty()) {
    const std::optional<iphdr> header = ParseHeader(datagram);
    if (!header || header->saddr != sender || header->daddr != own_address_) {
      ++counters_.error_count;
      return;
    }
    Packet& packet = packets_.emplace_back(Packet{.bytes = datagram.substr(0, ntohs(header->tot_len))});
    // TCP and UDP have it at the same offset.
    const size_t port_offset = (size_t{header->ihl} * 4) + offsetof(udphdr, dest);
    if (port_offset + sizeof(packet.port) <= packet.bytes.size()) {
      std::memcpy(&packet.port, packet.bytes.data() + port_offset, sizeof(packet.port));
    }
    datagram.remove_prefix(packet.bytes.size());
  }
}

}  // namespace kaskade
