#include "testbed/process.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sched.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <ctime>
#include <deque>
#include <fstream>
#include <iterator>
#include <sstream>
#include <thread>

#include "base/file.h"
#include "base/status.h"

namespace kaskade {
namespace {

namespace fs = std::filesystem;

// Indexes into the result of ReadStatFields, which starts at field 3 of proc_pid_stat(5).
constexpr size_t kStateField = 0;
constexpr size_t kStartTimeField = 19;
constexpr size_t kResidentPagesField = 21;

std::string ReadFirstLine(const fs::path& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

// Returns the fields after the command name, or none if the task is gone.
std::vector<std::string> ReadStatFields(const fs::path& task_directory) {
  const std::string line = ReadFirstLine(task_directory / "stat");
  std::istringstream stream(line.substr(line.rfind(')') + 1));
  return {std::istream_iterator<std::string>(stream), {}};
}

fs::path GetProcDirectory(int pid) { return fmt::format("/proc/{}", pid); }

// The inode is part of the identity, so that a copy of a cluster's directory does not control the original's processes.
std::string ComputeIdentity(int pid, const fs::path& directory) {
  static const std::string boot_id = ReadFirstLine("/proc/sys/kernel/random/boot_id");
  const std::vector<std::string> fields = ReadStatFields(GetProcDirectory(pid));
  struct stat file{};
  if (fields.size() <= kStartTimeField || ::stat(directory.c_str(), &file) != 0) return "";
  return fmt::format("{} {} {} {} {}", pid, fields[kStartTimeField], boot_id, file.st_dev, file.st_ino);
}

bool IsKillPending(int pid) {
  std::ifstream status(GetProcDirectory(pid) / "status");
  for (std::string name; status >> name;) {
    uint64_t mask = 0;
    if (name == "ShdPnd:" && status >> std::hex >> mask) return ((mask >> (SIGKILL - 1)) & 1) != 0;
  }
  return false;
}

// etcd reads every ETCD_* variable as a flag.
std::vector<char*> FilterEnvironment() {
  std::vector<char*> variables;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    if (!std::string_view(*variable).starts_with("ETCD_")) variables.push_back(*variable);
  }
  variables.push_back(nullptr);
  return variables;
}

// Returns an errno value.
int SpawnDetached(std::vector<std::string> arguments, const fs::path& log_path, pid_t& pid) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  // Not a session of its own: the scheduler shares CPU time equally between sessions (sched_autogroup_enabled), so all
  // threads of a load generator together would weigh as much as one of 1,000 nodes.
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);

  std::vector<char*> pointers(arguments.size() + 1, nullptr);
  std::ranges::transform(arguments, pointers.begin(), [](std::string& argument) { return argument.data(); });
  const int error = posix_spawnp(&pid, pointers[0], &actions, &attributes, pointers.data(), FilterEnvironment().data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  return error;
}

}  // namespace

Process::Process(int pid) : pid_(pid), descriptor_(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0))) {}

Result<Process> Process::Spawn(const std::vector<std::string>& arguments, const fs::path& directory) {
  pid_t pid = 0;
  errno = SpawnDetached(arguments, directory / "log", pid);
  if (errno != 0) return MakeErrnoError("cannot start {} in {}", arguments[0], directory.string());
  Process process(pid);
  if (!process.descriptor_.is_open() ||
      !WriteFile(directory / "identity", ComputeIdentity(pid, directory) + "\n").ok() ||
      !WriteFile(directory / "pid", fmt::format("{}\n", pid)).ok()) {
    const Status error = MakeErrnoError("cannot record the process of {}", directory.string());
    ::kill(pid, SIGKILL);  // An unreaped child keeps its PID.
    return error;
  }
  return process;
}

std::optional<Process> Process::Find(const fs::path& directory) {
  const std::string identity = ReadFirstLine(directory / "identity");
  int pid = 0;
  if (!(std::istringstream(identity) >> pid)) return std::nullopt;
  Process process(pid);  // Opened before the comparison, so that the PID cannot be reused in between.
  if (!process.descriptor_.is_open() || ComputeIdentity(pid, directory) != identity) return std::nullopt;
  if (process.WaitForExit(IsKillPending(pid) ? kNever : TimePoint())) return std::nullopt;
  return process;
}

