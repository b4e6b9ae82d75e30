#pragma once

// The file that `bench --record` writes and `bench-merge` reads.

#include <filesystem>

#include "bench/run_record.h"

namespace kaskade {

Status SaveRecord(const std::filesystem::path& path, const RunRecord& record);
Result<RunRecord> LoadRecord(const std::filesystem::path& path);

}  // namespace kaskade
