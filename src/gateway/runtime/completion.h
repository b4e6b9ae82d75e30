#pragma once

#include "gateway/runtime/request_scope.h"
#include "kaskade/client.h"

namespace kaskade::gateway {

// Awaiting it calls `start` with a callback, and yields the value that the callback receives on the client's thread.
// The native requests that `start` makes belong to the scope of the awaiting task.
template <typename T>
class Completion : public std::suspend_always {
 public:
  Completion(Executor& executor, std::function<void(Callback<T>)> start)
      : executor_(executor), start_(std::move(start)) {}

  template <typename Promise>
  void await_suspend(std::coroutine_handle<Promise> coroutine) {
    const CancellationScope::Activation activation(coroutine.promise().scope);
    start_([this, coroutine](T value) {
      value_.emplace(std::move(value));
      executor_.Post(coroutine);
    });
  }
  T await_resume() { return std::move(*value_); }

 private:
  Executor& executor_;
  std::function<void(Callback<T>)> start_;
  std::optional<T> value_;
};

}  // namespace kaskade::gateway
