#pragma once

// Requests that clients send to nodes, and their replies. A reply repeats the `tag` of its request.

#include <optional>
#include <string>
#include <vector>

#include "base/heap_optional.h"
#include "base/records.h"
#include "kaskade/batch.h"
#include "map/cluster_map.h"
#include "wire/map_update.h"

namespace kaskade {

// The most payload bytes in one message, and the upper bound of ClusterSettings::inline_limit.
inline constexpr uint32_t kMaxChunkSize = 1024 * 1024;

// Every code except kOk and kInterrupted means that this attempt had no effect and never will.
enum class ReplyCode : uint8_t {
  kOk,
  kNotServing,      // The node is not the primary, or not a voter that may answer. Use the reply's row, or retry.
  kInterrupted,     // The primary lost its term after it appended the write. Retry with the same request ID.
  kOverloaded,      // A queue is full. Retry after a backoff.
  kNoSpace,         // Too few voters have space.
  kStaleRequest,    // `issued_unix_us` is outside the window in which duplicates are detected (rule D).
  kPayloadMissing,  // This node lacks the payload; for a write, no voter holds the blob.
  kBadChecksum,
  kInvalid,  // Malformed, or past a limit.
  kDenied,   // By MayAccessKeys.
  kSplit,    // Rule Y6: the group is retired. Fetch the map of `map_epoch`, and route again.
};

// Starts every request about one group.
struct RequestHeader {
  uint64_t tag = 0;
  GroupId group = 0;
  RowVersion row_version = 0;  // Of the client's row.
};

struct ReplyHeader {
  uint64_t tag = 0;
  ReplyCode code = ReplyCode::kOk;
  Epoch map_epoch = 0;         // Of the node's map; a client that is behind sends a MapRequest.
  RowVersion row_version = 0;  // Of the row under which the node answered.
  HeapOptional<GroupRow> row;  // That row, unless the request named its version.
};

// Rule R.
enum class ReadPath : uint8_t {
  // The primary answers alone, after a commit quorum has confirmed its term. A kOk reply is final.
  kPrimary,
  // One half of a pair read: a replica returns the newest entry that it has applied or holds durably. The primary
  // returns a committed entry: at once with `pending_index`, or after the key's newest entry is committed. If it had to
  // wait it includes the start of an inline payload even for `length` 0.
  kPair,
  // The other half when the first goes to the primary: the voter returns no entry, only its row and pending voters.
  kConfirm,
};

struct ReadRequest {
  RequestHeader header;
  ReadPath path = ReadPath::kPair;
  std::string key;  // Empty for kConfirm.
  uint64_t offset = 0;
  uint32_t length = 0;  // At most kMaxChunkSize; 0 asks for no payload.
  // Another voter lacks this voter's newest entry of `key`. Asks it to relay its log tail, so that a pair can prove the
  // entry although the primary failed between its sends.
  bool relay_tail = false;
  bool allow_pending = false;  // The primary may answer with `pending_index` instead of waiting for a commit.
};

// A blob's bytes in a ReadReply delay the small messages behind it. So a `length` of the inline limit, 1 and a multiple
// of this step asks for the rest of a blob only if all of it fits. Release 0244dab returns the start of it anyway.
inline constexpr uint32_t kAllOrNothingLengthStep = 64 * 1024;

inline bool IsPayloadOmitted(const ObjectRecord& record, uint64_t offset, uint64_t length, uint32_t inline_limit) {
  return record.blob && length > inline_limit && (length - inline_limit) % kAllOrNothingLengthStep == 1 &&
         record.size > offset && record.size - offset > length;
}

// A pair read needs kOk replies from two different members with equal `header.row_version`. Both must be in that row's
// voters and in the `pending_voters` of either reply, if not empty. If one reply is `from_primary`, its record is the
// answer, unless the other's `durable_index` has reached its `pending_index`. Otherwise the answer is the record with
// the higher index, provided that a reply with its position is `committed` or both replies have its position and are
// `acknowledged`.
struct ReadReply {
  ReplyHeader header;
  Member member;
  VoterSet pending_voters;
  bool from_primary = false;
  LogIndex pending_index = 0;  // From the primary: the key's oldest uncommitted entry, or 0 if it waited or has none.
  LogIndex durable_index = 0;  // From a replica: no entry that it ever acknowledged in this term is past this index.
  // Kind kPut or kDelete, with `key` left empty. An absent key is a kDelete with term 0 at the purge horizon.
  ObjectRecord record;
  bool committed = false;
  bool acknowledged = false;  // The entry is of the row's term and this voter holds it durably.
  // The requested range, clipped to the object. Unset if none was asked for or if this node lacks the payload.
  std::optional<Chunk> chunk;
};

// Reads part of one committed version from any node that holds it: a voter, learner or past member. Nodes send it too.
struct PayloadRequest {
  RequestHeader header;
  std::string key;
  LogPosition position;
  // If set, it names the bytes. A node then sets `position` only for background recovery, which the source paces.
  std::optional<RequestId> blob;
  uint64_t offset = 0;
  uint32_t length = 0;  // At most kMaxChunkSize.
};

struct PayloadReply {
  ReplyHeader header;  // kPayloadMissing if the node lacks that version; to a node, kInterrupted if its read failed.
  Chunk chunk;
};

// A node sends a blob's bytes unread, with their stored checksum. A receiver whose check fails has the node verify the
// range, and so repair the blob if it is damaged. There is no reply.
struct DamageReport {
  GroupId group = 0;
  RequestId blob;
  uint64_t offset = 0;
  uint64_t length = 0;  // Only the first kMaxChunkSize bytes are verified.
};

// The size and CRC32C of a whole blob.
struct BlobDigest {
  uint64_t size = 0;
  uint32_t crc32c = 0;

