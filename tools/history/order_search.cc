// A depth-first search that sweeps time and executes a write only when a deadline forces one. Two reductions leave it
// nothing to choose on a key with only puts and reads, however many are concurrent (journal/history-checker.md):
// - An unconditional write can hide any chain of puts that is ready, by running in the same instant just after it.
// - Among interchangeable writes, the one with the earliest deadline is the best to execute.

#include "history/order_search.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <boost/container/small_vector.hpp>
#include <boost/container_hash/hash.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "history/history_file.h"

namespace kaskade::history {
namespace {

using Precondition = Operation::Precondition;

// The move that places the due chain just before the latest unconditional write. Any other move is a WriteIndex.
constexpr WriteIndex kHideDueChain = kNoWrite - 1;

constexpr uint64_t kBaseStepLimit = 1'000'000;
constexpr uint64_t kStepLimitPerWrite = 16;

// Writes in deadline order, with a tree of minimum start times to skip those that have not started.
class WriteQueue {
 public:
  void Add(WriteIndex index) { indexes_.push_back(index); }

  // Calls `visit` with each write whose interval contains `time`, until it returns false.
  template <typename Visitor>
  void VisitAvailable(const std::vector<Write>& writes, Time time, Visitor visit) {
    if (indexes_.empty()) return;
    if (start_tree_.empty()) BuildTree(writes);
    const auto first =
        std::ranges::partition_point(indexes_, [&](WriteIndex index) { return writes[index].deadline.time < time; });
    const size_t leaf_count = start_tree_.size() / 2;
    if (first == indexes_.end()) return;
    for (size_t node = leaf_count + (first - indexes_.begin()); node != 0;) {
      if (start_tree_[node] <= time) {
        if (node < leaf_count) {
          node *= 2;
          continue;
        }
        if (!visit(indexes_[node - leaf_count])) return;
      }
      node >>= std::countr_one(node);
      if (node != 0) ++node;
    }
  }

 private:
  void BuildTree(const std::vector<Write>& writes) {
    const size_t leaf_count = std::bit_ceil(indexes_.size());
    start_tree_.assign(2 * leaf_count, kInfinity);
    for (size_t leaf = 0; leaf < indexes_.size(); ++leaf) start_tree_[leaf_count + leaf] = writes[indexes_[leaf]].start;
    for (size_t node = leaf_count - 1; node > 0; --node) {
      start_tree_[node] = std::min(start_tree_[2 * node], start_tree_[2 * node + 1]);
    }
  }

  std::vector<WriteIndex> indexes_;
  std::vector<Time> start_tree_;
};

using WriteSet = boost::container::small_vector<WriteIndex, 4>;  // Sorted.

// The state after a prefix of the write order.
struct Configuration {
  WriteIndex value = kNoWrite;      // The put whose value the key has.
  uint32_t cursor = 0;              // The first chain, in deadline order, that must still be executed.
  Time hiding_time = kBeforeStart;  // Of the latest unconditional write.
  Deadline absence_deadline;        // By when the key must be absent again.
  Deadline mismatch_deadline;       // By when the key must have a value other than `value`.
  Deadline next;                    // By when the next write must take effect.
  WriteSet executed;                // Chains whose deadline has not passed.
};

class OrderSearch {
 public:
  explicit OrderSearch(const KeyHistory& history)
      : history_(history), writes_(history.writes), has_links_(!std::ranges::all_of(writes_, IsPlain)) {
    for (WriteIndex index = 0; index < writes_.size(); ++index) {
      if (writes_[index].chain_tail != kNoWrite) chains_.push_back(index);
    }
    std::ranges::stable_sort(chains_, {}, [this](WriteIndex index) { return writes_[index].deadline.time; });
    for (const WriteIndex index : chains_) {
      const Write& write = writes_[index];
      if (!write.IsPut()) {
        deletes_.Add(index);
      } else if (write.operation->precondition == Precondition::kAbsent) {
        creations_.Add(index);
      } else {
        (IsPlain(write) ? plain_puts_ : linked_puts_).Add(index);
      }
    }
  }

  std::optional<Violation> Run() {
    Configuration initial;
    initial.mismatch_deadline = history_.presences.GetDeadlineAfter(kBeforeStart);
    SetNextDeadline(initial);
    if (initial.next.time == kInfinity) return std::nullopt;
    stack_.push_back({std::move(initial)});
    for (uint64_t step_count = 0; !stack_.empty(); ++step_count) {
      if (step_count > kBaseStepLimit + kStepLimitPerWrite * writes_.size()) {
        return Violation{.undecided = true, .description = "the search gave up; so far, " + DescribeObstacle()};
      }
      const WriteIndex move = TakeNextMove(stack_.back());
      if (move == kNoWrite) {
        RecordFailure(stack_.back().configuration);
        stack_.pop_back();
        continue;
      }
      Configuration configuration = Execute(stack_.back().configuration, move);
      if (configuration.next.time == kInfinity) return std::nullopt;
      if (GetHoldTime(configuration) > configuration.next.time) {
        RecordObstacle(configuration);
      } else if (!IsKnownFailure(configuration)) {
        stack_.push_back({std::move(configuration)});
      }
    }
    return Violation{.description = DescribeObstacle()};
  }

