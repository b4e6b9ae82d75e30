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

// Whether `status` says that stored bytes are wrong or absent (kCorrupted), or that the device cannot read them now
// (kUnavailable). In the second case they may be intact, and must be kept until they have been replaced.
inline bool IsDamage(const Status& status) {
  return status.code() == StatusCode::kCorrupted || status.code() == StatusCode::kUnavailable;
}

struct AllocatedRange {
  uint64_t offset = 0;
  uint64_t size = 0;
};

// An open file. Here and in FileSystem, a path with a damaged inode counts as absent (substitute_paths.h). Thread-safe.
class File {
 public:
  File(std::filesystem::path path, FileDescriptor descriptor)
      : path_(std::move(path)), descriptor_(std::move(descriptor)) {}

  // Yields kNotFound if `path` does not exist.
  static Result<std::shared_ptr<File>> Open(const std::filesystem::path& path);
  // For a file that the store's state refers to: yields kCorrupted if `path` does not exist.
  static Result<std::shared_ptr<File>> OpenRequired(const std::filesystem::path& path);

  // Fills `output`. Yields kCorrupted if the file is too short, and kUnavailable if repeated attempts fail.
  Status Read(uint64_t offset, std::span<char> output) const;
  // Like Read, but yields kCorrupted unless `is_valid` accepts `output`, also after a second read from the device.
  Status ReadVerified(uint64_t offset, std::span<char> output, const std::function<bool()>& is_valid) const;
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
  // Makes each read load only its own range.
  void DisableReadahead() const;
  // Drops the clean pages of the range from the page cache. A `size` of 0 means to the end of the file.
  void EvictFromCache(uint64_t offset, uint64_t size) const;
  uint64_t GetSize() const;
  uint64_t GetAllocatedBytes() const;
  // Returns the parts of the file that are no holes.
  std::vector<AllocatedRange> ListAllocatedRanges() const;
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
  uint64_t total_inodes = 0;  // 0 if the file system has no limit.
  uint64_t available_inodes = 0;
  uint64_t transaction_bytes = 0;  // Must be available to create a file or a hole, and stay so afterwards.
};

// Every change that the store makes to files. Tests override the methods to observe them and to
// inject faults. A full disk yields kNoSpace, and so does a lack of descriptors in CreateFile. Thread-safe.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  // Opens `path`, creating it and its directory if they do not exist.
  virtual Result<std::shared_ptr<File>> CreateFile(const std::filesystem::path& path);
  // Creates the directory and its parents durably, unless they exist.
  virtual Status CreateDirectory(const std::filesystem::path& path);
  // Writes the concatenation of `parts`.
  virtual Status Write(const File& file, uint64_t offset, std::span<const std::string_view> parts);
  virtual Status Resize(const File& file, uint64_t size);
  // Extends `file` to `size` with allocated blocks. A failure may have extended it by a part.
  virtual Status Allocate(const File& file, uint64_t size);
  // Makes the range a hole. Does nothing on a file system without holes.
  virtual Status Deallocate(const File& file, uint64_t offset, uint64_t size);
  // After a failure, drops the file from the page cache, which would show the unwritten pages as clean.
  virtual Status Sync(const File& file);
  virtual Status SyncDirectory(const std::filesystem::path& path);
  virtual Status Rename(const std::filesystem::path& from, const std::filesystem::path& to);
  // Removes a file or a directory tree, if it exists. Entries that are damaged or unreadable stay.
  virtual Status Remove(const std::filesystem::path& path);
  virtual DiskSpace GetSpace(const std::filesystem::path& path);

  Status WriteBytes(const File& file, uint64_t offset, std::string_view data) {
    return Write(file, offset, {&data, 1});
  }
  // Creates the hard link `link` to `target` durably, unless it exists or the file system has no hard links.
  Status CreateLink(const std::filesystem::path& target, const std::filesystem::path& link);
  // Removes the entries of `directory` for which `should_remove` returns true.
  Status RemoveEntries(const std::filesystem::path& directory,
                       const std::function<bool(const std::filesystem::path&)>& should_remove);

 private:
  // Runs `create`, which returns an errno or 0, and again after it has made the parent of `path` usable.
  int CreateEntry(const std::filesystem::path& path, bool is_replaced, const std::function<int()>& create);
};

// Finds the substitutes in `data_directory` and its subdirectories. Call it before any other access to them.
Status LoadSubstitutes(const std::filesystem::path& data_directory);

// Yields kNotFound if `path` does not exist.
Result<uint64_t> GetFileSize(const std::filesystem::path& path);

// Visits the entries of `directory`, if it exists, in any order. It reads no inode, so they may be damaged, and it
// may visit one twice.
Status VisitDirectory(const std::filesystem::path& directory,
                      const std::function<void(const std::filesystem::path&)>& visit);

// Returns the sorted entries of `directory`, or none if it does not exist.
Result<std::vector<std::filesystem::path>> ListDirectory(const std::filesystem::path& directory);

// Whether `path` is on tmpfs, where no read waits for a disk and File::ReadIfCached is not supported.
bool IsInMemory(const std::filesystem::path& path);

}  // namespace kaskade
