#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "base/file_descriptor.h"
#include "kaskade/status.h"
#include "replication/election/disk_trust.h"
#include "store/disk/disk_store.h"
#include "witness/witness_proof.h"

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

// Keeps a WitnessProof in the file `proof_path`.witness, which stays after a graceful stop. It counts under the same
// conditions of boot and owner, and only beside the same inode of the witness file: a copy shows that the operator has
// restored the directory, even if no epoch has changed since. Without a proof the witness takes a new nonce.
class WitnessProofFile final : public WitnessProofMemory {
 public:
  WitnessProofFile(const std::filesystem::path& proof_path, std::filesystem::path witness_path)
      : path_(proof_path.string() + ".witness"), witness_path_(std::move(witness_path)) {}

  std::optional<WitnessProof> TakeProof() override;
  void SaveProof(const WitnessProof& proof) override;

 private:
  // Sets `prefix_` if it is empty. Returns false while the witness has not created its file.
  bool ResolvePrefix();

  const std::filesystem::path path_;
  const std::filesystem::path witness_path_;
  std::string prefix_;   // The kernel's boot ID, and the inode number of `witness_path_`.
  FileDescriptor file_;  // Created by TakeProof, so that no other process writes it.
};

}  // namespace kaskade
