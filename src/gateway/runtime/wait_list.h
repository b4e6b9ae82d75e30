#pragma once

#include <coroutine>
#include <list>

#include "gateway/runtime/request_scope.h"

namespace kaskade::gateway {

// A condition variable for the coroutines of one executor. It must outlive their waits. Not thread-safe.
class WaitList {
 public:
  explicit WaitList(Executor& executor) : executor_(executor) {}

  // Waits for the next NotifyAll. Throws ServiceUnavailable if the task's scope is cancelled first.
  Task<> Wait() { return Wait(nullptr); }
  // See CancellableWait for `is_being_served`.
  Task<> Wait(std::function<bool()> is_being_served) {
    struct Registration {
      ~Registration() { waiters.erase(position); }

      Waiters& waiters;
      Waiters::iterator position;
    } registration{waiters_, waiters_.emplace(waiters_.end())};
    CancellableWait notification(executor_, *registration.position, std::move(is_being_served));
    co_await notification;
  }

  void NotifyAll() {
    for (std::coroutine_handle<>& waiter : waiters_) {
      if (waiter) executor_.Post(std::exchange(waiter, nullptr));
    }
  }

 private:
  using Waiters = std::list<std::coroutine_handle<>>;

  Executor& executor_;
  Waiters waiters_;
};

}  // namespace kaskade::gateway
