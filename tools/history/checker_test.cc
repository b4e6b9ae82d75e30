#include "history/checker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

#include "history/history_file.h"

namespace kaskade {
namespace {

using Type = Operation::Type;
using Precondition = Operation::Precondition;
using Outcome = Operation::Outcome;

// The sequential specification: runs `operation` on `value` and returns its outcome.
Outcome RunOperation(const Operation& operation, ValueId& value) {
  if (operation.type != Type::kPut && value == kNoValue) return Outcome::kNotFound;
  if (operation.precondition == Precondition::kAbsent && value != kNoValue) return Outcome::kConditionFailed;
  if (operation.precondition == Precondition::kValueEquals && value != operation.expected_value) {
    return Outcome::kConditionFailed;
  }
  if (operation.IsWrite()) value = operation.type == Type::kPut ? operation.value : kNoValue;
  return Outcome::kOk;
}

// Tries every order of the operations that are not in `done`.
bool SearchAllOrders(const std::vector<Operation>& operations, uint32_t done, ValueId value,
                     std::set<std::pair<uint32_t, ValueId>>& visited) {
  if (!visited.emplace(done, value).second) return false;
  uint64_t first_end_ns = UINT64_MAX;
  for (size_t index = 0; index < operations.size(); ++index) {
    const Outcome outcome = operations[index].outcome;
    if ((done >> index & 1) == 0 && outcome != Outcome::kUnknown && outcome != Outcome::kFailed) {
      first_end_ns = std::min(first_end_ns, operations[index].end_ns);
    }
  }
  if (first_end_ns == UINT64_MAX) return true;
  for (size_t index = 0; index < operations.size(); ++index) {
    const Operation& operation = operations[index];
    if ((done >> index & 1) != 0 || operation.start_ns > first_end_ns) continue;
    ValueId next_value = value;
    const Outcome outcome = RunOperation(operation, next_value);
    if (operation.outcome != Outcome::kUnknown) {
      if (outcome != operation.outcome) continue;
      if (outcome == Outcome::kOk && !operation.IsWrite() && operation.value != value) continue;
    }
    if (SearchAllOrders(operations, done | 1U << index, next_value, visited)) return true;
  }
  return false;
}

struct Workload {
  size_t operation_count = 0;
  uint64_t max_half_duration = 0;  // One operation takes effect in each unit of time.
  double put_weight = 1;
  double delete_weight = 0;
  double conditional_fraction = 0;
  double unknown_fraction = 0;
};

std::vector<Operation> GenerateLinearizableHistory(const Workload& workload, std::mt19937_64& random) {
  const auto draw_flag = [&](double probability) { return std::bernoulli_distribution(probability)(random); };
  std::discrete_distribution<int> types({workload.put_weight, 4, 1, workload.delete_weight});
  std::vector<Operation> operations(workload.operation_count);
  std::vector<ValueId> values = {UINT64_MAX};
  ValueId value = kNoValue;
  uint64_t time = workload.max_half_duration;
  for (Operation& operation : operations) {
    ++time;
    operation.start_ns = time - random() % (workload.max_half_duration + 1);
    operation.end_ns = time + random() % (workload.max_half_duration + 1);
    operation.type = static_cast<Type>(types(random));
    if (operation.IsWrite() && draw_flag(workload.conditional_fraction)) {
      operation.precondition = draw_flag(0.3) ? Precondition::kAbsent : Precondition::kValueEquals;
      operation.expected_value = values[values.size() - 1 - random() % std::min<size_t>(values.size(), 2)];
    }
    if (operation.type == Type::kPut) operation.value = time;
    const bool is_unknown = draw_flag(workload.unknown_fraction);
    operation.outcome = is_unknown && draw_flag(0.5) ? Outcome::kFailed : RunOperation(operation, value);
    if (operation.type == Type::kPut && (is_unknown || operation.outcome == Outcome::kOk)) values.push_back(time);
    if (!operation.IsWrite()) operation.value = value;
    if (is_unknown) operation.outcome = Outcome::kUnknown;
  }
  return operations;
}

void MutateHistory(std::vector<Operation>& operations, std::mt19937_64& random) {
  Operation& operation = operations[random() % operations.size()];
  Operation& other = operations[random() % operations.size()];
  switch (random() % 4) {
    case 0:
      if (operation.IsWrite()) {
        operation.expected_value = other.value == kNoValue ? UINT64_MAX : other.value;
      } else {
        operation.value = other.value;
        operation.outcome = other.value == kNoValue ? Outcome::kNotFound : Outcome::kOk;
      }
      break;
    case 1:
      operation.outcome = static_cast<Outcome>(random() % 5);
      // The specification above answers kNotFound first; the checker accepts either answer for an absent key.
      if (operation.type == Type::kDelete && operation.outcome == Outcome::kConditionFailed) {
        operation.outcome = Outcome::kNotFound;
      }
      break;
    default:
      std::swap(operation.start_ns, other.start_ns);
      std::swap(operation.end_ns, other.end_ns);
  }
}

std::string FormatHistory(const std::vector<Operation>& operations) {
  std::string text;
  for (const Operation& operation : operations) text += FormatOperation(operation) + "\n";
  return text;
}

TEST(CheckerTest, AgreesWithBruteForceSearch) {
  std::mt19937_64 random(GTEST_FLAG_GET(random_seed) + 1);
  constexpr int kHistoryCount = 200'000;
  int violation_count = 0;
  for (int iteration = 0; iteration < kHistoryCount; ++iteration) {
    const auto draw_fraction = [&] { return static_cast<double>(random() % 4) / 4; };
    std::vector<Operation> operations =
        GenerateLinearizableHistory({1 + random() % 14, random() % 8, 2 + 12 * draw_fraction(), 12 * draw_fraction(),
                                     draw_fraction(), draw_fraction() / 2},
                                    random);
    for (uint64_t count = random() % 4; count > 0; --count) MutateHistory(operations, random);
    // A refused conditional delete becomes a refused put, which observes the same in the specification above.
    for (Operation& operation : operations) {
      if (operation.type == Type::kDelete && operation.outcome == Outcome::kConditionFailed) {
        operation.type = Type::kPut;
      }
    }
    std::set<std::pair<uint32_t, ValueId>> visited;
    const bool is_linearizable = SearchAllOrders(operations, 0, kNoValue, visited);
    const CheckReport report = CheckHistory(operations, 1);
    ASSERT_EQ(report.violations.empty(), is_linearizable) << FormatHistory(operations);
    if (!is_linearizable) {
      ASSERT_FALSE(report.violations[0].undecided);
      ++violation_count;
    }
  }
  EXPECT_GT(violation_count, kHistoryCount / 5);
  EXPECT_LT(violation_count, kHistoryCount * 4 / 5);
}

class HotKeyTest : public testing::TestWithParam<Workload> {};

TEST_P(HotKeyTest, AcceptsHistoryAndFindsOneStaleRead) {
  std::mt19937_64 random(1);
  std::vector<Operation> operations = GenerateLinearizableHistory(GetParam(), random);
  const CheckReport report = CheckHistory(operations, 1);
  ASSERT_TRUE(report.violations.empty()) << report.violations[0].description;

  const auto is_read = [](const Operation& operation) {
    return !operation.IsWrite() && operation.outcome == Outcome::kOk;
  };
  const auto late_read = std::find_if(operations.rbegin(), operations.rend(), is_read);
  late_read->value =
      std::find_if(late_read + 8 * static_cast<int>(GetParam().max_half_duration), operations.rend(), is_read)->value;
  const CheckReport stale_report = CheckHistory(operations, 1);
  ASSERT_EQ(stale_report.violations.size(), 1U);
  EXPECT_FALSE(stale_report.violations[0].undecided);
}

INSTANTIATE_TEST_SUITE_P(Workloads, HotKeyTest,
                         testing::Values(Workload{2'000'000, 5000, 1, 0, 0, 0.001},
                                         Workload{500'000, 2000, 1, 0.0005, 0, 0.001},
                                         Workload{100'000, 1000, 1, 1, 0, 0.001},
                                         Workload{100'000, 1000, 1, 0, 0.9, 0.001},
                                         Workload{100'000, 16, 2, 1, 0.5, 0.001}));

TEST(CheckerTest, ReportsEachViolatingKeyOnce) {
  std::vector<Operation> operations;
  for (uint32_t key = 0; key < 50'000; ++key) {
    operations.push_back({.start_ns = 1, .end_ns = 2, .value = 1, .key = key, .type = Type::kPut});
    operations.push_back({.start_ns = 3, .end_ns = 4, .value = 2, .key = key, .type = Type::kPut});
    operations.push_back({.start_ns = 5, .end_ns = 6, .value = key % 20'000 == 7 ? 1U : 2U, .key = key});
  }
  const CheckReport report = CheckHistory(operations, 4);
  EXPECT_EQ(report.key_count, 50'000U);
  ASSERT_EQ(report.violations.size(), 3U);
  EXPECT_EQ(report.violations[1].key, 20'007U);
  EXPECT_THAT(report.violations[0].description, testing::HasSubstr("[7 get 1 always 0 5 6 ok]"));
}

}  // namespace
}  // namespace kaskade
