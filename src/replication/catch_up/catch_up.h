#pragma once

#include <boost/circular_buffer.hpp>

#include "replication/catch_up/history_verifier.h"
#include "replication/catch_up/page_reader.h"
#include "replication/catch_up/record_installer.h"
#include "replication/replica.h"

namespace kaskade {

// Rule C: brings a log that is too far behind to the applied position of a source, by pulling the newest record of each
// changed key. Payloads that do not come along join the missing set. It reads from one source incarnation in
// each term.
class CatchUp {
 public:
  // An `urgent` catch-up does not queue behind those of the node's other groups.
  CatchUp(Replica& replica, Member source, Incarnation source_incarnation, bool urgent);

  // `payloads` are those of a RefillReply, or none.
  void HandleReply(const CatchUpReply& reply, const PackedPayloads& payloads = {});
  TimePoint Poll();
  // See RecordInstaller::RaisePurgeLimit.
  void RaisePurgeLimit(LogIndex index) { installer_.RaisePurgeLimit(index); }
  // Call for each append of the current row version, with an empty `permit` if it has none. It may end the catch-up.
  void HandleSkipPermit(const SkipPermit& permit);

  // Call at the end of the term. Returns whether it has progress to keep, and then allows only Resume.
  bool Suspend();
  // Continues from another source. Requires: the copy and its lineage are unchanged since Suspend.
  void Resume(Member source, Incarnation source_incarnation, bool urgent);

  // Whether the new source cannot continue the earlier pages. Only a new CatchUp helps then.
  bool IsAbandoned() const { return state_ == State::kAbandoned; }
  bool IsDone() const { return state_ == State::kDone; }
  bool has_skipped_records() const { return installer_.has_skipped_records(); }
  bool is_awaiting_space() const { return state_ == State::kAwaitingSpace; }
  Member source() const { return reader_->source(); }
  Incarnation source_incarnation() const { return reader_->source_incarnation(); }

 private:
  enum class State : uint8_t {
    kJoiningLog,  // A stand-in asks only for the snapshot. See JoinLog.
    kCopying,
    kErasing,  // It erases the own records that the current page does not list, and then requests that again.
    kAwaitingQuarantine,  // It requests the current page again once the quarantine has copied what that displaces.
    kAwaitingSpace,  // A pass that skipped records has reached the source's newest one, and follows the later ones.
    kAbandoned,
    kDone,
  };

  // The pass can continue after `index` from any source that has applied `applied_index` and has `last_request`. No
  // later entry has affected the pages through `index`.
  struct Checkpoint {
    LogIndex index = 0;
    LogIndex applied_index = 0;
    LogPosition last_request;
  };

  // A follower learns of a commit a few round trips after its primary, and one round trip has up to 64 pages.
  static constexpr size_t kMaxCheckpointCount = 256;

  // Both return false unless the next page of this pass follows `page`.
  bool HandlePage(const CatchUpReply& page, const PackedPayloads& payloads);
  bool HandleLastPage(const CatchUpReply& page);
  // Returns an empty permit if this copy may not become log-only.
  SkipPermit GetSkipPermit() const;
  // Call after a page with `snapshot` has advanced the cursor.
  void AddCheckpoint(const GroupSnapshot& snapshot);
  // Moves the cursor to the latest checkpoint through `max_applied_index`. Returns false if that is not possible.
  bool RewindToCheckpoint(LogIndex max_applied_index);
  // For the first page after Resume. Returns whether it continues the earlier ones.
  bool AcceptNewSource(const CatchUpReply& page);
  void StartJoin();
  void FinishJoin(const CatchUpReply& page);
  void HandleOutcome(RecordInstaller::Outcome outcome);
  void CheckPurgeHorizon(const CatchUpReply& page);
  // Whether `page` starts after records that this copy needs, since its source is log-only.
  bool OmitsRecords(const CatchUpReply& page) const;
  bool AcceptsPayloads() const;
  void StartPass(LogIndex after_index);
  void StartRebuild();
  // Does nothing while the tail waits for the quarantine.
  void Finish(GroupSnapshot snapshot);

  Replica& replica_;
  bool urgent_;
  std::optional<PageReader> reader_;  // Empty while it is suspended.
  HistoryVerifier verifier_{replica_};
  RecordInstaller installer_{replica_, urgent_};
  State state_ = State::kCopying;
  PageCursor cursor_;
  // Of this pass, in ascending order.
  boost::circular_buffer_space_optimized<Checkpoint> checkpoints_{kMaxCheckpointCount};
  bool is_checkpoint_current_ = false;  // No page has followed the last checkpoint.
  LogIndex copied_index_ = 0;           // The highest of any page.
  bool has_tried_join_ = false;
  SkipPermit skip_permit_;
  // That of the latest page, if this was a last one, while a permit that covers the skipped records may follow.
  std::optional<GroupSnapshot> held_snapshot_;
  bool is_source_new_ = false;  // AcceptNewSource has yet to succeed.
  bool needs_rebuild_ = false;  // The source may have purged a tombstone that this member lacks.
  // In a rebuild, the source's applied index at the first page: no record that was copied is deleted before it.
  LogIndex rebuild_start_index_ = 0;
  TimePoint pass_time_ = replica_.now();  // When the pass was started or last repeated.
  TimePoint next_request_time_;
};

}  // namespace kaskade
