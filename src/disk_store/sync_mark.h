#pragma once

#include "disk_store/file_system.h"
#include "disk_store/layout.h"

namespace kaskade {

// Written after each journal sync and not synced itself, so it is a lower bound of what is durable.
struct SyncMark {
  Sequence sequence = 0;
  Location end = 0;
};

Status WriteSyncMark(FileSystem& file_system, const File& file, const SyncMark& mark);
// Returns zeros if the file is empty or damaged.
SyncMark ReadSyncMark(const File& file);

}  // namespace kaskade
