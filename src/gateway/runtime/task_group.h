#pragma once

#include <exception>
#include <memory>

#include "gateway/runtime/request_scope.h"
#include "gateway/storage.h"

namespace kaskade::gateway {

// Runs tasks concurrently for one coroutine, which need not wait for all of them: a task for an unavailable group
// continues in the background. So a task must own its arguments and results, and whatever else it uses must outlive the
// client. Not thread-safe.
class TaskGroup {
 public:
  explicit TaskGroup(Storage& storage) : storage_(storage), state_(std::make_shared<State>()) {}

  void Start(Task<> task);
  // Replaces the previous timeout.
  void SetTimeout(Duration timeout);

  size_t GetRunningCount() const { return state_->running_count; }
  bool HasTimedOut() const { return state_->timed_out; }
  // Throws the exception of the task that failed last, if any.
  void RethrowFailure() const;

  // Waits until a task ends or the timeout passes. Requires: one of these is still to happen.
  Task<> WaitForEvent();
  // Waits until `count` tasks have succeeded or the timeout has passed. Throws once too many have failed.
  Task<> WaitForSuccesses(size_t count);

 private:
  struct State {
    void ResumeWaiter();

    size_t running_count = 0;
    size_t success_count = 0;
    std::exception_ptr failure;
    uint64_t timeout_number = 0;
    bool timed_out = false;
    std::coroutine_handle<> waiter;
  };

  static Task<> RunTask(std::shared_ptr<State> state, Task<> task);
  static Task<> ExpireTimeout(Executor& executor, std::shared_ptr<State> state, uint64_t timeout_number);

  Storage& storage_;
  std::shared_ptr<State> state_;
};

// For work that the sweeper repeats: waits for `task` for at most `timeout`, and ignores its failure.
Task<> RunOptionalTask(Storage& storage, Task<> task, Duration timeout);

// Cancels `task` after `timeout`. Returns nothing if it fails, or if the caller's scope is cancelled already.
template <typename T>
Task<std::optional<T>> RunWithTimeout(Storage& storage, Task<T> task, Duration timeout) {
  const RequestScope* caller_scope = co_await CurrentScope();
  if (caller_scope != nullptr && caller_scope->IsCancelled()) co_return std::nullopt;
  const auto scope = std::make_shared<RequestScope>();
  task.SetScope(scope.get());
  storage.Schedule(timeout, [scope] { scope->Cancel("the timeout of an optional step has passed"); });
  try {
    T result = co_await task;
    co_return std::make_optional(std::move(result));
  } catch (const S3Error&) {
    co_return std::nullopt;
  }
}

}  // namespace kaskade::gateway
