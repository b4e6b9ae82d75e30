#include "store/index/index_loader.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>

#include "base/codec.h"
#include "base/status.h"

namespace kaskade {
namespace {

constexpr std::string_view kKeyLimit = "\xFF";  // Above all keys, which start with a sequence.

// Opens the files of one run in order.
class RunLoader {
 public:
  RunLoader(IndexDirectory& directory, const ManifestRun& saved, LoadedIndex& loaded)
      : directory_(directory), loaded_(loaded), run_{saved.id, saved.first_key} {}

  // Salvages a damaged file only if `verifies_blocks`.
  Status AddFile(const IndexFileInfo& info, bool verifies_blocks) {
    const auto file = IndexFile::Open(directory_.GetFilePath(info.id), info);
    Status status = file.ok() && verifies_blocks ? (*file)->VerifyBlocks() : file.status();
    if (!status.ok() && (!IsDamage(status) || !verifies_blocks)) return status;
    if (file.ok()) SkipTo((*file)->first_key());
    if (status.ok()) {
      run_.files.push_back(*file);
    } else {
      spdlog::error("store: {}; keeping its intact entries", status.message());
      KASKADE_RETURN_IF_ERROR(SalvageFile(info));
    }
    if (file.ok()) SkipTo(std::string((*file)->last_key()) + '\0');
    return {};
  }

  SortedRun Finish() {
    SkipTo(kKeyLimit);
    return std::move(run_);
  }

 private:
  // Notes that the entries below `key` have been read, or are lost if `has_lost_entries_`.
  void SkipTo(std::string_view key) {
    if (std::exchange(has_lost_entries_, false) && key > run_.first_key) {
      loaded_.lost_keys.AddRange(std::max(next_key_, run_.first_key), std::string(key));
    }
    next_key_ = key;
  }

  Status SalvageFile(const IndexFileInfo& info) {
    loaded_.is_salvaged = true;
    std::string content(info.GetContentBytes(), '\0');
    bool is_readable = false;
    if (const auto file = File::Open(directory_.GetFilePath(info.id)); file.ok()) {
      is_readable = (*file)->Read(0, content).ok();
      ReadWithParity(**file, content.size(), 0, content);
    }
    // The offsets may be damaged too. A block's checksum proves them, and the end of a block is the start of the next.
    std::vector<uint32_t> offsets(size_t{info.block_count} + 1);
    std::memcpy(offsets.data(), &content[info.data_bytes], offsets.size() * sizeof(uint32_t));
    offsets.front() = 0;
    content.resize(info.data_bytes);
    RunWriter writer(directory_, UINT64_MAX);
    bool is_start_proven = true;
    for (uint32_t block = 0; block < info.block_count; ++block) {
      const std::string_view rest = std::string_view(content).substr(std::min(offsets[block], info.data_bytes));
      const uint32_t seed = GetBlockSeed(info.id, block);
      std::string bytes(rest.substr(0, SubtractOrZero(offsets[block + 1], offsets[block])));
      bool is_intact = CorrectIndexBlock(bytes, seed);
      if (!is_intact && is_start_proven) {
        bytes = rest.substr(0, FindBlockSize(rest, seed).value_or(0));
        is_intact = !bytes.empty();
      }
      is_start_proven = is_intact;
      has_lost_entries_ |= !is_intact;
      if (!is_intact) continue;
      offsets[block + 1] = offsets[block] + bytes.size();
      CopyEntries(GetBlockEntries(bytes, bytes), writer);
    }
    KASKADE_RETURN_IF_ERROR(writer.Finish());
    if (is_readable && writer.files().empty()) loaded_.destroyed_paths.push_back(directory_.GetFilePath(info.id));
    run_.files.insert(run_.files.end(), writer.files().begin(), writer.files().end());
    writer.KeepFiles();
    return {};
  }

  void CopyEntries(std::string_view entries, RunWriter& writer) {
    for (std::string key; !entries.empty(); next_key_.push_back('\0')) {
      const BlockEntry entry = TakeBlockEntry(entries);
      SkipTo(key.erase(entry.shared_size).append(entry.key_suffix));
      writer.Add(key, entry.value);
    }
  }

