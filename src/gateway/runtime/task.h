#pragma once

// Coroutine support for request handlers.
//
// GCC 12 destroys a braced temporary or a lambda's captures twice if they are part of a co_await expression (GCC bug
// 99576), so such arguments are always named variables.

#include <algorithm>
#include <coroutine>
#include <cstddef>
#include <exception>
#include <functional>
#include <optional>
#include <string>
#include <utility>

#include "base/clock.h"

namespace kaskade::gateway {

class HashPool;

// The thread on which a set of coroutines runs, and their only source of time and randomness, so that the simulator can
// replay them.
class Executor {
 public:
  virtual ~Executor() = default;
  // Resumes `coroutine` later, on the executor's thread. Thread-safe.
  virtual void Post(std::coroutine_handle<> coroutine) = 0;
  // Returns null if digests are to be computed on the executor's thread.
  virtual HashPool* GetHashPool() { return nullptr; }
  // The wall clock may be wrong by any amount, and may step.
  virtual Clock ReadClock() = 0;
  // Returns `byte_count` random bytes as twice as many hexadecimal digits. Requires: `byte_count` is at most 256.
  virtual std::string GenerateRandomHex(size_t byte_count) = 0;
};

class RequestScope;

template <typename T>
struct TaskResult {
  void return_value(T result) { value.emplace(std::move(result)); }
  T TakeValue() { return std::move(*value); }
  std::optional<T> value;
};

template <>
struct TaskResult<void> {
  void return_void() {}
  void TakeValue() {}
};

// A coroutine that starts when it is awaited, once. Arguments passed by reference must outlive the co_await. It belongs
// to the RequestScope of the task that awaits it, so a detached task belongs to none.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : TaskResult<T> {  // NOLINT(readability-identifier-naming)
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> self) noexcept {
        return self.promise().caller;
      }
    };

    Task get_return_object() { return Task(std::coroutine_handle<promise_type>::from_promise(*this)); }
    std::suspend_always initial_suspend() { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() { exception = std::current_exception(); }

    std::coroutine_handle<> caller;
    std::exception_ptr exception;
    RequestScope* scope = nullptr;
  };

  Task(Task&& other) noexcept : coroutine_(std::exchange(other.coroutine_, nullptr)) {}
  ~Task() {
    if (coroutine_) coroutine_.destroy();
  }

  // `scope` must outlive the task.
  void SetScope(RequestScope* scope) { coroutine_.promise().scope = scope; }

  bool await_ready() const { return false; }
  template <typename Promise>
  std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> caller) {
    promise_type& promise = coroutine_.promise();
    promise.caller = caller;
    if constexpr (requires { caller.promise().scope; }) {
      if (promise.scope == nullptr) promise.scope = caller.promise().scope;
    }
    return coroutine_;
  }
  T await_resume() {
    if (coroutine_.promise().exception) std::rethrow_exception(coroutine_.promise().exception);
    return coroutine_.promise().TakeValue();
  }

 private:
  explicit Task(std::coroutine_handle<promise_type> coroutine) : coroutine_(coroutine) {}

  std::coroutine_handle<promise_type> coroutine_;
};

struct DetachedTask {
  struct promise_type {  // NOLINT(readability-identifier-naming)
    DetachedTask get_return_object() { return {}; }
    std::suspend_never initial_suspend() { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }
  };
};

// Starts `task` now and lets it finish by itself. Requires: `task` throws nothing.
inline DetachedTask StartDetached(Task<> task) { co_await task; }

// Awaiting it suspends the coroutine and passes its handle to `on_suspend`, which arranges for it to be resumed.
template <typename Function>
class Suspension : public std::suspend_always {
 public:
  explicit Suspension(Function on_suspend) : on_suspend_(std::move(on_suspend)) {}
  void await_suspend(std::coroutine_handle<> coroutine) { on_suspend_(coroutine); }

 private:
  Function on_suspend_;
};

// Awaiting the result resumes the coroutine on the thread of `executor`, after the work that is already posted there.
inline auto SwitchExecutor(Executor& executor) {
  return Suspension([executor = &executor](std::coroutine_handle<> coroutine) { executor->Post(coroutine); });
}

// Awaiting it yields the scope of the task, or null, without suspending.
class CurrentScope : public std::suspend_always {
 public:
  template <typename Promise>
  bool await_suspend(std::coroutine_handle<Promise> coroutine) {
    scope_ = coroutine.promise().scope;
    return false;
  }
  RequestScope* await_resume() const { return scope_; }

 private:
  RequestScope* scope_ = nullptr;
};

inline constexpr size_t kMaxConcurrency = 32;

// Awaits `function(index)` for each index below `count`, `max_concurrency` at a time. After an exception it starts no
// more calls, waits for the running ones and rethrows.
template <typename Function>
Task<> RunConcurrently(Executor& executor, size_t count, const Function& function,
                       size_t max_concurrency = kMaxConcurrency) {
  if (count == 0) co_return;
  size_t next_index = 0;
  size_t running_count = std::min(count, max_concurrency);
  std::exception_ptr exception;
  const auto run_calls = [&](std::coroutine_handle<> caller) -> Task<> {
    try {
      while (next_index < count && !exception) co_await function(next_index++);
    } catch (...) {
      exception = std::current_exception();
    }
    if (--running_count == 0) executor.Post(caller);
  };
  RequestScope* scope = co_await CurrentScope();
  Suspension completion([&](std::coroutine_handle<> caller) {
    for (size_t remaining = running_count; remaining > 0; --remaining) {
      Task<> calls = run_calls(caller);
      calls.SetScope(scope);
      StartDetached(std::move(calls));
    }
  });
  co_await completion;
  if (exception) std::rethrow_exception(exception);
}

// Awaits both tasks at once. After an exception it waits for the other one, and rethrows.
inline Task<> RunBoth(Executor& executor, Task<> first, Task<> second) {
  const auto take_task = [&](size_t index) { return std::move(index == 0 ? first : second); };
  co_await RunConcurrently(executor, 2, take_task);
}

}  // namespace kaskade::gateway
