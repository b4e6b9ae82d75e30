#pragma once

#include <boost/intrusive/list.hpp>
#include <coroutine>
#include <mutex>

#include "gateway/runtime/request_scope.h"

namespace kaskade::gateway {

// A condition variable for the coroutines of several executors. All calls hold the same mutex.
class SharedCondition {
 public:
  // Awaiting it releases `lock` until the next NotifyAll, and resumes on `executor` with the lock. It yields an error
  // if the task's scope is cancelled first. The condition must outlive it.
  class Wait final : public std::suspend_always, public boost::intrusive::list_base_hook<>, private Cancellable {
   public:
    Wait(SharedCondition& condition, std::unique_lock<std::mutex>& lock, Executor& executor)
        : condition_(condition), lock_(lock), executor_(executor) {}

    template <typename Promise>
    void await_suspend(std::coroutine_handle<Promise> coroutine) {
      coroutine_ = coroutine;
      condition_.waits_.push_back(*this);
      lock_.unlock();
      RequestScope* scope = coroutine.promise().scope;
      if (scope != nullptr) scope->IsCancelled() ? Cancel(scope->GetCause()) : scope->Add(*this);
    }

    Status await_resume() {
      LeaveScope();
      lock_.lock();
      return cause_;
    }

   private:
    friend class SharedCondition;

    void Cancel(const Status& cause) override {
      const std::lock_guard lock(*lock_.mutex());
      cause_ = cause;
      if (is_linked()) Resume();
    }
    void Resume() {
      condition_.waits_.erase(condition_.waits_.iterator_to(*this));
      executor_.Post(coroutine_);
    }

    SharedCondition& condition_;
    std::unique_lock<std::mutex>& lock_;
    Executor& executor_;
    std::coroutine_handle<> coroutine_;
    Status cause_;
  };

  void NotifyAll() {
    while (!waits_.empty()) waits_.front().Resume();
  }

 private:
  boost::intrusive::list<Wait> waits_;
};

}  // namespace kaskade::gateway
