#pragma once

// Messages between the members of a group (docs/protocol.md).

#include <optional>
#include <string>
#include <vector>

#include "base/heap_optional.h"
#include "base/records.h"
#include "map/cluster_map.h"
#include "wire/client_messages.h"

namespace kaskade {

struct GroupHeader {
  GroupId group = 0;
  Term term = 0;  // Of the sender's row. The receiver ignores the body unless its own term is equal.
  RowVersion row_version = 0;
  Member sender;
  Incarnation sender_incarnation = 0;
  Incarnation receiver_incarnation = 0;  // Rule B: any other incarnation ignores the message.
  HeapOptional<GroupRow> row;            // The sender's row, if the receiver may lack it.
};

// Tells the sender of a message of an older term about the newer row.
struct RowNotice {
  GroupHeader header;
};

// Rule C: lets a voter whose catch-up has skipped records take the primary's position, as a log-only copy.
struct SkipPermit {
  LogIndex index = 0;      // Both other voters have durably applied this index, as whole copies.
  bool is_due = false;     // The receiver should stop waiting for space.
  bool is_urgent = false;  // The third voter has failed, so no entry commits without the receiver.
};

// Rule W. Without entries it carries the commit index, or asks for a confirmation of the term. A voter that
// follows the primary may relay entries with it, under the receiver's row version; the reply still goes to the primary.
struct Append {
  GroupHeader header;
  LogPosition previous;
  std::vector<LogEntry> entries;
  LogIndex commit_index = 0;
  LogIndex base_index = 0;       // The primary can resend only entries after this index.
  LogIndex retention_index = 0;  // All live members hold these entries, or all other voters have applied them durably.
  LogIndex purge_horizon = 0;
  VoterSet pending_voters;    // Rule V: the mark of a change of `header.row_version`, or empty.
  uint64_t confirmation = 0;  // A counter that the reply repeats.
  // From cluster version 4, to a voter that may need a catch-up. It holds only under `header.row_version`.
  Extension<SkipPermit> skip_permit;
  bool reply_now = false;  // Reply at once, and not only when the entries become durable.
  // Rule C, from cluster version 4 and while a member may become a log-only voter: the primary has durably applied this
  // index.
  Extension<LogIndex> durable_commit_index;
};

struct AppendReply {
  enum class State : uint8_t { kMatched, kMismatched, kCatchingUp };
  // Added to `missing_count` by a log-only copy (rule C), which cannot count what it lacks.
  static constexpr uint64_t kLogOnlyFlag = uint64_t{1} << 61;

  GroupHeader header;
  State state = State::kMatched;
  LogIndex durable_index = 0;  // The member's log matches the primary's and is durable through this index.
  LogPosition last;
  // With kMismatched, `previous.index` of the rejected append. With kMatched, Replica::previous_term until the member
  // is durable through an entry of this term, and otherwise 0.
  uint64_t detail = 0;
  LogIndex commit_index = 0;
  LogIndex durable_commit_index = 0;  // A commit index that survives a restart.
  RowVersion marked_row_version = 0;  // The row version whose pending mark the member holds, or 0.
  uint64_t confirmation = 0;
  uint64_t missing_count = 0;
  SpaceState space = SpaceState::kNormal;
  Extension<LogIndex> log_only_index;  // From cluster version 4: the start of a log-only copy.
};

// Rule P. A voter's state at the start of a term, which it sends to the new primary unasked.
struct Report {
  GroupHeader header;
  bool has_history = true;  // False after rule X, until it has caught up: the report then does not count.
  LogPosition last;         // Counts entries that are not yet durable.
  LogIndex commit_index = 0;
  LogPosition acknowledged;   // The newest index that it acknowledged, and the term to which it did.
  bool is_untrusted = false;  // Rule O: its disk may have been rolled back.
  LogPosition tail_previous;
  std::vector<LogEntry> tail;        // Follows `tail_previous`; may end before `last` if it answers a ReportRequest.
  bool tail_starts_at_base = false;  // The voter has no earlier entry in memory.
  uint32_t round = 0;                // Of the ReportRequest, or 0.
  LogIndex log_only_index = 0;       // Rule C: the voter may lack the records through this index.
};

// The form in which release 34df209 sends an untrusted report in a cluster without takeovers.
struct PartnerReport {
  GroupHeader header;
  TargetSet partners;
  Report report;
};

// Rule O. The answer to an append of a term that is older than the receiver's incarnation.
struct AdmissionRequest {
  GroupHeader header;
};

struct Admission {
  GroupHeader header;
  LogIndex last_index = 0;  // Of the primary. The member has caught up once it is durable through this index.
};

struct ReportRequest {
  GroupHeader header;
  std::optional<LogIndex> tail_after;  // Start the tail after this index, or as near to it as the log allows.
  uint32_t round = 0;
};

// As the `previous_applied` of a CatchUpRequest, it marks that of a backfill, whose sender follows the log itself. As
// the `cursor` too, it asks only for the source's snapshot.
inline constexpr LogIndex kEndOfLog = (LogIndex{1} << 62) - 1;

// Rule C. Asks for a page of the compacted log.
struct CatchUpRequest {
  bool IsBackfill() const { return previous_applied == kEndOfLog && cursor != kEndOfLog; }

