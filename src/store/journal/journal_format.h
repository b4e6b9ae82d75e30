#pragma once

// Segments, batches and operations as they are on disk (docs/formats.md).

#include <bit>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/records.h"
#include "store/files/file_system.h"
#include "store/files/layout.h"
#include "store/index/record_view.h"

namespace kaskade {

static_assert(std::endian::native == std::endian::little, "Fixed-width fields are stored in host byte order");

// Operations record outcomes, not requests: replaying one takes no decision that depends on files or on the cache.
enum class OperationKind : uint8_t {
  kAppend = 1,
  kApply = 2,      // Written only before format 5.
  kSetRecord = 3,  // A record of kind kNoop erases its key.
  kInstallSnapshot = 4,
  kTrimResults = 5,
  kPurgeTombstones = 6,
  kDeleteGroup = 7,
  kTruncateTail = 8,  // Never written. The conversion of disk format 1 kept segments that hold it.
  kRegisterBlob = 9,
  kReleaseBlob = 10,
  kSurvivorWithoutChecksum = 11,  // Never written. Survivor segments of commit 0244dab hold it.
  kSetTailRecord = 12,
  kSurvivor = 13,  // Only in survivor segments.
  // Rule S: these two prove a commit to a salvage. They need kCommitProofFormatVersion.
  kApplyAtPosition = 14,
  kCommittedSurvivor = 15,
  kSurvivorWithRecord = 16,  // Like kCommittedSurvivor, alone in a batch of a sorted segment.
  kFork = 17,                // Needs kCommitProofFormatVersion.
};

// The union of the fields of all kinds. journal_format.cc lists those that each kind stores.
struct JournalOperation {
  OperationKind kind = OperationKind::kAppend;
  GroupId group = 0;
  std::string_view data;             // An encoded record or snapshot, or a key.
  std::string_view survivor_record;  // Encoded. Parsing also sets `data`, `index` and `payload_crc32c` from it.
  RequestId request;                 // Or a blob ID.
  LogIndex index = 0;
  Epoch term = 0;
  uint64_t unix_us = 0;
  uint64_t blob_size = 0;
  uint32_t root_count = 0;  // Of the GroupTree of a fork.
  StatusCode result = StatusCode::kOk;
  bool missing = false;   // An entry without its inline payload, a missing record, or a refusal that keeps its blob.
  bool replaces = false;  // Whether an applied entry becomes its key's record.
  uint32_t payload_size = 0;
  uint32_t payload_crc32c = 0;  // Of a survivor: the checksum in its record, not one of the copied bytes.
  Location location = 0;  // Of the payload, if `payload_size` is not 0. Not stored: payloads are in operation order.
  // Rule G, from kCommitProofFormatVersion: an appended entry's encoded side records, and a bit for each one of an
  // applied entry that replaces no record.
  Extension<std::vector<std::string>> side_records;
  Extension<uint32_t> outdated_side_records;
  // Rule K, from kEvictionFormatVersion: a missing record frees the bytes that the same version has had.
  Extension<bool> is_eviction;

  // Whether `data` is an encoded record.
  bool HasRecord() const {
    return kind == OperationKind::kAppend || kind == OperationKind::kSetRecord || kind == OperationKind::kSetTailRecord;
  }
  bool IsSurvivor() const {
    return kind == OperationKind::kSurvivor || kind == OperationKind::kSurvivorWithoutChecksum || IsCommittedSurvivor();
  }
  bool IsCommittedSurvivor() const {
    return kind == OperationKind::kCommittedSurvivor || kind == OperationKind::kSurvivorWithRecord;
  }
  // The record of its payload; of a survivor only the key and the index. Requires: it has a payload.
  RecordView GetPayloadRecord() const {
    return HasRecord() ? RecordView::ParseTrusted(data) : RecordView{.position = {.index = index}, .key = data};
  }
};

struct BatchHeader {
  static constexpr uint32_t kMagic = 0x424B'53E9;

  uint32_t magic = kMagic;
  uint32_t header_crc = 0;
  Sequence first_sequence = 0;    // Each operation has the next sequence.
  Sequence durable_sequence = 0;  // What was known to be durable when the batch was sealed.
  uint32_t operation_count = 0;
  uint32_t payload_bytes = 0;
  uint32_t operation_bytes = 0;
  uint32_t operation_crc = 0;

  uint64_t GetBatchSize() const { return sizeof(BatchHeader) + uint64_t{payload_bytes} + operation_bytes; }
};
static_assert(sizeof(BatchHeader) == 40);

// Collects one batch, which is stored as its header, its payloads and its operations.
class BatchBuilder {
 public:
  BatchBuilder(Location start, Sequence first_sequence) : start_(start), header_{.first_sequence = first_sequence} {}

  // Sets the payload size and location of `operation`, and adds it.
  void Add(JournalOperation& operation, const Bytes& payload);
  void Seal(uint64_t salt, Sequence durable_sequence);
  // Appends the bytes of the sealed batch to `parts`.
  void AppendParts(std::vector<std::string_view>& parts) const;
  // Requires: Add returned `location`.
  const Bytes& GetPayload(Location location) const;

  Location start() const { return start_; }
  Location end() const { return start_ + header_.GetBatchSize(); }
  Sequence last_sequence() const { return header_.first_sequence + header_.operation_count - 1; }
  // The payload bytes that came from recovery and not with log entries.
  uint64_t recovered_bytes() const { return recovered_bytes_; }

 private:
  const Location start_;
  BatchHeader header_;
  std::vector<std::pair<Location, Bytes>> payloads_;
  std::string operations_;
  uint64_t recovered_bytes_ = 0;
};

// A batch without its payloads.
struct ParsedBatch {
  BatchHeader header;
  Bytes buffer;  // The operations refer to it.
  std::vector<JournalOperation> operations;
};

// Reads the batch at `start` of the segment `file`. Yields kCorrupted if no valid batch is there.
Result<ParsedBatch> ReadBatch(const File& file, uint64_t salt, Location start);

// Reads the first batch from `position` on that is valid after the correction of one bit in its header and one in its
// operations, and moves `position` to its start. Yields kNotFound if there is none. Only for batches that were synced.
Result<ParsedBatch> ReadNextIntactBatch(const File& file, uint64_t salt, Location& position);

// Parses the operations of the batch at `start`, and checks the records and snapshots in them.
std::optional<std::vector<JournalOperation>> ParseOperations(const BatchHeader& header, Location start,
                                                             std::string_view bytes);

// Returns the highest `durable_sequence` of the valid headers at any offset from `start` to the end of `file`.
Result<Sequence> FindDurableSequence(const File& file, uint64_t salt, Location start);

// Reads a payload from the segment `file`. Yields kCorrupted unless it has the checksum `crc32c`.
Result<Bytes> ReadInlinePayload(const File& file, Location location, uint64_t size, uint32_t crc32c);
// The same for a segment that is not open. An absent segment yields kCorrupted.
Result<Bytes> ReadInlinePayload(const Layout& layout, Location location, const RecordView& record);

}  // namespace kaskade
