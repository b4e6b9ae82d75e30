#include "history/checker.h"

#include <algorithm>
#include <atomic>
#include <functional>
#include <thread>

#include "history/key_history.h"
#include "history/order_search.h"

namespace kaskade {
namespace {

// An operation's key, and its index in the history.
using Partition = std::vector<std::pair<uint32_t, uint32_t>>;

constexpr size_t kOperationsPerPartition = 16384;

std::optional<Violation> CheckKey(std::span<const Operation* const> operations) {
  const Result<history::KeyHistory> reduced = history::ReduceKeyHistory(operations);
  return reduced.ok() ? history::SearchWriteOrder(*reduced) : Violation{.description = reduced.status().message()};
}

// Checks a relaxation without deletes and preconditions, which the search always decides.
std::optional<Violation> CheckPutsAndReads(std::span<const Operation* const> operations) {
  std::vector<Operation> relaxed;
  relaxed.reserve(operations.size());
  std::vector<const Operation*> pointers;
  for (const Operation* operation : operations) {
    const bool is_kept =
        operation->outcome == Operation::Outcome::kOk || operation->outcome == Operation::Outcome::kUnknown;
    if (!is_kept || operation->type == Operation::Type::kDelete) continue;
    pointers.push_back(&relaxed.emplace_back(*operation));
    relaxed.back().precondition = Operation::Precondition::kNone;
  }
  return CheckKey(pointers);
}

void CheckPartition(std::span<const Operation> operations, Partition& partition, CheckReport& report) {
  if (!std::ranges::is_sorted(partition)) std::ranges::sort(partition);
  std::vector<const Operation*> key_operations;
  for (auto next = partition.begin(); next != partition.end();) {
    const uint32_t key = next->first;
    key_operations.clear();
    for (; next != partition.end() && next->first == key; ++next) key_operations.push_back(&operations[next->second]);
    std::optional<Violation> violation = CheckKey(key_operations);
    if (violation && violation->undecided) {
      if (std::optional<Violation> certain = CheckPutsAndReads(key_operations)) violation = std::move(certain);
    }
    ++report.key_count;
    if (!violation) continue;
    violation->key = key;
    report.violations.push_back(std::move(*violation));
  }
}

}  // namespace

CheckReport CheckHistory(std::span<const Operation> operations, unsigned thread_count) {
  std::vector<Partition> partitions(operations.size() / kOperationsPerPartition + 1);
  for (uint32_t index = 0; index < operations.size(); ++index) {
    const uint32_t key = operations[index].key;
    const uint64_t hash = key * uint32_t{0x9E3779B1};
    partitions[(hash * partitions.size()) >> 32].emplace_back(key, index);
  }
  // The hottest keys take longest, so they go first.
  std::ranges::sort(partitions, std::greater(), &Partition::size);

  std::vector<CheckReport> reports(std::max(thread_count, 1U));
  std::atomic<size_t> next_partition = 0;
  const auto check_partitions = [&](CheckReport& report) {
    for (size_t index = next_partition++; index < partitions.size(); index = next_partition++) {
      CheckPartition(operations, partitions[index], report);
    }
  };
  {
    std::vector<std::jthread> threads;
    for (size_t index = 1; index < reports.size(); ++index) {
      threads.emplace_back(check_partitions, std::ref(reports[index]));
    }
    check_partitions(reports[0]);
  }

  CheckReport total;
  for (CheckReport& report : reports) {
    total.key_count += report.key_count;
    std::ranges::move(report.violations, std::back_inserter(total.violations));
  }
  std::ranges::sort(total.violations, {}, &Violation::key);
  return total;
}

}  // namespace kaskade
