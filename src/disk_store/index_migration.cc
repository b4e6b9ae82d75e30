#include "disk_store/index_migration.h"

#include <rocksdb/db.h>
#include <spdlog/spdlog.h>

#include "base/status.h"
#include "disk_store/run_writer.h"

namespace kaskade {
namespace {

// Only errors of the environment, which may pass, are not taken for damage.
Status ConvertStatus(const rocksdb::Status& status) {
  if (status.ok()) return {};
  const bool is_damage = !status.IsIOError() || status.IsPathNotFound();
  return MakeError(is_damage ? StatusCode::kCorrupted : StatusCode::kIoError, "index: {}", status.ToString());
}

}  // namespace

Status MigrateFormat1Index(IndexDirectory& directory, uint64_t max_file_bytes) {
  StoreContext& context = directory.context();
  const auto current = File::Open(context.layout.index() / "CURRENT");
  if (!current.ok()) return current.code() == StatusCode::kNotFound ? Status() : current.status();
  spdlog::info("store: converting the index in {} from disk format 1", context.layout.index().string());
  // An interrupted call may have left run files.
  KASKADE_RETURN_IF_ERROR(context.file_system.RemoveEntries(
      context.layout.index(), [](const auto& path) { return path.extension() == ".run"; }));

  rocksdb::Options options;
  options.compaction_style = rocksdb::kCompactionStyleUniversal;
  options.max_file_opening_threads = 1;
  rocksdb::DB* opened = nullptr;
  KASKADE_RETURN_IF_ERROR(ConvertStatus(rocksdb::DB::OpenForReadOnly(options, context.layout.index(), &opened)));
  const std::unique_ptr<rocksdb::DB> database(opened);
  const std::unique_ptr<rocksdb::Iterator> entry(database->NewIterator({}));
  RunWriter writer(directory, max_file_bytes);
  for (entry->SeekToFirst(); entry->Valid() && writer.status().ok(); entry->Next()) {
    writer.Add(entry->key().ToStringView(), entry->value().ToStringView());
  }
  KASKADE_RETURN_IF_ERROR(ConvertStatus(entry->status()));
  if (const Status status = writer.Finish(); !status.ok()) {
    return status.AddContext("cannot convert the index from disk format 1, which needs a second copy of it");
  }
  // The manifest overrides the database, so the previous release must be unable to change that from here on.
  KASKADE_RETURN_IF_ERROR(context.identity->RaiseFormatVersion(kBaseFormatVersion));
  KASKADE_RETURN_IF_ERROR(directory.InstallVersion([&](IndexVersion& version) {
    if (!writer.files().empty()) version.runs.push_back({.id = directory.AllocateId(), .files = writer.files()});
  }));
  writer.KeepFiles();
  return {};
}

}  // namespace kaskade
