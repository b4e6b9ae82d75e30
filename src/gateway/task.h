#pragma once

// Coroutine support for request handlers.
//
// GCC 12 destroys a braced temporary or a lambda's captures twice if they are part of a co_await expression (GCC bug
// 99576), so such arguments are always named variables.

#include <algorithm>
#include <coroutine>
#include <cstddef>
#include <exception>
#include <optional>
#include <utility>

namespace kaskade::gateway {

// The thread on which a set of coroutines runs.
class Executor {
 public:
  virtual ~Executor() = default;
  // Resumes `coroutine` later, on the executor's thread. Thread-safe.
  virtual void Post(std::coroutine_handle<> coroutine) = 0;
};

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

// A coroutine that starts when it is awaited, once. Arguments passed by reference must outlive the co_await.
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
  };

  Task(Task&& other) noexcept : coroutine_(std::exchange(other.coroutine_, nullptr)) {}
  ~Task() {
    if (coroutine_) coroutine_.destroy();
  }

  bool await_ready() const { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) {
    coroutine_.promise().caller = caller;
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

// Awaits `function(index)` for each index below `count`, a bounded number at a time. After an exception it starts no
// more calls, waits for the running ones and rethrows.
template <typename Function>
Task<> RunConcurrently(Executor& executor, size_t count, const Function& function) {
  constexpr size_t kMaxConcurrency = 32;
  if (count == 0) co_return;
  size_t next_index = 0;
  size_t running_count = std::min(count, kMaxConcurrency);
  std::exception_ptr exception;
  const auto run_calls = [&](std::coroutine_handle<> caller) -> Task<> {
    try {
      while (next_index < count && !exception) co_await function(next_index++);
    } catch (...) {
      exception = std::current_exception();
    }
    if (--running_count == 0) executor.Post(caller);
  };
  Suspension completion([&](std::coroutine_handle<> caller) {
    for (size_t remaining = running_count; remaining > 0; --remaining) StartDetached(run_calls(caller));
  });
  co_await completion;
  if (exception) std::rethrow_exception(exception);
}

}  // namespace kaskade::gateway
