#pragma once

#include <unistd.h>

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include "client/client_core.h"
#include "client/library/batch_pacer.h"
#include "net/connection_pool.h"

namespace kaskade {

// The client's thread and what runs on it. The thread lasts until Close has run and no transfer is left, since the
// callbacks of a transfer that outlives its client need it too. No method but Close waits for a callback.
class ClientThread {
 public:
  // Its argument is null once Close has begun.
  using Task = std::function<void(ClientCore*)>;

  // Fails with kIoError if the process may start no thread. `pool` may be null.
  static Result<std::shared_ptr<ClientThread>> Start(std::unique_ptr<EventLoop> loop,
                                                     std::unique_ptr<Transport> transport,
                                                     std::shared_ptr<ConnectionPool> pool,
                                                     const ClientCoreOptions& options);

  // Requires: Close has not begun, or the caller is a task that has received a core.
  EventLoop& GetLoop() { return *loop_; }

  // Returns the core if this is the thread and Close has not begun, and otherwise null.
  ClientCore* GetCoreIfCurrent() { return current_thread == this && !is_cancelled_ ? core_.get() : nullptr; }

  // Runs `task` on the thread, after the tasks that were posted before, and destroys it there.
  void Post(Task task);

  // Like Post, but runs `task` at once if GetCoreIfCurrent allows it.
  template <typename Function>
  void Run(Function&& task) {
    if (ClientCore* core = GetCoreIfCurrent()) return task(core);
    Post(std::forward<Function>(task));
  }

  // Whether this process is the child of a fork, which lacks the thread and must call no other method.
  bool IsInherited() const { return ::getpid() != pid_; }

  // Each transfer calls these once. Post requires a transfer that has not been removed, unless Close is yet to return.
  void AddTransfer();
  void RemoveTransfer();

  // Returns when the core is destroyed and all earlier tasks have run. Requires: this is not the thread.
  void Close();

 private:
  enum class State : uint8_t { kOpen, kClosing, kClosed };

  ClientThread(std::unique_ptr<EventLoop> loop, std::unique_ptr<Transport> transport,
               std::shared_ptr<ConnectionPool> pool, const ClientCoreOptions& options);

  // Runs after the output of a batch is written.
  void WaitForNextBatch();
  void RunThread();
  // Returns their number.
  size_t RunLateTasks();

  static inline thread_local const ClientThread* current_thread = nullptr;

  // Only the thread uses this block.
  std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<Transport> transport_;
  std::unique_ptr<PooledNetwork> pooled_network_;  // Null without a pool.
  std::unique_ptr<ClientCore> core_;
  BatchPacer pacer_;
  TimePoint batch_start_time_;
  TimePoint wake_time_;  // When the current batch got its events.
  bool is_cancelled_ = false;
  bool drops_own_tasks_ = false;

  const pid_t pid_ = ::getpid();
  std::thread thread_;
  std::mutex mutex_;  // Guards the members below.
  std::condition_variable changed_;
  State state_ = State::kOpen;
  std::vector<Task> late_tasks_;  // Posted since Close began.
  size_t transfer_count_ = 0;
};

}  // namespace kaskade
