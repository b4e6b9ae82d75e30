#include "store/journal/journal_format.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "base/checksum.h"
#include "base/codec.h"
#include "base/status.h"
#include "map/group_tree.h"
#include "store/scrub/bit_correction.h"

namespace kaskade {
namespace {

// Calls `visit` with the fields that the operation's kind stores. Returns false for an unknown kind.
template <typename Visitor>
bool VisitStoredFields(JournalOperation& operation, const Visitor& visit) {
  const auto visit_all = [&](auto&... fields) {
    (visit(fields), ...);
    return true;
  };
  visit_all(operation.kind, operation.group);
  switch (operation.kind) {
    case OperationKind::kAppend:
      return visit_all(operation.data, operation.request, operation.unix_us, operation.result, operation.missing,
                       operation.payload_size, operation.side_records);
    case OperationKind::kApply:
      return visit_all(operation.replaces, operation.missing);
    case OperationKind::kApplyAtPosition:
      return visit_all(operation.replaces, operation.missing, operation.term, operation.index,
                       operation.outdated_side_records);
    case OperationKind::kSetRecord:
      return visit_all(operation.data, operation.missing, operation.payload_size, operation.is_eviction);
    case OperationKind::kSetTailRecord:
      return visit_all(operation.data, operation.missing, operation.payload_size);
    case OperationKind::kInstallSnapshot:
      return visit_all(operation.data);
    case OperationKind::kTrimResults:
      return visit_all(operation.index, operation.unix_us);
    case OperationKind::kPurgeTombstones:
    case OperationKind::kTruncateTail:
      return visit_all(operation.index);
    case OperationKind::kDeleteGroup:
      return true;
    case OperationKind::kFork:
      return visit_all(operation.root_count);
    case OperationKind::kRegisterBlob:
    case OperationKind::kReleaseBlob:
      return visit_all(operation.request, operation.blob_size);
    case OperationKind::kSurvivorWithoutChecksum:
      return visit_all(operation.index, operation.data, operation.payload_size);
    case OperationKind::kSurvivor:
    case OperationKind::kCommittedSurvivor:
      return visit_all(operation.index, operation.data, operation.payload_size, operation.payload_crc32c);
    case OperationKind::kSurvivorWithRecord:
      return visit_all(operation.survivor_record, operation.payload_size);
  }
  return false;
}

template <typename T>
std::string_view ViewBytes(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

uint32_t ComputeHeaderCrc(const BatchHeader& header, uint64_t salt, Location start) {
  struct {
    uint64_t salt;
    Location start;
    BatchHeader header;
  } covered{salt, start, header};
  covered.header.header_crc = 0;
  return ComputeCrc32c(ViewBytes(covered));
}

bool IsValidHeader(const BatchHeader& header, uint64_t salt, Location start) {
  return header.magic == BatchHeader::kMagic && header.header_crc == ComputeHeaderCrc(header, salt, start);
}

// Sets the fields that the other kinds of survivor store. Returns false if the record is invalid.
bool ExpandSurvivorRecord(JournalOperation& operation) {
  const auto record = RecordView::Parse(operation.survivor_record);
  if (!record || record->size != operation.payload_size) return false;
  operation.data = record->key;
  operation.index = record->position.index;
  operation.payload_crc32c = record->crc32c;
  return true;
}

bool HasValidData(const JournalOperation& operation) {
  if (operation.kind == OperationKind::kInstallSnapshot) return Decode<GroupSnapshot>(operation.data).has_value();
  if (operation.kind == OperationKind::kFork)
    return operation.root_count != 0 && GroupTree{operation.root_count}.CanSplit(operation.group);
  if (!operation.HasRecord()) return true;
  const auto record = RecordView::Parse(operation.data);
  if (!record || (operation.payload_size != 0 && operation.payload_size != record->size)) return false;
  return !operation.side_records || std::ranges::all_of(*operation.side_records, [&](std::string_view encoded) {
    const auto side_record = RecordView::Parse(encoded);
    return side_record && side_record->position == record->position && side_record->size == 0 && !side_record->blob;
  });
}

}  // namespace

void BatchBuilder::Add(JournalOperation& operation, const Bytes& payload) {
  operation.payload_size = static_cast<uint32_t>(payload.size());
  if (!payload.empty()) {
    operation.location = start_ + sizeof(BatchHeader) + header_.payload_bytes;
    payloads_.emplace_back(operation.location, payload);
    header_.payload_bytes += operation.payload_size;
    if (operation.kind == OperationKind::kSetRecord) recovered_bytes_ += operation.payload_size;
  }
  Encoder encoder(operations_);
  VisitStoredFields(operation, [&](const auto& field) { encoder.Write(field); });
  ++header_.operation_count;
  header_.operation_bytes = static_cast<uint32_t>(operations_.size());
}

void BatchBuilder::Seal(uint64_t salt, Sequence durable_sequence) {
  KASKADE_CHECK(GetSegment(end()) == GetSegment(start_));
  header_.durable_sequence = durable_sequence;
  header_.operation_crc = ComputeCrc32c(operations_);
  header_.header_crc = ComputeHeaderCrc(header_, salt, start_);
}

void BatchBuilder::AppendParts(std::vector<std::string_view>& parts) const {
  parts.push_back(ViewBytes(header_));
  for (const auto& [location, payload] : payloads_) parts.push_back(payload.view());
  parts.emplace_back(operations_);
}

const Bytes& BatchBuilder::GetPayload(Location location) const {
  const auto payload = std::ranges::lower_bound(payloads_, location, {}, &std::pair<Location, Bytes>::first);
  KASKADE_CHECK(payload != payloads_.end() && payload->first == location);
  return payload->second;
}

std::optional<std::vector<JournalOperation>> ParseOperations(const BatchHeader& header, Location start,
                                                             std::string_view bytes) {
  if (header.operation_count == 0 || header.operation_count > bytes.size()) return std::nullopt;
  std::vector<JournalOperation> operations(header.operation_count);
  Decoder decoder(bytes);
  uint64_t payload_bytes = 0;
  for (JournalOperation& operation : operations) {
    const bool known = VisitStoredFields(operation, [&]<typename T>(T& field) {
      if constexpr (std::is_same_v<T, std::string_view>) {
        field = decoder.ReadView();
      } else {
        decoder.Read(field);
      }
    });
    if (!known || !decoder.ok() || !HasValidData(operation)) return std::nullopt;
    if (operation.kind == OperationKind::kSurvivorWithRecord && !ExpandSurvivorRecord(operation)) return std::nullopt;
    if (operation.payload_size != 0) operation.location = start + sizeof(BatchHeader) + payload_bytes;
    payload_bytes += operation.payload_size;
  }
  if (!decoder.remaining().empty() || payload_bytes != header.payload_bytes) return std::nullopt;
  return operations;
}

namespace {

Result<ParsedBatch> ReadOrCorrectBatch(const File& file, uint64_t salt, Location start, bool corrects_bits) {
  ParsedBatch batch;
  const BatchHeader& header = batch.header;
  const std::span<char> header_bytes(reinterpret_cast<char*>(&batch.header), sizeof(header));
  const auto is_valid_header = [&] { return IsValidHeader(header, salt, start); };
  const auto make_error = [&](std::string_view part) {
    return MakeError(StatusCode::kCorrupted, "{} has {} at offset {}", file.path().string(), part, GetOffset(start));
  };
  KASKADE_RETURN_IF_ERROR(file.Read(GetOffset(start), header_bytes));
  if (!is_valid_header() && !(corrects_bits && SearchFlippedBit(header_bytes, is_valid_header))) {
    return make_error("an invalid batch header");
  }
  char* memory = nullptr;
  batch.buffer = Bytes::Allocate(header.operation_bytes, &memory);
  const std::span<char> bytes(memory, header.operation_bytes);
  KASKADE_RETURN_IF_ERROR(file.Read(GetOffset(start) + sizeof(header) + header.payload_bytes, bytes));
  const uint32_t syndrome = ComputeCrc32c(batch.buffer.view()) ^ header.operation_crc;
  if (syndrome != 0 && !(corrects_bits && CorrectFlippedBit(bytes, syndrome))) {
    return make_error("a batch with a wrong checksum");
  }
  auto operations = ParseOperations(header, start, batch.buffer.view());
  if (!operations) return make_error("a batch with malformed operations");
  batch.operations = std::move(*operations);
  return batch;
}

// Visits the valid headers at any offset from `start` on and their locations, until `visit` returns false.
Status VisitHeaders(const File& file, uint64_t salt, Location start,
                    const std::function<bool(const BatchHeader&, Location)>& visit) {
  constexpr uint64_t kWindowSize = uint64_t{64} << 10;
  constexpr uint64_t kSectorSize = 4096;
  const std::string_view magic = ViewBytes(BatchHeader::kMagic);
  const uint64_t file_size = file.GetSize();
  std::string window;
  for (uint64_t offset = GetOffset(start); offset < file_size; offset += kWindowSize) {
    window.resize(std::min(kWindowSize + sizeof(BatchHeader), file_size - offset));
    const Status status = file.Read(offset, window);
    if (!status.ok() && !IsDamage(status)) return status;
    for (size_t first = 0, end = 0; !status.ok() && first < window.size(); first = end) {
      end = std::min(first + kSectorSize - (offset + first) % kSectorSize, window.size());
      const std::span<char> sector = std::span(window).subspan(first, end - first);
      if (!file.Read(offset + first, sector).ok()) std::ranges::fill(sector, '\0');
    }
    for (size_t match = window.find(magic); match != std::string::npos && match + sizeof(BatchHeader) <= window.size();
         match = window.find(magic, match + 1)) {
      BatchHeader header;
      std::memcpy(&header, window.data() + match, sizeof(header));
      const Location location = MakeLocation(GetSegment(start), offset + match);
      if (IsValidHeader(header, salt, location) && !visit(header, location)) return {};
    }
  }
  return {};
}

}  // namespace

Result<ParsedBatch> ReadBatch(const File& file, uint64_t salt, Location start) {
  return ReadOrCorrectBatch(file, salt, start, /*corrects_bits=*/false);
}

Result<ParsedBatch> ReadNextIntactBatch(const File& file, uint64_t salt, Location& position) {
  Result<ParsedBatch> batch = ReadOrCorrectBatch(file, salt, position, /*corrects_bits=*/true);
  if (!IsDamage(batch.status())) return batch;
  KASKADE_RETURN_IF_ERROR(VisitHeaders(file, salt, position + 1, [&](const BatchHeader& /*header*/, Location start) {
    position = start;
    batch = ReadOrCorrectBatch(file, salt, start, /*corrects_bits=*/true);
    return IsDamage(batch.status());
  }));
  if (IsDamage(batch.status())) return Status(StatusCode::kNotFound, "the segment has no further batch");
  return batch;
}

Result<Sequence> FindDurableSequence(const File& file, uint64_t salt, Location start) {
  Sequence durable_sequence = 0;
  KASKADE_RETURN_IF_ERROR(VisitHeaders(file, salt, start, [&](const BatchHeader& header, Location /*start*/) {
    durable_sequence = std::max(durable_sequence, header.durable_sequence);
    return true;
  }));
  return durable_sequence;
}

Result<Bytes> ReadInlinePayload(const File& file, Location location, uint64_t size, uint32_t crc32c) {
  Result<Bytes> payload = file.ReadBytes(GetOffset(location), size);
  if (!payload.ok() || ComputeCrc32c(payload->view()) == crc32c) return payload;
  return MakeError(StatusCode::kCorrupted, "the payload at offset {} of {} has a wrong checksum", GetOffset(location),
                   file.path().string());
}

Result<Bytes> ReadInlinePayload(const Layout& layout, Location location, const RecordView& record) {
  if (record.size == 0) return Bytes();
  const auto file = File::OpenRequired(layout.GetSegmentPath(GetSegment(location)));
  if (!file.ok()) return file.status();
  return ReadInlinePayload(**file, location, record.size, record.crc32c);
}

}  // namespace kaskade
