#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include "base/file_descriptor.h"
#include "kaskade/status.h"

namespace kaskade {

// The destination of a download. A regular file is written under a temporary name and changes `path` only in Commit,
// so a failure or a signal leaves `path` as it was. "-" (standard output), names of descriptors such as /dev/stdout,
// devices and pipes are written directly. At most one may exist at a time.
class OutputFile {
 public:
  // Fails for a regular file that has hard links, or attributes that this process cannot give to a new file.
  static Result<std::unique_ptr<OutputFile>> Open(const std::string& path);
  ~OutputFile();

  Status Write(std::string_view data);
  // Discards all that was written, and returns false if that is impossible.
  bool Rewind();
  // Makes the contents durable under `path`, which keeps its owner, permissions, extended attributes and links. Only
  // after kOutcomeUnknown may a failure have changed `path`. Blocks signals for good, so the process must exit next.
  Status Commit();

 private:
  OutputFile() = default;

  void CreateTemporaryFile(bool is_private);
  // Gives the temporary file the attributes of `path_`, if both exist.
  Status PrepareReplacement();
  Status RenameTemporaryFile();
  // Returns the name of the temporary file, which is then no longer removed.
  std::string ReleaseTemporaryFile();

  std::filesystem::path path_;
  std::string temporary_path_;  // Empty if `path_` is written directly.
  FileDescriptor descriptor_;
};

}  // namespace kaskade
