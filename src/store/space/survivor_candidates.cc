#include "store/space/survivor_candidates.h"

#include <deque>
#include <map>

#include "base/checksum.h"
#include "base/status.h"
#include "store/journal/journal_format.h"

namespace kaskade {
namespace {

JournalOperation MakeSurvivorOperation(const StoreContext& context, const SurvivorCandidate& candidate,
                                       bool is_sorted) {
  JournalOperation operation{.kind = OperationKind::kSurvivor,
                             .group = candidate.group,
                             .data = candidate.key,
                             .index = candidate.index,
                             .payload_crc32c = candidate.crc32c};
  // Rule S: only its term lets a salvage match an entry with the proof of its later commit.
  if (candidate.tail_record && context.writes_commit_proofs && !is_sorted)
    return {.kind = OperationKind::kSetTailRecord, .group = candidate.group, .data = candidate.tail_record->encoded()};
  if (!candidate.record || !context.writes_commit_proofs) return operation;
  operation.kind = is_sorted ? OperationKind::kSurvivorWithRecord : OperationKind::kCommittedSurvivor;
  operation.survivor_record = candidate.record->encoded();
  return operation;
}

Status WriteSurvivors(StoreContext& context, std::deque<BatchBuilder>& batches, std::shared_ptr<File>& written_file) {
  const Location start = batches.front().start();
  KASKADE_RETURN_IF_ERROR(context.identity->RaiseFormatVersion(kSurvivorChecksumFormatVersion));
  std::vector<std::string_view> parts;
  for (BatchBuilder& batch : batches) {
    batch.Seal(context.journal_salt, 0);
    batch.AppendParts(parts);
  }
  if (GetOffset(start) == 0) KASKADE_RETURN_IF_ERROR(context.spare_segments.Reuse(GetSegment(start)));
  const auto file = context.file_system.CreateFile(context.layout.GetSegmentPath(GetSegment(start)));
  if (!file.ok()) return file.status();
  if (Status status = context.file_system.Write(**file, GetOffset(start), parts); !status.ok()) {
    KASKADE_RETURN_IF_ERROR(context.file_system.Resize(**file, GetOffset(start)));
    return status;
  }
  // These bytes must be synced before the victim is freed.
  if (!context.is_in_memory) (*file)->StartWriteback(GetOffset(start), batches.back().end() - start);
  written_file = *file;
  return {};
}

}  // namespace

Status ReadCandidates(const StoreContext& context, const File& victim, Location& position,
                      std::vector<SurvivorCandidate>& candidates) {
  const Result<ParsedBatch> batch = ReadBatch(victim, context.journal_salt, position);
  if (!batch.ok()) return batch.status();
  position += batch->header.GetBatchSize();
  for (const JournalOperation& operation : batch->operations) {
    if (operation.payload_size == 0) continue;
    const RecordView record = operation.GetPayloadRecord();
    candidates.push_back(
        {operation.group, record.position.index, std::string(record.key), operation.payload_size, operation.location});
  }
  return {};
}

Status CopySurvivors(StoreContext& context, std::vector<SurvivorCandidate>& candidates, Location& end,
                     std::shared_ptr<File>& written_file) {
  const bool is_sorted = IsSortedSegment(GetSegment(end));
  std::map<SegmentId, Result<std::shared_ptr<File>>> victims;
  std::deque<BatchBuilder> batches;
  for (SurvivorCandidate& candidate : candidates) {
    if (!candidate.is_cached) {
      candidate.record = candidate.group_index->ReadRecord(candidate.key);
      if (candidate.record->location != candidate.location) continue;
      candidate.crc32c = candidate.record->Parse().crc32c;
    }
    const SegmentId id = GetSegment(candidate.location);
    if (!victims.contains(id)) victims.emplace(id, File::OpenRequired(context.layout.GetSegmentPath(id)));
    const auto& victim = victims.at(id);
    const Result<Bytes> payload =
        victim.ok() ? (*victim)->ReadBytes(GetOffset(candidate.location), candidate.size) : victim.status();
    candidate.is_unreadable = IsDamage(payload.status());
    if (candidate.is_unreadable) continue;
    if (!payload.ok()) return payload.status();
    candidate.has_wrong_checksum = ComputeCrc32c(payload->view()) != candidate.crc32c;
    // A batch of one survivor has its record right behind its payload.
    if (batches.empty() || is_sorted) batches.emplace_back(batches.empty() ? end : batches.back().end(), 0);
    JournalOperation operation = MakeSurvivorOperation(context, candidate, is_sorted);
    batches.back().Add(operation, *payload);
    candidate.new_location = operation.location;
  }
  if (batches.empty()) return {};
  KASKADE_RETURN_IF_ERROR(WriteSurvivors(context, batches, written_file));
  end = batches.back().end();
  return {};
}

}  // namespace kaskade
