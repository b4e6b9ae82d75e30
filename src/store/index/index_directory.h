#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>

#include "store/disk/store_context.h"
#include "store/index/index_manifest.h"

namespace kaskade {

// The index's files on disk, and the manifest that names its current version. Thread-safe.
class IndexDirectory {
 public:
  explicit IndexDirectory(StoreContext& context) : context_(context) {}

  // For the start, while no other call is running.

  // Reads the newest manifest or its backup. The checkpoint is empty if only the backup is damaged. Yields kNotFound if
  // neither exists, and kCorrupted if both are damaged.
  Result<ManifestBackup> ReadManifest();
  // Replaces the version in memory only.
  void SetVersion(IndexVersion version);
  // Returns the files that the current version does not use.
  Result<std::vector<std::filesystem::path>> ListUnusedFiles() const;

  // Writes the manifest and its backup again unless both are intact.
  Status ScrubManifest();

  // None of these waits for the disk. Hold a version only for one read or one step of a compaction.
  std::shared_ptr<const IndexVersion> GetVersion() const;
  uint64_t file_bytes() const { return file_bytes_; }
  uint64_t version_id() const { return version_id_; }  // 0 until a version is installed.
  bool needs_new_manifest() const { return needs_new_manifest_; }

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
  // Whether new files have parity.
  bool adds_parity() const { return adds_parity_; }
  void set_adds_parity(bool adds_parity) { adds_parity_ = adds_parity; }
  // Call after a file has changed its size.
  void UpdateFileBytes();
  StoreContext& context() const { return context_; }

 private:
  std::filesystem::path GetManifestPath(uint64_t id) const;
  std::filesystem::path GetBackupPath(uint64_t id) const;
  Status WriteManifest(const IndexVersion& version);

  StoreContext& context_;
  std::atomic<uint64_t> last_id_ = 0;
  std::atomic<uint64_t> file_bytes_ = 0;
  std::atomic<uint64_t> version_id_ = 0;
  std::atomic<bool> compresses_ = false;
  std::atomic<bool> adds_parity_ = true;
  std::atomic<bool> needs_new_manifest_ = false;
  std::mutex install_mutex_;
  mutable std::mutex version_mutex_;
  std::shared_ptr<const IndexVersion> version_ = std::make_shared<IndexVersion>();
};

}  // namespace kaskade
