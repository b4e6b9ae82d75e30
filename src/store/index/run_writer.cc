#include "store/index/run_writer.h"

#include "base/status.h"
#include "store/index/index_keys.h"

namespace kaskade {

RunWriter::~RunWriter() {
  StoreContext& context = directory_.context();
  for (const uint64_t id : created_ids_) context.RequireOk(context.file_system.Remove(directory_.GetFilePath(id)));
}

void RunWriter::Add(std::string_view key, IndexValue value) {
  if (status_.ok() && !writer_) status_ = StartFile();
  if (!status_.ok() || !writer_) return;
  const auto hash = IsPointLookupKey(key) ? std::optional(directory_.HashIndexKey(key)) : std::nullopt;
  if (Status status = writer_->Add(key, value, hash); !status.ok()) {
    status_ = std::move(status);
  } else if (writer_->IsFull(max_file_bytes_)) {
    status_ = FinishFile();
  }
}

Status RunWriter::Finish() { return status_.ok() ? FinishFile() : status_; }

Status RunWriter::StartFile() {
  StoreContext& context = directory_.context();
  if (created_ids_.empty()) KASKADE_RETURN_IF_ERROR(context.file_system.CreateDirectory(context.layout.index()));
  const bool compresses = directory_.compresses();
  if (compresses) KASKADE_RETURN_IF_ERROR(context.identity->RaiseFormatVersion(kCompressedIndexFormatVersion));
  const uint64_t id = created_ids_.emplace_back(directory_.AllocateId());
  const auto file = context.file_system.CreateFile(directory_.GetFilePath(id));
  if (file.ok()) writer_.emplace(context.file_system, *file, id, compresses);
  return file.status();
}

Status RunWriter::FinishFile() {
  if (!writer_) return {};
  const auto file = writer_->Finish(directory_.adds_parity() && !omits_parity_);
  writer_.reset();
  if (file.ok()) files_.push_back(*file);
  return file.status();
}

}  // namespace kaskade
