#pragma once

#include "disk_store/index_directory.h"

namespace kaskade {

// If the index directory holds the RocksDB database of disk format 1, installs its entries as the first run. An
// interrupted call has no effect. Yields kCorrupted if the database is damaged. Requires: `directory` has no version.
Status MigrateFormat1Index(IndexDirectory& directory, uint64_t max_file_bytes);

}  // namespace kaskade
