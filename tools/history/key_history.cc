#include "history/key_history.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <string_view>

#include "base/status.h"
#include "history/history_file.h"

namespace kaskade::history {
namespace {

using Type = Operation::Type;
using Precondition = Operation::Precondition;
using Outcome = Operation::Outcome;

Deadline GetEndDeadline(const Operation& operation) { return {static_cast<Time>(operation.end_ns), &operation}; }

Status MakeViolation(const Operation& operation, std::string_view problem) {
  return MakeError(StatusCode::kCorrupted, "[{}] {}", FormatOperation(operation), problem);
}

Status MakeViolation(const Operation& operation, std::string_view relation, const Operation& other) {
  return MakeViolation(operation, fmt::format("{} [{}]", relation, FormatOperation(other)));
}

class Reducer {
 public:
  Result<KeyHistory> Reduce(std::span<const Operation* const> operations) {
    for (const Operation* operation : operations) KASKADE_RETURN_IF_ERROR(AddWrite(*operation));
    for (const Operation* operation : operations) KASKADE_RETURN_IF_ERROR(AddObservation(*operation));
    for (WriteIndex index = 0; index < history_.writes.size(); ++index) KASKADE_RETURN_IF_ERROR(LinkChain(index));
    KASKADE_RETURN_IF_ERROR(FinishChains());
    history_.absences.Finish();
    history_.presences.Finish();
    return std::move(history_);
  }

 private:
  Write* FindPut(ValueId value) {
    const auto found = put_indexes_.find(value);
    return found == put_indexes_.end() ? nullptr : &history_.writes[found->second];
  }

  Status AddWrite(const Operation& operation) {
    const bool succeeded = operation.outcome == Outcome::kOk;
    if (!operation.IsWrite() || (!succeeded && operation.outcome != Outcome::kUnknown)) return {};
    if (operation.type == Type::kDelete && operation.precondition == Precondition::kAbsent) {
      return succeeded ? MakeViolation(operation, "deleted a key on condition that it was absent") : Status();
    }
    if (operation.type == Type::kPut) {
      const auto [found, inserted] = put_indexes_.emplace(operation.value, history_.writes.size());
      if (!inserted) return MakeViolation(operation, "has the value ID of", *history_.writes[found->second].operation);
    }
    history_.writes.push_back({.operation = &operation,
                               .start = static_cast<Time>(operation.start_ns),
                               .deadline = succeeded ? GetEndDeadline(operation) : Deadline()});
    return {};
  }

  Status AddObservation(const Operation& operation) {
    if (operation.outcome == Outcome::kNotFound) {
      if (operation.type == Type::kPut) return MakeViolation(operation, "is a put that was not found");
      history_.absences.Add(operation);
    } else if (operation.outcome == Outcome::kConditionFailed) {
      if (operation.precondition == Precondition::kNone) return MakeViolation(operation, "had no condition to fail");
      if (operation.precondition == Precondition::kAbsent) {
        history_.presences.Add(operation);
      } else if (Write* put = FindPut(operation.expected_value)) {
        put->mismatches.Add(operation);
      }
    } else if (operation.outcome == Outcome::kOk && operation.type == Type::kList && operation.value == kNoValue) {
      history_.presences.Add(operation);
    } else if (operation.outcome == Outcome::kOk && !operation.IsWrite()) {
      Write* put = FindPut(operation.value);
      if (put == nullptr) return MakeViolation(operation, "returned a value that no applied put wrote");
      put->deadline.Tighten(GetEndDeadline(operation));
      if (static_cast<Time>(operation.start_ns) > put->GetHoldTime()) put->last_reader = &operation;
    }
    return {};
  }

  // A conditional write that took effect proves that the put which it expected did, and so on up the chain.
  Status LinkChain(WriteIndex index) {
    while (true) {
      const Write& write = history_.writes[index];
      if (!write.IsRequired() || write.operation->precondition != Precondition::kValueEquals) return {};
      Write* expected = FindPut(write.operation->expected_value);
      if (expected == nullptr) return MakeViolation(*write.operation, "replaced a value that no applied put wrote");
      if (expected->successor == index) return {};
      if (expected->successor != kNoWrite) {
        return MakeViolation(*write.operation, "replaced the same value as",
                             *history_.writes[expected->successor].operation);
      }
      expected->successor = index;
      expected->deadline.Tighten(write.deadline);
      index = static_cast<WriteIndex>(expected - history_.writes.data());
    }
  }

  Status FinishChains() {
    std::vector<Write>& writes = history_.writes;
    std::vector<bool> is_chained(writes.size());
    std::vector<WriteIndex> chain;
    for (WriteIndex index = 0; index < writes.size(); ++index) {
      Write& head = writes[index];
      head.mismatches.Finish();
      if (head.operation->precondition == Precondition::kValueEquals) {
        Write* expected = FindPut(head.operation->expected_value);
        if (expected != nullptr && !head.IsRequired()) expected->possible_successors.push_back(index);
        continue;
      }
      chain.clear();
      for (WriteIndex link = index; link != kNoWrite; link = writes[link].successor) {
        is_chained[link] = true;
        chain.push_back(link);
        head.chain_ready = std::max(head.chain_ready, writes[link].GetHoldTime());
      }
      head.chain_tail = chain.back();
      for (size_t position = chain.size() - 1; position > 0; --position) {
        writes[chain[position - 1]].deadline.Tighten(writes[chain[position]].deadline);
      }
    }
    for (WriteIndex index = 0; index < writes.size(); ++index) {
      const Write& write = writes[index];
      if (write.IsRequired() && !is_chained[index]) return MakeViolation(*write.operation, "depends on itself");
      if (write.deadline.time < write.start) {
        return MakeViolation(*write.deadline.cause, "ended before the start of", *write.operation);
      }
    }
    return {};
  }

  KeyHistory history_;
  boost::unordered_flat_map<ValueId, WriteIndex> put_indexes_;
};

}  // namespace

void ObservationSet::Add(const Operation& operation) {
  observations_.push_back({static_cast<Time>(operation.start_ns), GetEndDeadline(operation)});
}

void ObservationSet::Finish() {
  std::ranges::sort(observations_, {}, &Observation::start);
  for (size_t index = observations_.size(); index > 1; --index) {
    observations_[index - 2].deadline.Tighten(observations_[index - 1].deadline);
  }
}

Deadline ObservationSet::GetDeadlineAfter(Time time) const {
  const auto next = std::ranges::upper_bound(observations_, time, {}, &Observation::start);
  return next == observations_.end() ? Deadline() : next->deadline;
}

Result<KeyHistory> ReduceKeyHistory(std::span<const Operation* const> operations) {
  return Reducer().Reduce(operations);
}

}  // namespace kaskade::history
