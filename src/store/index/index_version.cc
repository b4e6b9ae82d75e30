#include "store/index/index_version.h"

#include <algorithm>

#include "base/status.h"

namespace kaskade {

std::span<const std::shared_ptr<const IndexFile>>::iterator SortedRun::FindFile(std::string_view key) const {
  return std::ranges::lower_bound(std::span(files), key, {}, &IndexFile::last_key);
}

boost::container::small_vector<const IndexFile*, 16> IndexVersion::ListCandidateFiles(std::string_view key,
                                                                                      uint64_t hash) const {
  // Each hash table costs a cache miss. Loading all at once overlaps them.
  boost::container::small_vector<const IndexFile*, 16> candidates;
  for (const SortedRun& run : runs) {
    if (key < run.first_key) continue;
    const auto file = run.FindFile(key);
    if (file != std::span(run.files).end()) candidates.emplace_back(file->get())->PrefetchSlot(hash);
  }
  return candidates;
}

Result<IndexValue> IndexVersion::Find(std::string_view key, uint64_t hash, DiskWait wait, std::string& buffer) const {
  IndexValue value;
  for (const IndexFile* file : ListCandidateFiles(key, hash)) {
    const Result<bool> found = file->Find(key, hash, wait, buffer, value);
    if (!found.ok()) return found.status();
    if (*found) break;
  }
  return value;
}

std::vector<std::shared_ptr<const IndexFile>> IndexVersion::ListFiles() const {
  std::vector<std::shared_ptr<const IndexFile>> files;
  for (const SortedRun& run : runs) files.insert(files.end(), run.files.begin(), run.files.end());
  return files;
}

Status MergingCursor::Seek(std::string_view key) {
  for (Source& source : sources_) {
    const std::string_view first_key = std::max<std::string_view>(key, source.run->first_key);
    source.file = source.run->FindFile(first_key);
    if (source.file == std::span(source.run->files).end()) continue;
    KASKADE_RETURN_IF_ERROR(source.cursor.Seek(**source.file, first_key, wait_, results_));
    order_.insert(order_.begin(), &source);
    SortSource(0);
  }
  return {};
}

Status MergingCursor::Advance() {
  while (order_.size() > 1 && order_[1]->cursor.key() == key()) KASKADE_RETURN_IF_ERROR(AdvanceSource(1));
  return AdvanceSource(0);
}

Status MergingCursor::AdvanceSource(size_t rank) {
  Source& source = *order_[rank];
  KASKADE_RETURN_IF_ERROR(source.cursor.Advance());
  if (!source.cursor.is_valid() && ++source.file != std::span(source.run->files).end()) {
    KASKADE_RETURN_IF_ERROR(source.cursor.Seek(**source.file, {}, wait_, results_));
  }
  if (source.cursor.is_valid()) {
    SortSource(rank);
  } else {
    order_.erase(order_.begin() + static_cast<ptrdiff_t>(rank));
  }
  return {};
}

void MergingCursor::SortSource(size_t rank) {
  for (; rank + 1 < order_.size(); ++rank) {
    const int comparison = order_[rank]->cursor.key().compare(order_[rank + 1]->cursor.key());
    if (comparison < 0 || (comparison == 0 && order_[rank] < order_[rank + 1])) return;
    std::swap(order_[rank], order_[rank + 1]);
  }
}

}  // namespace kaskade
