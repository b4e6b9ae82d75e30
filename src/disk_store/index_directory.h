#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>

#include "disk_store/index_version.h"
#include "disk_store/store_context.h"

namespace kaskade {

// The index's files on disk, and the manifest that names its current version. Thread-safe.
class IndexDirectory {
 public:
  explicit IndexDirectory(StoreContext& context) : context_(context) {}

  // Loads the newest manifest, if there is one. Yields kCorrupted if it or a table of its files is damaged.
  Status Load();
  // Deletes all files that the current version does not use. No other call may be running.
  Status RemoveUnusedFiles();
  // Deletes the whole index. No other call may be running.
  Status Destroy();

  // None of these waits for the disk. Hold a version only for one read or one step of a compaction.
  std::shared_ptr<const IndexVersion> GetVersion() const;
  uint64_t file_bytes() const { return file_bytes_; }
  uint64_t version_id() const { return version_id_; }  // 0 until a version is installed.

  // Applies `edit` to a copy of the current version, which then replaces it atomically and durably. Deletes the files
  // that it drops, once no reader holds them. After an error the version is unchanged.
  Status InstallVersion(const std::function<void(IndexVersion&)>& edit);

  // Returns a new ID for a file, a run or a version.
  uint64_t AllocateId() { return ++last_id_; }
  uint64_t HashIndexKey(std::string_view key) const;
  std::filesystem::path GetFilePath(uint64_t id) const;
  // Whether new files have compressed blocks.
  bool compresses() const { return compresses_; }
  void set_compresses(bool compresses) { compresses_ = compresses; }
  StoreContext& context() const { return context_; }

 private:
  std::filesystem::path GetManifestPath(uint64_t id) const;
  Status WriteManifest(const IndexVersion& version);
  void SetVersion(IndexVersion version);

  StoreContext& context_;
  std::atomic<uint64_t> last_id_ = 0;
  std::atomic<uint64_t> file_bytes_ = 0;
  std::atomic<uint64_t> version_id_ = 0;
  std::atomic<bool> compresses_ = false;
  std::mutex install_mutex_;
  mutable std::mutex version_mutex_;
  std::shared_ptr<const IndexVersion> version_ = std::make_shared<IndexVersion>();
};

}  // namespace kaskade
