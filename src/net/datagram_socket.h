#pragma once

#include <string>
#include <vector>

#include "net/injection.h"
#include "net/socket.h"

namespace kaskade {

// A UDP socket that sends and receives in batches. It is not watched by the event loop, so arrivals wake nobody.
class DatagramSocket {
 public:
  static constexpr size_t kMaxPacketSize = 1400;

  // `socket` must have timestamps if `injection` has a delay or switches.
  DatagramSocket(FileDescriptor socket, NetworkInjection injection)
      : socket_(std::move(socket)), injection_(std::move(injection)) {}

  // Requires: `packet.size() <= kMaxPacketSize`.
  void QueuePacket(const SocketAddress& destination, std::string packet, TimePoint now);
  // Sends the packets that are due, and drops those that the kernel refuses. Returns when the next one is due.
  TimePoint FlushPackets(TimePoint now);

  // Returns the packets that arrived since the last call.
  std::vector<std::string> ReceivePackets(const Clock& clock);

 private:
  struct OutgoingPacket {
    TimePoint due_time;
    SocketAddress destination;
    std::string bytes;
  };
  struct IncomingPacket {
    TimePoint due_time;
    std::string bytes;
  };

  // Returns whether more packets may be waiting.
  bool ReadBatch(const Clock& clock);

  FileDescriptor socket_;
  NetworkInjection injection_;
  std::vector<OutgoingPacket> outgoing_;
  std::vector<IncomingPacket> incoming_;
};

}  // namespace kaskade
