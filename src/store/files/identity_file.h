#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "base/heap_optional.h"
#include "store/files/file_system.h"
#include "store/files/layout.h"

namespace kaskade {

// A directory gets a later version just before it first needs it.
inline constexpr uint32_t kBaseFormatVersion = 2;
inline constexpr uint32_t kCompressedIndexFormatVersion = 3;
inline constexpr uint32_t kPackFormatVersion = 4;
inline constexpr uint32_t kSurvivorChecksumFormatVersion = 4;
inline constexpr uint32_t kCommitProofFormatVersion = 5;
inline constexpr uint32_t kLongSuffixFormatVersion = 6;
inline constexpr uint32_t kMovedBlobFormatVersion = 6;
inline constexpr uint32_t kEvictionFormatVersion = 6;
inline constexpr uint32_t kStoreFormatVersion = kLongSuffixFormatVersion;  // The newest.

struct IdentityRecord {
  uint32_t format_version = 0;
  std::string cluster_id;
  NodeId node_id = 0;
  uint64_t store_id = 0;
  uint64_t boot_count = 0;
  uint64_t journal_salt = 0;  // Part of each batch header's checksum, so that no payload can imitate a header.
  bool index_damaged = false;
  // Random for each `boot_count`, which copies of a store can reach independently. 0 if an older release wrote it.
  uint64_t boot_nonce = 0;
  uint64_t previous_boot_nonce = 0;  // Of the count before `boot_count`.
  // The store's sequence when `boot_count` was taken, if that was for a boot request and not for a mutation.
  std::optional<Sequence> request_sequence;
  Extension<uint32_t> root_group_count;  // Of the GroupTree, for a salvage that has lost the forks. From format 5.
};

// Holds the directory's lock and its identity. Thread-safe.
class IdentityFile {
 public:
  // Locks the directory, and reads its identity or makes one in memory if the directory is new.
  static Result<std::unique_ptr<IdentityFile>> Open(FileSystem& file_system, const Layout& layout,
                                                    const std::string& cluster_id, NodeId node_id);
  IdentityFile(FileSystem& file_system, Layout layout, std::shared_ptr<File> file, IdentityRecord record)
      : file_system_(file_system), layout_(std::move(layout)), file_(std::move(file)), record_(std::move(record)) {}

  IdentityRecord GetRecord() const;
  // Each change is durable on return.
  Status RaiseFormatVersion(uint32_t version);
  Status WriteUnchangedRecord();
  Status CountBoot(std::optional<Sequence> request_sequence = std::nullopt);
  Status SetRootGroupCount(uint32_t count);
  Status RenewBootNonce();
  Status RenewStoreId();
  Status SetIndexDamaged(bool damaged);
  // Writes all copies again, to new files if the old ones are gone.
  Status Rewrite();

 private:
  Status WriteRecord();
  Status WriteCopies(const std::string& block);
  Status WriteBackup(const std::string& block);

  FileSystem& file_system_;
  const Layout layout_;
  std::shared_ptr<File> file_;
  mutable std::mutex mutex_;
  IdentityRecord record_;
};

// The refusal of a directory whose `path` has disk format 1.
Status MakeFormat1Error(const std::filesystem::path& path);
// Reads the identity without locking the directory. Without a valid copy, it yields kIoError if the device cannot read
// a copy, which may then be intact, and kCorrupted otherwise.
Result<IdentityRecord> ReadIdentity(const File& file);

}  // namespace kaskade