 private:
  struct Frame {
    Configuration configuration;
    enum class Stage : uint8_t { kNew, kTriedDueMove, kListedMoves } stage = Stage::kNew;
    std::vector<WriteIndex> moves;  // Untried, best last.
  };

  // Whether no conditional write names the value of `put`.
  static bool IsPlain(const Write& put) {
    return put.successor == kNoWrite && put.possible_successors.empty() && put.mismatches.empty();
  }

  bool CanHide(const Write& head, Time time) const {
    return head.operation->precondition == Precondition::kNone && head.chain_ready <= time &&
           writes_[head.chain_tail].IsPut();
  }

  Time GetHoldTime(const Configuration& configuration) const {
    return configuration.value == kNoWrite ? kBeforeStart : writes_[configuration.value].GetHoldTime();
  }

  WriteIndex GetSuccessor(const Configuration& configuration) const {
    return configuration.value == kNoWrite ? kNoWrite : writes_[configuration.value].successor;
  }

  void SetNextDeadline(Configuration& configuration) const {
    configuration.next = configuration.mismatch_deadline;
    configuration.next.Tighten(configuration.absence_deadline);
    if (const WriteIndex successor = GetSuccessor(configuration); successor != kNoWrite) {
      configuration.next.Tighten(writes_[successor].deadline);
    }
    for (; configuration.cursor < chains_.size(); ++configuration.cursor) {
      const WriteIndex index = chains_[configuration.cursor];
      const Write& write = writes_[index];
      if (!write.IsRequired()) break;
      if (CanHide(write, configuration.hiding_time) && write.deadline.time < GetHoldTime(configuration)) continue;
      if (std::ranges::binary_search(configuration.executed, index)) continue;
      configuration.next.Tighten(write.deadline);
      break;
    }
    const auto expired = std::ranges::remove_if(configuration.executed, [&](WriteIndex index) {
      return writes_[index].deadline.time < configuration.next.time;
    });
    configuration.executed.erase(expired.begin(), expired.end());
  }

  Configuration Execute(Configuration configuration, WriteIndex move) const {
    const WriteIndex index = move == kHideDueChain ? chains_[configuration.cursor] : move;
    const Write& write = writes_[index];
    const Time time = configuration.next.time;
    if (write.chain_tail != kNoWrite) {
      configuration.executed.insert(std::ranges::lower_bound(configuration.executed, index), index);
    }
    if (move != kHideDueChain) {
      if (write.operation->precondition == Precondition::kNone) configuration.hiding_time = time;
      if (!write.IsPut()) {
        configuration.absence_deadline = {};
      } else if (configuration.value == kNoWrite) {
        configuration.absence_deadline = history_.absences.GetDeadlineAfter(time);
      }
      configuration.value = write.IsPut() ? index : kNoWrite;
      configuration.mismatch_deadline = (write.IsPut() ? write.mismatches : history_.presences).GetDeadlineAfter(time);
    }
    SetNextDeadline(configuration);
    return configuration;
  }

  // Returns the move for the chain whose own deadline has come, if the key's state allows it.
  WriteIndex FindDueMove(const Configuration& configuration) const {
    if (configuration.cursor == chains_.size()) return kNoWrite;
    const WriteIndex index = chains_[configuration.cursor];
    const Write& write = writes_[index];
    if (write.deadline.time != configuration.next.time) return kNoWrite;
    if (CanHide(write, configuration.hiding_time)) return kHideDueChain;
    if (GetSuccessor(configuration) != kNoWrite) return kNoWrite;
    const bool is_present = configuration.value != kNoWrite;
    if (is_present ? write.operation->precondition == Precondition::kAbsent : !write.IsPut()) return kNoWrite;
    return index;
  }

