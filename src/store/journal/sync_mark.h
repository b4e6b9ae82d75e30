#pragma once

#include "store/files/file_system.h"
#include "store/files/layout.h"

namespace kaskade {

// Written after each journal sync and not synced itself, so it is a lower bound of what is durable.
struct SyncMark {
  Sequence sequence = 0;
  Location end = 0;
};

Status WriteSyncMark(FileSystem& file_system, const File& file, const SyncMark& mark);
// Returns zeros if the file is empty or damaged.
SyncMark ReadSyncMark(const File& file);

// Makes the journal from `start` to `end` durable by writing it again. After a failed sync, the page cache shows bytes
// that the disk lacks, and no later sync writes them (journal/failed-sync.md).
Status RewriteJournal(FileSystem& file_system, const Layout& layout, Location start, Location end);

}  // namespace kaskade
