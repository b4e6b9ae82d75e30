#pragma once

// Carries IPv4 packets between machines in large UDP datagrams, for test networks whose cost is per packet
// (docs/testbed.md). A datagram is a concatenation of whole packets, with the same source and destination address as
// each of them. `device` is a non-blocking descriptor that transfers one packet in each read or write.

#include <netinet/in.h>

#include <atomic>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace kaskade {

// Thread-safe.
struct TrafficCounters {
  std::atomic<uint64_t> packet_count = 0;
  std::atomic<uint64_t> datagram_count = 0;
  std::atomic<uint64_t> byte_count = 0;
  std::atomic<uint64_t> error_count = 0;  // Packets and datagrams that were dropped.
};

class BatchSender {
 public:
  // Sends from `socket` to `port` of each packet's destination. A packet above `max_datagram_size` travels alone.
  BatchSender(int device, int socket, uint16_t port, size_t max_datagram_size, TrafficCounters& counters);

  // Sends the packets that are queued in the device, in order for each destination.
  void ForwardPackets();

 private:
  void SendBatch(in_addr_t destination, std::string& batch);

  const int device_;
  const int socket_;
  const uint16_t port_;
  const size_t max_datagram_size_;
  TrafficCounters& counters_;
  std::vector<char> buffer_;
  std::map<in_addr_t, std::string> batches_;
};

class BatchReceiver {
 public:
  // `socket` is non-blocking.
  BatchReceiver(int socket, int device, in_addr_t own_address, TrafficCounters& counters);

  // Writes the packets of the queued datagrams to the device, grouped by destination port so that a process wakes once
  // for all its packets, and in order for each port. Drops the rest of a datagram from the first packet that is
  // malformed, is not from the datagram's sender, or is not for `own_address`. Returns whether more may be queued.
  bool DeliverPackets();

 private:
  struct Packet {
    uint16_t port = 0;
    std::string_view bytes;
  };

  void SplitDatagram(std::string_view datagram, in_addr_t sender);

  const int socket_;
  const int device_;
  const in_addr_t own_address_;
  TrafficCounters& counters_;
  std::vector<char> buffer_;
  std::vector<Packet> packets_;
};

}  // namespace kaskade