  // Returns the writes other than the due one that are worth executing next, best first.
  std::vector<WriteIndex> ListMoves(const Configuration& configuration) {
    const Time time = configuration.next.time;
    const bool is_present = configuration.value != kNoWrite;
    std::vector<WriteIndex> moves;
    if (const WriteIndex successor = GetSuccessor(configuration); successor != kNoWrite) {
      if (writes_[successor].start <= time) moves.push_back(successor);
      return moves;
    }

    const auto is_executed = [&](WriteIndex index) {
      return std::ranges::binary_search(configuration.executed, index);
    };
    // Adds the first interchangeable write of `queue`, and with `add_others` each one that is not interchangeable.
    const auto add_moves = [&](WriteQueue& queue, bool add_others) {
      bool has_first = false;
      queue.VisitAvailable(writes_, time, [&](WriteIndex index) {
        if (is_executed(index)) return true;
        const bool is_interchangeable = IsPlain(writes_[index]) && writes_[index].chain_ready <= time;
        if (is_interchangeable ? !std::exchange(has_first, true) : add_others) moves.push_back(index);
        return add_others || !has_first;
      });
    };
    const WriteIndex due_move = FindDueMove(configuration);
    const Time mismatch_time = configuration.mismatch_deadline.time;
    // A hidden put can still run for real before it expires: to end a value, or to hide a chain that is ready by now.
    const bool needs_put = !is_present || mismatch_time == time || (has_links_ && due_move == kHideDueChain);
    if (!is_present) add_moves(creations_, true);
    if (needs_put) add_moves(plain_puts_, mismatch_time == time);
    if (is_present) add_moves(deletes_, false);
    linked_puts_.VisitAvailable(writes_, time, [&](WriteIndex index) {
      const Write& head = writes_[index];
      const bool is_useless = !needs_put && CanHide(head, time) && writes_[head.chain_tail].possible_successors.empty();
      if (!is_useless && !is_executed(index)) moves.push_back(index);
      return true;
    });
    if (is_present) {
      for (const WriteIndex index : writes_[configuration.value].possible_successors) {
        if (writes_[index].start <= time) moves.push_back(index);
      }
    }
    std::erase(moves, due_move);
    return moves;
  }

  WriteIndex TakeNextMove(Frame& frame) {
    if (frame.stage == Frame::Stage::kNew) {
      frame.stage = Frame::Stage::kTriedDueMove;
      if (const WriteIndex due = FindDueMove(frame.configuration); due != kNoWrite) return due;
    }
    if (frame.stage == Frame::Stage::kTriedDueMove) {
      frame.stage = Frame::Stage::kListedMoves;
      frame.moves = ListMoves(frame.configuration);
      std::ranges::reverse(frame.moves);
    }
    if (frame.moves.empty()) return kNoWrite;
    const WriteIndex move = frame.moves.back();
    frame.moves.pop_back();
    return move;
  }

  // A configuration fails if one failed that differs only by having executed fewer writes that were not required.
  using FailureKey = std::pair<std::array<Time, 5>, std::vector<WriteIndex>>;

  std::pair<FailureKey, WriteSet> SplitConfiguration(const Configuration& configuration) const {
    FailureKey key{{configuration.value, configuration.hiding_time, configuration.absence_deadline.time,
                    configuration.mismatch_deadline.time, configuration.next.time},
                   {}};
    WriteSet optional_writes;
    for (const WriteIndex index : configuration.executed) {
      if (writes_[index].IsRequired()) {
        key.second.push_back(index);
      } else {
        optional_writes.push_back(index);
      }
    }
    return {std::move(key), std::move(optional_writes)};
  }

  void RecordFailure(const Configuration& configuration) {
    RecordObstacle(configuration);
    auto [key, optional_writes] = SplitConfiguration(configuration);
    failures_[std::move(key)].push_back(std::move(optional_writes));
  }

  bool IsKnownFailure(const Configuration& configuration) const {
    if (failures_.empty()) return false;
    const auto split = SplitConfiguration(configuration);
    const auto found = failures_.find(split.first);
    if (found == failures_.end()) return false;
    return std::ranges::any_of(found->second,
                               [&](const WriteSet& failed) { return std::ranges::includes(split.second, failed); });
  }

  // Keeps the dead end that lies furthest in time, which is the best explanation of a violation.
  void RecordObstacle(const Configuration& configuration) {
    if (obstacle_.cause != nullptr && configuration.next.time <= obstacle_.time) return;
    obstacle_ = configuration.next;
    obstacle_value_ = configuration.value;
  }

  std::string DescribeObstacle() const {
    if (obstacle_.cause == nullptr) return "no order failed";
    const std::string text = fmt::format("no order explains [{}]", FormatOperation(*obstacle_.cause));
    if (obstacle_value_ == kNoWrite) return text + " while the key is absent";
    const Write& put = writes_[obstacle_value_];
    const std::string reader =
        put.last_reader != nullptr ? fmt::format(", still seen by [{}]", FormatOperation(*put.last_reader)) : "";
    return fmt::format("{} after [{}]{}", text, FormatOperation(*put.operation), reader);
  }

  const KeyHistory& history_;
  const std::vector<Write>& writes_;
  const bool has_links_;
  std::vector<WriteIndex> chains_;  // Their first writes, in deadline order.
  WriteQueue plain_puts_;
  WriteQueue linked_puts_;
  WriteQueue creations_;
  WriteQueue deletes_;
  std::vector<Frame> stack_;
  boost::unordered_flat_map<FailureKey, std::vector<WriteSet>> failures_;
  Deadline obstacle_;
  WriteIndex obstacle_value_ = kNoWrite;
};

}  // namespace

std::optional<Violation> SearchWriteOrder(const KeyHistory& history) { return OrderSearch(history).Run(); }

}  // namespace kaskade::history
