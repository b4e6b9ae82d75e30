#include "client/library/client_thread.h"

#include <pthread.h>

#include "base/background_thread.h"
#include "base/check.h"
#include "base/random.h"

namespace kaskade {
namespace {

// Callbacks may answer each cancellation with a new request. Close completes those until both limits are reached.
constexpr int kMinLateRoundCount = 4;
constexpr size_t kMinLateTaskCount = 100'000;

}  // namespace

ClientThread::ClientThread(std::unique_ptr<EventLoop> loop, std::unique_ptr<Transport> transport,
                           std::shared_ptr<ConnectionPool> pool, const ClientCoreOptions& options)
    : loop_(std::move(loop)),
      transport_(std::move(transport)),
      pooled_network_(pool ? std::make_unique<PooledNetwork>(*loop_, *transport_, std::move(pool)) : nullptr),
      core_(ClientCore::Create(loop_->GetClock(),
                               pooled_network_ ? static_cast<Network&>(*pooled_network_) : *transport_, options,
                               GenerateRandomInteger(), ClientMemory::GetForProcess())) {
  pooled_network_ ? pooled_network_->Attach(*core_) : transport_->Attach(*core_);
  loop_->AddInputHandler([this] { wake_time_ = loop_->GetClock().now; });
  loop_->AddPoller([this] {
    core_->RecordBusyTime(std::chrono::steady_clock::now() - wake_time_);
    WaitForNextBatch();
    return kNever;
  });
}

Result<std::shared_ptr<ClientThread>> ClientThread::Start(std::unique_ptr<EventLoop> loop,
                                                          std::unique_ptr<Transport> transport,
                                                          std::shared_ptr<ConnectionPool> pool,
                                                          const ClientCoreOptions& options) {
  std::shared_ptr<ClientThread> self(new ClientThread(std::move(loop), std::move(transport), std::move(pool), options));
  std::optional<std::thread> thread = StartBackgroundThread([self] { self->RunThread(); });
  if (!thread)
    return Status(StatusCode::kIoError, "cannot start the client's thread: a limit on threads or memory is reached");
  self->thread_ = *std::move(thread);
  return self;
}

void ClientThread::Post(Task task) {
  if (current_thread == this && drops_own_tasks_) return;
  const std::lock_guard lock(mutex_);
  if (state_ == State::kOpen) return loop_->Post([this, task = std::move(task)] { task(core_.get()); });
  late_tasks_.push_back(std::move(task));
  changed_.notify_all();
}

void ClientThread::AddTransfer() {
  const std::lock_guard lock(mutex_);
  ++transfer_count_;
}

void ClientThread::RemoveTransfer() {
  const std::lock_guard lock(mutex_);
  if (--transfer_count_ == 0) changed_.notify_all();
}

void ClientThread::Close() {
  KASKADE_CHECK(current_thread != this);
  std::unique_lock lock(mutex_);
  state_ = State::kClosing;
  loop_->Post([this] {
    is_cancelled_ = true;
    core_->CancelAll();
    loop_->Stop();
  });
  changed_.wait(lock, [this] { return state_ == State::kClosed; });
  const bool has_work = transfer_count_ != 0 || !late_tasks_.empty();
  lock.unlock();
  has_work ? thread_.detach() : thread_.join();
}

void ClientThread::WaitForNextBatch() {
  const TimePoint now = loop_->GetClock().now;
  const Duration interval = pacer_.UpdateInterval(now, core_->GetStartedCount(), core_->GetRunningCount());
  if (interval == Duration::zero()) return;
  std::this_thread::sleep_until(batch_start_time_ + interval);
  batch_start_time_ = std::chrono::steady_clock::now();
}

void ClientThread::RunThread() {
  current_thread = this;
  ::pthread_setname_np(::pthread_self(), "kaskade-client");
  loop_->Run();
  core_.reset();
  pooled_network_.reset();
  transport_.reset();
  loop_.reset();

  size_t task_count = 0;
  for (int round_count = 1; !drops_own_tasks_; ++round_count) {
    drops_own_tasks_ = round_count > kMinLateRoundCount && task_count >= kMinLateTaskCount;
    const size_t count = RunLateTasks();
    if (count == 0) break;
    task_count += count;
  }
  drops_own_tasks_ = false;

  std::unique_lock lock(mutex_);
  state_ = State::kClosed;
  changed_.notify_all();
  while (true) {
    changed_.wait(lock, [this] { return !late_tasks_.empty() || transfer_count_ == 0; });
    if (late_tasks_.empty()) return;
    lock.unlock();
    RunLateTasks();
    lock.lock();
  }
}

size_t ClientThread::RunLateTasks() {
  std::unique_lock lock(mutex_);
  const std::vector<Task> tasks = std::exchange(late_tasks_, {});
  lock.unlock();
  for (const Task& task : tasks) task(nullptr);
  return tasks.size();
}

}  // namespace kaskade
