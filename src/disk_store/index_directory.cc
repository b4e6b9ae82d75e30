#include "disk_store/index_directory.h"

#include <fmt/format.h>

#include <set>
#include <thread>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/status.h"

namespace kaskade {
namespace {

constexpr std::string_view kManifestExtension = ".manifest";

struct ManifestRun {
  uint64_t id = 0;
  std::string first_key;
  std::vector<IndexFileInfo> files;
};

struct Manifest {
  uint64_t id = 0;  // Above the ID of each run and file.
  std::vector<ManifestRun> runs;
  std::vector<DroppedInstance> dropped_instances;
};

struct SealedManifest {
  uint32_t crc32c = 0;
  std::string manifest;
};

Result<Manifest> ReadManifest(const std::filesystem::path& path) {
  const auto file = File::Open(path);
  if (!file.ok()) return file.status();
  std::string bytes((*file)->GetSize(), '\0');
  KASKADE_RETURN_IF_ERROR((*file)->Read(0, bytes));
  const std::optional<SealedManifest> sealed = Decode<SealedManifest>(bytes);
  if (sealed && sealed->crc32c == ComputeCrc32c(sealed->manifest)) {
    if (std::optional<Manifest> manifest = Decode<Manifest>(sealed->manifest)) return std::move(*manifest);
  }
  return MakeError(StatusCode::kCorrupted, "{} has a wrong checksum", path.string());
}

std::set<std::shared_ptr<const IndexFile>> CollectFiles(const IndexVersion& version) {
  std::set<std::shared_ptr<const IndexFile>> files;
  for (const SortedRun& run : version.runs) files.insert(run.files.begin(), run.files.end());
  return files;
}

}  // namespace

std::filesystem::path IndexDirectory::GetFilePath(uint64_t id) const {
  return context_.layout.index() / fmt::format("{:016x}.run", id);
}

std::filesystem::path IndexDirectory::GetManifestPath(uint64_t id) const {
  return context_.layout.index() / fmt::format("{:016x}{}", id, kManifestExtension);
}

// The salt keeps a client from choosing keys that collide.
uint64_t IndexDirectory::HashIndexKey(std::string_view key) const { return HashKey(key, context_.journal_salt); }

Status IndexDirectory::Load() {
  auto paths = ListDirectory(context_.layout.index());
  if (!paths.ok()) return paths.status();
  std::erase_if(*paths, [](const std::filesystem::path& path) { return path.extension() != kManifestExtension; });
  // Either no checkpoint was committed, or replay finds the gap in the journal.
  if (paths->empty()) return {};
  // The previous process may have renamed the manifest without syncing the directory.
  KASKADE_RETURN_IF_ERROR(context_.file_system.SyncDirectory(context_.layout.index()));
  const Result<Manifest> manifest = ReadManifest(paths->back());
  if (!manifest.ok()) return manifest.status();
  IndexVersion version{.id = manifest->id, .dropped_instances = manifest->dropped_instances};
  for (const ManifestRun& saved : manifest->runs) {
    SortedRun& run = version.runs.emplace_back(SortedRun{saved.id, saved.first_key});
    for (const IndexFileInfo& info : saved.files) {
      const auto file = IndexFile::Open(GetFilePath(info.id), info);
      if (!file.ok()) return file.status();
      run.files.push_back(*file);
    }
  }
  last_id_ = version.id;
  SetVersion(std::move(version));
  return {};
}

Status IndexDirectory::RemoveUnusedFiles() {
  std::set<std::filesystem::path> used_paths = {GetManifestPath(version_->id)};
  for (const auto& file : CollectFiles(*version_)) used_paths.insert(GetFilePath(file->info().id));
  return context_.file_system.RemoveEntries(context_.layout.index(),
                                            [&](const auto& path) { return !used_paths.contains(path); });
}

Status IndexDirectory::Destroy() {
  SetVersion({});
  KASKADE_RETURN_IF_ERROR(context_.file_system.Remove(context_.layout.index()));
  return context_.file_system.SyncDirectory(context_.layout.directory);
}

std::shared_ptr<const IndexVersion> IndexDirectory::GetVersion() const {
  const std::lock_guard lock(version_mutex_);
  return version_;
}

void IndexDirectory::SetVersion(IndexVersion version) {
  uint64_t bytes = 0;
  for (SortedRun& run : version.runs) {
    run.bytes = 0;
    for (const auto& file : run.files) run.bytes += file->info().GetFileBytes();
    bytes += run.bytes;
  }
  file_bytes_ = bytes;
  std::shared_ptr<const IndexVersion> pointer = std::make_shared<const IndexVersion>(std::move(version));
  const std::lock_guard lock(version_mutex_);
  version_.swap(pointer);
  version_id_ = version_->id;
}

// The rename commits it, so a manifest under its final name is always whole.
Status IndexDirectory::WriteManifest(const IndexVersion& version) {
  Manifest manifest{.id = version.id, .dropped_instances = version.dropped_instances};
  for (const SortedRun& run : version.runs) {
    ManifestRun& saved = manifest.runs.emplace_back(ManifestRun{run.id, run.first_key});
    for (const auto& file : run.files) saved.files.push_back(file->info());
  }
  SealedManifest sealed{.manifest = Encode(manifest)};
  sealed.crc32c = ComputeCrc32c(sealed.manifest);

  FileSystem& file_system = context_.file_system;
  const std::filesystem::path path = context_.layout.index() / "manifest.new";
  KASKADE_RETURN_IF_ERROR(file_system.Remove(path));
  const auto file = file_system.CreateFile(path);
  if (!file.ok()) return file.status();
  KASKADE_RETURN_IF_ERROR(file_system.WriteBytes(**file, 0, Encode(sealed)));
  KASKADE_RETURN_IF_ERROR(file_system.Sync(**file));
  KASKADE_RETURN_IF_ERROR(file_system.SyncDirectory(context_.layout.index()));
  KASKADE_RETURN_IF_ERROR(file_system.Rename(path, GetManifestPath(version.id)));
  context_.RequireOk(file_system.SyncDirectory(context_.layout.index()));
  return {};
}

Status IndexDirectory::InstallVersion(const std::function<void(IndexVersion&)>& edit) {
  std::set<std::shared_ptr<const IndexFile>> dropped_files;
  {
    const std::lock_guard lock(install_mutex_);
    IndexVersion version = *GetVersion();
    dropped_files = CollectFiles(version);
    edit(version);
    const uint64_t previous_id = std::exchange(version.id, AllocateId());
    KASKADE_RETURN_IF_ERROR(WriteManifest(version));
    for (const auto& file : CollectFiles(version)) dropped_files.erase(file);
    SetVersion(std::move(version));
    context_.RequireOk(context_.file_system.Remove(GetManifestPath(previous_id)));
  }
  // Closing the last descriptor frees the space, slowly, so a reader on the node's thread must not be the one to do it.
  for (const auto& file : dropped_files) {
    context_.RequireOk(context_.file_system.Remove(GetFilePath(file->info().id)));
    while (file.use_count() > 1) std::this_thread::sleep_for(1ms);
  }
  return {};
}

}  // namespace kaskade
