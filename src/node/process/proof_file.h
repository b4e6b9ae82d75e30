#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <optional>

#include "kaskade/status.h"
#include "replication/election/disk_trust.h"
#include "store/disk/disk_store.h"

namespace kaskade {

// Fails unless `path` is in tmpfs and outside `data_directory`. A proof that rolls back with the store would match it.
Status CheckProofFilePath(const std::filesystem::path& path, const std::filesystem::path& data_directory);

// Keeps a DiskProof in a mapped file in tmpfs. It counts only under the kernel boot that wrote it, and only
// if this user owns the file. Without a usable file the node loses its proof, which costs availability only.
// It also counts only if `store` was opened in a state that the proof's own boot wrote, since a failed start raises
// the boot count and the sequence of a restored copy too.
class ProofFile final : public ProofMemory {
 public:
  ProofFile(std::filesystem::path path, const DiskStore& store) : path_(std::move(path)), store_(store) {}

  std::optional<DiskProof> LoadProof() override;
  void SaveProof(const DiskProof& proof) override;
  void SaveSequence(Sequence sequence) override;

  // Call once the disk holds a stop record, which replaces this proof. Keeps a file that another process has saved.
  void RemoveFile();

 private:
  Status ReplaceMappedFile(const DiskProof& proof);

  const std::filesystem::path path_;
  const DiskStore& store_;
  std::shared_ptr<Sequence> mapped_sequence_;
  ino_t mapped_inode_ = 0;
  bool has_logged_failure_ = false;
};

}  // namespace kaskade
