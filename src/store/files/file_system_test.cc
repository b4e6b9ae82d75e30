#include "store/files/file_system.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

namespace kaskade {
namespace {

TEST(FileTest, LoadIntoCacheNeedsNoFreeDescriptor) {
  const File file("program", FileDescriptor(::open("/proc/self/exe", O_RDONLY | O_CLOEXEC)));
  rlimit limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit exhausted_limit{0, limit.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &exhausted_limit), 0);
  const Status status = file.LoadIntoCache(0, 4096);
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_TRUE(status.ok()) << status.message();
}

}  // namespace
}  // namespace kaskade
