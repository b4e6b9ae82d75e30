#include "base/text.h"

#include <gtest/gtest.h>

namespace kaskade {
namespace {

TEST(TextTest, ParseUnsignedAcceptsOnlyDigitsThatFitItsType) {
  EXPECT_EQ(ParseUnsigned<uint16_t>("65535"), 65535);
  EXPECT_EQ(ParseUnsigned<uint16_t>("00fF", 16), 255);
  for (const char* text : {"", "65536", "-1", "+1", " 1", "1 ", "0x1", "1.0"}) {
    EXPECT_EQ(ParseUnsigned<uint16_t>(text), std::nullopt) << text;
  }
}

TEST(TextTest, DecodeHexAcceptsOnlyPairsOfDigits) {
  EXPECT_EQ(EncodeHex("\x01\xAB"), "01ab");
  EXPECT_EQ(DecodeHex("01aB"), "\x01\xAB");
  for (const char* text : {"1", "0g", "01 "}) EXPECT_EQ(DecodeHex(text), std::nullopt) << text;
}

}  // namespace
}  // namespace kaskade
