#include "cli/input_file.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/log.h"
#include "base/status.h"
#include "client/object_codec.h"

namespace kaskade {

Result<std::unique_ptr<InputFile>> InputFile::Open(const std::string& path) {
  std::unique_ptr<InputFile> file(new InputFile);
  file->path_ = path;
  file->descriptor_ = FileDescriptor(path == "-" ? ::dup(STDIN_FILENO) : ::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat& information = file->initial_status_;
  if (!file->descriptor_.is_open() || ::fstat(file->descriptor_.get(), &information) != 0) {
    return MakeErrnoError("cannot read {}", EscapeText(path));
  }
  if (S_ISREG(information.st_mode)) {
    file->start_offset_ = ::lseek(file->descriptor_.get(), 0, SEEK_CUR);
    file->size_ = std::max<off_t>(information.st_size - file->start_offset_, 0);
    KASKADE_RETURN_IF_ERROR(ValidateObjectSize(*file->size_));
  }
  file->progress_.emplace(file->size_);
  return file;
}

Result<Bytes> InputFile::ReadChunk() {
  char* memory = nullptr;
  const Bytes chunk = Bytes::Allocate(kChunkSize, &memory);
  size_t size = 0;
  while (size < kChunkSize) {
    const ssize_t count = ::read(descriptor_.get(), memory + size, kChunkSize - size);
    if (count < 0 && errno == EAGAIN) {  // An inherited descriptor may be non-blocking.
      pollfd request{.fd = descriptor_.get(), .events = POLLIN};
      ::poll(&request, 1, -1);
      continue;
    }
    if (count < 0) return MakeErrnoError("cannot read {}", EscapeText(path_));
    if (count == 0) break;
    size += count;
  }
  progress_->AddBytes(size);
  read_size_ += size;
  if (size_) read_crc32c_ = ComputeCrc32c({memory, size}, read_crc32c_);
  if (size < kChunkSize) {
    progress_->EraseLine();
    if (size_) KASKADE_RETURN_IF_ERROR(CheckUnchanged());
  }
  return chunk.Slice(0, size);
}

// Reads the file again, since a store through a shared mapping changes no timestamp. A file that was only appended to
// passes.
Status InputFile::CheckUnchanged() const {
  struct stat status{};
  if (::fstat(descriptor_.get(), &status) != 0) return MakeErrnoError("cannot read {}", EscapeText(path_));
  // A file in /proc or /sys has a nominal size, and may give other contents each time.
  if (read_size_ != size_ && status.st_size == initial_status_.st_size &&
      status.st_ctim.tv_sec == initial_status_.st_ctim.tv_sec &&
      status.st_ctim.tv_nsec == initial_status_.st_ctim.tv_nsec) {
    return {};
  }
  std::string buffer(std::min(kChunkSize, read_size_), '\0');
  uint32_t crc32c = 0;
  uint64_t offset = 0;
  while (offset < read_size_) {
    const ssize_t count = ::pread(descriptor_.get(), buffer.data(), std::min(kChunkSize, read_size_ - offset),
                                  start_offset_ + static_cast<off_t>(offset));
    if (count < 0) return MakeErrnoError("cannot read {}", EscapeText(path_));
    if (count == 0) break;
    crc32c = ComputeCrc32c(std::string_view(buffer).substr(0, count), crc32c);
    offset += count;
  }
  if (read_size_ >= size_ && offset == read_size_ && crc32c == read_crc32c_) return {};
  return MakeError(StatusCode::kIoError, "{} was truncated or overwritten during the put: it had {} bytes, and has {}",
                   EscapeText(path_), initial_status_.st_size, status.st_size);
}

bool InputFile::Rewind() {
  progress_.emplace(size_);
  read_size_ = read_crc32c_ = 0;
  return size_ && ::lseek(descriptor_.get(), start_offset_, SEEK_SET) >= 0;
}

}  // namespace kaskade
