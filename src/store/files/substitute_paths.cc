#include "store/files/substitute_paths.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <set>

#include "store/files/injected_file_error.h"

namespace kaskade {
namespace {

namespace fs = std::filesystem;

constexpr char kSuffix = '+';  // Not '~', which editors and copy tools give to outdated files.

std::mutex table_mutex;
std::set<fs::path> data_directories;
std::map<fs::path, size_t> suffix_counts;  // A substitute that is damaged too gets one more suffix.
std::atomic<bool> has_substitutes = false;

// Returns the errno of a lookup of `actual_path`, or 0.
int GetLookupError(const fs::path& actual_path) {
  struct stat attributes{};
  const auto look_up = [&] { return ::lstat(actual_path.c_str(), &attributes); };
  return RunSystemCall(FileAccess::kLookup, actual_path, look_up) == 0 ? 0 : errno;
}

void RecordSubstitute(const fs::path& path, size_t suffix_count) {
  const std::lock_guard lock(table_mutex);
  size_t& count = suffix_counts[path];
  count = std::max(count, suffix_count);
  has_substitutes = true;
}

bool IsInDataDirectory(const fs::path& path) {
  const std::lock_guard lock(table_mutex);
  return std::ranges::any_of(data_directories,
                             [&](const fs::path& directory) { return IsWithin(path.parent_path(), directory); });
}

}  // namespace

bool IsWithin(const fs::path& path, const fs::path& directory) {
  return (path / "").native().starts_with((directory / "").native());
}

void ResetSubstitutes(const fs::path& data_directory) {
  const std::lock_guard lock(table_mutex);
  data_directories.insert(data_directory);
  std::erase_if(suffix_counts, [&](const auto& item) { return IsWithin(item.first, data_directory); });
  has_substitutes = !suffix_counts.empty();
}

fs::path ResolvePath(const fs::path& path) {
  if (!has_substitutes) return path;
  const std::lock_guard lock(table_mutex);
  fs::path prefix;
  fs::path actual_path;
  for (const fs::path& component : path) {
    actual_path /= component;
    const auto count = suffix_counts.find(prefix /= component);
    if (count != suffix_counts.end()) actual_path += std::string(count->second, kSuffix);
  }
  return actual_path;
}

fs::path RecordDirectoryEntry(const fs::path& directory, std::string_view name) {
  const size_t size = name.find_last_not_of(kSuffix) + 1;
  if (size == 0 || size == name.size()) return directory / name;
  fs::path path = directory / name.substr(0, size);
  RecordSubstitute(path, name.size() - size);
  return path;
}

bool FindSubstitute(const fs::path& path) {
  const fs::path substitute = ResolvePath(path).native() + kSuffix;
  if (GetLookupError(substitute) != 0) return false;
  RecordDirectoryEntry(path.parent_path(), substitute.filename().native());
  return true;
}

bool AddSubstitute(const fs::path& path, bool is_replaced) {
  // No name can be looked up in a damaged directory, so this ascends to the first damaged component.
  for (fs::path entry = path; IsInDataDirectory(entry); entry = entry.parent_path()) {
    const fs::path actual_path = ResolvePath(entry);
    const int error = GetLookupError(actual_path);
    // If a block of a directory is damaged, only the lookups of its entries fail.
    const bool is_unusable = IsDamagedInodeError(error) || (entry == path ? is_replaced && error == EIO : error == 0);
    if (!is_unusable) return false;
    if (FindSubstitute(entry)) return true;
    const fs::path substitute = actual_path.native() + kSuffix;
    if (GetLookupError(substitute) != ENOENT) continue;
    spdlog::error("store: the inode of {} is damaged; {} takes its place, and only fsck can free its space",
                  actual_path.string(), substitute.string());
    RecordDirectoryEntry(entry.parent_path(), substitute.filename().native());
    return true;
  }
  return false;
}

}  // namespace kaskade
