#include "testbed/process.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <thread>

namespace kaskade {
namespace {

namespace fs = std::filesystem;

class ProcessTest : public testing::Test {
 protected:
  ProcessTest() { fs::create_directories(directory_); }
  ~ProcessTest() override {
    if (const std::optional<Process> process = Process::Find(directory_)) process->SendSignal(SIGKILL);
    fs::remove_all(root_);
  }

  const fs::path root_ = testing::TempDir() + "process_test_" + std::to_string(::getpid());
  const fs::path directory_ = root_ / "original";
};

TEST_F(ProcessTest, FindsProcessUntilItIsKilled) {
  const Result<Process> process = Process::Spawn({"sleep", "600"}, directory_);
  ASSERT_TRUE(process.ok());
  EXPECT_TRUE(Process::Find(directory_));
  process->SendSignal(SIGKILL);
  EXPECT_FALSE(Process::Find(directory_));
}

TEST_F(ProcessTest, IgnoresCopiedDirectoryAndReusedPid) {
  const Result<Process> process = Process::Spawn({"sleep", "600"}, directory_);
  ASSERT_TRUE(process.ok());
  fs::copy(directory_, root_ / "copy");
  EXPECT_FALSE(Process::Find(root_ / "copy"));

  int pid = 0;
  uint64_t start_time = 0;
  std::string rest;
  std::ifstream identity(directory_ / "identity");
  std::getline(identity >> pid >> start_time, rest);
  std::ofstream(directory_ / "identity") << pid << ' ' << start_time - 1 << rest;
  EXPECT_FALSE(Process::Find(directory_));
  process->SendSignal(SIGKILL);
}

TEST_F(ProcessTest, InheritsNoDescriptor) {
  const FileDescriptor inheritable(::fcntl(STDERR_FILENO, F_DUPFD, 77));
  const Result<Process> process = Process::Spawn({"ls", "-m", "/proc/self/fd"}, directory_);
  ASSERT_TRUE(process.ok() && process->WaitForExit(kNever));
  EXPECT_EQ(ReadLogTail(directory_), "0, 1, 2, 3");  // 3 is the directory that ls reads.
}

TEST_F(ProcessTest, TerminatesPausedProcess) {
  const Result<Process> process = Process::Spawn({"sleep", "600"}, directory_);
  ASSERT_TRUE(process.ok());
  EXPECT_FALSE(process->IsStopped());
  process->SendSignal(SIGSTOP);
  process->WaitUntilStopped(kNever);
  EXPECT_TRUE(process->IsStopped());
  TerminateProcesses({&*process, 1}, SIGTERM, 600s);
  EXPECT_TRUE(process->HasExited());
}

TEST_F(ProcessTest, NamesMissingProgram) {
  EXPECT_THAT(Process::Spawn({"kaskade-missing-program"}, directory_).status().message(),
              testing::AllOf(testing::HasSubstr("kaskade-missing-program"), testing::HasSubstr("No such file")));
}

}  // namespace
}  // namespace kaskade
