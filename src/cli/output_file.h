#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include "base/file_descriptor.h"
#include "kaskade/status.h"

namespace kaskade {

// The destination of a download. A regular file is written under a temporary name and replaces `path` only in Commit,
// so a failure, SIGINT, SIGTERM or SIGHUP leaves `path` as it was. "-" (standard output), devices and pipes are
// written directly. At most one may exist at a time.
class OutputFile {
 public:
  static Result<std::unique_ptr<OutputFile>> Open(const std::string& path);
  ~OutputFile();

  Status Write(std::string_view data);
  // Discards all that was written, and returns false if that is impossible.
  bool Rewind();
  Status Commit();

 private:
  OutputFile() = default;

  std::filesystem::path path_;
  std::string temporary_path_;  // Empty if `path_` is written directly.
  FileDescriptor descriptor_;
};

}  // namespace kaskade
