#include "cli/input_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/log.h"
#include "base/status.h"
#include "client/object_codec.h"

namespace kaskade {

Result<std::unique_ptr<InputFile>> InputFile::Open(const std::string& path) {
  std::unique_ptr<InputFile> file(new InputFile);
  file->path_ = path;
  file->descriptor_ = FileDescriptor(path == "-" ? ::dup(STDIN_FILENO) : ::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat information{};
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
    if (count < 0) return MakeErrnoError("cannot read {}", EscapeText(path_));
    if (count == 0) break;
    size += count;
  }
  progress_->AddBytes(size);
  if (size < kChunkSize) progress_->EraseLine();
  return chunk.Slice(0, size);
}

bool InputFile::Rewind() {
  progress_.emplace(size_);
  return size_ && ::lseek(descriptor_.get(), start_offset_, SEEK_SET) >= 0;
}

}  // namespace kaskade
