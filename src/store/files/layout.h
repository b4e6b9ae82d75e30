#pragma once

// The names of the files in a data directory (docs/formats.md).

#include <cstdint>
#include <filesystem>
#include <optional>
#include <vector>

#include "base/types.h"
#include "kaskade/status.h"

namespace kaskade {

// Journal segments count from 1. Segments written by garbage collection count from kFirstSurvivorSegment.
using SegmentId = uint32_t;
inline constexpr SegmentId kFirstSurvivorSegment = SegmentId{1} << 31;
// A sorted segment is a survivor segment that takes its number from the same counter, and adds this flag.
inline constexpr SegmentId kSortedSegmentFlag = SegmentId{1} << 30;
inline constexpr SegmentId kFirstSortedSegment = kFirstSurvivorSegment | kSortedSegmentFlag;
constexpr bool IsSortedSegment(SegmentId id) { return id >= kFirstSortedSegment; }

// A segment ID in the high half and a byte offset in the low half. 0 means none.
using Location = uint64_t;
constexpr Location MakeLocation(SegmentId segment, uint64_t offset) { return uint64_t{segment} << 32 | offset; }
constexpr SegmentId GetSegment(Location location) { return static_cast<SegmentId>(location >> 32); }
constexpr uint32_t GetOffset(Location location) { return static_cast<uint32_t>(location); }

// The sequence of the mutation that created a group here. A group that is deleted and created again has a new one. The
// children of a fork have their depth and side in the upper 16 bits.
using GroupInstance = uint64_t;

struct BlobKey {
  GroupInstance instance = 0;  // GroupStorage::blob_instance.
  RequestId id;

  auto operator<=>(const BlobKey&) const = default;
};

using PackId = uint32_t;

inline constexpr size_t kInodeReserveFileCount = 8;

struct Layout {
  std::filesystem::path directory;

  std::filesystem::path identity() const { return directory / "identity"; }
  std::filesystem::path identity_backup() const { return directory / "identity-backup"; }
  std::filesystem::path scrub_cursor() const { return directory / "scrub-cursor"; }
  std::filesystem::path sync_mark() const { return directory / "sync-mark"; }
  std::filesystem::path reserve() const { return directory / "reserve"; }
  std::filesystem::path segments() const { return directory / "segments"; }
  std::filesystem::path index() const { return directory / "index"; }
  std::filesystem::path staging() const { return directory / "staging"; }
  std::filesystem::path staged_checksums() const { return directory / "staged-checksums"; }
  std::filesystem::path suspended() const { return directory / "suspended"; }
  std::filesystem::path unsynced() const { return directory / "unsynced"; }
  std::filesystem::path damaged() const { return directory / "damaged"; }
  std::filesystem::path unknown_blobs() const { return damaged() / "blobs"; }
  std::filesystem::path blobs() const { return directory / "blobs"; }
  std::filesystem::path packs() const { return blobs() / "packs"; }
  // While this empty file exists, the packed blobs of kUnknownInstance are kept.
  std::filesystem::path unknown_blob_mark() const { return damaged() / "packed-blobs"; }

  std::filesystem::path GetChecksumPath(const std::filesystem::path& staging_path) const {
    return staged_checksums() / staging_path.filename();
  }
  std::filesystem::path GetInodeReservePath(size_t number) const;
  std::filesystem::path GetSegmentPath(SegmentId segment) const;
  // The hard link to a segment that a salvage could not read. While it exists, the file must not be modified.
  std::filesystem::path GetDamagedSegmentPath(SegmentId segment) const;
  std::filesystem::path GetBlobDirectory(GroupInstance instance) const;
  std::filesystem::path GetBlobPath(GroupInstance instance, RequestId blob) const;
  std::filesystem::path GetPackPath(PackId pack) const;
  std::filesystem::path GetSuspendedBlobPath(GroupId group, RequestId blob) const;
  // Returns the IDs of the segment files in ascending order.
  Result<std::vector<SegmentId>> ListSegments() const;
};

// The inverses of the functions above. They return nothing for any other name.
std::optional<GroupInstance> ParseBlobDirectory(const std::filesystem::path& path);
std::optional<PackId> ParsePackPath(const std::filesystem::path& path);
std::optional<RequestId> ParseBlobPath(const std::filesystem::path& path);

}  // namespace kaskade
