#include "store/journal/sync_mark.h"

#include "base/codec.h"
#include "base/status.h"
#include "store/index/sealed_block.h"

namespace kaskade {

constexpr size_t kSyncMarkSize = 32;
constexpr uint64_t kRewriteStepBytes = uint64_t{64} << 10;

Status WriteSyncMark(FileSystem& file_system, const File& file, const SyncMark& mark) {
  return file_system.WriteBytes(file, 0, SealBlock(Encode(mark), kSyncMarkSize));
}

SyncMark ReadSyncMark(const File& file) {
  SyncMark mark;
  if (const auto block = ReadSealedBlock(file, 0, kSyncMarkSize); block.ok()) Decoder(*block).Read(mark);
  return mark;
}

Status RewriteJournal(FileSystem& file_system, const Layout& layout, Location start, Location end) {
  for (; start < end; start = MakeLocation(GetSegment(start) + 1, 0)) {
    const auto file = File::Open(layout.GetSegmentPath(GetSegment(start)));
    if (file.code() == StatusCode::kNotFound) continue;
    if (!file.ok()) return file.status();
    const uint64_t size = std::min((*file)->GetSize(), end - MakeLocation(GetSegment(start), 0));
    for (uint64_t offset = GetOffset(start); offset < size; offset += kRewriteStepBytes) {
      // A range that cannot be read is not cached, so the disk holds whatever there is of it.
      const Result<Bytes> bytes = (*file)->ReadBytes(offset, std::min(kRewriteStepBytes, size - offset));
      if (bytes.ok()) KASKADE_RETURN_IF_ERROR(file_system.WriteBytes(**file, offset, bytes->view()));
    }
    KASKADE_RETURN_IF_ERROR(file_system.Sync(**file));
  }
  return {};
}

}  // namespace kaskade
