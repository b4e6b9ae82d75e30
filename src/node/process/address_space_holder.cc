#include "node/process/address_space_holder.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdint>

#include "base/clock.h"
#include "base/status.h"

namespace kaskade {
namespace {

constexpr size_t kChildStackSize = size_t{64} * 1024;
constexpr Duration kMinExitDelay = 200ms;
constexpr Duration kExitDelaySpread = 500ms;

// The sanitizers' runtimes take every clone for a fork, which corrupts their state if the memory is shared.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr bool kIsSupported = false;
#else
constexpr bool kIsSupported = true;
#endif

// The child shares the thread-local storage of its creator, so it makes only raw system calls.
int RunChild(void* pipe_output) {
  syscall(SYS_prctl, PR_SET_NAME, "kaskade-memory");
  syscall(SYS_dup3, reinterpret_cast<intptr_t>(pipe_output), STDIN_FILENO, 0);
  if (syscall(SYS_close_range, STDIN_FILENO + 1, ~0U, 0) != 0) return 1;
  // Freeing the memory should not delay other nodes on this machine.
  const sched_param parameters{};
  syscall(SYS_sched_setscheduler, 0, SCHED_IDLE, &parameters);
  char byte = 0;
  syscall(SYS_read, STDIN_FILENO, &byte, 1);
  // Even at idle priority it contends for the kernel's locks, so it waits until the failover is over. The delay differs
  // between nodes that crash together.
  const timespec delay{.tv_nsec = (kMinExitDelay + 1ms * (syscall(SYS_getpid) * 97 % (kExitDelaySpread / 1ms))) / 1ns};
  syscall(SYS_nanosleep, &delay, nullptr);
  return 0;
}

}  // namespace

Result<std::unique_ptr<AddressSpaceHolder>> AddressSpaceHolder::Create() {
  std::unique_ptr<AddressSpaceHolder> holder(new AddressSpaceHolder);
  if (!kIsSupported) return holder;
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return MakeErrnoError("cannot create a pipe");
  const FileDescriptor pipe_output(ends[0]);
  holder->pipe_input_ = FileDescriptor(ends[1]);
  holder->child_stack_.resize(kChildStackSize);

  // The child inherits the mask, so that a signal to the whole process group does not end it early.
  sigset_t all_signals;
  sigset_t old_mask;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &old_mask);
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the child must not read this stack frame, which it outlives.
  void* argument = reinterpret_cast<void*>(static_cast<intptr_t>(pipe_output.get()));
  holder->child_pid_ = clone(RunChild, holder->child_stack_.data() + kChildStackSize, CLONE_VM | SIGCHLD, argument);
  pthread_sigmask(SIG_SETMASK, &old_mask, nullptr);
  if (holder->child_pid_ < 0) return MakeErrnoError("cannot start a child process");
  return holder;
}

AddressSpaceHolder::~AddressSpaceHolder() {
  if (child_pid_ < 0) return;
  kill(child_pid_, SIGKILL);
  waitpid(child_pid_, nullptr, 0);
}

}  // namespace kaskade
