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
// conditions of boot and owner, and only while the witness files in `data_directory` are unchanged, and their file
// system has stayed mounted. Otherwise the disk may have served another machine, and have been restored since. Without
// a proof the witness takes a new nonce.
class WitnessProofFile final : public WitnessProofMemory {
 public:
  WitnessProofFile(const std::filesystem::path& proof_path, std::filesystem::path data_directory)
      : path_(proof_path.string() + ".witness"), data_directory_(std::move(data_directory)) {}

  WitnessProofFile(const WitnessProofFile&) = delete;
  WitnessProofFile& operator=(const WitnessProofFile&) = delete;
  // Saves the last proof again, for the writes that got no reply. Destroy the WitnessFile first.
  ~WitnessProofFile() override;

  std::optional<WitnessProof> TakeProof() override;
  void SaveProof(const WitnessProof& proof) override;

 private:
  // Returns a text of a fixed size that changes with each boot, mount and write, or nothing if that cannot be shown.
  std::optional<std::string> DescribeFiles();

  const std::filesystem::path path_;
  const std::filesystem::path data_directory_;
  std::string mount_identity_;  // With the kernel's boot ID. Empty until it is known.
  std::optional<WitnessProof> last_proof_;
  FileDescriptor file_;  // Created by TakeProof, so that no other process writes it.
};

}  // namespace kaskade
