#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/file_descriptor.h"
#include "kaskade/bytes.h"
#include "kaskade/status.h"

namespace kaskade {

// An open file. Thread-safe.
class File {
 public:
  File(std::filesystem::path path, FileDescriptor descriptor)
      : path_(std::move(path)), descriptor_(std::move(descriptor)) {}

  // Yields kNotFound if `path` does not exist.
  static Result<std::shared_ptr<File>> Open(const std::filesystem::path& path);
  // For a file that the store's state refers to: yields kCorrupted if `path` does not exist.
  static Result<std::shared_ptr<File>> OpenRequired(const std::filesystem::path& path);

  // Fills `output`. Yields kCorrupted if the file is too short or the medium is unreadable.
  Status Read(uint64_t offset, std::span<char> output) const;
  // Like Read, into a new buffer.
  Result<Bytes> ReadBytes(uint64_t offset, size_t size) const;
  // Fills `output` and returns true if the page cache holds the whole range.
  bool ReadIfCached(uint64_t offset, std::span<char> output) const;
  // Loads the range into the page cache. The errors are those of Read.
  Status LoadIntoCache(uint64_t offset, size_t size) const;
  // Starts to write the range to the disk, so that a later sync has less to wait for. That sync reports any error.
  void StartWriteback(uint64_t offset, uint64_t size) const;
  // Starts to load the range into the page cache.
  void StartReadahead(uint64_t offset, uint64_t size) const;
  // Drops the clean pages of the range from the page cache.
  void EvictFromCache(uint64_t offset, uint64_t size) const;
  uint64_t GetSize() const;
  // Sets whether I/O bypasses the page cache, and returns whether it now does. Some file systems cannot.
  bool SetDirect(bool direct) const;

  const std::filesystem::path& path() const { return path_; }
  int descriptor() const { return descriptor_.get(); }

 private:
  std::filesystem::path path_;
  FileDescriptor descriptor_;
};

struct DiskSpace {
  uint64_t total_bytes = 0;
  uint64_t available_bytes = 0;
};

// Every change that the store makes to files. Tests override the methods to observe them and to
// inject faults. A full disk yields kNoSpace. Thread-safe.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  // Opens `path`, creating it if it does not exist.
  virtual Result<std::shared_ptr<File>> CreateFile(const std::filesystem::path& path);
  // Writes the concatenation of `parts`.
  virtual Status Write(const File& file, uint64_t offset, std::span<const std::string_view> parts);
  virtual Status Resize(const File& file, uint64_t size);
  virtual Status Allocate(const File& file, uint64_t size);
  virtual Status Sync(const File& file);
  virtual Status SyncDirectory(const std::filesystem::path& path);
  virtual Status Rename(const std::filesystem::path& from, const std::filesystem::path& to);
  // Removes a file or a directory tree, if it exists.
  virtual Status Remove(const std::filesystem::path& path);
  virtual DiskSpace GetSpace(const std::filesystem::path& path);

  Status WriteBytes(const File& file, uint64_t offset, std::string_view data) {
    return Write(file, offset, {&data, 1});
  }
  // Creates the directory durably, unless it exists. Its parent must exist.
  Status CreateDirectory(const std::filesystem::path& path);
  // Removes the entries of `directory` for which `should_remove` returns true.
  Status RemoveEntries(const std::filesystem::path& directory,
                       const std::function<bool(const std::filesystem::path&)>& should_remove);
};

// Returns the sorted entries of `directory`, or none if it does not exist.
Result<std::vector<std::filesystem::path>> ListDirectory(const std::filesystem::path& directory);

// Whether `path` is on tmpfs, where no read waits for a disk and File::ReadIfCached is not supported.
bool IsInMemory(const std::filesystem::path& path);

}  // namespace kaskade
