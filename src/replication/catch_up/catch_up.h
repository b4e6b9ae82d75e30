#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "replication/catch_up/page_window.h"
#include "replication/catch_up/recovery_pacer.h"
#include "replication/quarantine/drop_guard.h"
#include "replication/replica.h"

namespace kaskade {

inline constexpr size_t kMaxPageScale = 8;  // Receivers accept 1,024 records in a page.

// Rule C: brings a log that is too far behind to the applied position of a source, by pulling the newest record of each
// changed key. Payloads that do not come along join the missing set. Valid for one term and one source incarnation.
class CatchUp {
 public:
  // An `urgent` catch-up does not queue behind those of the node's other groups.
  CatchUp(Replica& replica, Member source, Incarnation source_incarnation, bool urgent);
  CatchUp(const CatchUp&) = delete;
  CatchUp& operator=(const CatchUp&) = delete;
  ~CatchUp() { StopRunning(); }

  // `payloads` are those of a RefillReply, or none.
  void HandleReply(const CatchUpReply& reply, const PackedPayloads& payloads = {});
  TimePoint Poll();

  bool IsDone() const { return done_; }
  bool has_skipped_records() const { return has_skipped_records_; }
  // Whether a pass that skipped records has reached the source's newest one.
  bool is_awaiting_space() const { return is_awaiting_space_; }
  Member source() const { return source_; }
  Incarnation source_incarnation() const { return source_incarnation_; }

 private:
  Duration GetRequestTimeout() const { return timeout_factor_ * 5 * replica_.options().resend_interval; }
  // Returns false unless the next page of this pass follows `reply`.
  bool InstallPage(const CatchUpReply& reply, const PackedPayloads& payloads);
  // Returns false if `page` shows that the log has diverged. Requests a learner's rebuild if the last one cannot tell.
  bool VerifyHistory(const CatchUpReply& page);
  // Moves the cursor back to `index`. A voter verifies the records through its commit index, but installs none.
  void RewindCursor(LogIndex index);
  // Adds to `unlisted_records_` the records through `verify_only_index_` that `page` omits from its range of indexes.
  void CollectUnlistedRecords(const CatchUpReply& page);
  // Whether one of those is still stored. After a complete pass, the source's history then lacks it.
  bool HasUnlistedRecord() const;
  void HandleTimeout();
  // Returns whether a request may be sent now. Takes one of the node's slots, unless the source is silent.
  bool TryStartRunning();
  // Whether the overdue reply may wait on a slow link, on which bytes from the source still arrive.
  bool MayReplyBeQueued() const;
  bool IsPaced() const;
  bool ShouldRefill() const;
  void StartRebuild();
  // These return false if the store is paused, or the quarantine needs time. The page is then requested again.
  bool EraseUnlistedRecords(const CatchUpReply& page);
  bool SecureReplacedRecords(const CatchUpReply& page);
  bool SecureRecord(const ObjectRecord& record);
  bool InstallRecord(const ObjectRecord& record, const Bytes& payload, bool is_last_of_index);
  bool HasSpaceForRecords() const;
  // Whether this store holds the payload of `record`, and would free it if the record were skipped.
  bool ClaimsPayload(const ObjectRecord& record, const std::optional<StoredObject>& stored) const;
  void SkipRecord(const ObjectRecord& record);
  // Rule L: frees the blob whose release the tombstone `record` shows, since this pass never reaches that entry.
  void ApplyBlobRelease(const ObjectRecord& record);
  // Starts again at the first record that may have been skipped.
  void RepeatPass();
  // Does nothing while the tail waits for the quarantine.
  void Finish(GroupSnapshot snapshot);
  void StopRunning();
  bool IsRebuilding() const {
    return replica_.log.lineage() == kNoLineage || replica_.log.lineage() == kDamagedLineage;
  }

  Replica& replica_;
  const Member source_;
  const Incarnation source_incarnation_;
  const bool urgent_;
  const bool is_new_stand_in_;  // It has no record yet, and copies no payload.
  bool running_ = false;
  bool done_ = false;
  bool has_timed_out_ = false;
  bool needs_rebuild_ = false;  // The source may have purged a tombstone that this member lacks.
  // Records did not fit. The pass goes on with those that free space, and is repeated once there is some.
  bool has_skipped_records_ = false;
  bool is_awaiting_space_ = false;
  bool is_awaiting_quarantine_ = false;
  std::optional<DropGuard> drop_guard_;  // From the first page of a rebuild on.
  // The unused blobs at the first skip of the pass, by their release key. No skipped record or entry uses one.
  std::map<std::string, RequestId> releasable_blobs_;
  TimePoint next_request_time_;                   // Set when such a pass has reached the source's newest record.
  TimePoint pass_time_ = replica_.now();          // When the pass was started or last repeated.
  uint64_t tag_ = 0;                              // Of the next page in flight, or 0.
  uint64_t last_tag_ = 0;                         // Of the last page that was requested.
  std::map<uint64_t, CatchUpReply> early_pages_;  // By tag. Their prefetch ended before that of page `tag_`.
  PageWindow window_;
  TimePoint request_time_;
  TimePoint request_deadline_;
  int timeout_factor_ = 1;            // Doubles with each timeout, since a late page is dropped and asked for again.
  std::unique_ptr<PullLease> lease_;  // If that request is a RefillRequest.
  uint64_t expected_payload_bytes_ = replica_.options().min_recovery_request_bytes;  // Of the next page.
  LogIndex cursor_;
  LogIndex previous_applied_;
  std::optional<ObjectRecord> copied_record_;   // The newest of an earlier catch-up, if the log may have diverged.
  std::vector<ObjectRecord> copied_term_ends_;  // Likewise the newest of each term.
  LogIndex verify_only_index_ = 0;              // A voter installs no record through it. 0 in a rebuild.
  bool is_last_request_unproven_ = false;       // The source's results do not reach back to that of this voter.
  bool has_rewound_to_start_ = false;
  std::deque<ObjectReference> unlisted_records_;  // The newest ones, up to kMaxUnlistedRecords.
  // The entries that the source has applied meanwhile, less the records received. Pacing must not let it get away.
  uint64_t unpaced_record_count_ = 0;
  // In a rebuild, the source's applied index at the first page: no record that was copied is deleted before it.
  LogIndex rebuild_start_index_ = 0;
  std::vector<LogEntry> dropped_tail_;  // After rule X it may hold the last copy of a payload.
};

// Stores the floor of `notice`, which lets a CatchUp install the page with its tag.
void HandleTimeFloor(Replica& replica, const TimeFloorNotice& notice);

// Each answers `request` from the applied state of `replica`. Requires: Replica::IsRequiredSyncComplete.
void ServeCatchUp(Replica& replica, const CatchUpRequest& request);
void ServeCatchUpSeries(Replica& replica, const CatchUpSeriesRequest& request);
void ServeRefill(Replica& replica, const RefillRequest& request);

}  // namespace kaskade
