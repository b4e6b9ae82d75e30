#pragma once

#include "disk_store/file_system.h"

namespace kaskade {

// Writes the concatenation of `parts` at the end of `file`. Its whole pages bypass the page cache, if the file system
// allows that. No other thread may use the descriptor of `file` meanwhile.
Status AppendDirectly(FileSystem& file_system, const File& file, std::span<const std::string_view> parts);

}  // namespace kaskade
