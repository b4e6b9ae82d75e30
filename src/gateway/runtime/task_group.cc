#include "gateway/runtime/task_group.h"

#include <spdlog/spdlog.h>

#include "base/log.h"
#include "gateway/runtime/request_scope.h"
#include "gateway/s3_error.h"

namespace kaskade::gateway {

void TaskGroup::State::ResumeWaiter() {
  if (waiter) std::exchange(waiter, nullptr).resume();
}

void TaskGroup::Start(Task<> task) { StartDetached(RunTask(state_, std::move(task))); }

Task<> TaskGroup::RunTask(std::shared_ptr<State> state, Task<> task) {
  ++state->running_count;
  try {
    co_await task;
    ++state->success_count;
  } catch (...) {
    state->failure = std::current_exception();
  }
  --state->running_count;
  state->ResumeWaiter();
}

void TaskGroup::SetTimeout(Duration timeout) {
  state_->timed_out = false;
  storage_.Schedule(timeout, [&executor = storage_.GetExecutor(), weak_state = std::weak_ptr(state_),
                              number = ++state_->timeout_number] {
    if (auto state = weak_state.lock()) StartDetached(ExpireTimeout(executor, std::move(state), number));
  });
}

Task<> TaskGroup::ExpireTimeout(Executor& executor, std::shared_ptr<State> state, uint64_t timeout_number) {
  co_await SwitchExecutor(executor);
  if (timeout_number != state->timeout_number) co_return;
  state->timed_out = true;
  state->ResumeWaiter();
}

void TaskGroup::RethrowFailure() const {
  if (state_->failure) std::rethrow_exception(state_->failure);
}

Task<> TaskGroup::WaitForEvent() {
  CancellableWait event(storage_.GetExecutor(), state_->waiter);
  co_await event;
}

Task<> TaskGroup::WaitForSuccesses(size_t count) {
  while (state_->success_count < count && !HasTimedOut()) {
    if (state_->success_count + state_->running_count < count) RethrowFailure();
    co_await WaitForEvent();
  }
}

Task<> RunOptionalTask(Storage& storage, Task<> task, Duration timeout) {
  TaskGroup group(storage);
  group.Start(std::move(task));
  group.SetTimeout(timeout);
  try {
    co_await group.WaitForSuccesses(1);
  } catch (const S3Error& error) {
    spdlog::debug("left a step to the sweeper: {}", EscapeText(error.what()));
  }
}

}  // namespace kaskade::gateway
