#pragma once

#include <deque>
#include <map>
#include <utility>
#include <vector>

#include "simulation/environment.h"
#include "simulation/fabric.h"
#include "wire/network.h"

namespace kaskade::simulation {

// The driver of one Actor, in place of an event loop. It outlives its instances: each Start creates a new Actor.
class Process : public Network {
 public:
  Process(Environment& environment, Fabric& fabric, PeerId id);

  // Each instance of a client has its own.
  PeerId GetId() const { return id_; }
  size_t GetIndex() const { return index_; }
  // Changes at each start and at each end.
  uint32_t GetInstance() const { return instance_; }
  bool IsRunning() const { return actor_ != nullptr; }
  bool IsPaused() const { return environment_.GetTime() < paused_until_; }
  bool HasPower() const { return has_power_; }
  // See RollingUpgrade.
  bool IsUpgraded() const { return is_upgraded_; }
  void SetUpgraded(bool is_upgraded) { is_upgraded_ = is_upgraded; }

  // Does nothing if it is running.
  void Start();
  void StartAt(TimePoint time) {
    environment_.ScheduleAt(time, [this] { Start(); });
  }
  // Peers see their connections reset at once, or after a power loss only when it starts again.
  void Kill(bool is_power_loss);
  void PauseUntil(TimePoint time);
  void SetWallClockOffset(Duration offset) { wall_clock_offset_ = offset; }

  // Runs `task` on the current instance, now or when its pause ends, and then polls it.
  template <typename Function>
  void Run(Function task) {
    if (!IsRunning()) return;
    if (IsPaused() || !deferred_tasks_.empty()) return deferred_tasks_.emplace_back(std::move(task)), void();
    UpdateClock();
    task();
    RequestPoll();
  }
  // Calls Run after `delay`, unless the instance has ended.
  void RunLater(Duration delay, Task task);

  void DeliverMessage(PeerId sender, Message message);
  // Returns when this process last handled a reply that `member` gave as a follower.
  TimePoint GetReplyTime(Member member) const;
  void DeliverDisconnect(PeerId peer);
  void QueueDatagram(TimePoint arrival_time, Datagram datagram);

  void SetAddress(PeerId /*peer*/, const std::string& /*address*/) override {}
  void Connect(PeerId peer) override { fabric_.Connect(*this, peer); }
  void Send(PeerId peer, Message message) override { fabric_.Send(*this, peer, std::move(message)); }
  bool IsCongested(PeerId peer) const override { return fabric_.IsCongested(*this, peer); }
  bool IsConnected(PeerId peer) const override { return fabric_.IsConnected(*this, peer); }
  void SendDatagram(PeerId peer, const Message& message) override { fabric_.SendDatagram(*this, peer, message); }
  std::vector<Datagram> ReceiveDatagrams() override;

 protected:
  virtual Actor& CreateActor() = 0;
  virtual void DestroyActor() = 0;
  // Requires: it is running.
  void ReplaceActor(Actor& actor) { actor_ = &actor; }
  // Called after each Poll of the actor.
  virtual void Flush() {}

  Environment& environment_;
  Clock clock_;

 private:
  void UpdateClock();
  void RequestPoll();
  void SchedulePoll(TimePoint time);
  void Poll();
  void Resume();

  Fabric& fabric_;
  PeerId id_;
  const size_t index_;
  Actor* actor_ = nullptr;
  uint32_t instance_ = 0;
  bool has_power_ = true;
  bool is_upgraded_ = true;
  TimePoint paused_until_;
  std::deque<Task> deferred_tasks_;
  std::vector<std::pair<TimePoint, Datagram>> datagrams_;

  std::map<Member, TimePoint> reply_times_;

  Duration clock_offset_{};
  Duration wall_clock_offset_{};
  TimePoint poll_time_ = kNever;   // When a poll is due.
  TimePoint timer_time_ = kNever;  // Of the earliest timer event in the queue; at most `poll_time_`.
  uint32_t immediate_poll_count_ = 0;
};

}  // namespace kaskade::simulation
