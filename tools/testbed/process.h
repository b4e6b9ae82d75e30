#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/file_descriptor.h"
#include "kaskade/status.h"

namespace kaskade {

// A handle on a detached process that is recorded in a directory: its PID in `pid`, its output in `log`, and in
// `identity` what tells it from a later process with the same PID. Signals go through a pidfd, so they cannot reach
// another process. Destroying the handle leaves the process running.
class Process {
 public:
  // Starts `arguments` in a new process group, with no inherited descriptor, and records it in `directory`. The program
  // `arguments[0]` is searched in PATH.
  static Result<Process> Spawn(const std::vector<std::string>& arguments, const std::filesystem::path& directory);

  // Returns the process recorded in `directory`, unless it has exited. Waits for one that is being killed.
  static std::optional<Process> Find(const std::filesystem::path& directory);

  // Whether Spawn has recorded a process in `directory`, or in the directory of which that is a copy.
  static bool HasRecord(const std::filesystem::path& directory);

  // Keeps the wake-ups of the main thread, and of the threads that it starts later, from preempting other threads.
  void DisablePreemption() const;
  void SendSignal(int signal) const;
  // Shuts down its TCP connections in both directions.
  Status CloseConnections() const;
  // Sends SIGKILL to the process and its children.
  void KillGroup() const;
  // Returns whether the process has exited, and closed its files, by `deadline`.
  bool WaitForExit(TimePoint deadline) const;
  bool HasExited() const { return WaitForExit(TimePoint()); }
  // Whether a signal has stopped all of its threads.
  bool IsStopped() const;
  // Returns once the process is stopped or has exited, or at `deadline`.
  void WaitUntilStopped(TimePoint deadline) const;
  // User plus system time of all threads, or nothing if the process is gone.
  std::optional<Duration> GetCpuTime() const;
  uint64_t GetResidentBytes() const;

 private:
  explicit Process(int pid);

  int pid_;
  FileDescriptor descriptor_;
};

// Sends `signal` to all `processes`, and SIGKILL to those that have not exited after `timeout`. Returns once all have.
void TerminateProcesses(std::span<const Process> processes, int signal, Duration timeout);

// Returns the last lines that the process of `directory` wrote.
std::string ReadLogTail(const std::filesystem::path& directory);

}  // namespace kaskade
