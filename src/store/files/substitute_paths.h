#pragma once

// A directory entry whose inode is damaged cannot be opened, overwritten, renamed or removed until fsck runs. The store
// leaves it in place and creates NAME+, its substitute, which stands for NAME from then on (docs/formats.md). Only
// file_system.cc sees the actual paths. The table is that of the process, like the paths themselves. Thread-safe.

#include <cerrno>
#include <filesystem>

namespace kaskade {

// ext4 and XFS report a wrong metadata checksum as EBADMSG, and invalid metadata as EUCLEAN.
constexpr bool IsDamagedInodeError(int error) { return error == EBADMSG || error == EUCLEAN; }

// Whether `path` is `directory` or lies under it. Compares only the names.
bool IsWithin(const std::filesystem::path& path, const std::filesystem::path& directory);

// Allows substitutes under `data_directory`, and forgets those that were known there.
void ResetSubstitutes(const std::filesystem::path& data_directory);

// Returns the actual path of `path`.
std::filesystem::path ResolvePath(const std::filesystem::path& path);

// Returns the path that the entry `name` of `directory` stands for, and records it if it is a substitute.
std::filesystem::path RecordDirectoryEntry(const std::filesystem::path& directory, std::string_view name);

// Records the substitute of `path`, if one exists that no listing has found yet.
bool FindSubstitute(const std::filesystem::path& path);

// Gives the first component of `path` whose inode is damaged a substitute, which need not exist yet. If `is_replaced`,
// the content of `path` is not needed, so any failed lookup of its last component counts. Returns false if it finds no
// such component or no usable name.
bool AddSubstitute(const std::filesystem::path& path, bool is_replaced);

}  // namespace kaskade
