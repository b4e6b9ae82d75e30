#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "base/clock.h"
#include "kaskade/status.h"

namespace kaskade {

// Receives the readiness events of a file descriptor.
class DescriptorHandler {
 public:
  virtual ~DescriptorHandler() = default;

  // `events` is a set of epoll flags.
  virtual void HandleEvents(uint32_t events) = 0;
};

// Runs sockets, timers and tasks in batches, one batch at a time. Only Post, PostBlocking and Stop are thread-safe.
class EventLoop {
 public:
  enum class Mode : uint8_t {
    kSingleThread,       // Batches run on the thread that calls Run.
    kWithBlockingTasks,  // Batches and blocking tasks run on two threads of the loop. Run may be called only once.
  };

  static Result<std::unique_ptr<EventLoop>> Create(Mode mode = Mode::kSingleThread);
  // Waits for the running blocking task, and drops the others.
  virtual ~EventLoop() = default;

  // Updated before each batch of events.
  virtual const Clock& GetClock() const = 0;

  virtual void Post(std::function<void()> task) = 0;
  // Runs `task` outside the batches, which go on meanwhile. Such tasks run one at a time and in order. What `task`
  // posts may wait until it returns. Requires: the mode is kWithBlockingTasks.
  virtual void PostBlocking(std::function<void()> task) = 0;
  virtual void Schedule(TimePoint time, std::function<void()> task) = 0;
  // Lets the loop sleep past a deadline until the next multiple of `resolution`.
  virtual void SetTimerResolution(Duration resolution) = 0;

  // Adds a function that runs in each batch after the descriptor handlers, and before tasks and pollers.
  virtual void AddInputHandler(std::function<void()> handler) = 0;

  // Adds a function that runs after each batch of events, in the order of these calls, and returns when it must run
  // again at the latest.
  virtual void AddPoller(std::function<TimePoint()> poller) = 0;

  // Runs `handler` on the loop's thread when `signal` arrives. Call it before any other thread starts.
  virtual void WatchSignal(int signal, std::function<void()> handler) = 0;

  // Reports the epoll `events` of `descriptor` to `handler`, which may destroy itself in HandleEvents. Call
  // UnwatchDescriptor before `descriptor` is closed or `handler` is destroyed.
  virtual Status WatchDescriptor(int descriptor, uint32_t events, DescriptorHandler& handler) = 0;
  virtual void UnwatchDescriptor(int descriptor) = 0;

  // Returns after Stop.
  virtual void Run() = 0;
  virtual void Stop() = 0;
  virtual bool IsLoopThread() const = 0;
};

}  // namespace kaskade
