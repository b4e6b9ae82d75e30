#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/config/config.h"
#include "base/fault_switches.h"
#include "net/event_loop.h"
#include "wire/network.h"

namespace kaskade {

struct TransportOptions {
  PeerId self;                 // Of a client's or an admin's ID only kGatewayIdBit counts.
  std::string listen_address;  // "host:port" for TCP and UDP; empty for clients and admins.
  std::shared_ptr<FaultSwitches> fault_switches;
  // For nodes: what the buffers of all connections with clients may hold together. Other roles are not counted.
  size_t client_memory_bytes = size_t{512} << 20;
  // If set, it sees each message that Send gets for a client or an admin.
  std::function<void(PeerId receiver, const Message& message)> observe_reply;
  // Random if unset. Clients with the same value are one client to the nodes, so each node must hear only one of them.
  std::optional<uint64_t> instance;
};

// The Network of a real process: authenticated TCP connections and datagrams on an EventLoop. Use it on the loop's
// thread only. The cause of a disconnection is kIoError for a reset or refusal, kUnavailable for a timeout or a
// replaced connection, kPermissionDenied for failed authentication, and kCorrupted or kInvalidArgument for a bad frame.
class Transport : public Network {
 public:
  // Reads the keys that `options.self.role` needs, and starts to listen. `loop` must outlive the result.
  static Result<std::unique_ptr<Transport>> Create(EventLoop& loop, const Config& config,
                                                   const TransportOptions& options);

  // Starts to deliver events to `actor`, and adds a poller that calls `actor.Poll` and then flushes the connections.
  // Messages are delivered before any poller runs. Pollers that are added later must not send.
  virtual void Attach(Actor& actor) = 0;

  virtual PeerId GetSelf() const = 0;
  // Random for each process.
  virtual uint64_t GetInstance() const = 0;

  // Returns the remote "host:port" of the control connection with `peer`, for a log.
  virtual std::string DescribeAddress(PeerId peer) const = 0;

  // For servers: reads the key files again, logs the outcome, and closes the connections whose keys are gone.
  virtual void ReloadKeys() = 0;

  // Returns the setting of a key that the connected server `peer` holds and this server does not, or an empty string.
  virtual std::string FindDifferentKey(PeerId peer) const = 0;

  // Returns the connections of clients and admins that cluster version 3 would refuse, up to kMaxOutdatedClientCount.
  virtual std::vector<OutdatedClient> ListOutdatedClients() const = 0;

  // Answers `message` and returns true if it is an OutdatedClientRequest.
  bool AnswerClientQuery(PeerId sender, const Message& message) {
    const auto* request = std::get_if<OutdatedClientRequest>(&message);
    if (request != nullptr) Send(sender, OutdatedClientReply{request->tag, ListOutdatedClients()});
    return request != nullptr;
  }

  // Dials `address` and yields the instance of the process that authenticates there as `peer`. The connection ends
  // before the handshake does, so it replaces no other one. `done` runs later, or never under overload.
  virtual void IdentifyProcess(PeerId peer, const std::string& address,
                               std::function<void(const Result<uint64_t>& instance)> done) = 0;
};

}  // namespace kaskade
