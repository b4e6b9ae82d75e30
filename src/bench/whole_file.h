#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "kaskade/status.h"

namespace kaskade {

// Fails for a file of more than `max_size` bytes. `path` may be a pipe.
Result<std::string> ReadWholeFile(const std::filesystem::path& path, size_t max_size);

Status WriteWholeFile(const std::filesystem::path& path, std::string_view contents);

}  // namespace kaskade
