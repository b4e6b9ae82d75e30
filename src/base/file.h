#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "kaskade/status.h"

namespace kaskade {

// Fails if the file has more than `max_size` bytes.
Result<std::string> ReadFile(const std::filesystem::path& path, size_t max_size);

// Writes in place and without a sync, so `path` may be a pipe or a device.
Status WriteFile(const std::filesystem::path& path, std::string_view contents);

// Replaces `path` atomically and durably with a file that has the permissions `mode`.
Status ReplaceFile(const std::filesystem::path& path, std::string_view contents, mode_t mode);

}  // namespace kaskade
