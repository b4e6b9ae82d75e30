#pragma once

#include <memory>
#include <mutex>
#include <string>

#include "disk_store/file_system.h"
#include "disk_store/layout.h"

namespace kaskade {

inline constexpr uint32_t kBaseFormatVersion = 2;   // Each start raises an older directory to it.
inline constexpr uint32_t kStoreFormatVersion = 3;  // A directory gets it before its first compressed index block.

struct IdentityRecord {
  uint32_t format_version = 0;
  std::string cluster_id;
  NodeId node_id = 0;
  uint64_t store_id = 0;
  uint64_t boot_count = 0;
  uint64_t journal_salt = 0;  // Part of each batch header's checksum, so that no payload can imitate a header.
  bool index_damaged = false;
};

// Holds the directory's lock and its identity. Thread-safe.
class IdentityFile {
 public:
  // Locks the directory, and reads its identity or makes one in memory if the directory is new.
  static Result<std::unique_ptr<IdentityFile>> Open(FileSystem& file_system, const Layout& layout,
                                                    const std::string& cluster_id, NodeId node_id);
  IdentityFile(FileSystem& file_system, std::shared_ptr<File> file, IdentityRecord record)
      : file_system_(file_system), file_(std::move(file)), record_(std::move(record)) {}

  IdentityRecord GetRecord() const;
  // Each change is durable on return, and raises the format version to at least kBaseFormatVersion.
  Status RaiseFormatVersion(uint32_t version);
  Status CountBoot();
  Status RenewStoreId();
  Status SetIndexDamaged(bool damaged);

 private:
  Status WriteRecord();

  FileSystem& file_system_;
  const std::shared_ptr<File> file_;
  mutable std::mutex mutex_;
  IdentityRecord record_;
};

// Reads the identity without locking the directory.
Result<IdentityRecord> ReadIdentity(const File& file);

}  // namespace kaskade
