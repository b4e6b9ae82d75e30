#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "objects/records/payload_copier.h"
#include "replication/replica.h"

namespace kaskade {

// Which blobs of uncommitted entries may have lost all their copies.
enum class BlobRisk : uint8_t {
  kNone,    // No voter is known to have lost anything.
  kAbsent,  // Those that this member lacks: a voter may have been rolled back.
  kAll,     // A voter has lost its copy of the group, so the one here may be the last, and may be damaged.
};

// Rule O: a write that peering keeps without its payload may never have been acknowledged, and the value before it may
// have been. So a peering primary stores a copy of that value under a retained key, for `kaskade restore-previous`.
// The source of a lineage does the same (rule X). It goes on without a copy only on proof that the value is lost too.
// If the write is a move (rule G), the value of its source repairs it instead.
class ValueRetainer {
 public:
  // `store_copy` gets each copy as a put that has yet to be given its position.
  ValueRetainer(Replica& replica, std::function<void(LogEntry)> store_copy)
      : replica_(replica), store_copy_(std::move(store_copy)) {}

  // Returns whether it has dealt with every uncommitted entry. Until then, call it periodically.
  // Requires: the log is adopted.
  bool Poll(BlobRisk risk);
  void HandleBlobReply(const BlobReply& reply);
  // Says what the latest Poll waits for.
  const char* Describe() const { return wait_reason_; }

 private:
  enum class Pull : uint8_t { kNone, kRunning, kLost };

  // The work for one entry.
  struct Task {
    LogIndex index = 0;
    std::deque<ObjectRecord> values;  // The front is the newest earlier value that is not known to be lost.
    bool is_checking_entry = false;   // `copier` reads the entry's own blob.
    std::optional<PayloadCopier> copier;
    std::shared_ptr<Pull> pull = std::make_shared<Pull>();  // Shared with the host's callback.
    TimePoint next_pull_time;
    TimePoint next_copy_time;
    // Unless 0, the entry's blob is only absent here, and this is the nonce of the requests for it.
    uint64_t blob_nonce = 0;
    bool is_blob_held = false;  // By another voter.
    TimePoint next_blob_request_time;
  };

  bool MayLackPayload(const LogEntry& entry, BlobRisk risk) const;
  std::deque<ObjectRecord> ListEarlierValues(const ObjectRecord& record) const;
  // Returns the values of the source of the move `record` that have its inline payload.
  std::deque<ObjectRecord> ListSourceValues(const ObjectRecord& record) const;
  // Each returns whether the task is finished.
  bool PollTask(const ObjectRecord& record);
  bool PollCopy(const ObjectRecord& record);
  bool HasSpaceForCopy(const ObjectRecord& value) const;
  // Call when no copy can be made now. None is needed if another voter holds the blob of `record`.
  void RequestBlob(const ObjectRecord& record);

  Replica& replica_;
  const std::function<void(LogEntry)> store_copy_;
  LogIndex finished_index_ = 0;
  std::optional<Task> task_;
  const char* wait_reason_ = "";
};

// A primary's deletion of the retained values whose key has become readable again.
class RetainedValueSweeper {
 public:
  explicit RetainedValueSweeper(Replica& replica) : replica_(replica) {}

  // Returns the entries to append. Requires: the term's first entry is committed.
  std::vector<LogEntry> Sweep();

 private:
  enum class State : uint8_t { kIdle, kPrefetching, kPrefetched, kFinished };

  // Whether the version at `index` is replaced, or has an intact payload here.
  bool IsReplacedOrIntact(LogIndex index);

  Replica& replica_;
  std::shared_ptr<State> state_;  // Shared with the store's callback.
  std::string cursor_;
  std::map<LogIndex, std::shared_ptr<Verification>> verifications_;
};

}  // namespace kaskade