  bool operator==(const BlobDigest&) const = default;
};

// Rule L. The client streams a large payload to every live voter, in order, and then sends a WriteRequest. One holder
// is enough for that: the primary has other voters copy the blob before it appends the entry.
struct StageRequest {
  RequestHeader header;
  RequestId blob;
  uint64_t offset = 0;
  Chunk chunk;
  std::optional<BlobDigest> digest;  // On the last chunk. Its reply comes once the blob is durable.
};

struct StageReply {
  ReplyHeader header;        // kPayloadMissing if `offset` is past the staged size.
  uint64_t staged_size = 0;  // Where an upload resumes.
};

// A SideRecord with encoded metadata.
struct SideWrite {
  EntryKind kind = EntryKind::kPut;  // kPut or kDelete.
  std::string key;
  std::string metadata;
  RecordOptions options;
};

// Rule G. See Batch.
struct WriteBatch {
  std::vector<KeyCondition> conditions;
  std::vector<SideWrite> side_writes;
  RecordOptions options;
};

struct WriteRequest {
  RequestHeader header;
  RequestId request;
  // Rule D: the client's time at the first attempt, kept for all retries. After kStaleRequest the client may restart
  // with the reply's `suggested_unix_us` only if every attempt so far was answered as having no effect; otherwise the
  // outcome is unknown.
  uint64_t issued_unix_us = 0;
  // Rule M, from cluster version 4: the client's own wall clock, which no `suggested_unix_us` has corrected.
  Extension<uint64_t> client_unix_us;
  EntryKind kind = EntryKind::kPut;  // kPut or kDelete.
  std::string key;
  Condition condition;
  std::string metadata;
  BlobDigest digest;
  std::optional<Bytes> payload;  // Unset for a delete, and for a put whose payload is staged under `request`.
  TargetSet blob_holders;        // The nodes on which the client completed the blob.
  // Asks a voter that is not the primary to probe the primary and to keep the write until the term changes, at most
  // for a second. It runs the write if it becomes the primary, and otherwise replies kNotServing.
  bool hold = false;
  uint32_t timeout_ms = 0;  // The node refuses the write if it could not start it in this time; 0 means no limit.
  // From cluster version 4: set if a staged put has `abandon` for lack of space, and not because its blob is lost.
  Extension<bool> lacks_space;
  // Unless an earlier attempt is in the log, commits the result kUnavailable instead of the write. That settles the
  // outcome of a write whose blob is lost, or for which the disks have no space.
  bool abandon = false;
  Extension<WriteBatch> batch;  // From cluster version 3.
};

struct WriteReply {
  ReplyHeader header;
  // With code kOk, the committed outcome: kOk, kNotFound, kConditionFailed, kUnavailable if abandoned, kCancelled if
  // the staged blob expired, or kOutcomeUnknown if the write is in the log but may never have been on 2 voters. Or the
  // MakeFailedConditionResult of a batch.
  StatusCode result = StatusCode::kOk;
  LogPosition position;
  uint64_t suggested_unix_us = 0;  // With kStaleRequest.
};

// Lists keys in `groups`, all of which the node should lead, with a primary read of each.
struct ListRequest {
  uint64_t tag = 0;
  std::vector<GroupId> groups;
  std::string prefix;
  std::string start_after;
  uint32_t limit = 0;
};

// Like `list`, but the ListReply has one record for each common prefix (wire/common_prefix.h), and none for that of
// `list.start_after`.
struct DelimitedListRequest {
  ListRequest list;
  std::string delimiter;
};

struct ListReply {
  ReplyHeader header;                 // Without a row. Not kOk if any of the groups could not be read.
  std::vector<ObjectRecord> records;  // Puts in key order. May be fewer than `limit` even if `truncated`, but not none.
  bool truncated = false;
};

// Asks a node to send `write` or else `list` to `primary`, which the client cannot reach, and to return the reply.
struct RelayRequest {
  NodeId primary = 0;
  HeapOptional<WriteRequest> write;
  HeapOptional<DelimitedListRequest> list;
};

// Tells a node that requests to `node` are overdue, so that it probes `node`. There is no reply.
struct SuspicionHint {
  NodeId node = 0;
};

// Asks a node or a monitor for a MapUpdate that continues from `known_epoch`.
struct MapRequest {
  Epoch known_epoch = 0;
};

// Precedes a monitor's snapshot if it has verified that the epoch of a MapRequest is of an abandoned history (rule
// Y10). A snapshot alone proves nothing, since it may be late, or from a monitor that lags.
struct EpochDenial {
  Epoch epoch = 0;
};

}  // namespace kaskade
