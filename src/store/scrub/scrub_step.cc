#include "store/scrub/scrub_step.h"

#include <map>
#include <set>

#include "base/checksum.h"
#include "base/status.h"
#include "store/blob/pack_store.h"
#include "store/blob/stored_blobs.h"
#include "store/journal/journal_format.h"

namespace kaskade {
namespace {

constexpr uint64_t kMinChargedBytes = 4096;  // A small file costs a whole disk read.
constexpr uint64_t kSkippedRecordBytes = 128;

void ScanRecords(const GroupIndex& group, std::string first_key,
                 const std::function<bool(const IndexedRecord&)>& visit) {
  group.ScanValues({.first = std::move(first_key)},
                   [&](std::string_view value) { return visit(IndexedRecord::Parse(value)); });
}

// Returns false if part of the blob is left for the next step.
bool VerifyBlobFile(const StoreContext& context, GroupInstance blob_instance, const IndexedRecord& indexed,
                    ScrubStep& step) {
  const RecordView& record = indexed.record;
  ScrubCursor& cursor = step.cursor;
  if (!record.blob || indexed.missing || context.packs->FindSize({blob_instance, *record.blob}) == record.size) {
    step.charged_bytes += kSkippedRecordBytes;
    return true;
  }
  const BlobKey key{blob_instance, *record.blob};
  step.charged_bytes += std::clamp(SubtractOrZero(record.size, cursor.blob_offset), kMinChargedBytes, step.max_bytes);
  if (ReadPlan plan; !context.is_in_memory && PlanBlobRead(context, key, cursor.blob_offset, step.max_bytes, plan) != 0)
    plan.Load(context.readers);
  if (IsDamage(VerifyBlobRange(context, key, record.size, cursor.blob_offset, static_cast<uint32_t>(step.max_bytes)))) {
    step.suspect_blobs.push_back({key, std::string(record.key)});
    return true;
  }
  cursor.blob_offset += step.max_bytes;
  return cursor.blob_offset >= record.size;
}

void VerifyBlobFiles(const StoreContext& context, const ScrubStep::Group& group, ScrubStep& step) {
  const ScrubCursor start = step.cursor;
  ScanRecords(*group.index, start.key, [&](const IndexedRecord& indexed) {
    if (step.cursor.key != indexed.record.key) step.cursor = {start.instance, std::string(indexed.record.key)};
    step.is_finished =
        step.charged_bytes < step.max_bytes && VerifyBlobFile(context, group.blob_instance, indexed, step);
    return step.is_finished;
  });
}

void VerifyPackedBlobs(const StoreContext& context, ScrubStep& step) {
  const std::vector<PackExtent> extents = context.packs->ListExtents(step.cursor.blob_offset, step.max_bytes);
  step.is_finished = extents.empty();
  ReadPlan plan;
  for (const PackExtent& extent : extents) {
    step.charged_bytes += extent.size;
    if (!context.is_in_memory) PlanBlobRead(context, extent.key, 0, extent.size, plan);
  }
  plan.Load(context.readers);
  std::map<GroupInstance, std::set<RequestId>> damaged_blobs;
  for (const PackExtent& extent : extents) {
    if (extent.key.instance == kUnknownInstance || context.packs->FindSize(extent.key) != extent.size) continue;
    if (IsDamage(VerifyBlobRange(context, extent.key, extent.size, 0, extent.size)))
      damaged_blobs[extent.key.instance].insert(extent.key.id);
  }
  for (const ScrubStep::Group& group : step.groups) {
    std::set<RequestId>& blobs = damaged_blobs[group.blob_instance];
    if (blobs.empty()) continue;
    ScanRecords(*group.index, {}, [&](const IndexedRecord& indexed) {
      const RecordView& record = indexed.record;
      if (record.blob && blobs.erase(*record.blob) != 0 && !indexed.missing)
        step.suspect_blobs.push_back({{group.blob_instance, *record.blob}, std::string(record.key)});
      return !blobs.empty();
    });
  }
}

Status VerifyBatch(const StoreContext& context, const File& file, ScrubStep& step) {
  Result<ParsedBatch> batch = ReadBatch(file, context.journal_salt, step.cursor.blob_offset);
  if (IsDamage(batch.status())) {
    step.batch_status = batch.status();
    batch = ReadNextIntactBatch(file, context.journal_salt, step.cursor.blob_offset);
  }
  if (!batch.ok()) return batch.status();
  step.cursor.blob_offset += batch->header.GetBatchSize();
  step.charged_bytes += batch->header.GetBatchSize();
  for (const JournalOperation& operation : batch->operations) {
    if (operation.payload_size == 0) continue;
    const RecordView record = operation.GetPayloadRecord();
    const Result<Bytes> payload = file.ReadBytes(GetOffset(operation.location), operation.payload_size);
    const std::optional<uint32_t> crc32c = payload.ok() ? std::optional(ComputeCrc32c(payload->view())) : std::nullopt;
    const bool has_checksum = operation.kind != OperationKind::kSurvivorWithoutChecksum;
    if (has_checksum && crc32c == (operation.HasRecord() ? record.crc32c : operation.payload_crc32c)) continue;
    step.suspect_payloads.push_back({operation.group, std::string(record.key), operation.location, crc32c});
  }
  return {};
}

Status VerifySegment(const StoreContext& context, ScrubStep& step) {
  const Location start = step.cursor.blob_offset;
  const Location end = std::min(step.segment_end, start + step.max_bytes);
  const auto file = File::OpenRequired(context.layout.GetSegmentPath(GetSegment(start)));
  if (!file.ok()) return file.status();
  ReadPlan plan;
  if (!context.is_in_memory) plan.AddRange(*file, GetOffset(start), end - start);
  plan.Load(context.readers);
  while (step.cursor.blob_offset < end) KASKADE_RETURN_IF_ERROR(VerifyBatch(context, **file, step));
  step.is_finished = step.cursor.blob_offset >= step.segment_end;
  return {};
}

}  // namespace

void ScrubStep::Run(const StoreContext& context) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  if (cursor.instance == kScrubbedSegments) {
    const Status status = VerifySegment(context, *this);
    if (batch_status.ok()) batch_status = status;
  } else if (cursor.instance == kScrubbedPacks) {
    VerifyPackedBlobs(context, *this);
  } else if (!groups.empty()) {
    VerifyBlobFiles(context, groups.front(), *this);
  }
  duration = std::chrono::steady_clock::now() - start_time;
}

}  // namespace kaskade
