#pragma once

#include <pthread.h>

#include <csignal>
#include <functional>
#include <optional>
#include <system_error>
#include <thread>

namespace kaskade {

// Starts a thread that blocks all signals, so that they go to the threads that expect them. Returns nothing at a limit
// on threads or memory.
inline std::optional<std::thread> StartBackgroundThread(std::function<void()> body) {
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  std::optional<std::thread> thread;
  try {
    thread.emplace(std::move(body));
  } catch (const std::system_error&) {
    thread.reset();
  }
  ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  return thread;
}

}  // namespace kaskade