bool Process::HasRecord(const fs::path& directory) {
  std::istringstream identity(ReadFirstLine(directory / "identity"));
  std::string boot_id;
  uint64_t number = 0;
  return identity >> number >> number >> boot_id >> number >> number && identity.eof();
}

void Process::DisablePreemption() const {
  const sched_param parameters{};
  ::sched_setscheduler(pid_, SCHED_BATCH, &parameters);
}

Status Process::CloseConnections() const {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", pid_), error)) {
    const int number = std::stoi(entry.path().filename());
    const FileDescriptor copy(static_cast<int>(::syscall(SYS_pidfd_getfd, descriptor_.get(), number, 0)));
    if (copy.get() < 0 && errno != EBADF)
      return MakeErrnoError("cannot copy descriptor {} of process {}", number, pid_);
    tcp_info information{};
    socklen_t size = sizeof(information);
    if (::getsockopt(copy.get(), IPPROTO_TCP, TCP_INFO, &information, &size) == 0 &&
        information.tcpi_state == TCP_ESTABLISHED)
      ::shutdown(copy.get(), SHUT_RDWR);
  }
  return {};
}

void Process::SendSignal(int signal) const { ::syscall(SYS_pidfd_send_signal, descriptor_.get(), signal, nullptr, 0); }

void Process::KillGroup() const {
  if (!HasExited()) ::killpg(pid_, SIGKILL);
}

bool Process::WaitForExit(TimePoint deadline) const {
  pollfd request{.fd = descriptor_.get(), .events = POLLIN};
  while (true) {
    const Duration remaining = std::clamp<Duration>(deadline - std::chrono::steady_clock::now(), 0s, 1s);
    if (::poll(&request, 1, static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(remaining).count())) > 0) {
      siginfo_t information{};
      ::waitid(P_PIDFD, descriptor_.get(), &information, WEXITED | WNOHANG);  // Reaps it if it is our child.
      return true;
    }
    if (remaining == 0s) return false;
  }
}

bool Process::IsStopped() const {
  std::error_code error;
  for (const auto& task : fs::directory_iterator(GetProcDirectory(pid_) / "task", error)) {
    const std::vector<std::string> fields = ReadStatFields(task.path());
    if (!fields.empty() && fields[kStateField] != "T") return false;
  }
  return !error;
}

void Process::WaitUntilStopped(TimePoint deadline) const {
  while (!IsStopped() && !HasExited() && ReadSystemClock().now < deadline) std::this_thread::sleep_for(200us);
}

std::optional<Duration> Process::GetCpuTime() const {
  clockid_t clock = 0;
  timespec time{};
  if (::clock_getcpuclockid(pid_, &clock) != 0 || ::clock_gettime(clock, &time) != 0) return std::nullopt;
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

uint64_t Process::GetResidentBytes() const {
  const std::vector<std::string> fields = ReadStatFields(GetProcDirectory(pid_));
  return fields.size() > kResidentPagesField ? std::stoull(fields[kResidentPagesField]) * ::getpagesize() : 0;
}

void TerminateProcesses(std::span<const Process> processes, int signal, Duration timeout) {
  if (signal == SIGKILL) {
    for (const Process& process : processes) process.KillGroup();
  } else {
    for (const Process& process : processes) process.SendSignal(signal);
    for (const Process& process : processes) process.SendSignal(SIGCONT);
  }
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  for (const Process& process : processes) {
    if (!process.WaitForExit(deadline)) process.SendSignal(SIGKILL);
  }
  for (const Process& process : processes) process.WaitForExit(kNever);
}

std::string ReadLogTail(const fs::path& directory) {
  constexpr size_t kLineCount = 5;
  std::deque<std::string> lines;
  std::ifstream log(directory / "log");
  for (std::string line; std::getline(log, line);) {
    lines.push_back(line);
    if (lines.size() > kLineCount) lines.pop_front();
  }
  return fmt::format("{}", fmt::join(lines, "\n"));
}

}  // namespace kaskade
