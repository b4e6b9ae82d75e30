#include "store/files/identity_file.h"

#include <sys/file.h>

#include <algorithm>
#include <array>

#include "base/codec.h"
#include "base/log.h"
#include "base/random.h"
#include "base/status.h"
#include "base/store_id.h"
#include "store/index/sealed_block.h"

namespace kaskade {
namespace {

constexpr size_t kCopySize = 4096;
constexpr size_t kCopyCount = 2;
constexpr size_t kMaxClusterIdSize = 1024;
constexpr std::string_view kIdentityMagic = "KASKADE-STORE\n";

uint64_t GenerateRandomId() { return std::max<uint64_t>(GenerateRandomInteger(), 1); }

std::string SealRecord(const IdentityRecord& record) {
  return SealBlock(std::string(kIdentityMagic) + Encode(record), kCopySize);
}

Result<std::shared_ptr<File>> OpenAndLock(FileSystem& file_system, const Layout& layout) {
  auto file = file_system.CreateFile(layout.identity());
  if (!file.ok() || ::flock((*file)->descriptor(), LOCK_EX | LOCK_NB) == 0) return file;
  if (errno != EWOULDBLOCK) return MakeErrnoError("cannot lock data directory {}", layout.directory.string());
  return MakeError(StatusCode::kUnavailable, "data directory {} is in use by another process",
                   layout.directory.string());
}

Status MakeReadError(const Status& cause) {
  return MakeError(StatusCode::kIoError, "{}; the store may be intact, so check the device and start the node again",
                   cause.message());
}

bool LacksValidCopy(const Result<IdentityRecord>& record) {
  return record.code() == StatusCode::kCorrupted || record.code() == StatusCode::kIoError;
}

// Like ReadIdentity. A backup that does not exist counts as damaged.
Result<IdentityRecord> ReadBackup(const Layout& layout) {
  const auto file = File::Open(layout.identity_backup());
  if (file.ok()) return ReadIdentity(**file);
  if (file.code() == StatusCode::kUnavailable) return MakeReadError(file.status());
  return Status(StatusCode::kCorrupted, file.status().message());
}

}  // namespace

Status MakeFormat1Error(const std::filesystem::path& path) {
  return MakeError(StatusCode::kInvalidArgument,
                   "{} has disk format 1; start the node once with a build of commit 0244dab, which converts it",
                   path.string());
}

Result<IdentityRecord> ReadIdentity(const File& file) {
  Status read_error;
  for (size_t copy = 0; copy < kCopyCount; ++copy) {
    const auto block = ReadSealedBlock(file, copy * kCopySize, kCopySize);
    if (block.code() == StatusCode::kUnavailable) read_error = MakeReadError(block.status());
    if (!block.ok() || !block->starts_with(kIdentityMagic)) continue;
    Decoder decoder(std::string_view(*block).substr(kIdentityMagic.size()));
    uint32_t version = 0;
    Decoder(decoder.remaining()).Read(version);
    if (version == 1) return MakeFormat1Error(file.path());
    if (version == 0 || version > kStoreFormatVersion) {
      return MakeError(StatusCode::kInvalidArgument,
                       "{} has format version {}, but this release reads only versions 2 to {}", file.path().string(),
                       version, kStoreFormatVersion);
    }
    IdentityRecord record;
    decoder.Read(record);
    if (decoder.ok()) return record;
  }
  KASKADE_RETURN_IF_ERROR(read_error);
  return MakeError(
      StatusCode::kCorrupted,
      "{} is damaged, so the owner of the data is unknown; erase the directory to start with an empty store",
      file.path().string());
}

Result<std::unique_ptr<IdentityFile>> IdentityFile::Open(FileSystem& file_system, const Layout& layout,
                                                         const std::string& cluster_id, NodeId node_id) {
  const std::string directory = layout.directory.string();
  if (cluster_id.size() > kMaxClusterIdSize) {
    return MakeError(StatusCode::kInvalidArgument, "cluster_id is longer than {} bytes", kMaxClusterIdSize);
  }
  std::error_code error;
  std::filesystem::create_directories(layout.directory, error);
  if (error) return MakeError(StatusCode::kIoError, "cannot create data directory {}: {}", directory, error.message());
  KASKADE_RETURN_IF_ERROR(LoadSubstitutes(layout.directory));
  const auto file = OpenAndLock(file_system, layout);
  if (!file.ok()) return file.status();

  Result<IdentityRecord> record = ReadIdentity(**file);
  bool uses_backup = false;
  if (LacksValidCopy(record)) {
    Result<IdentityRecord> backup_record = ReadBackup(layout);
    uses_backup = backup_record.code() != StatusCode::kCorrupted;
    if (uses_backup) record = std::move(backup_record);
  }
  // The segment directory is created only after the identity is durable.
  if (record.code() == StatusCode::kCorrupted && !std::filesystem::exists(layout.segments(), error) && !error) {
    for (const auto& path : {layout.index(), layout.blobs(), layout.staging(), layout.reserve()}) {
      if (!std::filesystem::exists(path, error)) continue;
      return MakeError(StatusCode::kInvalidArgument, "data directory {} holds no store, but {} exists", directory,
                       path.string());
    }
    const uint64_t store_id = std::filesystem::exists(layout.directory / kReplacementFileName, error)
                                  ? MakeReplacementStoreId(GenerateRandomInteger())
                                  : GenerateRandomId();
    record = IdentityRecord{kBaseFormatVersion, cluster_id, node_id, store_id, 0, GenerateRandomId(), false};
    KASKADE_RETURN_IF_ERROR(file_system.SyncDirectory(layout.directory / ".."));
    KASKADE_RETURN_IF_ERROR(file_system.SyncDirectory(layout.directory));
  }
  if (!record.ok()) return record.status();
  if (!IsReplacementStoreId(record->store_id) &&
      std::filesystem::exists(layout.directory / kReplacementFileName, error)) {
    spdlog::warn(
        "store: the file '{}' has no effect, since {} already holds a store; if groups wait for this node's destroyed "
        "disk, run `kaskade declare-lost`",
        kReplacementFileName, directory);
  }
  if (record->cluster_id != cluster_id) {
    return MakeError(StatusCode::kPermissionDenied, "data directory {} belongs to cluster {}, not to cluster {}",
                     directory, record->cluster_id, cluster_id);
  }
  if (record->node_id != node_id) {
    return MakeError(StatusCode::kPermissionDenied, "data directory {} belongs to node {}, not to node {}", directory,
                     record->node_id, node_id);
  }
  auto identity = std::make_unique<IdentityFile>(file_system, layout, *file, *record);
  if (uses_backup) {
    KASKADE_RETURN_IF_ERROR(identity->WriteCopies(SealRecord(*record)));
    KASKADE_RETURN_IF_ERROR(file_system.SyncDirectory(layout.directory));
  }
  return identity;
}

IdentityRecord IdentityFile::GetRecord() const {
  const std::lock_guard lock(mutex_);
  return record_;
}

Status IdentityFile::RaiseFormatVersion(uint32_t version) {
  const std::lock_guard lock(mutex_);
  if (record_.format_version >= version) return {};
  const uint32_t old_version = std::exchange(record_.format_version, version);
  Status status = WriteRecord();
  if (!status.ok()) record_.format_version = old_version;
  return status;
}

Status IdentityFile::SetRootGroupCount(uint32_t count) {
  const std::lock_guard lock(mutex_);
  record_.root_group_count = count;
  return WriteRecord();
}

Status IdentityFile::WriteUnchangedRecord() {
  const std::lock_guard lock(mutex_);
  return WriteRecord();
}

Status IdentityFile::CountBoot(std::optional<Sequence> request_sequence) {
  const std::lock_guard lock(mutex_);
  ++record_.boot_count;
  record_.previous_boot_nonce = std::exchange(record_.boot_nonce, GenerateRandomId());
  record_.request_sequence = request_sequence;
  return WriteRecord();
}

Status IdentityFile::RenewBootNonce() {
  const std::lock_guard lock(mutex_);
  record_.boot_nonce = GenerateRandomId();
  return WriteRecord();
}

Status IdentityFile::RenewStoreId() {
  const std::lock_guard lock(mutex_);
  record_.store_id = MakeRenewedStoreId(record_.store_id, GenerateRandomInteger());
  return WriteRecord();
}

Status IdentityFile::SetIndexDamaged(bool damaged) {
  const std::lock_guard lock(mutex_);
  record_.index_damaged = damaged;
  return WriteRecord();
}

Status IdentityFile::Rewrite() {
  const std::lock_guard lock(mutex_);
  const auto file = OpenAndLock(file_system_, layout_);
  // The lock is refused if the name still leads to `file_`.
  if (file.code() != StatusCode::kUnavailable) {
    KASKADE_RETURN_IF_ERROR(file.status());
    file_ = *file;
  }
  KASKADE_RETURN_IF_ERROR(WriteRecord());
  return file_system_.SyncDirectory(layout_.directory);
}

// The backup goes first, so that it is never the older one.
Status IdentityFile::WriteRecord() {
  const std::string block = SealRecord(record_);
  const Status status = WriteBackup(block);
  if (status.code() == StatusCode::kNoSpace) {
    KASKADE_RETURN_IF_ERROR(file_system_.Remove(layout_.identity_backup()));
    KASKADE_RETURN_IF_ERROR(file_system_.SyncDirectory(layout_.directory));
  } else {
    KASKADE_RETURN_IF_ERROR(status);
  }
  return WriteCopies(block);
}

Status IdentityFile::WriteBackup(const std::string& block) {
  const auto file = file_system_.CreateFile(layout_.identity_backup());
  if (!file.ok()) return file.status();
  KASKADE_RETURN_IF_ERROR(file_system_.WriteBytes(**file, 0, block));
  return file_system_.Sync(**file);
}

// Overwrites in place, which works on a full disk. A damaged copy goes first, so that a valid one exists at all times.
Status IdentityFile::WriteCopies(const std::string& block) {
  std::array<uint64_t, kCopyCount> offsets = {0, kCopySize};
  if (!ReadSealedBlock(*file_, kCopySize, kCopySize).ok()) std::ranges::reverse(offsets);
  for (const uint64_t offset : offsets) {
    KASKADE_RETURN_IF_ERROR(file_system_.WriteBytes(*file_, offset, block));
    KASKADE_RETURN_IF_ERROR(file_system_.Sync(*file_));
  }
  return {};
}

}  // namespace kaskade
