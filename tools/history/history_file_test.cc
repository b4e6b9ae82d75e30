#include "history/history_file.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace kaskade {
namespace {

using testing::HasSubstr;

class HistoryFileTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove(path_); }

  Result<std::vector<Operation>> ReadText(const std::string& text) {
    std::ofstream(path_) << text;
    return ReadHistoryFile(path_);
  }

  std::string GetError(const std::string& body) { return ReadText("kaskade-history 1\n" + body).status().message(); }

  const std::string path_ = testing::TempDir() + "history-" + std::to_string(getpid());
};

TEST_F(HistoryFileTest, RoundTrips) {
  const std::vector<Operation> operations = {
      {1, 2, UINT64_MAX, 4, UINT32_MAX, Operation::Type::kPut, Operation::Precondition::kValueEquals,
       Operation::Outcome::kUnknown},
      {.start_ns = 5, .end_ns = 5, .type = Operation::Type::kHead, .outcome = Operation::Outcome::kNotFound}};
  ASSERT_TRUE(WriteHistoryFile(path_, operations).ok());
  EXPECT_EQ(*ReadHistoryFile(path_), operations);
}

TEST_F(HistoryFileTest, AcceptsByteOrderMarkCrlfAndComments) {
  EXPECT_EQ(ReadText("\xEF\xBB\xBFkaskade-history 1\r\n# note\r\n\r\n1 put 7 always 0 1 2 ok\r\nend 1")->size(), 1U);
}

TEST_F(HistoryFileTest, NamesTheCauseOfEachError) {
  EXPECT_THAT(ReadHistoryFile(path_).status().message(), HasSubstr("No such file"));
  EXPECT_THAT(ReadHistoryFile(testing::TempDir()).status().message(), HasSubstr("Is a directory"));
  EXPECT_THAT(ReadText("{}\n").status().message(), HasSubstr(":1: expected the header"));
  EXPECT_THAT(GetError("1 put 7 always 0 1 2 ok\n"), HasSubstr("truncated"));
  EXPECT_THAT(GetError("1 put 7 always 0 1 2 ok\nend 2\n"), HasSubstr(":3: the operation count is 2"));
  EXPECT_THAT(GetError("1 p\x1bt 7 always 0 1 2 ok\n"), HasSubstr(":2: type is \"p\\x1bt\""));
  EXPECT_THAT(GetError("-1 put 7 always 0 1 2 ok\n"), HasSubstr("key is \"-1\""));
  EXPECT_THAT(GetError("1 put 7 always 0 3 2 ok\n"), HasSubstr("end_ns is 2"));
  EXPECT_THAT(GetError("1 get 7 if-absent 0 1 2 ok\n"), HasSubstr("precondition"));
  EXPECT_THAT(GetError("1 put 7 always 0 1 2 ok 9\n"), HasSubstr("after the last field"));
  EXPECT_THAT(GetError("end 0\n1 put 7 always 0 1 2 ok\n"), HasSubstr("after the \"end\" line"));
  EXPECT_THAT(GetError(std::string(1000, '1')), HasSubstr("longer than"));
}

}  // namespace
}  // namespace kaskade
