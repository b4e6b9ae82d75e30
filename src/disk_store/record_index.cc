#include "disk_store/record_index.h"

#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/slice_transform.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/table.h>

#include <boost/endian/conversion.hpp>

#include "base/codec.h"
#include "base/status.h"

namespace kaskade {
namespace {

// Only errors of the environment, which may pass, are not taken for damage.
Status ConvertStatus(const rocksdb::Status& status) {
  if (status.ok()) return {};
  StatusCode code = StatusCode::kCorrupted;
  if (status.IsIOError() && !status.IsPathNotFound()) code = StatusCode::kIoError;
  if (status.IsNoSpace()) code = StatusCode::kNoSpace;
  return MakeError(code, "index: {}", status.ToString());
}

class NullLogger : public rocksdb::Logger {
 public:
  using rocksdb::Logger::Logv;
  void Logv(const char* /*format*/, va_list /*arguments*/) override {}
};

// Keeps the key spaces that are only scanned out of the Bloom filters.
class PointLookupKeys : public rocksdb::SliceTransform {
 public:
  const char* Name() const override { return "kaskade.PointLookupKeys"; }
  rocksdb::Slice Transform(const rocksdb::Slice& key) const override { return key; }
  bool InDomain(const rocksdb::Slice& key) const override {
    return key.size() > sizeof(GroupInstance) && key[sizeof(GroupInstance)] == static_cast<char>(IndexKeySpace::kByKey);
  }
};

rocksdb::Options MakeOptions() {
  rocksdb::BlockBasedTableOptions table;
  table.no_block_cache = true;  // The record cache holds records and the page cache holds blocks.
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(12));
  table.whole_key_filtering = false;

  rocksdb::Options options;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.prefix_extractor = std::make_shared<PointLookupKeys>();
  options.compression = rocksdb::kNoCompression;
  options.compaction_style = rocksdb::kCompactionStyleUniversal;
  options.compaction_options_universal.size_ratio = 50;
  options.compaction_options_universal.min_merge_width = 3;
  options.level0_file_num_compaction_trigger = 6;
  options.max_background_jobs = 2;
  options.max_file_opening_threads = 1;
  options.write_buffer_size = size_t{64} << 10;
  options.allow_fallocate = false;
  options.avoid_unnecessary_blocking_io = true;  // A read on the node's thread must never delete an obsolete file.
  options.max_manifest_file_size = uint64_t{1} << 20;
  options.bytes_per_sync = uint64_t{1} << 20;  // A large file must not delay journal syncs by one long writeback.
  options.info_log = std::make_shared<NullLogger>();
  options.db_host_id.clear();
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  return options;
}

}  // namespace

void AppendBigEndian(uint64_t number, std::string& output) {
  boost::endian::native_to_big_inplace(number);
  output.append(reinterpret_cast<const char*>(&number), sizeof(number));
}

std::string MakeIndexKey(GroupInstance instance, IndexKeySpace space, std::string_view suffix) {
  std::string key;
  key.reserve(sizeof(instance) + 1 + std::max(suffix.size(), 2 * sizeof(uint64_t)));
  AppendBigEndian(instance, key);
  key.push_back(static_cast<char>(space));
  key.append(suffix);
  return key;
}

std::string MakeIndexKey(GroupInstance instance, IndexKeySpace space, uint64_t number) {
  std::string key = MakeIndexKey(instance, space);
  AppendBigEndian(number, key);
  return key;
}

std::string MakeIndexLimit(GroupInstance instance, IndexKeySpace space) {
  std::string key = MakeIndexKey(instance, space);
  ++key.back();
  return key;
}

IndexedRecord IndexedRecord::Parse(std::string_view value) {
  IndexedRecord indexed;
  Decoder decoder(value);
  decoder.Read(indexed.missing);
  decoder.Read(indexed.location);
  indexed.record = RecordView::ParseTrusted(decoder.remaining());
  return indexed;
}

void IndexedRecord::AppendValue(std::string_view encoded_record, bool missing, Location location, std::string& output) {
  Encoder encoder(output);
  encoder.Write(missing);
  encoder.Write(location);
  output.append(encoded_record);
}

void RecordIndex::Update::Put(std::string_view key, std::string_view value) {
  if (status_.ok()) RecordStatus(writer_.Put(key, value));
}

void RecordIndex::Update::Delete(std::string_view key) {
  if (status_.ok()) RecordStatus(writer_.Delete(key));
}

void RecordIndex::Update::DeleteGroup(GroupInstance instance) {
  if (!status_.ok()) return;
  RecordStatus(writer_.DeleteRange(MakeIndexKey(instance, IndexKeySpace::kByIndex),
                                   MakeIndexLimit(instance, IndexKeySpace::kResults)));
}

void RecordIndex::Update::RecordStatus(const rocksdb::Status& status) {
  if (!status.ok()) status_ = ConvertStatus(status);
}

RecordIndex::RecordIndex(StoreContext& context) : context_(context) {}

RecordIndex::~RecordIndex() = default;

