#include "history/batch_reduction.h"

#include <gtest/gtest.h>

#include "history/checker.h"

namespace kaskade {
namespace {

using Type = Operation::Type;
using Outcome = Operation::Outcome;

// A batch puts the value 1 at key 0, and deletes key 1, from time 10 to 100.
class BatchReductionTest : public testing::Test {
 protected:
  void AddRead(uint32_t key, ValueId value, uint64_t start_ns) {
    others_.push_back({.start_ns = start_ns,
                       .end_ns = start_ns + 1,
                       .value = value,
                       .key = key,
                       .outcome = value == kNoValue ? Outcome::kNotFound : Outcome::kOk});
  }

  void AddEarlierPut() { others_.push_back({.start_ns = 1, .end_ns = 2, .value = 2, .key = 1, .type = Type::kPut}); }

  bool IsLinearizable(Outcome outcome) const {
    std::vector<Operation> operations = {
        {.start_ns = 10, .end_ns = 100, .value = 1, .key = 0, .type = Type::kPut, .outcome = outcome},
        {.start_ns = 10, .end_ns = 100, .key = 1, .type = Type::kDelete, .outcome = outcome}};
    operations.insert(operations.end(), others_.begin(), others_.end());
    ReduceBatches(operations, std::vector<BatchOperations>{{.writes = {0, 1}, .blind_deletes = {1}}});
    return CheckHistory(operations, 1).violations.empty();
  }

  std::vector<Operation> others_;
};

TEST_F(BatchReductionTest, ReadOfOneKeyProvesTheOtherWrites) {
  AddEarlierPut();
  AddRead(0, 1, 20);
  AddRead(1, 2, 30);
  EXPECT_FALSE(IsLinearizable(Outcome::kOk));
  EXPECT_FALSE(IsLinearizable(Outcome::kUnknown));
}

TEST_F(BatchReductionTest, OldValueMayBeReadBeforeTheProof) {
  AddEarlierPut();
  AddRead(1, 2, 20);
  AddRead(0, 1, 30);
  AddRead(1, kNoValue, 40);
  EXPECT_TRUE(IsLinearizable(Outcome::kOk));
  EXPECT_TRUE(IsLinearizable(Outcome::kUnknown));
}

TEST_F(BatchReductionTest, UnknownBatchMayHaveNoEffect) {
  AddEarlierPut();
  AddRead(0, kNoValue, 200);
  AddRead(1, 2, 200);
  EXPECT_TRUE(IsLinearizable(Outcome::kUnknown));
  EXPECT_FALSE(IsLinearizable(Outcome::kOk));
}

TEST_F(BatchReductionTest, BlindDeleteSucceedsOnAnAbsentKey) {
  AddRead(1, kNoValue, 200);
  EXPECT_TRUE(IsLinearizable(Outcome::kOk));
}

}  // namespace
}  // namespace kaskade
