#include "node/process/proof_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <atomic>
#include <cstring>
#include <string>
#include <utility>

#include "base/codec.h"
#include "base/file.h"
#include "base/file_descriptor.h"
#include "base/log.h"
#include "base/status.h"

namespace kaskade {
namespace {

// Returns a number that changes whenever the file system of `directory` is mounted anew, as after a move of its disk or
// a restore of its block device. A mount ID would also change with each container. Other file systems have no such
// number.
std::optional<ino_t> FindSuperblockId(const std::filesystem::path& directory) {
  struct statfs file_system{};
  struct stat attributes{};
  if (::statfs(directory.c_str(), &file_system) != 0 || ::stat(directory.c_str(), &attributes) != 0)
    return std::nullopt;
  if (file_system.f_type == TMPFS_MAGIC) return attributes.st_dev;
  std::error_code error;
  const std::filesystem::path device = std::filesystem::read_symlink(
      fmt::format("/sys/dev/block/{}:{}", major(attributes.st_dev), minor(attributes.st_dev)), error);
  const std::filesystem::path parent = file_system.f_type == XFS_SUPER_MAGIC ? "/sys/fs/xfs" : "/sys/fs/ext4";
  if (error || ::stat((parent / device.filename()).c_str(), &attributes) != 0) return std::nullopt;
  return attributes.st_ino;
}

constexpr size_t kMaxFileSize = size_t{16} << 20;

// Follows the current sequence, which has a fixed width.
struct Contents {
  std::string kernel_boot_id;
  DiskProof proof;
  uint64_t store_boot_nonce = 0;
};

Result<std::string> ReadKernelBootId() { return ReadFile("/proc/sys/kernel/random/boot_id", 64); }

// Returns nothing unless `path` is a readable regular file of this user.
std::optional<std::string> ReadOwnedFile(const std::filesystem::path& path) {
  struct stat attributes{};
  if (::lstat(path.c_str(), &attributes) != 0 || !S_ISREG(attributes.st_mode) || attributes.st_uid != ::geteuid()) {
    return std::nullopt;
  }
  Result<std::string> bytes = ReadFile(path, kMaxFileSize);
  return bytes.ok() ? std::optional(*std::move(bytes)) : std::nullopt;
}

}  // namespace

Status CheckProofFilePath(const std::filesystem::path& path, const std::filesystem::path& data_directory) {
  std::error_code error;
  const std::filesystem::path directory = std::filesystem::absolute(path, error).parent_path();
  struct statfs file_system{};
  if (::statfs(directory.c_str(), &file_system) != 0) return MakeErrnoError("--proof-file {}", path.string());
  bool is_volatile = file_system.f_type == TMPFS_MAGIC;
  for (auto parent = std::filesystem::canonical(directory, error); parent.has_relative_path();
       parent = parent.parent_path()) {
    if (std::filesystem::equivalent(parent, data_directory, error)) is_volatile = false;
  }
  if (is_volatile) return {};
  return MakeError(StatusCode::kInvalidArgument,
                   "--proof-file {} must be in tmpfs and outside the data directory, or a rollback of the disk could "
                   "restore it too",
                   path.string());
}

std::optional<DiskProof> ProofFile::LoadProof() {
  const std::optional<std::string> bytes = ReadOwnedFile(path_);
  const Result<std::string> boot_id = ReadKernelBootId();
  if (!bytes || !boot_id.ok() || bytes->size() < sizeof(Sequence)) return std::nullopt;
  const std::string encoded = bytes->substr(sizeof(Sequence));
  std::optional<Contents> contents = Decode<Contents>(encoded);
  if (!contents) contents = Decode<Contents>(encoded + '\0');  // Without a nonce, as is the identity of that boot.
  if (!contents || contents->kernel_boot_id != *boot_id) return std::nullopt;
  if (contents->store_boot_nonce != store_.GetPreviousBootNonce()) return std::nullopt;
  std::memcpy(&contents->proof.sequence, bytes->data(), sizeof(Sequence));
  return std::move(contents->proof);
}

void ProofFile::SaveProof(const DiskProof& proof) {
  const Status status = ReplaceMappedFile(proof);
  if (!status.ok() && !std::exchange(has_logged_failure_, true)) {
    spdlog::warn("{}; after a crash this node will count only once it has caught up", status.message());
  }
}

void ProofFile::SaveSequence(Sequence sequence) {
  if (mapped_sequence_) std::atomic_ref(*mapped_sequence_).store(sequence, std::memory_order_release);
}

void ProofFile::RemoveFile() {
  struct stat attributes{};
  if (::lstat(path_.c_str(), &attributes) == 0 && attributes.st_ino == mapped_inode_) ::unlink(path_.c_str());
}

// The new file is mapped before it replaces the old one, so that the file at `path_` never misses a sequence.
Status ProofFile::ReplaceMappedFile(const DiskProof& proof) {
  const Result<std::string> boot_id = ReadKernelBootId();
  if (!boot_id.ok()) return boot_id.status();
  const std::string bytes = std::string(reinterpret_cast<const char*>(&proof.sequence), sizeof(Sequence)) +
                            Encode(Contents{*boot_id, proof, store_.GetBootNonce()});
  const std::string new_path = path_.string() + ".new";
  ::unlink(new_path.c_str());
  const FileDescriptor file(::open(new_path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  struct stat attributes{};
  if (!file.is_open() || ::write(file.get(), bytes.data(), bytes.size()) != std::ssize(bytes) ||
      ::fstat(file.get(), &attributes) != 0) {
    return MakeErrnoError("cannot write proof file {}", new_path);
  }
  void* const memory = ::mmap(nullptr, sizeof(Sequence), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (memory == MAP_FAILED) return MakeErrnoError("cannot map proof file {}", new_path);
  std::shared_ptr<Sequence> mapping(static_cast<Sequence*>(memory),
                                    [](Sequence* sequence) { ::munmap(sequence, sizeof(Sequence)); });
  if (::rename(new_path.c_str(), path_.c_str()) != 0) return MakeErrnoError("cannot rename proof file {}", new_path);
  mapped_sequence_ = std::move(mapping);
  mapped_inode_ = attributes.st_ino;
  return {};
}

WitnessProofFile::~WitnessProofFile() {
  if (last_proof_) WitnessProofFile::SaveProof(*last_proof_);
}

std::optional<std::string> WitnessProofFile::DescribeFiles() {
  if (mount_identity_.empty()) {
    const Result<std::string> boot_id = ReadKernelBootId();
    const std::optional<ino_t> mount_id = FindSuperblockId(data_directory_);
    if (!boot_id.ok() || !mount_id) return std::nullopt;
    mount_identity_ = fmt::format("{}{}\n", *boot_id, *mount_id);
  }
  std::string text = mount_identity_;
  for (const char* name : {"witness-0", "witness-1"}) {
    struct stat attributes{};  // One of them is absent at first.
    if (::stat((data_directory_ / name).c_str(), &attributes) != 0 && errno != ENOENT) return std::nullopt;
    text +=
        fmt::format("{:016x}{:016x}{:08x}", attributes.st_ino, attributes.st_ctim.tv_sec, attributes.st_ctim.tv_nsec);
  }
  return text;
}

// A proof counts only once it is unlinked, since a file that this process cannot update would become outdated.
std::optional<WitnessProof> WitnessProofFile::TakeProof() {
  const std::optional<std::string> bytes = ReadOwnedFile(path_);
  const bool is_removed = ::unlink(path_.c_str()) == 0;
  file_ = FileDescriptor(::open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  const std::optional<std::string> prefix = DescribeFiles();
  if (!bytes || !is_removed || !prefix) return std::nullopt;
  if (bytes->size() != prefix->size() + sizeof(WitnessProof) || !bytes->starts_with(*prefix)) return std::nullopt;
  WitnessProof proof;
  std::memcpy(&proof, bytes->data() + prefix->size(), sizeof(proof));
  return proof;
}

// The contents have a fixed size within one page, so a signal cannot tear the write.
void WitnessProofFile::SaveProof(const WitnessProof& proof) {
  if (!file_.is_open()) return;
  last_proof_ = proof;
  // Without a description this overwrites the start of the previous proof, which voids it.
  const std::string bytes =
      DescribeFiles().value_or("") + std::string(reinterpret_cast<const char*>(&proof), sizeof(proof));
  if (::pwrite(file_.get(), bytes.data(), bytes.size(), 0) == std::ssize(bytes)) return;
  spdlog::warn("{}", MakeErrnoError("cannot write proof file {}", path_.string()).message());
  ::unlink(path_.c_str());
  file_ = {};
}

}  // namespace kaskade
