#pragma once

// For tests.

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>

#include "store/files/file_system.h"
#include "store/files/identity_file.h"
#include "store/files/layout.h"
#include "support/store/store_driver.h"

namespace kaskade {

// Returns bytes that depend only on the arguments.
inline Bytes MakePayload(uint64_t seed, size_t size) {
  std::string bytes(size, '\0');
  for (char& byte : bytes) {
    seed = seed * 6364136223846793005ULL + 1442695040888963407ULL;
    byte = static_cast<char>(seed >> 56);
  }
  return Bytes::FromString(std::move(bytes));
}

// Returns the put of blob {1, `index`}, whose bytes are MakePayload(`index`, `size`).
inline LogEntry MakeBlobPut(LogIndex index, std::string key, size_t size) {
  LogEntry entry = MakePut(index, std::move(key), MakePayload(index, size));
  entry.payload.reset();
  entry.record.blob = RequestId{1, index};
  return entry;
}

// Returns the sorted paths of the files under `directory`. The store may be changing them.
inline std::vector<std::filesystem::path> ListFiles(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> files;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (std::error_code type_error; entry->is_regular_file(type_error)) files.push_back(entry->path());
  }
  std::ranges::sort(files);
  return files;
}

inline uint64_t CountFileBytes(const std::filesystem::path& directory) {
  uint64_t bytes = 0;
  for (const auto& path : ListFiles(directory)) {
    std::error_code error;
    const uint64_t size = std::filesystem::file_size(path, error);
    if (!error) bytes += size;
  }
  return bytes;
}

inline void FlipBit(const std::filesystem::path& path, uint64_t offset, int bit = 0) {
  const std::shared_ptr<File> file = *File::Open(path);
  char byte = 0;
  ASSERT_TRUE(file->Read(offset, {&byte, 1}).ok());
  byte = static_cast<char>(byte ^ (1 << bit));
  ASSERT_TRUE(FileSystem().WriteBytes(*file, offset, {&byte, 1}).ok());
}

// Gives each test a directory, and options under which checkpoints, evictions and garbage collection are frequent.
class StoreFixture : public testing::Test {
 protected:
  StoreFixture() {
    spdlog::set_level(spdlog::level::critical);
    UseParentDirectory("/dev/shm");
    options_.cluster_id = "test-cluster";
    options_.node_id = 7;
    options_.segment_bytes = 16 << 10;
    options_.index_file_bytes = 2 << 10;
    options_.checkpoint_records = 40;
    options_.tolerated_garbage_bytes = 32 << 10;
    options_.record_cache_bytes = 4 << 10;
    options_.payload_cache_bytes = 64 << 10;
    options_.blob_retention = 1s;
  }

  ~StoreFixture() override {
    store_.Close();
    std::filesystem::remove_all(root_);
  }

  void UseParentDirectory(const std::filesystem::path& parent) {
    if (!root_.empty()) std::filesystem::remove_all(root_);
    std::string pattern = parent / "kaskade-store-XXXXXX";
    KASKADE_CHECK(::mkdtemp(pattern.data()) != nullptr);
    root_ = pattern;
    options_.directory = root_ / "data";
  }

  void Reopen() {
    const Status status = store_.Open(options_);
    if (!status.ok()) throw std::runtime_error(status.message());
  }

  uint32_t ReadFormatVersion() const {
    const auto file = File::Open(Layout{options_.directory}.identity());
    const Result<IdentityRecord> identity = file.ok() ? ReadIdentity(**file) : file.status();
    return identity.ok() ? identity->format_version : 0;
  }

  // A few segments are sorted as soon as they are written. The store must have commit proofs.
  void UseFrequentSorts() {
    options_.sort_delay = 100ms;
    options_.sort_window_bytes = 2 * options_.segment_bytes;
  }

  bool HasSortedSegment() const { return IsSortedSegment(GetLayout().ListSegments()->back()); }

  // Opens a new store in the format that the nodes of an upgraded cluster write.
  void CreateWithCommitProofs() {
    Reopen();
    store_->EnableCommitProofs();
    KASKADE_CHECK(store_.WaitUntil([&] { return ReadFormatVersion() == kCommitProofFormatVersion; }));
    Reopen();
  }

  // Completes the blobs of `entries`, which are from MakeBlobPut, all at once in group 0. Returns one of the errors.
  Status StoreBlobs(const std::vector<LogEntry>& entries) {
    Status result;
    size_t finished_count = 0;
    for (const LogEntry& entry : entries) {
      const ObjectRecord& record = entry.record;
      store_->StageChunk(0, *record.blob, 0, MakeChunk(MakePayload(entry.index(), record.size)), [](const Status&) {});
      store_->CompleteBlob(0, *record.blob, record.size, record.crc32c, [&](const Status& status) {
        ++finished_count;
        if (!status.ok()) result = status;
      });
    }
    KASKADE_CHECK(store_.WaitUntil([&] { return finished_count == entries.size(); }, {}));
    return result;
  }

  // Whether the blob of `record`, which is from MakeBlobPut, has the right bytes from `offset` on.
  bool IsBlobIntact(const ObjectRecord& record, uint64_t offset = 0) {
    const auto chunk =
        store_.Await<Result<Chunk>>([&](auto done) { store_->ReadBlob(0, *record.blob, offset, UINT32_MAX, done); });
    return chunk.ok() && chunk->data.view() == MakePayload(record.position.index, record.size).view().substr(offset);
  }

  Layout GetLayout() const { return {options_.directory}; }

  std::filesystem::path root_;
  DiskStoreOptions options_;
  StoreDriver store_;
};

}  // namespace kaskade