  IndexDirectory& directory_;
  LoadedIndex& loaded_;
  SortedRun run_;
  std::string next_key_;
  bool has_lost_entries_ = false;  // From `next_key_` on.
};

// Yields kNotFound if `key` has no entry.
template <typename T>
Status ReadIndexValue(const RecordIndex& index, const std::string& key, T& value) {
  const Result<std::string> bytes = index.TryGet(key);
  if (!bytes.ok()) return bytes.status();
  std::optional<T> decoded = Decode<T>(*bytes);
  if (!decoded) return {StatusCode::kCorrupted, "the index holds a malformed checkpoint"};
  value = std::move(*decoded);
  return {};
}

Status ReadResultChunks(const RecordIndex& index, LoadedIndex& loaded) {
  for (const SavedGroup& group : loaded.checkpoint.groups) {
    const GroupInstance instance = group.header.instance;
    for (const ResultChunk& chunk : group.header.result_chunks) {
      std::vector<RequestResult> results;
      const Status status = ReadIndexValue(index, MakeIndexKey(instance, IndexKeySpace::kResults, chunk.id), results);
      if (status.code() == StatusCode::kNotFound) {
        loaded.is_salvaged = true;
        continue;
      }
      KASKADE_RETURN_IF_ERROR(status);
      loaded.result_chunks[{instance, chunk.id}] = std::move(results);
    }
  }
  return {};
}

// Removes the run files with a higher ID than `manifest`, the newest one, which therefore names none of them. Each
// start that ends before it commits its salvage leaves such files.
Status RemoveUncommittedRuns(const IndexDirectory& directory, const Manifest& manifest) {
  const auto paths = ListDirectory(directory.context().layout.index());
  if (!paths.ok()) return paths.status();
  const std::filesystem::path limit = directory.GetFilePath(manifest.id);  // The names have a fixed width.
  for (const std::filesystem::path& path : *paths) {
    if (path.extension() == ".run" && path > limit)
      KASKADE_RETURN_IF_ERROR(directory.context().file_system.Remove(path));
  }
  return {};
}

Result<LoadedIndex> LoadVersion(RecordIndex& index, const ManifestBackup& saved, bool verifies_blocks) {
  IndexDirectory& directory = index.directory();
  if (verifies_blocks) KASKADE_RETURN_IF_ERROR(RemoveUncommittedRuns(directory, saved.manifest));
  LoadedIndex loaded;
  IndexVersion version{.id = saved.manifest.id, .dropped_instances = saved.manifest.dropped_instances};
  bool has_checkpoint = false;
  for (const ManifestRun& saved_run : saved.manifest.runs) {
    RunLoader loader(directory, saved_run, loaded);
    for (const IndexFileInfo& info : saved_run.files) KASKADE_RETURN_IF_ERROR(loader.AddFile(info, verifies_blocks));
    if (SortedRun run = loader.Finish(); !run.files.empty()) version.runs.push_back(std::move(run));
    directory.SetVersion(version);
    // Older runs hold older checkpoints.
    if (has_checkpoint || loaded.lost_keys.Contains(MakeCheckpointKey())) continue;
    const Status status = ReadIndexValue(index, MakeCheckpointKey(), loaded.checkpoint);
    has_checkpoint = status.ok();
    if (!has_checkpoint && status.code() != StatusCode::kNotFound) return status;
  }
  if (!has_checkpoint && !saved.manifest.runs.empty()) {
    std::optional<Checkpoint> checkpoint = Decode<Checkpoint>(saved.checkpoint);
    if (!checkpoint) return Status(StatusCode::kCorrupted, "the index has no intact copy of its checkpoint");
    loaded.checkpoint = std::move(*checkpoint);
  }
  KASKADE_RETURN_IF_ERROR(ReadResultChunks(index, loaded));
  return loaded;
}

}  // namespace

bool LostKeys::Overlaps(std::string_view begin, std::string_view end) const {
  return std::ranges::any_of(ranges_, [&](const auto& range) { return range.first < end && begin < range.second; });
}

Result<LoadedIndex> LoadIndex(RecordIndex& index) {
  IndexDirectory& directory = index.directory();
  const StoreContext& context = directory.context();
  const Result<ManifestBackup> saved = directory.ReadManifest();
  if (saved.code() == StatusCode::kNotFound) {
    // An interrupted conversion has raised the format version, but left the only index in the files of format 1.
    if (File::Open(context.layout.index() / "CURRENT").ok()) return MakeFormat1Error(context.layout.index());
    return LoadedIndex();  // Either no checkpoint was committed, or replay finds the gap in the journal.
  }
  const bool was_marked = context.identity->GetRecord().index_damaged;
  Result<LoadedIndex> loaded = saved.ok() ? LoadVersion(index, *saved, was_marked) : saved.status();
  // A salvage reads all of the index.
  const bool is_damaged = loaded.ok() ? loaded->is_salvaged : loaded.code() == StatusCode::kCorrupted;
  if (is_damaged && saved.ok() && !was_marked) loaded = LoadVersion(index, *saved, /*verifies_blocks=*/true);
  if (loaded.code() != StatusCode::kCorrupted) return loaded;
  spdlog::error("store: {}; rebuilding the index from the segments", loaded.status().message());
  directory.SetVersion({});
  return LoadedIndex{.is_salvaged = true};
}

}  // namespace kaskade