Status RecordIndex::Open() {
  const auto current = File::Open(context_.layout.index() / "CURRENT");
  // Either the database's creation was interrupted, or replay finds the gap in the journal.
  if (current.code() == StatusCode::kNotFound) return Destroy();
  return current.ok() ? OpenDatabase(false) : current.status();
}

Status RecordIndex::OpenDatabase(bool create) {
  rocksdb::Options options = MakeOptions();
  options.create_if_missing = create;
  if (create) KASKADE_RETURN_IF_ERROR(context_.file_system.CreateDirectory(context_.layout.index()));
  rocksdb::DB* database = nullptr;
  KASKADE_RETURN_IF_ERROR(ConvertStatus(rocksdb::DB::Open(options, context_.layout.index(), &database)));
  owned_database_.reset(database);
  database_ = database;
  return {};
}

Status RecordIndex::Destroy() {
  database_ = nullptr;
  owned_database_.reset();
  KASKADE_RETURN_IF_ERROR(context_.file_system.Remove(context_.layout.index()));
  return context_.file_system.SyncDirectory(context_.layout.directory);
}

void RecordIndex::RequireOk(const Status& status) const {
  if (status.code() == StatusCode::kCorrupted) context_.Fail(StoreFailure::kDamaged, status.message());
  context_.RequireOk(status);
}

Result<std::string> RecordIndex::TryGet(std::string_view key) const {
  rocksdb::DB* database = database_;
  std::string value;
  const rocksdb::Status status = database != nullptr ? database->Get({}, key, &value) : rocksdb::Status::NotFound();
  if (status.IsNotFound()) return Status(StatusCode::kNotFound, {});
  if (!status.ok()) return ConvertStatus(status);
  return value;
}

std::optional<std::string> RecordIndex::Get(std::string_view key) const {
  Result<std::string> value = TryGet(key);
  if (value.code() == StatusCode::kNotFound) return std::nullopt;
  RequireOk(value.status());
  return std::move(*value);
}

void RecordIndex::GetSorted(std::span<const std::string> keys,
                            const std::function<void(std::string_view)>& visit) const {
  constexpr size_t kBatchSize = 32;
  rocksdb::DB* database = database_;
  if (database == nullptr) return;
  std::array<rocksdb::Slice, kBatchSize> slices;
  std::array<rocksdb::PinnableSlice, kBatchSize> values;
  std::array<rocksdb::Status, kBatchSize> statuses;
  while (!keys.empty()) {
    const size_t count = std::min(keys.size(), kBatchSize);
    std::ranges::copy(keys.first(count), slices.begin());
    database->MultiGet({}, database->DefaultColumnFamily(), count, slices.data(), values.data(), statuses.data(), true);
    for (size_t index = 0; index < count; ++index) {
      if (statuses[index].IsNotFound()) continue;
      RequireOk(ConvertStatus(statuses[index]));
      visit(values[index].ToStringView());
      values[index].Reset();
    }
    keys = keys.subspan(count);
  }
}

void RecordIndex::Scan(std::string_view begin, std::string_view end, const Visitor& visit) const {
  rocksdb::DB* database = database_;
  if (database == nullptr) return;
  const rocksdb::Slice limit(end);
  rocksdb::ReadOptions options;
  options.total_order_seek = true;
  options.iterate_upper_bound = &limit;
  const std::unique_ptr<rocksdb::Iterator> iterator(database->NewIterator(options));
  iterator->Seek(begin);
  while (iterator->Valid() && visit(iterator->value().ToStringView())) iterator->Next();
  RequireOk(ConvertStatus(iterator->status()));
}

uint64_t RecordIndex::GetFileBytes() const {
  uint64_t bytes = 0;
  if (rocksdb::DB* database = database_) database->GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &bytes);
  return bytes;
}

Status RecordIndex::Commit(const std::function<void(Update&)>& fill) {
  if (database_ == nullptr) KASKADE_RETURN_IF_ERROR(OpenDatabase(true));
  // An earlier attempt may have left a hard link to a file of the database, which must not be overwritten.
  const std::filesystem::path path = context_.layout.index() / "checkpoint.new";
  KASKADE_RETURN_IF_ERROR(context_.file_system.Remove(path));
  const rocksdb::Options options = MakeOptions();
  rocksdb::SstFileWriter writer(rocksdb::EnvOptions(options), options, nullptr, /*invalidate_page_cache=*/false);
  Status status = ConvertStatus(writer.Open(path));
  if (status.ok()) {
    Update update(writer);
    fill(update);
    status = update.status().ok() ? ConvertStatus(writer.Finish()) : update.status();
  }
  if (status.ok()) {
    context_.DelaySync();
    rocksdb::IngestExternalFileOptions ingestion;
    ingestion.move_files = true;
    ingestion.write_global_seqno = false;
    status = ConvertStatus(owned_database_->IngestExternalFile({path}, ingestion));
    // A compaction or an ingestion that ran out of space leaves the database read-only.
    if (status.code() == StatusCode::kNoSpace) owned_database_->Resume().PermitUncheckedError();
  }
  KASKADE_RETURN_IF_ERROR(context_.file_system.Remove(path));
  if (status.code() == StatusCode::kCorrupted) RequireOk(status);
  return status;
}

}  // namespace kaskade
