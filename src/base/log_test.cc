#include "base/log.h"

#include <gtest/gtest.h>

namespace kaskade {
namespace {

TEST(EscapeTextTest, KeepsPrintableText) { EXPECT_EQ(EscapeText("clips/größe 日本.mp4"), "clips/größe 日本.mp4"); }

TEST(EscapeTextTest, EscapesControlCharactersAndBackslashes) {
  EXPECT_EQ(EscapeText("a\n\x1b[2J\\\xc2\x9b"), R"(a\x0a\x1b[2J\\\xc2\x9b)");
}

TEST(EscapeTextTest, EscapesInvalidUtf8ByteByByte) { EXPECT_EQ(EscapeText("\xe2z\xff\xc3"), R"(\xe2z\xff\xc3)"); }

}  // namespace
}  // namespace kaskade
