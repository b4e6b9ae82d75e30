#pragma once

// What a group replicates and stores. These structs are part of both the wire and the disk format.

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/heap_optional.h"
#include "base/types.h"
#include "kaskade/bytes.h"
#include "kaskade/status.h"

namespace kaskade {

enum class EntryKind : uint8_t {
  kNoop,     // Starts a term, is the barrier of a voter change, or stands for a write to a sibling (RestrictEntry).
  kPut,      // Replaces the whole object.
  kDelete,   // Leaves a tombstone.
  kRefusal,  // Records a result other than kOk. Releases the unused blob staged under the request's ID, if any.
};

// One version of a key, without its payload. With kind kPut or kDelete it is also a record of the compacted log.
struct ObjectRecord {
  LogPosition position;
  EntryKind kind = EntryKind::kNoop;
  std::string key;
  uint64_t size = 0;
  uint32_t crc32c = 0;  // Of the whole payload, computed by the writing client.
  uint64_t modified_unix_us = 0;
  std::string metadata;           // Encoded by the client; opaque to nodes.
  std::optional<RequestId> blob;  // Set if the payload was staged as a blob instead of travelling in the log.

  bool ChangesKey() const { return kind == EntryKind::kPut || kind == EntryKind::kDelete; }
  bool HasInlinePayload() const { return kind == EntryKind::kPut && !blob; }
  bool operator==(const ObjectRecord&) const = default;
};

struct LogEntry {
  ObjectRecord record;
  RequestId request;                    // Zero for a kNoop that stands for no write.
  uint64_t issued_unix_us = 0;          // The client's timestamp of the request (rule D).
  StatusCode result = StatusCode::kOk;  // Not kOk for kRefusal.
  // Set only if `record.HasInlinePayload()`. An entry lacks its inline payload only if it is committed, or if the
  // payload was damaged on disk (rule O).
  std::optional<Bytes> payload;
  // Rule G: deletes, and puts without a payload, with the position of `record`. No two of the records have one key.
  Extension<std::vector<ObjectRecord>> side_records;

  std::span<const ObjectRecord> GetSideRecords() const {
    return side_records ? std::span(*side_records) : std::span<const ObjectRecord>();
  }
  // Calls `visit` with each put and delete, `record` first.
  template <typename Visitor>
  void VisitChanges(const Visitor& visit) const {
    if (record.ChangesKey()) visit(record);
    for (const ObjectRecord& side_record : GetSideRecords()) visit(side_record);
  }
  // Returns the put or delete of `key`, or null.
  const ObjectRecord* FindChange(std::string_view key) const {
    for (const ObjectRecord& side_record : GetSideRecords()) {
      if (side_record.key == key) return &side_record;
    }
    return record.ChangesKey() && record.key == key ? &record : nullptr;
  }
  bool LacksPayload() const { return !payload && record.HasInlinePayload() && record.size != 0; }
  LogIndex index() const { return record.position.index; }
  Term term() const { return GetTerm(record.position); }
};

// The outcome of a committed request, retained so that a retry is not applied again.
struct RequestResult {
  LogPosition position;
  RequestId request;
  uint64_t issued_unix_us = 0;
  StatusCode result = StatusCode::kOk;

  bool operator==(const RequestResult&) const = default;
};

// The lineage of a member whose records are being rebuilt and so belong to no position of any history.
inline constexpr Epoch kNoLineage = UINT64_MAX;
// The lineage of a copy that damage may have cost some records. It has its position and what is left of them.
inline constexpr Epoch kDamagedLineage = UINT64_MAX - 1;

// A group's applied state, apart from its records.
struct GroupSnapshot {
  LogPosition applied;         // The records reflect every entry through this position, and maybe later committed ones.
  LogIndex purge_horizon = 0;  // Tombstones at or below this index may be gone.
  Epoch lineage = 0;           // The GroupRow::lineage that this history belongs to.
  // Every applied request issued after `result_horizon_unix_us` is in `results`, which is in index order.
  uint64_t result_horizon_unix_us = 0;
  std::vector<RequestResult> results;

  // Whether a group keeps its tail when this replaces its snapshot `previous`. A rebuild needs the payloads.
  bool KeepsTailOf(const GroupSnapshot& previous) const { return lineage == kNoLineage && applied == previous.applied; }

  bool operator==(const GroupSnapshot&) const = default;
};

// Bytes in an open file, which the transport sends from the page cache without a copy.
struct FileExtent {
  int descriptor = -1;  // Open as long as this object exists.
  uint64_t offset = 0;
  size_t size = 0;
};

// Bytes of an object with their checksum. A frame's checksum does not cover a chunk of kMinAttachmentSize bytes or
// more, so the receiver must verify it. For a smaller one, a wrong `crc32c` may close the connection.
struct Chunk {
  static constexpr size_t kMinAttachmentSize = size_t{64} << 10;

  size_t size() const { return extent ? extent->size : data.size(); }

  Bytes data;
  uint32_t crc32c = 0;
  // At the sender only, instead of `data`. It has at least kMinAttachmentSize bytes.
  std::shared_ptr<const FileExtent> extent;
};

struct ObjectReference {
  std::string key;
  LogPosition position;
};

// The inline payloads of a list of objects, in one buffer.
struct PackedPayloads {
  // Returns the payload of each object. It is empty where the size is 0 or exceeds the rest of `chunk`.
  std::vector<Bytes> SplitChunk() const {
    std::vector<Bytes> payloads(sizes.size());
    size_t offset = 0;
    for (size_t index = 0; index < sizes.size() && sizes[index] <= chunk.data.size() - offset; ++index) {
      if (sizes[index] != 0) payloads[index] = chunk.data.Slice(offset, sizes[index]);
      offset += sizes[index];
    }
    return payloads;
  }

  std::vector<uint32_t> sizes;  // One for each object; 0 if `chunk` lacks its payload.
  Chunk chunk;
};

enum class SpaceState : uint8_t {
  kNormal,
  kFull,       // Admit no new payloads. Writes in flight, deletes and garbage collection use the reserve.
  kExhausted,  // The reserve is low: store no payload at all. Metadata and deletes still fit.
};

}  // namespace kaskade
