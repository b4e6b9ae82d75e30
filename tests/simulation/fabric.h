#pragma once

#include <array>
#include <functional>
#include <vector>

#include "simulation/environment.h"
#include "wire/network.h"

namespace kaskade::simulation {

class Process;

// The simulated network. While faults are active it loses, delays and reorders messages; it never duplicates one.
class Fabric {
 public:
  // Sees each message as it is sent, also one to a peer that is no process. It must not call into a process.
  using Observer = std::function<void(PeerId sender, PeerId receiver, const Message& message)>;

  // One direction between two processes.
  struct Link {
    TimePoint dropping_until;
    TimePoint holding_until;  // Messages arrive after this time, as TCP retransmits them.
    std::array<TimePoint, kMessageTypeCount> holding_type_until{};  // Later messages of other types pass these.
    TimePoint last_arrival_time;
    uint32_t connection = 0;  // A message in flight is lost if this changes.
    bool is_open = false;
    bool is_severed = false;  // Drops all messages, also after the faults have ended.
    bool is_refusal_pending = false;
  };

  explicit Fabric(Environment& environment) : environment_(environment) {}

  // Returns the process's index.
  size_t AddProcess(Process& process);
  const std::vector<Process*>& GetProcesses() const { return processes_; }
  Process* FindProcess(PeerId peer) const;
  void AddObserver(Observer observer) { observers_.push_back(std::move(observer)); }

  void Connect(Process& sender, PeerId peer);
  void Send(Process& sender, PeerId peer, Message message);
  void SendDatagram(Process& sender, PeerId peer, const Message& message);
  bool IsCongested(const Process& sender, PeerId peer) const;
  bool IsConnected(const Process& process, PeerId peer) const;

  Link& GetLink(const Process& sender, const Process& receiver);
  // Until `end_time`, messages from `sender` to `receiver` are delayed if `holds_messages`, and otherwise lost.
  void CutLink(const Process& sender, const Process& receiver, bool holds_messages, TimePoint end_time);
  // Delays the messages of type `Body` that are sent to `receiver` before `time` until then.
  template <typename Body>
  void HoldMessages(const Process& receiver, TimePoint time) {
    const size_t type = Message(Body()).index();
    for (const Process* sender : processes_) GetLink(*sender, receiver).holding_type_until[type] = time;
  }
  // Closes every connection of `process` and tells its peers.
  void ResetConnections(Process& process, bool loses_messages);

 private:
  static constexpr size_t kMaxProcessCount = 20;

  // Returns false, and schedules the refusal if there is one, if `receiver` is not running.
  bool OpenLink(Process& sender, Process& receiver);
  // Returns nothing if the message is lost.
  std::optional<TimePoint> DrawArrivalTime(Link& link, const Message& message);
  void NotifyDisconnect(Process& closed, Process& receiver);

  Environment& environment_;
  std::vector<Process*> processes_;
  std::array<std::array<Link, kMaxProcessCount>, kMaxProcessCount> links_{};
  std::vector<Observer> observers_;
};

}  // namespace kaskade::simulation
