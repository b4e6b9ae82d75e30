#pragma once

#include <compare>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "gateway/runtime/wait_list.h"
#include "gateway/s3_request.h"

namespace kaskade::gateway {

// Makes a gateway's overlapping unconditional puts of one key take effect in the order in which their bodies ended
// (journal/s3-put-order.md). Thread-safe.
//
// One put of a key commits at a time, the latest first. Its success supersedes each put that ended earlier and was
// registered before that commit began: those succeed without a write. That is linearizable whatever the times are,
// since such a put was running during the whole commit, and can count as applied just before it.
//
// In a versioned bucket every successful put needs its own version. So there the earliest put commits first, and one
// that is overtaken nevertheless fails with SlowDown.
class PutSequencer {
 public:
  class Put;

 private:
  struct Position {
    auto operator<=>(const Position&) const = default;

    TimePoint body_end_time;
    uint64_t registration_number = 0;
  };

  struct KeyState {
    std::list<Put*> puts;
    const Put* committing_put = nullptr;
    bool commits_earliest_first = false;  // It changes only while no put waits.
  };

  using KeyStates = std::map<std::pair<std::string, std::string>, KeyState>;  // By bucket and key.

  std::mutex mutex_;  // Also guards the members of each Put.
  KeyStates keys_;
  uint64_t registration_count_ = 0;
};

// Registers a put for its lifetime. Use it on the thread of `executor`.
class PutSequencer::Put {
 public:
  Put(PutSequencer& sequencer, Executor& executor, const ObjectName& name);
  Put(const Put&) = delete;
  Put& operator=(const Put&) = delete;
  ~Put();

  // Yields true when the put must commit, and false if it is superseded. Throws if the task's scope is cancelled, or
  // if a put with a version has overtaken it.
  Task<bool> WaitForTurn(TimePoint body_end_time, bool expects_version = false);
  // Call after the commit has succeeded.
  void RecordCommit(bool has_version = false);

 private:
  bool IsSuperseded() const { return superseded_before_ && position_ < *superseded_before_; }
  // Returns the result of WaitForTurn, or nothing if the put must wait.
  std::optional<bool> TryTakeTurn(TimePoint body_end_time, bool expects_version);

  PutSequencer& sequencer_;
  Executor& executor_;
  const RequestScope* scope_ = nullptr;
  KeyStates::iterator key_;
  std::list<Put*>::iterator entry_;
  Position position_;  // Its time is valid once the body has ended.
  std::optional<Position> superseded_before_;
  bool is_superseded_by_version_ = false;
  uint64_t registration_count_at_commit_ = 0;
  std::shared_ptr<WaitList> waiter_;  // Set if the body has ended, and the put has had to wait.
};

}  // namespace kaskade::gateway
