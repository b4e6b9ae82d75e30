#include "bench/whole_file.h"

#include <array>
#include <fstream>

#include "base/status.h"

namespace kaskade {

Result<std::string> ReadWholeFile(const std::filesystem::path& path, size_t max_size) {
  std::ifstream file(path, std::ios::binary);
  std::string contents;
  std::array<char, 65536> buffer{};
  while (file.read(buffer.data(), buffer.size()).gcount() > 0) {
    contents.append(buffer.data(), file.gcount());
    if (contents.size() > max_size) {
      return MakeError(StatusCode::kInvalidArgument, "{} is larger than {} bytes", path.string(), max_size);
    }
  }
  if (!file.eof()) return MakeErrnoError("cannot read {}", path.string());
  return contents;
}

Status WriteWholeFile(const std::filesystem::path& path, std::string_view contents) {
  if (std::ofstream(path, std::ios::binary) << contents << std::flush) return {};
  return MakeErrnoError("cannot write {}", path.string());
}

}  // namespace kaskade
