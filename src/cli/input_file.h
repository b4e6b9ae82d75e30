#pragma once

#include <sys/stat.h>
#include <sys/types.h>

#include <memory>
#include <optional>
#include <string>

#include "base/file_descriptor.h"
#include "cli/progress_meter.h"
#include "client/library/blocking_upload.h"

namespace kaskade {

// The source of a put: a file, or standard input for "-". It shows the progress of reading.
class InputFile final : public PayloadSource {
 public:
  // Refuses a regular file that exceeds the object size limit.
  static Result<std::unique_ptr<InputFile>> Open(const std::string& path);

  // Fails at the end of a regular file that has shrunk, or that no longer starts with the bytes that were read.
  Result<Bytes> ReadChunk() override;
  bool Rewind() override;

 private:
  InputFile() = default;

  Status CheckUnchanged() const;

  std::string path_;
  FileDescriptor descriptor_;
  off_t start_offset_ = 0;
  std::optional<uint64_t> size_;  // Of a regular file, from `start_offset_`.
  struct stat initial_status_{};
  uint64_t read_size_ = 0;
  uint32_t read_crc32c_ = 0;
  std::optional<ProgressMeter> progress_;
};

}  // namespace kaskade
