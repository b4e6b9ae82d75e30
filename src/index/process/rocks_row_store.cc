#include "index/process/rocks_row_store.h"

#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/file_system.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/perf_context.h>
#include <rocksdb/perf_level.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/table_properties_collectors.h>

#include <algorithm>
#include <atomic>
#include <fstream>

#include "base/status.h"
#include "base/worker_pool.h"

namespace kaskade {
namespace {

namespace fs = std::filesystem;

// Tells a directory that this program may erase from one that was named by mistake.
constexpr const char* kMarkerName = "kaskade-index";
// Passing this many deleted rows takes about 2 ms.
constexpr uint64_t kMaxPassedDeleteCount = 8192;

Status ConvertStatus(const rocksdb::Status& status) {
  if (status.ok()) return {};
  const std::string message = status.ToString();
  // A bad sector, or a failed checksum of the file system. RocksDB keeps only the text of an errno.
  const bool is_unreadable = std::ranges::any_of(std::array{EIO, EBADMSG, EUCLEAN}, [&](int error) {
    return message.find(": " + std::generic_category().message(error)) != std::string::npos;
  });
  const bool is_damaged = status.IsCorruption() || status.IsPathNotFound() || is_unreadable;
  return {is_damaged ? StatusCode::kCorrupted : StatusCode::kIoError, "RocksDB: " + message};
}

// Creates no file in a directory that has lost its marker, since ClaimDirectory would refuse that directory.
class MarkedFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  explicit MarkedFileSystem(const fs::path& directory)
      : FileSystemWrapper(rocksdb::FileSystem::Default()), marker_path_(directory / kMarkerName) {}

  const char* Name() const override { return "MarkedFileSystem"; }

  rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                    std::unique_ptr<rocksdb::FSWritableFile>* file,
                                    rocksdb::IODebugContext* context) override {
    const rocksdb::IOStatus status = CheckMarker();
    return status.ok() ? FileSystemWrapper::NewWritableFile(path, options, file, context) : status;
  }

  rocksdb::IOStatus NewLogger(const std::string& path, const rocksdb::IOOptions& options,
                              std::shared_ptr<rocksdb::Logger>* logger, rocksdb::IODebugContext* context) override {
    const rocksdb::IOStatus status = CheckMarker();
    return status.ok() ? FileSystemWrapper::NewLogger(path, options, logger, context) : status;
  }

 private:
  rocksdb::IOStatus CheckMarker() {
    const rocksdb::IOStatus status = FileExists(marker_path_, {}, nullptr);
    return status.IsNotFound() ? rocksdb::IOStatus::PathNotFound(marker_path_, "has been deleted") : status;
  }

  const std::string marker_path_;
};

rocksdb::Options MakeOptions(size_t memory_bytes) {
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = rocksdb::NewLRUCache(memory_bytes / 2, /*num_shard_bits=*/4);
  table.block_size = size_t{16} << 10;  // A page is 150 KB of adjacent rows.
  // Each change looks up the row that it replaces, and most find none.
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  // Filters and indexes are paged like rows, so that the memory does not grow with the data.
  table.cache_index_and_filter_blocks = true;
  table.partition_filters = true;
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.pin_l0_filter_and_index_blocks_in_cache = true;

  rocksdb::Options options;
  options.create_if_missing = true;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.write_buffer_size = std::min(memory_bytes / 8, size_t{64} << 20);
  options.max_write_buffer_number = 3;
  options.memtable_prefix_bloom_size_ratio = 0.02;
  options.memtable_whole_key_filtering = true;
  options.allow_concurrent_memtable_write = false;
  options.level_compaction_dynamic_level_bytes = true;
  options.compression = rocksdb::kLZ4Compression;
  options.max_background_jobs = 4;
  options.bytes_per_sync = size_t{1} << 20;
  options.allow_fallocate = false;
  options.wal_recovery_mode = rocksdb::WALRecoveryMode::kPointInTimeRecovery;
  options.table_properties_collector_factories.push_back(
      rocksdb::NewCompactOnDeletionCollectorFactory(2 * kMaxPassedDeleteCount, kMaxPassedDeleteCount));
  options.info_log_level = rocksdb::WARN_LEVEL;
  options.keep_log_file_num = 2;
  options.max_log_file_size = size_t{16} << 20;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  return options;
}

class RocksRowStoreImpl final : public RocksRowStore {
 public:
  RocksRowStoreImpl(std::unique_ptr<rocksdb::Env> environment, std::unique_ptr<rocksdb::DB> database)
      : environment_(std::move(environment)), database_(std::move(database)) {}
  ~RocksRowStoreImpl() override { database_->DisableManualCompaction(); }

  Result<std::vector<std::optional<std::string>>> ReadRows(std::span<const std::string> keys) override {
    const std::vector<rocksdb::Slice> slices(keys.begin(), keys.end());
    std::vector<std::optional<std::string>> rows(keys.size());
    // A value pins its block, so a call takes few keys.
    constexpr size_t kStepSize = 32;
    for (size_t first = 0; first < keys.size(); first += kStepSize) {
      std::array<rocksdb::PinnableSlice, kStepSize> values;
      std::array<rocksdb::Status, kStepSize> statuses;
      const size_t count = std::min(kStepSize, keys.size() - first);
      database_->MultiGet({}, database_->DefaultColumnFamily(), count, &slices[first], values.data(), statuses.data(),
                          /*sorted_input=*/true);
      for (size_t index = 0; index < count; ++index) {
        if (statuses.at(index).IsNotFound()) continue;
        KASKADE_RETURN_IF_ERROR(ConvertStatus(statuses.at(index)));
        rows[first + index] = values.at(index).ToString();
      }
    }
    return rows;
  }

