#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>
#include <utility>

#include "kaskade/client.h"

namespace kaskade {

// Calls `start(done)` with a Callback<T>, and blocks until that runs. Must not run on the client's thread.
//
//   auto info = WaitForCallback<Result<ObjectInfo>>([&](auto done) { client.Head(key, done); });
template <typename T, typename Start>
T WaitForCallback(Start start) {
  struct State {
    std::mutex mutex;
    std::condition_variable completed;
    std::optional<T> value;
  } state;
  start(Callback<T>([&state](T value) {
    // The notification stays under the lock, because the waiting thread destroys `state`.
    const std::lock_guard lock(state.mutex);
    state.value.emplace(std::move(value));
    state.completed.notify_one();
  }));
  std::unique_lock lock(state.mutex);
  state.completed.wait(lock, [&] { return state.value.has_value(); });
  return *std::move(state.value);
}

}  // namespace kaskade
