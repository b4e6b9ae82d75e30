#include "store/index/index_directory.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <set>
#include <thread>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/status.h"
#include "base/text.h"
#include "store/index/index_keys.h"

namespace kaskade {
namespace {

constexpr std::string_view kManifestExtension = ".manifest";
constexpr std::string_view kBackupExtension = ".backup";

template <typename T>
Result<T> ReadManifestFile(const std::filesystem::path& path, FlippedBit flipped_bit = FlippedBit::kReject) {
  const Result<std::string> encoded = ReadSealedManifest(path, flipped_bit);
  if (!encoded.ok()) return encoded.status();
  if (std::optional<T> decoded = Decode<T>(*encoded)) return std::move(*decoded);
  return MakeError(StatusCode::kCorrupted, "{} is malformed", path.string());
}

uint64_t CountFileBytes(const IndexVersion& version) {
  uint64_t bytes = 0;
  for (const auto& file : version.ListFiles()) {
    bytes += file->lacks_parity() ? file->info().GetContentBytes() : file->info().GetFileBytes();
  }
  return bytes;
}

}  // namespace

std::filesystem::path IndexDirectory::GetFilePath(uint64_t id) const {
  return context_.layout.index() / fmt::format("{:016x}.run", id);
}

std::filesystem::path IndexDirectory::GetManifestPath(uint64_t id) const {
  return context_.layout.index() / fmt::format("{:016x}{}", id, kManifestExtension);
}

std::filesystem::path IndexDirectory::GetBackupPath(uint64_t id) const {
  return GetManifestPath(id).replace_extension(kBackupExtension);
}

// The salt keeps a client from choosing keys that collide.
uint64_t IndexDirectory::HashIndexKey(std::string_view key) const { return HashKey(key, context_.journal_salt); }

Result<ManifestBackup> IndexDirectory::ReadManifest() {
  const auto paths = ListDirectory(context_.layout.index());
  if (!paths.ok()) return paths.status();
  uint64_t id = 0;
  for (const std::filesystem::path& path : *paths) {
    const uint64_t path_id = ParseUnsigned<uint64_t>(path.stem().string(), 16).value_or(0);
    last_id_ = std::max<uint64_t>(last_id_, path_id);
    if (path.extension() == kManifestExtension || path.extension() == kBackupExtension) id = std::max(id, path_id);
  }
  if (id == 0) return Status(StatusCode::kNotFound, "the index has no manifest");
  // The previous process may have renamed the manifest without syncing the directory.
  KASKADE_RETURN_IF_ERROR(context_.file_system.SyncDirectory(context_.layout.index()));
  Result<ManifestBackup> backup = ReadManifestFile<ManifestBackup>(GetBackupPath(id));
  Result<Manifest> manifest = ReadManifestFile<Manifest>(GetManifestPath(id));
  needs_new_manifest_ = !backup.ok() || !manifest.ok();
  if (backup.code() != StatusCode::kCorrupted) return backup;
  if (!manifest.ok()) manifest = ReadManifestFile<Manifest>(GetManifestPath(id), FlippedBit::kCorrect);
  if (!manifest.ok()) return manifest.status();
  return ManifestBackup{std::move(*manifest)};
}

Result<std::vector<std::filesystem::path>> IndexDirectory::ListUnusedFiles() const {
  std::set<std::filesystem::path> used_paths = {GetManifestPath(version_->id), GetBackupPath(version_->id)};
  for (const auto& file : version_->ListFiles()) used_paths.insert(GetFilePath(file->info().id));
  auto paths = ListDirectory(context_.layout.index());
  if (paths.ok()) std::erase_if(*paths, [&](const auto& path) { return used_paths.contains(path); });
  return paths;
}

Status IndexDirectory::ScrubManifest() {
  {
    const std::lock_guard lock(install_mutex_);
    const Status status = ReadManifestFile<Manifest>(GetManifestPath(version_id_)).status();
    if (!status.ok()) spdlog::warn("store: {}; writing a new manifest", status.message());
    needs_new_manifest_ = !status.ok() || !ReadManifestFile<ManifestBackup>(GetBackupPath(version_id_)).ok();
  }
  return needs_new_manifest_ ? InstallVersion([](IndexVersion& /*version*/) {}) : Status();
}

std::shared_ptr<const IndexVersion> IndexDirectory::GetVersion() const {
  const std::lock_guard lock(version_mutex_);
  return version_;
}

void IndexDirectory::UpdateFileBytes() {
  const std::lock_guard lock(install_mutex_);
  file_bytes_ = CountFileBytes(*GetVersion());
}

void IndexDirectory::SetVersion(IndexVersion version) {
  for (SortedRun& run : version.runs) {
    run.bytes = 0;
    for (const auto& file : run.files) run.bytes += file->info().GetContentBytes();
  }
  file_bytes_ = CountFileBytes(version);
  std::shared_ptr<const IndexVersion> pointer = std::make_shared<const IndexVersion>(std::move(version));
  const std::lock_guard lock(version_mutex_);
  version_.swap(pointer);
  version_id_ = version_->id;
}

// The first rename commits it, so a manifest or backup under its final name is always whole.
Status IndexDirectory::WriteManifest(const IndexVersion& version) {
  std::string buffer;
  const std::string key = MakeCheckpointKey();
  const Result<IndexValue> checkpoint = version.Find(key, HashIndexKey(key), DiskWait::kAllowed, buffer);
  if (!checkpoint.ok()) return checkpoint.status();
  const ManifestBackup backup{MakeManifest(version), std::string(checkpoint->value_or(""))};

  FileSystem& file_system = context_.file_system;
  const std::filesystem::path manifest_path = context_.layout.index() / "manifest.new";
  const std::filesystem::path backup_path = context_.layout.index() / "backup.new";
  KASKADE_RETURN_IF_ERROR(
      WriteTemporaryFile(file_system, manifest_path, SealManifest(Encode(backup.manifest))).status());
  // A full disk must not prevent the checkpoint that frees space. The scrub adds the backup later.
  Status backup_status = WriteTemporaryFile(file_system, backup_path, SealManifest(Encode(backup))).status();
  KASKADE_RETURN_IF_ERROR(file_system.SyncDirectory(context_.layout.index()));
  KASKADE_RETURN_IF_ERROR(file_system.Rename(manifest_path, GetManifestPath(version.id)));
  if (backup_status.ok()) backup_status = file_system.Rename(backup_path, GetBackupPath(version.id));
  if (backup_status.code() != StatusCode::kNoSpace) context_.RequireOk(backup_status);
  context_.RequireOk(file_system.SyncDirectory(context_.layout.index()));
  needs_new_manifest_ = !backup_status.ok();
  return {};
}

Status IndexDirectory::InstallVersion(const std::function<void(IndexVersion&)>& edit) {
  std::set<std::shared_ptr<const IndexFile>> dropped_files;
  {
    const std::lock_guard lock(install_mutex_);
    IndexVersion version = *GetVersion();
    for (const auto& file : version.ListFiles()) dropped_files.insert(file);
    edit(version);
    const uint64_t previous_id = std::exchange(version.id, AllocateId());
    KASKADE_RETURN_IF_ERROR(WriteManifest(version));
    for (const auto& file : version.ListFiles()) dropped_files.erase(file);
    SetVersion(std::move(version));
    context_.RequireOk(context_.file_system.Remove(GetManifestPath(previous_id)));
    context_.RequireOk(context_.file_system.Remove(GetBackupPath(previous_id)));
  }
  // The removal must free the space, so that the reserve gets it, and no reader on the node's thread waits for that.
  while (!dropped_files.empty()) {
    std::shared_ptr<const IndexFile> file = std::move(dropped_files.extract(dropped_files.begin()).value());
    while (file.use_count() > 1) std::this_thread::sleep_for(1ms);
    const std::filesystem::path path = GetFilePath(std::exchange(file, nullptr)->info().id);
    context_.RequireOk(context_.file_system.Remove(path));
  }
  return {};
}

}  // namespace kaskade
