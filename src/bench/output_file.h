#pragma once

#include <filesystem>
#include <fstream>
#include <string_view>

#include "base/status.h"

namespace kaskade {

// Writes in place, unlike ReplaceFile, so `path` may be a pipe or a device.
inline Status WriteOutputFile(const std::filesystem::path& path, std::string_view contents) {
  if (std::ofstream(path, std::ios::binary) << contents << std::flush) return {};
  return MakeErrnoError("cannot write {}", path.string());
}

}  // namespace kaskade
