#include "base/log_sink.h"

#include <gmock/gmock.h>
#include <spdlog/logger.h>
#include <unistd.h>

#include <array>

#include "base/file_descriptor.h"

namespace kaskade {
namespace {

class BackgroundLogSinkTest : public testing::Test {
 protected:
  BackgroundLogSinkTest() {
    std::array<int, 2> ends{};
    EXPECT_EQ(::pipe(ends.data()), 0);
    reader_ = FileDescriptor(ends[0]);
    writer_ = FileDescriptor(ends[1]);
  }

  FileDescriptor reader_;
  FileDescriptor writer_;
};

TEST_F(BackgroundLogSinkTest, DropsAndCountsLinesWhileTheReaderStalls) {
  constexpr size_t kLineCount = 4 * BackgroundLogSink::kMaxQueuedBytes / 1000;
  spdlog::logger logger("test", std::make_shared<BackgroundLogSink>(writer_.get()));
  logger.set_pattern("%v");
  for (size_t count = 0; count < kLineCount; ++count) logger.info(std::string(999, '#'));

  std::string text;
  size_t dropped_count = 0;
  size_t written_count = 0;
  while (written_count + dropped_count < kLineCount) {
    std::array<char, 4096> buffer{};
    text.append(buffer.data(), ::read(reader_.get(), buffer.data(), buffer.size()));
    for (size_t end = 0; (end = text.find('\n')) != std::string::npos; text.erase(0, end + 1)) {
      written_count += text[0] == '#' ? 1 : 0;
      dropped_count += text[0] == '#' ? 0 : std::stoul(text);
    }
  }
  EXPECT_EQ(written_count + dropped_count, kLineCount);
  EXPECT_GT(dropped_count, 0);
  EXPECT_GE(written_count, BackgroundLogSink::kMaxQueuedBytes / 1000);
}

}  // namespace
}  // namespace kaskade