  Status WriteRows(std::span<const RowWrite> writes) override {
    rocksdb::WriteBatch batch;
    for (const auto& [key, value] : writes) {
      KASKADE_RETURN_IF_ERROR(ConvertStatus(value ? batch.Put(key, *value) : batch.Delete(key)));
    }
    return ConvertStatus(database_->Write({}, &batch));
  }

  std::unique_ptr<RowIterator> OpenIterator(std::string end_key) override {
    return std::make_unique<Iterator>(*this, std::move(end_key));
  }

  uint64_t GetFileBytes() const override {
    uint64_t bytes = 0;
    database_->GetIntProperty(rocksdb::DB::Properties::kTotalSstFilesSize, &bytes);
    return bytes;
  }

 private:
  // It counts deleted rows in a thread-local variable, so a thread has one at a time.
  class Iterator final : public RowIterator {
   public:
    Iterator(RocksRowStoreImpl& store, std::string end_key) : store_(store), end_key_(std::move(end_key)) {
      rocksdb::ReadOptions options;
      options.iterate_upper_bound = &end_slice_;
      iterator_.reset(store_.database_->NewIterator(options));
      rocksdb::SetPerfLevel(rocksdb::PerfLevel::kEnableCount);
      rocksdb::get_perf_context()->internal_delete_skipped_count = 0;
    }
    Iterator(const Iterator&) = delete;
    Iterator& operator=(const Iterator&) = delete;
    ~Iterator() override {
      if (!first_key_ || rocksdb::get_perf_context()->internal_delete_skipped_count < kMaxPassedDeleteCount) return;
      store_.StartCompaction(*first_key_, iterator_->Valid() ? iterator_->key().ToString() : end_key_);
    }

    std::optional<Row> Seek(std::string_view key) override {
      if (!first_key_) first_key_ = key;
      iterator_->Seek(key);
      return GetRow();
    }

    std::optional<Row> Next() override {
      iterator_->Next();
      return GetRow();
    }

    Status GetStatus() const override { return ConvertStatus(iterator_->status()); }

   private:
    std::optional<Row> GetRow() const {
      if (!iterator_->Valid()) return std::nullopt;
      return Row{iterator_->key().ToStringView(), iterator_->value().ToStringView()};
    }

    RocksRowStoreImpl& store_;
    const std::string end_key_;
    const rocksdb::Slice end_slice_{end_key_};
    std::optional<std::string> first_key_;
    std::unique_ptr<rocksdb::Iterator> iterator_;
  };

  // Does nothing while another one runs. A failure shows in the next write.
  void StartCompaction(std::string first_key, std::string last_key) {
    if (is_compacting_.exchange(true)) return;
    compactor_.Submit([this, first_key = std::move(first_key), last_key = std::move(last_key)] {
      rocksdb::CompactRangeOptions options;
      options.exclusive_manual_compaction = false;
      // A file can move to the last level unchanged, with its deletes.
      options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
      const rocksdb::Slice first(first_key);
      const rocksdb::Slice last(last_key);
      database_->CompactRange(options, &first, &last).PermitUncheckedError();
      is_compacting_ = false;
    });
  }

  const std::unique_ptr<rocksdb::Env> environment_;
  const std::unique_ptr<rocksdb::DB> database_;
  std::atomic<bool> is_compacting_ = false;
  WorkerPool compactor_{"index-compact", 1};
};

Status ClaimDirectory(const fs::path& directory) {
  std::error_code error;
  fs::create_directories(directory, error);
  if (fs::exists(directory / kMarkerName, error)) return {};
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    if (entry.path().filename() == "lost+found") continue;
    return MakeError(StatusCode::kInvalidArgument, "{} is not empty, and is not the directory of an index server",
                     directory.string());
  }
  if (std::ofstream(directory / kMarkerName).flush()) return {};
  return MakeErrnoError("cannot create a file in {}", directory.string());
}

}  // namespace

Result<std::unique_ptr<RocksRowStore>> RocksRowStore::Open(const fs::path& directory, size_t memory_bytes) {
  KASKADE_RETURN_IF_ERROR(ClaimDirectory(directory));
  std::unique_ptr<rocksdb::Env> environment = rocksdb::NewCompositeEnv(std::make_shared<MarkedFileSystem>(directory));
  rocksdb::Options options = MakeOptions(memory_bytes);
  options.env = environment.get();
  rocksdb::DB* database = nullptr;
  KASKADE_RETURN_IF_ERROR(ConvertStatus(rocksdb::DB::Open(options, directory, &database)));
  return std::unique_ptr<RocksRowStore>(
      std::make_unique<RocksRowStoreImpl>(std::move(environment), std::unique_ptr<rocksdb::DB>(database)));
}

Status RocksRowStore::Destroy(const fs::path& directory) {
  return ConvertStatus(rocksdb::DestroyDB(directory, rocksdb::Options()));
}

}  // namespace kaskade
