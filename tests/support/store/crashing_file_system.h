#pragma once

#include <fmt/format.h>

#include <atomic>
#include <filesystem>
#include <map>
#include <mutex>
#include <random>
#include <set>

#include "base/check.h"
#include "store/files/fault_injection.h"
#include "support/store/store_fixture.h"

namespace kaskade {

struct CrashImage {
  std::filesystem::path directory;
  std::string boundary;
  size_t durable_step = 0;
};

// Before each change, saves a copy of the data directory in which whatever is not synced is damaged or undone.
class CrashingFileSystem : public FileSystem {
 public:
  CrashingFileSystem(std::filesystem::path directory, uint64_t seed)
      : directory_(std::move(directory)), random_(seed) {}

  Result<std::shared_ptr<File>> CreateFile(const std::filesystem::path& path) override {
    const std::lock_guard lock(mutex_);
    if (!std::filesystem::exists(path)) unsynced_names_.insert(path);
    return FileSystem::CreateFile(path);
  }

  Status Write(const File& file, uint64_t offset, std::span<const std::string_view> parts) override {
    const auto lock = SaveImage("write", file.path());
    unsynced_offsets_.try_emplace(file.path(), IsPack(file.path()) ? file.GetSize() : offset);
    SaveSyncedContent(file);
    return FileSystem::Write(file, offset, parts);
  }

  Status Resize(const File& file, uint64_t size) override {
    const auto lock = SaveImage("resize", file.path());
    if (size < file.GetSize()) unsynced_truncations_[GetCurrentPath(file)] = file.GetSize();
    SaveSyncedContent(file);
    return FileSystem::Resize(file, size);
  }

  Status Deallocate(const File& file, uint64_t offset, uint64_t size) override {
    const auto lock = SaveImage("deallocate", file.path());
    SaveSyncedContent(file);
    return FileSystem::Deallocate(file, offset, size);
  }

  Status Sync(const File& file) override {
    const auto lock = SaveImage("sync", file.path());
    const std::filesystem::path path = GetCurrentPath(file);
    if (IsSyncOmitted(path)) return {};
    unsynced_truncations_.erase(path);
    unsynced_offsets_.erase(path);
    synced_contents_.erase(path);
    return {};
  }

  Status SyncDirectory(const std::filesystem::path& path) override {
    const auto lock = SaveImage("sync", path);
    if (IsSyncOmitted(path)) return {};
    std::erase_if(unsynced_names_, [&](const std::filesystem::path& file) { return file.parent_path() == path; });
    std::erase_if(unsynced_removals_, [&](const auto& item) { return item.first.parent_path() == path; });
    return {};
  }

  Status Rename(const std::filesystem::path& from, const std::filesystem::path& to) override {
    const auto lock = SaveImage("rename", from);
    KASKADE_CHECK(!unsynced_offsets_.contains(from));
    if (std::filesystem::exists(to)) {
      KeepUnsyncedRemoval(to);
    } else {
      unsynced_names_.insert(to);
    }
    if (IsSegment(from)) {
      ++reuse_count;
      KeepUnsyncedRemoval(from);
      if (auto truncation = unsynced_truncations_.extract(from)) unsynced_truncations_[to] = truncation.mapped();
      if (auto content = synced_contents_.extract(from)) synced_contents_[to] = content.mapped();
    }
    return FileSystem::Rename(from, to);
  }

  Status Remove(const std::filesystem::path& path) override {
    const auto lock = SaveImage("remove", path);
    unsynced_offsets_.erase(path);
    synced_contents_.erase(path);
    KeepUnsyncedRemoval(path);
    return FileSystem::Remove(path);
  }

  std::vector<CrashImage> TakeImages() { return std::move(images_); }

  std::atomic<size_t> durable_step = 0;
  std::atomic<uint64_t> image_interval = 1;        // It saves a copy before one in this many changes, at random.
  std::atomic<size_t> reuse_count = 0;             // Of segment files.
  std::optional<std::string> omitted_sync_suffix;  // A sync of a path with this suffix has no effect.

 private:
  bool IsSyncOmitted(const std::filesystem::path& path) const {
    return omitted_sync_suffix && path.native().ends_with(*omitted_sync_suffix);
  }
  bool IsSegment(const std::filesystem::path& path) const {
    return path.parent_path() == Layout{directory_}.segments();
  }
  bool IsPack(const std::filesystem::path& path) const { return path.parent_path() == Layout{directory_}.packs(); }

