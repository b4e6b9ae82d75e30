#include "disk_store/sync_mark.h"

#include "base/codec.h"
#include "disk_store/sealed_block.h"

namespace kaskade {

constexpr size_t kSyncMarkSize = 32;

Status WriteSyncMark(FileSystem& file_system, const File& file, const SyncMark& mark) {
  return file_system.WriteBytes(file, 0, SealBlock(Encode(mark), kSyncMarkSize));
}

SyncMark ReadSyncMark(const File& file) {
  SyncMark mark;
  if (const auto block = ReadSealedBlock(file, 0, kSyncMarkSize)) Decoder(*block).Read(mark);
  return mark;
}

}  // namespace kaskade
