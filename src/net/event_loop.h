#pragma once

#include <functional>
#include <memory>

#include "base/clock.h"
#include "kaskade/status.h"

namespace kaskade {

// Runs sockets, timers and tasks on one thread. Only Post and Stop are thread-safe.
class EventLoop {
 public:
  static Result<std::unique_ptr<EventLoop>> Create();
  virtual ~EventLoop() = default;

  // Updated before each batch of events.
  virtual const Clock& GetClock() const = 0;

  virtual void Post(std::function<void()> task) = 0;
  virtual void Schedule(TimePoint time, std::function<void()> task) = 0;

  // Adds a function that runs after each batch of events, in the order of these calls, and returns when it must run
  // again at the latest.
  virtual void AddPoller(std::function<TimePoint()> poller) = 0;

  // Runs `handler` on the loop's thread when `signal` arrives. Call it before any other thread starts.
  virtual void WatchSignal(int signal, std::function<void()> handler) = 0;

  // Returns after Stop.
  virtual void Run() = 0;
  virtual void Stop() = 0;
  virtual bool IsLoopThread() const = 0;
};

}  // namespace kaskade
