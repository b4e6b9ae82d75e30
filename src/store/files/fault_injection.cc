#include "store/files/fault_injection.h"

#include <algorithm>
#include <random>

#include "base/status.h"
#include "store/blob/blob_file.h"
#include "store/blob/pack_format.h"
#include "store/blob/staged_checksums.h"
#include "store/files/identity_file.h"
#include "store/journal/journal_format.h"
#include "store/journal/sync_mark.h"
#include "store/journal/sync_tracker.h"

namespace kaskade {
namespace {

constexpr uint64_t kSectorSize = 512;
constexpr uint64_t kCorruptedShareDivisor = 20;
constexpr size_t kMinCorruptedCount = 16;
constexpr size_t kMaxCorruptedCount = 1000;

Status FlipByte(const FileRange& range, std::mt19937_64& random) {
  const auto file = File::Open(range.path);
  if (!file.ok()) return file.status();
  const uint64_t offset = range.offset + random() % range.size;
  char byte = 0;
  KASKADE_RETURN_IF_ERROR((*file)->Read(offset, {&byte, 1}));
  byte = static_cast<char>(static_cast<uint8_t>(byte) ^ (1 + random() % 255));
  return FileSystem().WriteBytes(**file, offset, {&byte, 1});
}

void ListPackedBlobs(const std::filesystem::path& path, const PackCodec& codec, std::vector<FileRange>& payloads) {
  const auto file = File::Open(path);
  if (!file.ok()) return;
  const PageBuffer table = ReadPackTable(**file);
  for (uint32_t cell = 0; cell < kPackCellCount; ++cell) {
    const auto extent = codec.DecodeEntry(cell, &table.GetView()[cell * kPackEntrySize]);
    if (extent.ok() && *extent) payloads.push_back({path, (*extent)->GetOffset(), (*extent)->size});
  }
}

Status DamageTrackedFiles(const Layout& layout, std::mt19937_64& random) {
  for (const auto& directory : {layout.index(), layout.segments(), layout.staged_checksums()}) {
    const auto paths = ListDirectory(directory);
    if (!paths.ok()) return paths.status();
    for (const auto& path : *paths) {
      if (HasUnsyncedName(layout, path) && random() % 2 == 0) {
        KASKADE_RETURN_IF_ERROR(FileSystem().Remove(path));
      } else if (const std::optional<uint64_t> offset = ReadUnsyncedOffset(layout, path)) {
        KASKADE_RETURN_IF_ERROR(DamageUnsyncedBytes(path, *offset, random));
      }
    }
  }
  return FileSystem().Remove(layout.unsynced());
}

}  // namespace

Result<std::vector<FileRange>> ListPayloads(const Layout& layout) {
  const auto identity_file = File::Open(layout.identity());
  if (!identity_file.ok()) return identity_file.status();
  const Result<IdentityRecord> identity = ReadIdentity(**identity_file);
  if (!identity.ok()) return identity.status();
  const auto segments = layout.ListSegments();
  if (!segments.ok()) return segments.status();
  const auto directories = ListDirectory(layout.blobs());
  if (!directories.ok()) return directories.status();

  std::vector<FileRange> payloads;
  for (const SegmentId segment : *segments) {
    const auto file = File::Open(layout.GetSegmentPath(segment));
    for (Location position = MakeLocation(segment, 0); file.ok();) {
      const Result<ParsedBatch> batch = ReadBatch(**file, identity->journal_salt, position);
      if (!batch.ok()) break;
      position += batch->header.GetBatchSize();
      for (const JournalOperation& operation : batch->operations) {
        if (operation.payload_size == 0) continue;
        payloads.push_back({(*file)->path(), GetOffset(operation.location), operation.payload_size});
      }
    }
  }
  for (const auto& directory : *directories) {
    const auto paths = ListDirectory(directory);
    if (!paths.ok()) return paths.status();
    for (const auto& path : *paths) {
      if (const std::optional<PackId> pack = ParsePackPath(path)) {
        ListPackedBlobs(path, PackCodec(identity->journal_salt, *pack), payloads);
        continue;
      }
      std::error_code error;
      const uint64_t size = GetBlobSize(std::filesystem::file_size(path, error));
      if (!error && size != 0) payloads.push_back({path, 0, size});
    }
  }
  return payloads;
}

Status DamageUnsyncedBytes(const std::filesystem::path& path, uint64_t synced_size, std::mt19937_64& random) {
  FileSystem file_system;
  const auto file = File::Open(path);
  if (!file.ok()) return file.status();
  const uint64_t size = (*file)->GetSize();
  if (size <= synced_size) return {};
  switch (random() % 3) {
    case 0:  // Dropped.
      return file_system.Resize(**file, synced_size);
    case 1:  // Torn.
      return file_system.Resize(**file, synced_size + random() % (size - synced_size));
    default:  // Reordered: some sectors reached the disk, and earlier ones did not.
      for (uint64_t count = 1 + random() % 4; count > 0; --count) {
        const uint64_t sector = (synced_size + random() % (size - synced_size)) / kSectorSize * kSectorSize;
        const uint64_t start = std::max(sector, synced_size);
        const std::string zeros(std::min(sector + kSectorSize, size) - start, '\0');
        KASKADE_RETURN_IF_ERROR(file_system.WriteBytes(**file, start, zeros));
      }
      return {};
  }
}

Status SimulatePowerLoss(const std::filesystem::path& directory, uint64_t seed) {
  const Layout layout{directory};
  std::mt19937_64 random(seed);
  const auto mark_file = File::Open(layout.sync_mark());
  if (mark_file.code() == StatusCode::kNotFound) return {};  // The store has not written anything yet.
  if (!mark_file.ok()) return mark_file.status();
  // The mark follows each sync before anybody learns of that sync, so all that the store reported is before it.
  const Location synced_end = ReadSyncMark(**mark_file).end;
  const auto segments = layout.ListSegments();
  if (!segments.ok()) return segments.status();
  for (const SegmentId segment : *segments) {
    if (segment < GetSegment(synced_end) || segment >= kFirstSurvivorSegment) continue;
    const uint64_t synced_size = segment == GetSegment(synced_end) ? GetOffset(synced_end) : 0;
    KASKADE_RETURN_IF_ERROR(DamageUnsyncedBytes(layout.GetSegmentPath(segment), synced_size, random));
  }
  const auto staged_files = ListDirectory(layout.staging());
  if (!staged_files.ok()) return staged_files.status();
  for (const auto& path : *staged_files) {
    // The bytes are synced before their checksums.
    const std::filesystem::path checksum_path = layout.GetChecksumPath(path);
    const Result<uint64_t> file_size = GetFileSize(checksum_path);
    const uint64_t synced_size = file_size.ok() ? ReadUnsyncedOffset(layout, checksum_path).value_or(*file_size) : 0;
    KASKADE_RETURN_IF_ERROR(DamageUnsyncedBytes(path, GetChecksummedSize(synced_size), random));
  }
  return DamageTrackedFiles(layout, random);
}

Result<uint64_t> CorruptStoredObjects(const std::filesystem::path& directory, uint64_t seed) {
  Result<std::vector<FileRange>> payloads = ListPayloads(Layout{directory});
  if (!payloads.ok()) return payloads.status();
  std::mt19937_64 random(seed);
  std::ranges::shuffle(*payloads, random);
  const size_t count = std::clamp(payloads->size() / kCorruptedShareDivisor, kMinCorruptedCount, kMaxCorruptedCount);
  payloads->resize(std::min(payloads->size(), count));
  uint64_t corrupted_count = 0;
  for (const FileRange& payload : *payloads) {
    const Status status = FlipByte(payload, random);
    if (status.code() == StatusCode::kNotFound) continue;
    KASKADE_RETURN_IF_ERROR(status);
    ++corrupted_count;
  }
  return corrupted_count;
}

}  // namespace kaskade
