#include "net/event_loop.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <list>
#include <map>
#include <mutex>
#include <span>
#include <thread>
#include <vector>

#include "base/check.h"
#include "base/file_descriptor.h"
#include "base/status.h"

namespace kaskade {
namespace {

class SignalWatcher final : public DescriptorHandler {
 public:
  SignalWatcher(int signal, std::function<void()> handler) : handler_(std::move(handler)) {
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, signal);
    KASKADE_CHECK(::pthread_sigmask(SIG_BLOCK, &signals, nullptr) == 0);
    descriptor_ = FileDescriptor(::signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC));
  }

  int GetDescriptor() const { return descriptor_.get(); }

  void HandleEvents(uint32_t /*events*/) override {
    signalfd_siginfo information;
    if (::read(descriptor_.get(), &information, sizeof(information)) > 0) handler_();
  }

 private:
  FileDescriptor descriptor_;
  std::function<void()> handler_;
};

// One system call for each batch: epoll_pwait2 takes the timeout in nanoseconds, so timers need no timerfd. The eventfd
// is edge-triggered and never read, and is written only while the loop sleeps.
class EpollLoop final : public EventLoop {
 public:
  EpollLoop(FileDescriptor epoll, FileDescriptor wake_event)
      : epoll_(std::move(epoll)), wake_event_(std::move(wake_event)) {}

  const Clock& GetClock() const override { return clock_; }

  void Post(std::function<void()> task) override {
    // The write stays under the lock, because the task may cause the loop's destruction.
    const std::lock_guard lock(mutex_);
    posted_tasks_.push_back(std::move(task));
    NotifyLoop();
  }

  void Schedule(TimePoint time, std::function<void()> task) override { timers_.emplace(time, std::move(task)); }

  void AddInputHandler(std::function<void()> handler) override { input_handlers_.push_back(std::move(handler)); }

  void AddPoller(std::function<TimePoint()> poller) override { pollers_.push_back(std::move(poller)); }

  void WatchSignal(int signal, std::function<void()> handler) override {
    SignalWatcher& watcher = signal_watchers_.emplace_back(signal, std::move(handler));
    KASKADE_CHECK(WatchDescriptor(watcher.GetDescriptor(), EPOLLIN, watcher).ok());
  }

  Status WatchDescriptor(int descriptor, uint32_t events, DescriptorHandler& handler) override {
    epoll_event event{.events = events, .data = {.ptr = &handler}};
    if (::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) != 0) return MakeErrnoError("epoll_ctl failed");
    return {};
  }

  void UnwatchDescriptor(int descriptor, const DescriptorHandler& handler) override {
    ::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
    for (epoll_event& event : current_events_) {
      if (event.data.ptr == &handler) event.data.ptr = nullptr;
    }
  }

  void Run() override {
    thread_id_ = std::this_thread::get_id();
    ::prctl(PR_SET_TIMERSLACK, kTimerSlackNs);
    for (TimePoint deadline = TimePoint::min(); WaitForEvents(deadline);) deadline = RunBatch();
    thread_id_ = std::thread::id();
  }

  void Stop() override {
    const std::lock_guard lock(mutex_);
    stop_requested_ = true;
    NotifyLoop();
  }

  bool IsLoopThread() const override { return thread_id_ == std::this_thread::get_id(); }

 private:
  static constexpr uint64_t kTimerSlackNs = 1000;  // The kernel's default makes every timer up to 50 us late.

  // Requires: `mutex_` is locked.
  void NotifyLoop() {
    notified_ = true;
    if (sleeping_.exchange(false)) ::eventfd_write(wake_event_.get(), 1);
  }

  // Fills `current_events_` and `current_tasks_`. Returns false if the loop must stop.
  bool WaitForEvents(TimePoint deadline) {
    const TimePoint now = std::chrono::steady_clock::now();
    // Either this thread sees `notified_`, or the notifying thread sees `sleeping_`.
    sleeping_ = deadline > now;
    const bool was_notified = notified_;
    if (was_notified) {
      sleeping_ = false;
      const std::lock_guard lock(mutex_);
      if (std::exchange(stop_requested_, false)) return false;
    }
    const bool may_sleep = deadline > now && !was_notified;

    const Duration timeout = may_sleep ? deadline - now : Duration::zero();
    const timespec interval{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s) / 1ns};
    const int event_count = ::epoll_pwait2(epoll_.get(), events_.data(), static_cast<int>(events_.size()),
                                           may_sleep && deadline == kNever ? nullptr : &interval, nullptr);
    KASKADE_CHECK(event_count >= 0 || errno == EINTR);
    current_events_ = std::span(events_).first(std::max(event_count, 0));

    sleeping_ = false;
    if (notified_) {
      const std::lock_guard lock(mutex_);
      notified_ = stop_requested_;
      current_tasks_.swap(posted_tasks_);
    }
    return true;
  }

  // Returns the time of the next batch.
  TimePoint RunBatch() {
    clock_ = ReadSystemClock();
    for (const epoll_event& event : current_events_) {
      if (event.data.ptr != nullptr) static_cast<DescriptorHandler*>(event.data.ptr)->HandleEvents(event.events);
    }
    current_events_ = {};
    for (const auto& handler : input_handlers_) handler();

    // Timers that these tasks schedule run in a later batch, so that they cannot starve the descriptors.
    while (!timers_.empty() && timers_.begin()->first <= clock_.now) {
      current_tasks_.push_back(std::move(timers_.extract(timers_.begin()).mapped()));
    }
    for (const auto& task : current_tasks_) task();
    current_tasks_.clear();

    // Read leases need a time that is later than every message of the batch.
    clock_ = ReadSystemClock();
    TimePoint deadline = kNever;
    for (const auto& poller : pollers_) deadline = std::min(deadline, poller());
    return timers_.empty() ? deadline : std::min(deadline, timers_.begin()->first);
  }

  const FileDescriptor epoll_;
  const FileDescriptor wake_event_;
  Clock clock_ = ReadSystemClock();
  std::atomic<std::thread::id> thread_id_;
  std::span<epoll_event> current_events_;
  std::vector<std::function<void()>> current_tasks_;
  std::multimap<TimePoint, std::function<void()>> timers_;
  // Lists, because a running function may add another.
  std::list<std::function<void()>> input_handlers_;
  std::list<std::function<TimePoint()>> pollers_;
  std::list<SignalWatcher> signal_watchers_;

  std::atomic<bool> sleeping_ = false;
  std::atomic<bool> notified_ = false;  // A task is posted, or a stop requested. Changed under `mutex_`.
  std::mutex mutex_;                    // Guards the next two members.
  std::vector<std::function<void()>> posted_tasks_;
  bool stop_requested_ = false;

  std::array<epoll_event, 256> events_{};
};

}  // namespace

Result<std::unique_ptr<EventLoop>> EventLoop::Create() {
  FileDescriptor epoll(::epoll_create1(EPOLL_CLOEXEC));
  FileDescriptor wake_event(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.ptr = nullptr}};
  if (!epoll.is_open() || !wake_event.is_open() ||
      ::epoll_ctl(epoll.get(), EPOLL_CTL_ADD, wake_event.get(), &event) != 0) {
    return MakeErrnoError("cannot create an event loop");
  }
  const timespec no_wait{};
  if (::epoll_pwait2(epoll.get(), &event, 1, &no_wait, nullptr) < 0) {
    return MakeErrnoError("epoll_pwait2 failed (it needs Linux 5.11 or newer)");
  }
  return std::unique_ptr<EventLoop>(std::make_unique<EpollLoop>(std::move(epoll), std::move(wake_event)));
}

}  // namespace kaskade
