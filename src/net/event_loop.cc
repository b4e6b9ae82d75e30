#include "net/event_loop.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/timerfd.h>

#include <array>
#include <atomic>
#include <condition_variable>
#include <csignal>
#include <list>
#include <map>
#include <mutex>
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

// Batches run one at a time, on whichever thread fetched the events. With two threads, both wait in epoll while the
// loop is mostly idle, and the kernel wakes one for each event. That thread runs the batch, then the blocking task that
// the batch posted, and then the batch that handles its result, so neither step wakes another thread. On a busy loop
// one thread keeps the batches and its cache, and the other only runs blocking tasks (journal/wake-ups.md).
//
// The eventfd and the timerfd are edge-triggered and never read.
class EpollLoop final : public EventLoop {
 public:
  EpollLoop(Mode mode, FileDescriptor epoll, FileDescriptor wake_event, FileDescriptor timer)
      : mode_(mode), epoll_(std::move(epoll)), wake_event_(std::move(wake_event)), timer_(std::move(timer)) {}

  const Clock& GetClock() const override { return clock_; }

  void Post(std::function<void()> task) override {
    // The wake-up stays under the lock, because the task may cause the loop's destruction.
    const std::lock_guard lock(mutex_);
    posted_tasks_.push_back(std::move(task));
    if (blocking_thread_id_ != std::this_thread::get_id()) WakePoller();
  }

  void PostBlocking(std::function<void()> task) override {
    KASKADE_CHECK(mode_ == Mode::kWithBlockingTasks);
    std::unique_lock lock(mutex_);
    blocking_tasks_.push_back(std::move(task));
    if (blocking_thread_id_ != std::thread::id()) return;
    if (!has_spare_thread_) return WakePoller();
    lock.unlock();
    spare_condition_.notify_one();
  }

  void Schedule(TimePoint time, std::function<void()> task) override { timers_.emplace(time, std::move(task)); }

  void SetTimerResolution(Duration resolution) override { timer_resolution_ = resolution; }

  void AddInputHandler(std::function<void()> handler) override { input_handlers_.push_back(std::move(handler)); }

  void AddPoller(std::function<TimePoint()> poller) override { pollers_.push_back(std::move(poller)); }

  void WatchSignal(int signal, std::function<void()> handler) override {
    SignalWatcher& watcher = signal_watchers_.emplace_back(signal, std::move(handler));
    KASKADE_CHECK(WatchDescriptor(watcher.GetDescriptor(), EPOLLIN, watcher).ok());
  }