  GroupHeader header;
  uint64_t tag = 0;
  LogIndex cursor = 0;            // The end of the previous page.
  LogIndex previous_applied = 0;  // The source's applied index at the previous page.
};

// For a backfill, `snapshot.applied` is the newest position that the source's records reflect, and the only element of
// `snapshot.results` is the position through which they reflect every entry.
struct CatchUpReply {
  GroupHeader header;
  uint64_t tag = 0;
  LogIndex after_index =
      0;  // `records` is every record after this index, through the last one's. A log-only source raises it.
  std::vector<ObjectRecord> records;  // In index order.
  bool is_last = false;               // No record follows.
  GroupSnapshot snapshot;             // Of the source. The last page has its results, and a first one its term ends.
};

// Rule M. Precedes the last page of a catch-up, whose receiver never sees the tombstones that the source has purged.
struct TimeFloorNotice {
  GroupHeader header;
  uint64_t tag = 0;  // Of that page.
  uint64_t unix_us = 0;
  Extension<uint64_t> leading_unix_us;  // From cluster version 4, if the source has a higher floor that it ignores.
};

inline constexpr uint32_t kMaxSeriesPageCount = 64;

// Asks for up to `page_count` pages, with consecutive tags. After each page but the group's last, the source handles
// the request that the receiver would send next.
struct CatchUpSeriesRequest {
  CatchUpRequest page;
  uint32_t page_count = 1;
};

// Asks for a page together with its inline payloads. The source may answer with a CatchUpReply instead.
struct RefillRequest {
  CatchUpRequest page;
};

struct RefillReply {
  CatchUpReply page;
  PackedPayloads payloads;  // Of `page.records`.
};

// Rule C. A node that stores a group whose row omits it asks the primary whether it may delete that copy.
struct ReleaseRequest {
  GroupHeader header;
};

// The voters of `header.row_version` are the targets, and hold every object. There is no reply otherwise.
struct ReleaseReply {
  GroupHeader header;
};

// Rule V. A copy that is neither a voter nor a target holds no payload of a record through `index`.
struct PayloadFloorNotice {
  GroupHeader header;
  LogIndex index = 0;
};

// Rule V. Asks a voter to read the payloads of its records after `after_index`, through the committed `through`.
struct VerificationRequest {
  GroupHeader header;
  LogIndex after_index = 0;
  LogPosition through;
};

// The sender has read the payloads of that range, and lacks none.
struct VerificationReply {
  GroupHeader header;
  LogIndex after_index = 0;
  LogIndex through_index = 0;
};

// Rule L. Asks a voter to reply once it holds the blob durably, and to copy it from `holders` if it does not.
struct BlobRequest {
  GroupHeader header;
  RequestId blob;
  BlobDigest digest;
  TargetSet holders;
  uint64_t nonce = 0;
  LogIndex result_index = 0;  // The primary may have forgotten refusals through this index.
  Extension<bool> is_move;    // Rule G, from cluster version 4: `blob` and `digest` are those of a record.
};

struct BlobReply {
  GroupHeader header;
  RequestId blob;
  uint64_t nonce = 0;
  bool held = false;  // False if no holder could supply it.
};

// Asks the primary to commit a refusal for a blob that no write has used.
struct BlobExpiry {
  GroupHeader header;
  RequestId blob;
};

// A committed put.
struct CopyQuery {
  std::string key;
  LogPosition position;
  std::optional<RequestId> blob;
  bool verify = false;  // Read the payload, since it may have been stored long ago.
};

// Rule A. Asks a voter whether it durably holds a payload, and to pull it if it does not.
struct CopyRequest {
  GroupHeader header;
  CopyQuery query;
};

struct CopyReply {
  GroupHeader header;
  LogPosition position;
  bool held = false;  // Also true if the voter has applied a newer version of the key.
};

// Asks any node for inline payloads in the sender's missing set. Without `objects` it is a notice (IsPullNotice).
struct RecoveryRequest {
  uint64_t tag = 0;
  GroupId group = 0;
  std::vector<ObjectReference> objects;
};

struct RecoveryReply {
  uint64_t tag = 0;
  std::vector<std::optional<Bytes>> payloads;  // In request order; unset where the node lacks that version.
};

}  // namespace kaskade
