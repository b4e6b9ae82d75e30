#pragma once

#include <array>
#include <compare>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <unordered_map>

#include "gateway/runtime/wait_list.h"
#include "gateway/s3_request.h"

namespace kaskade::gateway {

// Makes a gateway's overlapping unconditional puts of one key take effect in the order in which their requests began
// to arrive (journal/s3-put-order.md). Thread-safe.
//
// One put of a key commits at a time, the latest first. Its success supersedes each put that arrived earlier and was
// registered before that commit began: those succeed without a write. That is linearizable whatever the times are,
// since such a put was running during the whole commit, and can count as applied just before it.
//
// In a versioned bucket every successful put needs its own version. So there the earliest put commits first, and one
// that is overtaken nevertheless fails with SlowDown.
//
// The header of a put that is ordered by its connection may arrive after a later one has begun to commit, if packets
// are lost. It fails with SlowDown: its client may also have sent it only after that commit, so it cannot be
// superseded.
//
// The newest put of a key is the last to be shed: each commit of an earlier one is progress for it, it has priority
// while earlier ones exist, and while resources are scarce a queue of versioned puts drops its earliest members.
class PutSequencer {
 public:
  class Put;

  // While resources are scarce, this many versioned puts may wait ahead of one whose body has been verified.
  static constexpr size_t kMaxQueueLengthIfScarce = 4;

 private:
  struct Position {
    auto operator<=>(const Position&) const = default;

    TimePoint arrival_time;
    uint64_t registration_number = 0;
  };

  struct KeyState {
    std::list<Put*> puts;  // In the order of their positions.
    const Put* committing_put = nullptr;
    bool commits_earliest_first = false;  // It changes only while no put waits.
  };

  using KeyStates = std::map<std::pair<std::string, std::string>, KeyState>;  // By bucket and key.

  // Of the puts that are ordered by their connections. Two generations bound the memory, at about 6 MiB.
  class CommitHistory {
   public:
    void Add(uint64_t key_hash, TimePoint arrival_time);
    bool HasLaterPut(uint64_t key_hash, TimePoint arrival_time) const;

   private:
    static constexpr size_t kGenerationSize = 65536;

    std::array<std::unordered_map<uint64_t, TimePoint>, 2> generations_;  // The newer one first.
  };

  CommitHistory commits_;
  std::mutex mutex_;  // Also guards the members of each Put.
  KeyStates keys_;
  uint64_t registration_count_ = 0;
};

// Registers a put for its lifetime. Use it on the thread of `executor`.
class PutSequencer::Put {
 public:
  // `scope` may be null, and must outlive the put.
  Put(PutSequencer& sequencer, Executor& executor, const ObjectName& name, TimePoint arrival_time, RequestScope* scope,
      bool is_ordered_by_connection = false);
  Put(const Put&) = delete;
  Put& operator=(const Put&) = delete;
  ~Put();

  // Yields true when the put must commit, and false if it is superseded. Throws if the task's scope is cancelled, or
  // if it needs a version and a later put has overtaken it.
  Task<bool> WaitForTurn(bool expects_version = false);
  // Call after the commit has succeeded.
  void RecordCommit(bool has_version = false);

 private:
  // Returns the result of WaitForTurn, or nothing if the put must wait.
  std::optional<bool> TryTakeTurn(bool expects_version);
  bool IsQueued() const { return waiter_ && !is_superseded_ && !must_fail_; }
  void DropEarlierPuts();
  // Gives the last put of `state` priority if `has_priority` and it is not alone.
  static void SetPriorityOfNewest(const KeyState& state, bool has_priority);

  PutSequencer& sequencer_;
  Executor& executor_;
  RequestScope* const scope_;
  std::optional<uint64_t> key_hash_;  // Set if it is ordered by its connection. A collision costs only a retry.
  KeyStates::iterator key_;
  std::list<Put*>::iterator entry_;
  Position position_;
  bool is_superseded_ = false;
  bool must_fail_ = false;  // It has been dropped, or superseded by a put with a version.
  uint64_t registration_count_at_commit_ = 0;
  std::shared_ptr<WaitList> waiter_;  // Set if the body has ended, and the put has had to wait.
};

}  // namespace kaskade::gateway