  Status WatchDescriptor(int descriptor, uint32_t events, DescriptorHandler& handler) override {
    const uint64_t token = (++watch_count_ << 32) | static_cast<uint32_t>(descriptor);
    epoll_event event{.events = events, .data = {.u64 = token}};
    if (::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) != 0) return MakeErrnoError("epoll_ctl failed");
    if (descriptor >= std::ssize(watches_)) watches_.resize(descriptor + 1);
    watches_[descriptor] = {token, &handler};
    return {};
  }

  void UnwatchDescriptor(int descriptor) override {
    ::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
    if (descriptor < std::ssize(watches_)) watches_[descriptor] = {};
  }

  void Run() override {
    std::unique_lock lock(mutex_);
    is_batch_due_ = true;
    if (mode_ == Mode::kSingleThread) {
      ServeEvents(lock);
      stop_requested_ = false;
      return;
    }
    // The caller only waits, so that it can return while a blocking task still runs.
    for (std::jthread& thread : threads_) {
      thread = std::jthread([this] {
        std::unique_lock thread_lock(mutex_);
        ServeEvents(thread_lock);
        stop_condition_.notify_one();
        spare_condition_.notify_one();
        ::eventfd_write(wake_event_.get(), 1);
      });
    }
    stop_condition_.wait(lock, [this] { return stop_requested_ && !is_in_batch_; });
  }

  void Stop() override {
    const std::lock_guard lock(mutex_);
    stop_requested_ = true;
    WakePoller();
  }

  bool IsLoopThread() const override { return batch_thread_id_ == std::this_thread::get_id(); }

 private:
  static constexpr uint64_t kTimerSlackNs = 1000;  // The kernel's default makes every sleep up to 50 us late.
  // A loop that has waited this long is idle, and its state is not worth keeping in one core's cache.
  static constexpr Duration kMinIdleTime = 100us;

  // An event that was fetched before its descriptor was unwatched no longer matches `token`.
  struct Watch {
    uint64_t token = 0;
    DescriptorHandler* handler = nullptr;
  };

  using Lock = std::unique_lock<std::mutex>;

  // All functions with a Lock parameter, and the next two, require that `mutex_` is locked.
  bool HasWork() const { return is_batch_due_ || !posted_tasks_.empty() || !fetched_events_.empty(); }

  // A thread that is in a batch looks for work afterwards by itself.
  void WakePoller() {
    if (is_in_batch_ || polling_count_ == 0 || std::exchange(is_wake_pending_, true)) return;
    ::eventfd_write(wake_event_.get(), 1);
  }

  void ServeEvents(Lock& lock) {
    ::prctl(PR_SET_TIMERSLACK, kTimerSlackNs);
    bool is_spare = false;
    while (!stop_requested_) {
      const bool is_other_serving = is_in_batch_ || polling_count_ > 0;
      if (is_other_serving && !blocking_tasks_.empty() && blocking_thread_id_ == std::thread::id()) {
        RunBlockingTask(lock);
        is_spare = is_in_batch_ || std::chrono::steady_clock::now() < batch_end_time_ + kMinIdleTime;
        if (is_spare && HasWork()) WakePoller();
        if (!is_spare && HasWork()) RunBatch(lock);
      } else if (is_other_serving && is_spare) {
        has_spare_thread_ = true;
        spare_condition_.wait(lock);
        has_spare_thread_ = false;
      } else {
        FetchEvents(lock);
        is_spare = is_in_batch_;
        if (!is_spare) RunBatch(lock);
      }
    }
  }

  void FetchEvents(Lock& lock) {
    const int timeout_ms = HasWork() ? 0 : -1;
    ++polling_count_;
    lock.unlock();
    std::array<epoll_event, 256> events;
    const int event_count = ::epoll_wait(epoll_.get(), events.data(), static_cast<int>(events.size()), timeout_ms);
    KASKADE_CHECK(event_count >= 0 || errno == EINTR);
    lock.lock();
    --polling_count_;
    is_wake_pending_ = false;
    fetched_events_.insert(fetched_events_.end(), events.begin(), events.begin() + std::max(event_count, 0));
  }

  void RunBlockingTask(Lock& lock) {
    if (HasWork()) WakePoller();
    {
      const std::function<void()> task = std::move(blocking_tasks_.front());
      blocking_tasks_.erase(blocking_tasks_.begin());
      blocking_thread_id_ = std::this_thread::get_id();
      lock.unlock();
      task();
    }
    lock.lock();
    blocking_thread_id_ = {};
  }

  void RunBatch(Lock& lock) {
    if (stop_requested_ && mode_ == Mode::kWithBlockingTasks) return;  // Run may have returned.
    is_in_batch_ = true;
    current_events_.swap(fetched_events_);
    current_tasks_.swap(posted_tasks_);
    lock.unlock();
    batch_thread_id_.store(std::this_thread::get_id(), std::memory_order_relaxed);
    const TimePoint deadline = CallHandlers();
    if (deadline > clock_.now) SetTimer(RoundUpTime(deadline, timer_resolution_));
    batch_thread_id_.store({}, std::memory_order_relaxed);
    lock.lock();
    is_in_batch_ = false;
    is_batch_due_ = deadline <= clock_.now;
    batch_end_time_ = std::chrono::steady_clock::now();  // The pollers of a busy node alone exceed kMinIdleTime.
  }

  // Returns the time of the next batch.
  TimePoint CallHandlers() {
    clock_ = ReadSystemClock();
    for (const epoll_event& event : current_events_) {
      const auto descriptor = static_cast<uint32_t>(event.data.u64);
      if (descriptor >= watches_.size() || watches_[descriptor].token != event.data.u64) continue;
      watches_[descriptor].handler->HandleEvents(event.events);
    }
    current_events_.clear();
    for (const auto& handler : input_handlers_) handler();

    // Timers that these tasks schedule run in a later batch, so that they cannot starve the descriptors.
    while (!timers_.empty() && timers_.begin()->first <= clock_.now) {
      current_tasks_.push_back(std::move(timers_.extract(timers_.begin()).mapped()));
    }
    for (const auto& task : current_tasks_) task();
    current_tasks_.clear();

    // Timeouts that a poller starts must not include the time of the batch.
    clock_ = ReadSystemClock();
    TimePoint deadline = kNever;
    for (const auto& poller : pollers_) deadline = std::min(deadline, poller());
    return timers_.empty() ? deadline : std::min(deadline, timers_.begin()->first);
  }

  void SetTimer(TimePoint deadline) {
    if (std::exchange(timer_deadline_, deadline) == deadline) return;
    const Duration time = deadline == kNever ? Duration::zero() : deadline.time_since_epoch();  // Zero disarms it.
    const itimerspec setting{.it_value = {.tv_sec = time / 1s, .tv_nsec = (time % 1s) / 1ns}};
    KASKADE_CHECK(::timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0);
  }

  const Mode mode_;
  const FileDescriptor epoll_;
  const FileDescriptor wake_event_;
  const FileDescriptor timer_;

  // Used by the thread that is in a batch.
  Clock clock_ = ReadSystemClock();
  std::atomic<std::thread::id> batch_thread_id_;
  TimePoint timer_deadline_ = kNever;
  Duration timer_resolution_ = 1ns;
  std::vector<Watch> watches_;  // Indexed by descriptor.
  uint64_t watch_count_ = 0;
  std::vector<epoll_event> current_events_;
  std::vector<std::function<void()>> current_tasks_;
  std::multimap<TimePoint, std::function<void()>> timers_;
  // Lists, because a running function may add another.
  std::list<std::function<void()>> input_handlers_;
  std::list<std::function<TimePoint()>> pollers_;
  std::list<SignalWatcher> signal_watchers_;

  std::mutex mutex_;  // Guards the members of this block.
  std::vector<epoll_event> fetched_events_;
  std::vector<std::function<void()>> posted_tasks_;
  std::vector<std::function<void()>> blocking_tasks_;
  std::thread::id blocking_thread_id_;  // Of the thread that runs a blocking task, if any.
  TimePoint batch_end_time_;
  int polling_count_ = 0;
  bool is_in_batch_ = false;
  bool is_batch_due_ = false;
  bool is_wake_pending_ = false;
  bool has_spare_thread_ = false;  // It waits for `spare_condition_`.
  bool stop_requested_ = false;

  std::condition_variable spare_condition_;
  std::condition_variable stop_condition_;
  std::array<std::jthread, 2> threads_;
};

}  // namespace

Result<std::unique_ptr<EventLoop>> EventLoop::Create(Mode mode) {
  FileDescriptor epoll(::epoll_create1(EPOLL_CLOEXEC));
  FileDescriptor wake_event(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  FileDescriptor timer(::timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC));
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.u64 = UINT64_MAX}};
  if (!epoll.is_open() || !wake_event.is_open() || !timer.is_open() ||
      ::epoll_ctl(epoll.get(), EPOLL_CTL_ADD, wake_event.get(), &event) != 0 ||
      ::epoll_ctl(epoll.get(), EPOLL_CTL_ADD, timer.get(), &event) != 0) {
    return MakeErrnoError("cannot create an event loop");
  }
  return std::unique_ptr<EventLoop>(
      std::make_unique<EpollLoop>(mode, std::move(epoll), std::move(wake_event), std::move(timer)));
}

}  // namespace kaskade
