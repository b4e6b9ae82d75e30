#include "disk_store/identity_file.h"

#include <sys/file.h>

#include <algorithm>
#include <array>

#include "base/codec.h"
#include "base/random.h"
#include "base/status.h"
#include "disk_store/sealed_block.h"

namespace kaskade {
namespace {

constexpr size_t kCopySize = 4096;
constexpr size_t kCopyCount = 2;
constexpr size_t kMaxClusterIdSize = 1024;
constexpr std::string_view kIdentityMagic = "KASKADE-STORE\n";

uint64_t GenerateRandomId() { return std::max<uint64_t>(GenerateRandomInteger(), 1); }

}  // namespace

Result<IdentityRecord> ReadIdentity(const File& file) {
  for (size_t copy = 0; copy < kCopyCount; ++copy) {
    const auto block = ReadSealedBlock(file, copy * kCopySize, kCopySize);
    if (!block || !block->starts_with(kIdentityMagic)) continue;
    Decoder decoder(std::string_view(*block).substr(kIdentityMagic.size()));
    uint32_t version = 0;
    Decoder(decoder.remaining()).Read(version);
    if (version == 0 || version > kStoreFormatVersion) {
      return MakeError(StatusCode::kInvalidArgument,
                       "{} has format version {}, but this release reads only versions 1 to {}", file.path().string(),
                       version, kStoreFormatVersion);
    }
    IdentityRecord record;
    decoder.Read(record);
    if (decoder.ok()) return record;
  }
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
  const auto file = file_system.CreateFile(layout.identity());
  if (!file.ok()) return file.status();
  if (::flock((*file)->descriptor(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return MakeErrnoError("cannot lock data directory {}", directory);
    return MakeError(StatusCode::kUnavailable, "data directory {} is in use by another process", directory);
  }

  Result<IdentityRecord> record = ReadIdentity(**file);
  // The segment directory is created only after the identity is durable.
  if (record.code() == StatusCode::kCorrupted && !std::filesystem::exists(layout.segments(), error) && !error) {
    for (const auto& path : {layout.index(), layout.blobs(), layout.staging(), layout.reserve()}) {
      if (!std::filesystem::exists(path, error)) continue;
      return MakeError(StatusCode::kInvalidArgument, "data directory {} holds no store, but {} exists", directory,
                       path.string());
    }
    record = IdentityRecord{kBaseFormatVersion, cluster_id, node_id, GenerateRandomId(), 0, GenerateRandomId(), false};
    KASKADE_RETURN_IF_ERROR(file_system.SyncDirectory(layout.directory / ".."));
    KASKADE_RETURN_IF_ERROR(file_system.SyncDirectory(layout.directory));
  }
  if (!record.ok()) return record.status();
  if (record->cluster_id != cluster_id) {
    return MakeError(StatusCode::kPermissionDenied, "data directory {} belongs to cluster {}, not to cluster {}",
                     directory, record->cluster_id, cluster_id);
  }
  if (record->node_id != node_id) {
    return MakeError(StatusCode::kPermissionDenied, "data directory {} belongs to node {}, not to node {}", directory,
                     record->node_id, node_id);
  }
  return std::make_unique<IdentityFile>(file_system, *file, *record);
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

Status IdentityFile::CountBoot() {
  const std::lock_guard lock(mutex_);
  ++record_.boot_count;
  return WriteRecord();
}

Status IdentityFile::RenewStoreId() {
  const std::lock_guard lock(mutex_);
  record_.store_id = GenerateRandomId();
  return WriteRecord();
}

Status IdentityFile::SetIndexDamaged(bool damaged) {
  const std::lock_guard lock(mutex_);
  record_.index_damaged = damaged;
  return WriteRecord();
}

// Overwrites in place, which works on a full disk. A damaged copy goes first, so that a valid one exists at all times.
Status IdentityFile::WriteRecord() {
  record_.format_version = std::max(record_.format_version, kBaseFormatVersion);
  const std::string block = SealBlock(std::string(kIdentityMagic) + Encode(record_), kCopySize);
  std::array<uint64_t, kCopyCount> offsets = {0, kCopySize};
  if (!ReadSealedBlock(*file_, kCopySize, kCopySize)) std::ranges::reverse(offsets);
  for (const uint64_t offset : offsets) {
    KASKADE_RETURN_IF_ERROR(file_system_.WriteBytes(*file_, offset, block));
    KASKADE_RETURN_IF_ERROR(file_system_.Sync(*file_));
  }
  return {};
}

}  // namespace kaskade
