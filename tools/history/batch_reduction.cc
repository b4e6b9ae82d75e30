#include "history/batch_reduction.h"

#include <algorithm>
#include <map>
#include <utility>

namespace kaskade {

void ReduceBatches(std::vector<Operation>& operations, std::span<const BatchOperations> batches) {
  using Outcome = Operation::Outcome;
  constexpr uint64_t kNeverNs = UINT64_MAX;
  std::map<std::pair<uint32_t, ValueId>, uint64_t> first_read_ends_ns;
  ValueId last_value = kNoValue;
  for (const Operation& operation : operations) {
    last_value = std::max({last_value, operation.value, operation.expected_value});
    if (operation.IsWrite() || operation.outcome != Outcome::kOk) continue;
    uint64_t& end_ns = first_read_ends_ns.try_emplace({operation.key, operation.value}, kNeverNs).first->second;
    end_ns = std::min(end_ns, operation.end_ns);
  }
  for (const BatchOperations& batch : batches) {
    uint64_t end_ns = kNeverNs;
    for (const size_t index : batch.writes) {
      const Operation& write = operations[index];
      if (write.outcome == Outcome::kOk) end_ns = std::min(end_ns, write.end_ns);
      const auto read = first_read_ends_ns.find({write.key, write.value});
      if (read != first_read_ends_ns.end()) end_ns = std::min(end_ns, read->second);
    }
    for (const size_t index : batch.writes) {
      Operation& write = operations[index];
      // A read that ends before the batch starts is a violation of its own key.
      if (end_ns == kNeverNs || end_ns < write.start_ns) break;
      if (write.outcome != Outcome::kOk && write.outcome != Outcome::kUnknown) break;
      write.outcome = Outcome::kOk;
      write.end_ns = end_ns;
    }
    // A put of a value that nobody reads gives the delete something to remove.
    for (const size_t index : batch.blind_deletes) {
      if (operations[index].outcome != Outcome::kOk) continue;
      Operation put = operations[index];
      put.type = Operation::Type::kPut;
      put.value = ++last_value;
      operations.push_back(put);
    }
  }
}

}  // namespace kaskade
