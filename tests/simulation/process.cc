#include "simulation/process.h"

#include "simulation/describe.h"

namespace kaskade::simulation {
namespace {

constexpr Duration kUnixTimeAtStart = 1'800'000'000s;
constexpr uint64_t kClientIdStep = 10;
constexpr Duration kLoopTime = 5us;
constexpr uint32_t kMaxImmediatePollCount = 2000;

}  // namespace

Process::Process(Environment& environment, Fabric& fabric, PeerId id)
    : environment_(environment), fabric_(fabric), id_(id), index_(fabric.AddProcess(*this)) {}

void Process::Start() {
  if (IsRunning()) return;
  if (id_.role == Role::kClient && instance_ != 0) id_.id += kClientIdStep;
  KASKADE_TRACE(environment_, "{} starts", Describe(id_));
  if (!std::exchange(has_power_, true)) fabric_.ResetConnections(*this, false);
  ++instance_;
  // The monotonic clock counts from the machine's boot.
  clock_offset_ = environment_.random.DrawDuration(10s, 1000h) - environment_.GetTime().time_since_epoch();
  UpdateClock();
  actor_ = &CreateActor();
  Poll();
}

void Process::Kill(bool is_power_loss) {
  if (!IsRunning()) return;
  KASKADE_TRACE(environment_, "{} {}", Describe(id_), is_power_loss ? "loses power" : "ends");
  ++instance_;
  actor_ = nullptr;
  deferred_tasks_.clear();
  datagrams_.clear();
  has_power_ = !is_power_loss;
  DestroyActor();
  paused_until_ = {};
  poll_time_ = timer_time_ = kNever;
  if (has_power_) fabric_.ResetConnections(*this, environment_.random.DrawFlag(0.3));
}

void Process::PauseUntil(TimePoint time) {
  if (!IsRunning() || time <= paused_until_) return;
  paused_until_ = time;
  environment_.ScheduleAt(time, [this] { Resume(); });
}

void Process::Resume() {
  if (!IsRunning() || IsPaused()) return;
  KASKADE_TRACE(environment_, "{} resumes", Describe(id_));
  UpdateClock();
  while (!deferred_tasks_.empty()) {
    const Task task = std::move(deferred_tasks_.front());
    deferred_tasks_.pop_front();
    task();
    if (environment_.random.DrawFlag(0.1)) Poll();
  }
  if (IsRunning()) Poll();
}

void Process::RunLater(Duration delay, Task task) {
  environment_.Schedule(delay, [this, instance = instance_, task = std::move(task)]() mutable {
    if (instance_ == instance) Run(std::move(task));
  });
}

void Process::DeliverMessage(PeerId sender, Message message) {
  Run([this, received = ReceivedMessage{sender, std::move(message)}]() mutable {
    std::visit(
        [this]<typename Body>(const Body& body) {
          if constexpr (std::is_same_v<Body, AppendReply> || std::is_same_v<Body, BlobReply> ||
                        std::is_same_v<Body, CopyReply>) {
            reply_times_[body.header.sender] = environment_.GetTime();
          }
        },
        received.message);
    actor_->PrefetchMessages({&received, 1});
    actor_->HandleMessage(received.sender, std::move(received.message));
  });
}

TimePoint Process::GetReplyTime(Member member) const {
  const auto found = reply_times_.find(member);
  return found == reply_times_.end() ? TimePoint::min() : found->second;
}

void Process::DeliverDisconnect(PeerId peer) {
  Run([this, peer] {
    KASKADE_TRACE(environment_, "{} is disconnected from {}", Describe(id_), Describe(peer));
    actor_->HandleDisconnect(peer, {StatusCode::kIoError, "reset"});
  });
}

void Process::QueueDatagram(TimePoint arrival_time, Datagram datagram) {
  datagrams_.emplace_back(arrival_time, std::move(datagram));
}

std::vector<Datagram> Process::ReceiveDatagrams() {
  std::vector<Datagram> arrived;
  std::erase_if(datagrams_, [&](std::pair<TimePoint, Datagram>& queued) {
    if (queued.first > environment_.GetTime()) return false;
    arrived.push_back(std::move(queued.second));
    return true;
  });
  return arrived;
}

void Process::UpdateClock() {
  const TimePoint now = environment_.GetTime();
  clock_ = {now + clock_offset_, ToMicroseconds(kUnixTimeAtStart + now.time_since_epoch() + wall_clock_offset_)};
}

void Process::RequestPoll() {
  if (!environment_.random.DrawFlag(environment_.scenario.batch_probability)) return Poll();
  SchedulePoll(std::min(poll_time_, environment_.GetTime() + environment_.scenario.network_delay / 2));
}

void Process::SchedulePoll(TimePoint time) {
  poll_time_ = time;
  if (time >= timer_time_) return;
  timer_time_ = time;
  environment_.ScheduleAt(time, [this, time] {
    if (timer_time_ != time) return;
    timer_time_ = kNever;
    if (poll_time_ > time) return SchedulePoll(poll_time_);
    if (!IsPaused()) Poll();
  });
}

void Process::Poll() {
  UpdateClock();
  const TimePoint deadline = actor_->Poll();
  immediate_poll_count_ = deadline <= clock_.now ? immediate_poll_count_ + 1 : 0;
  if (immediate_poll_count_ > kMaxImmediatePollCount) throw Failure("{} is in a busy loop", Describe(id_));
  SchedulePoll(deadline == kNever ? kNever : std::max(deadline, clock_.now + kLoopTime) - clock_offset_);
  Flush();
}

}  // namespace kaskade::simulation
