#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "disk_store/journal_format.h"
#include "disk_store/store_context.h"

namespace rocksdb {
class DB;
class SstFileWriter;
class Status;
}  // namespace rocksdb

namespace kaskade {

// The second part of an index key, after the group instance.
enum class IndexKeySpace : char {
  kByIndex = 'I',  // By index, then by the key's hash: records of different lineages can share an index.
  kByKey = 'K',
  kMissing = 'M',
  kResults = 'R',
};

// Appends an encoding that sorts numerically.
void AppendBigEndian(uint64_t number, std::string& output);
std::string MakeIndexKey(GroupInstance instance, IndexKeySpace space, std::string_view suffix = {});
std::string MakeIndexKey(GroupInstance instance, IndexKeySpace space, uint64_t number);
// The lowest key above all keys of the key space.
std::string MakeIndexLimit(GroupInstance instance, IndexKeySpace space);

// The value in the key space kByKey.
struct IndexedRecord {
  RecordView record;
  bool missing = false;
  Location location = 0;

  static IndexedRecord Parse(std::string_view value);
  static void AppendValue(std::string_view encoded_record, bool missing, Location location, std::string& output);
};

// The state as of the last checkpoint, in RocksDB. It changes only by whole sorted files, so RocksDB's log and memtable
// stay empty, and it is not created before the first checkpoint. Thread-safe. Damage found by a read ends the process.
class RecordIndex {
 public:
  // The changes of one checkpoint. Keys must ascend.
  class Update {
   public:
    explicit Update(rocksdb::SstFileWriter& writer) : writer_(writer) {}
    void Put(std::string_view key, std::string_view value);
    void Delete(std::string_view key);
    // May be called in any order.
    void DeleteGroup(GroupInstance instance);
    const Status& status() const { return status_; }

   private:
    void RecordStatus(const rocksdb::Status& status);

    rocksdb::SstFileWriter& writer_;
    Status status_;
  };

  // Returns false to end the scan.
  using Visitor = std::function<bool(std::string_view value)>;

  explicit RecordIndex(StoreContext& context);
  ~RecordIndex();

  // Opens the database, if there is one. Yields kCorrupted if it is damaged.
  Status Open();
  // Closes and deletes the database. No other call may be running.
  Status Destroy();

  // Yields kNotFound or kCorrupted instead of ending the process.
  Result<std::string> TryGet(std::string_view key) const;
  std::optional<std::string> Get(std::string_view key) const;
  // Calls `visit` for each of the ascending `keys` that exists.
  void GetSorted(std::span<const std::string> keys, const std::function<void(std::string_view value)>& visit) const;
  // Visits the values of the keys in [`begin`, `end`) in order.
  void Scan(std::string_view begin, std::string_view end, const Visitor& visit) const;
  uint64_t GetFileBytes() const;

  // Applies the changes that `fill` makes, atomically and durably. One thread at a time.
  Status Commit(const std::function<void(Update&)>& fill);

 private:
  Status OpenDatabase(bool create);
  void RequireOk(const Status& status) const;

  StoreContext& context_;
  std::unique_ptr<rocksdb::DB> owned_database_;
  std::atomic<rocksdb::DB*> database_ = nullptr;
};

}  // namespace kaskade
