#include "store/space/dead_payloads.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>

#include "base/status.h"

namespace kaskade {
namespace {

constexpr uint64_t kBlockBytes = 4096;
// For the checkpoint's fixed parts, and the first steps of garbage collection and of a merge.
constexpr uint64_t kExtraBytes = uint64_t{4} << 20;
constexpr Duration kMaxPassDuration = 10s;

// Deallocates the whole blocks between `start` and `end`.
Status DeallocateRange(FileSystem& file_system, const File& file, Location start, Location end) {
  const uint64_t first_block = (GetOffset(start) + kBlockBytes - 1) / kBlockBytes;
  const uint64_t end_block = GetOffset(end) / kBlockBytes;
  if (first_block >= end_block) return {};
  return file_system.Deallocate(file, first_block * kBlockBytes, (end_block - first_block) * kBlockBytes);
}

// Without `keeps_batches`, the holes also cover headers and operations, as damage would.
Status DeallocateInSegment(StoreState& state, SegmentId id, bool keeps_batches) {
  StoreContext& context = state.context;
  if (GetFileSize(context.layout.GetDamagedSegmentPath(id)).ok()) return {};
  const auto file = File::OpenRequired(context.layout.GetSegmentPath(id));
  if (!file.ok()) return file.status();
  const Location end = MakeLocation(id, state.segments.segments().at(id).size);
  Location dead_start = MakeLocation(id, 0);
  // Ends the dead range at `start`, and starts the next one after `size` bytes.
  const auto keep_range = [&](Location start, uint64_t size) {
    return DeallocateRange(context.file_system, **file, std::exchange(dead_start, start + size), start);
  };
  for (Location position = dead_start; position < end; state.TrimCache()) {
    const Result<ParsedBatch> batch = ReadBatch(**file, context.journal_salt, position);
    if (!batch.ok()) return batch.status();
    if (keeps_batches) KASKADE_RETURN_IF_ERROR(keep_range(position, sizeof(BatchHeader)));
    for (const JournalOperation& operation : batch->operations) {
      if (operation.payload_size == 0 || !state.IsPayloadLive(operation)) continue;
      KASKADE_RETURN_IF_ERROR(keep_range(operation.location, operation.payload_size));
    }
    position += batch->header.GetBatchSize();
    const uint64_t operation_bytes = batch->header.operation_bytes;
    if (keeps_batches) KASKADE_RETURN_IF_ERROR(keep_range(position - operation_bytes, operation_bytes));
  }
  return keep_range(end, 0);
}

}  // namespace

Status DeallocateDeadPayloads(StoreState& state, SegmentId first_replayed_segment) {
  StoreContext& context = state.context;
  const auto get_available_bytes = [&] {
    return context.file_system.GetSpace(context.layout.directory).available_bytes;
  };
  const uint64_t pending_bytes = state.CountPendingIndexBytes();
  if (get_available_bytes() >= pending_bytes) return {};
  spdlog::warn("store: the next checkpoint needs about {} bytes, and {} are free; deallocating dead payloads",
               pending_bytes, get_available_bytes());
  std::vector<std::pair<uint64_t, SegmentId>> segments;  // By their known garbage.
  for (const auto& [id, segment] : state.segments.segments()) {
    if (id < first_replayed_segment || id >= kFirstSurvivorSegment)
      segments.emplace_back(segment.GetGarbageBytes(), id);
  }
  std::ranges::sort(segments, std::greater());
  const auto deallocate_segments = [&](bool keeps_batches) -> Status {
    const TimePoint deadline = std::chrono::steady_clock::now() + kMaxPassDuration;
    for (const auto& [garbage_bytes, id] : segments) {
      if (get_available_bytes() >= pending_bytes + kExtraBytes || std::chrono::steady_clock::now() > deadline) break;
      const Status status = DeallocateInSegment(state, id, keeps_batches);
      if (!IsDamage(status) && status.code() != StatusCode::kNoSpace) KASKADE_RETURN_IF_ERROR(status);
    }
    return {};
  };
  KASKADE_RETURN_IF_ERROR(deallocate_segments(/*keeps_batches=*/true));
  // Only release 0244dab, which wrote no parity, used up its own last block. Any other store waits for another program.
  const auto files = state.index.directory().GetVersion()->ListFiles();
  if (!files.empty() && std::ranges::all_of(files, &IndexFile::lacks_parity)) {
    return deallocate_segments(/*keeps_batches=*/false);
  }
  return {};
}

}  // namespace kaskade