  // A segment may have been renamed since it was opened.
  static std::filesystem::path GetCurrentPath(const File& file) {
    const std::filesystem::path path =
        std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", file.descriptor()));
    return std::filesystem::exists(path) ? path : file.path();
  }

  void SaveSyncedContent(const File& file) {
    if (!IsSegment(file.path()) && !IsPack(file.path())) return;
    const auto [content, is_new] = synced_contents_.try_emplace(GetCurrentPath(file), file.GetSize(), '\0');
    KASKADE_CHECK(!is_new || file.Read(0, content->second).ok());
  }

  void KeepUnsyncedRemoval(const std::filesystem::path& path) {
    if (!std::filesystem::is_regular_file(path) || unsynced_names_.contains(path)) return;
    unsynced_removals_[path] = directory_.parent_path() / fmt::format("removed-{}", removal_count_++);
    std::filesystem::create_hard_link(path, unsynced_removals_[path]);
  }

  // Gives none, a third, two thirds or all of the sectors of `copy` their `synced_content` again.
  void RestoreSectors(const std::filesystem::path& copy, std::string_view synced_content) {
    constexpr size_t kSectorSize = 512;
    const std::shared_ptr<File> file = *File::Open(copy);
    synced_content = synced_content.substr(0, file->GetSize());
    const Bytes content = *file->ReadBytes(0, synced_content.size());
    const uint64_t third_count = random_() % 4;
    for (size_t offset = 0; offset < synced_content.size(); offset += kSectorSize) {
      const std::string_view sector = synced_content.substr(offset, kSectorSize);
      if (random_() % 3 >= third_count || content.view().substr(offset, kSectorSize) == sector) continue;
      KASKADE_CHECK(FileSystem().WriteBytes(*file, offset, sector).ok());
    }
  }

  std::unique_lock<std::mutex> SaveImage(std::string_view action, const std::filesystem::path& path) {
    std::unique_lock lock(mutex_);
    if (image_interval != 1 && random_() % image_interval != 0) return lock;
    const std::filesystem::path image = directory_.parent_path() / fmt::format("image-{}", images_.size());
    images_.push_back({image, fmt::format("{} {}", action, path.string()), durable_step});
    std::filesystem::copy(directory_, image, std::filesystem::copy_options::recursive);
    const auto map_path = [&](const std::filesystem::path& original) {
      return image / original.lexically_relative(directory_);
    };
    for (const auto& [file, offset] : unsynced_offsets_) {
      const std::filesystem::path copy = map_path(file);
      if (!std::filesystem::exists(copy) || random_() % 4 == 0) continue;
      if (file == Layout{directory_}.identity()) {
        FlipBit(copy, offset + random_() % 4096);
      } else {
        KASKADE_CHECK(DamageUnsyncedBytes(copy, offset, random_).ok());
      }
    }
    for (const auto& [file, old_size] : unsynced_truncations_) {
      if (std::filesystem::exists(map_path(file)) && random_() % 2 == 0)
        std::filesystem::resize_file(map_path(file), old_size);
    }
    for (const auto& [file, content] : synced_contents_) {
      if (std::filesystem::exists(map_path(file))) RestoreSectors(map_path(file), content);
    }
    for (const std::filesystem::path& file : unsynced_names_) {
      if (random_() % 2 == 0) std::filesystem::remove(map_path(file));
    }
    for (const auto& [file, saved] : unsynced_removals_) {
      std::error_code error;
      if (random_() % 2 == 0)
        std::filesystem::copy_file(saved, map_path(file), std::filesystem::copy_options::overwrite_existing, error);
    }
    return lock;
  }

  const std::filesystem::path directory_;
  std::mutex mutex_;
  std::mt19937_64 random_;
  std::map<std::filesystem::path, uint64_t> unsynced_offsets_;
  std::map<std::filesystem::path, uint64_t> unsynced_truncations_;  // To the previous size.
  std::map<std::filesystem::path, std::string> synced_contents_;    // Of the segments and packs with unsynced changes.
  std::set<std::filesystem::path> unsynced_names_;
  std::map<std::filesystem::path, std::filesystem::path> unsynced_removals_;  // To a link that keeps the content.
  size_t removal_count_ = 0;
  std::vector<CrashImage> images_;
};

}  // namespace kaskade
