#include "base/file.h"

#include <fcntl.h>

#include <array>
#include <fstream>

#include "base/file_descriptor.h"
#include "base/status.h"

namespace kaskade {

namespace fs = std::filesystem;

Result<std::string> ReadFile(const fs::path& path, size_t max_size) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) return MakeErrnoError("cannot open {}", path.string());
  std::string contents;
  std::array<char, 4096> buffer;
  while (contents.size() <= max_size) {
    const ssize_t size = ::read(file.get(), buffer.data(), buffer.size());
    if (size < 0) return MakeErrnoError("cannot read {}", path.string());
    if (size == 0) return contents;
    contents.append(buffer.data(), size);
  }
  return MakeError(StatusCode::kInvalidArgument, "{} is larger than {} bytes", path.string(), max_size);
}

Status WriteFile(const fs::path& path, std::string_view contents) {
  if (std::ofstream(path, std::ios::binary) << contents << std::flush) return {};
  return MakeErrnoError("cannot write {}", path.string());
}

Status ReplaceFile(const fs::path& path, std::string_view contents, mode_t mode) {
  const fs::path temporary_path = path.string() + ".tmp";
  ::unlink(temporary_path.c_str());
  const FileDescriptor file(::open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
  const FileDescriptor directory(::open(fs::absolute(path).parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open() || ::write(file.get(), contents.data(), contents.size()) != std::ssize(contents) ||
      ::fsync(file.get()) != 0 || ::rename(temporary_path.c_str(), path.c_str()) != 0 ||
      ::fsync(directory.get()) != 0) {
    return MakeErrnoError("cannot write {}", path.string());
  }
  return {};
}

}  // namespace kaskade
