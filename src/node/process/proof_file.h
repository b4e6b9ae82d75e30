#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "consensus/disk_trust.h"
#include "kaskade/status.h"

namespace kaskade {

// Fails unless `path` is in tmpfs and outside `data_directory`. A proof that rolls back with the store would match it.
Status CheckProofFilePath(const std::filesystem::path& path, const std::filesystem::path& data_directory);

// Keeps a DiskProof in a mapped file in tmpfs. It counts only under the kernel boot that wrote it, and only
// if this user owns the file. Without a usable file the node loses its proof, which costs availability only.
class ProofFile final : public ProofMemory {
 public:
  explicit ProofFile(std::filesystem::path path) : path_(std::move(path)) {}

  std::optional<DiskProof> LoadProof() override;
  void SaveProof(const DiskProof& proof) override;
  void SaveSequence(Sequence sequence) override;

  // Call once the disk holds a stop record, which replaces this proof.
  void RemoveFile();

 private:
  Status ReplaceMappedFile(const DiskProof& proof);

  const std::filesystem::path path_;
  std::shared_ptr<Sequence> mapped_sequence_;
  bool has_logged_failure_ = false;
};

}  // namespace kaskade
