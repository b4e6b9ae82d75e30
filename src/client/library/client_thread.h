#pragma once

#include <pthread.h>

#include <csignal>
#include <memory>
#include <mutex>
#include <thread>
#include <utility>

#include "base/check.h"
#include "base/random.h"
#include "client/client_core.h"
#include "client/library/batch_pacer.h"
#include "net/transport.h"

namespace kaskade {

// The client's thread and what runs on it. Transfers share it, since they may outlive the client.
class ClientThread {
 public:
  ClientThread(std::unique_ptr<EventLoop> loop, std::unique_ptr<Transport> transport, const ClientCoreOptions& options)
      : loop_(std::move(loop)),
        transport_(std::move(transport)),
        core_(ClientCore::Create(loop_->GetClock(), *transport_, options, GenerateRandomInteger(),
                                 ClientMemory::GetForProcess())) {
    transport_->Attach(*core_);
    loop_->AddPoller([this] {
      WaitForNextBatch();
      return kNever;
    });
    // The thread inherits a full signal mask, so that the program's signals go to the program's threads.
    sigset_t all_signals;
    sigset_t previous_signals;
    sigfillset(&all_signals);
    ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
    thread_ = std::thread([this] {
      current_thread = this;
      ::pthread_setname_np(::pthread_self(), "kaskade-client");
      loop_->Run();
    });
    ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  }

  ClientCore& GetCore() { return *core_; }
  EventLoop& GetLoop() { return *loop_; }

  // Runs `task` on the thread. Requires: Close has not begun, or this is the thread.
  template <typename Task>
  void Run(Task&& task) {
    if (current_thread == this) return task();
    loop_->Post(std::forward<Task>(task));
  }

  // Runs `task(true)` on the thread, or after Close `task(false)` on the caller's.
  template <typename Task>
  void RunOrCancel(Task task) {
    if (current_thread == this) return task(true);
    std::unique_lock lock(close_mutex_);
    if (!closed_) return loop_->Post([task = std::move(task)]() mutable { task(true); });
    lock.unlock();
    task(false);
  }

  void Close() {
    KASKADE_CHECK(current_thread != this);
    {
      const std::lock_guard lock(close_mutex_);
      loop_->Post([this] {
        core_->CancelAll();
        loop_->Stop();
      });
      thread_.join();
      core_.reset();
      closed_ = true;
    }
    transport_.reset();
    loop_.reset();
  }

 private:
  // Runs after the output of a batch is written.
  void WaitForNextBatch() {
    const TimePoint now = loop_->GetClock().now;
    const Duration interval = pacer_.UpdateInterval(now, core_->GetStartedCount(), core_->GetRunningCount());
    if (interval == Duration::zero()) return;
    std::this_thread::sleep_until(batch_start_time_ + interval);
    batch_start_time_ = std::chrono::steady_clock::now();
  }

  static inline thread_local const ClientThread* current_thread = nullptr;

  std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<Transport> transport_;
  std::unique_ptr<ClientCore> core_;
  BatchPacer pacer_;
  TimePoint batch_start_time_;
  std::thread thread_;
  std::mutex close_mutex_;
  bool closed_ = false;
};

}  // namespace kaskade
