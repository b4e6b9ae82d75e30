#include "store/index/index_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>

#include "base/check.h"
#include "base/checksum.h"
#include "base/codec.h"
#include "base/status.h"
#include "store/index/index_keys.h"

namespace kaskade {
namespace {

constexpr size_t kMinBlockBytes = 640;  // A lookup reads, verifies and searches one block.
constexpr size_t kMinBlockBytesToCompress = 2048;
constexpr size_t kWriteBytes = size_t{256} << 10;
constexpr uint32_t kMaxReadaheadBlocks = 256;
constexpr uint32_t kMaxReadaheadBytesPerBlock = 4096;  // On average, so that large blocks are read only when reached.
constexpr size_t kMinBytesToAbridge = 8192;
constexpr uint64_t kMaxFileBytes = uint64_t{32} << 20;
constexpr size_t kMaxBlockCount = 0xFFFF;  // A slot has 16 bits for it.

// A slot holds the low 16 bits of a key's hash, then its block's number plus 1. 0 is an empty slot.
uint32_t MakeSlot(uint64_t hash, uint32_t block) { return static_cast<uint32_t>(hash << 16) | (block + 1); }

size_t CountSharedBytes(std::string_view left, std::string_view right) {
  return std::ranges::mismatch(left, right).in1 - left.begin();
}

template <typename T>
std::string_view ViewBytes(const std::vector<T>& elements) {
  return {reinterpret_cast<const char*>(elements.data()), elements.size() * sizeof(T)};
}

std::string_view ViewBytes(std::span<char> bytes) { return {bytes.data(), bytes.size()}; }

bool HasContent(const std::filesystem::path& path, std::string_view expected) {
  const auto file = File::Open(path);
  if (!file.ok() || (*file)->GetSize() != expected.size()) return false;
  const Result<Bytes> actual = (*file)->ReadBytes(0, expected.size());
  return actual.ok() && actual->view() == expected;
}

}  // namespace

Result<std::shared_ptr<File>> WriteTemporaryFile(FileSystem& file_system, const std::filesystem::path& path,
                                                 std::string_view content) {
  Status status = file_system.Remove(path);
  if (!status.ok()) return status;
  Result<std::shared_ptr<File>> file = file_system.CreateFile(path);
  if (!file.ok()) return file;
  status = file_system.WriteBytes(**file, 0, content);
  if (status.ok()) status = file_system.Sync(**file);
  if (status.ok()) return file;
  std::ignore = file_system.Remove(path);
  return status;
}

Result<std::shared_ptr<const IndexFile>> IndexFile::Open(const std::filesystem::path& path, const IndexFileInfo& info) {
  const auto file = File::OpenRequired(path);
  if (!file.ok()) return file.status();
  std::string bytes(info.GetContentBytes() - info.data_bytes, '\0');
  const auto is_valid = [&] { return ComputeCrc32c(bytes) == info.table_crc32c; };
  const Status status = (*file)->ReadVerified(info.data_bytes, bytes, is_valid);
  if (!status.ok() && !IsDamage(status)) return status;
  if (!status.ok()) ReadWithParity(**file, info.GetContentBytes(), info.data_bytes, bytes);
  std::vector<uint32_t> tables(size_t{info.block_count} + 1 + info.slot_count);
  const size_t table_bytes = bytes.copy(reinterpret_cast<char*>(tables.data()), ViewBytes(tables).size());
  Decoder decoder(std::string_view(bytes).substr(table_bytes));
  IndexFileDirectory directory;
  decoder.Read(directory);
  std::vector<PayloadLocator> locators(decoder.remaining().empty() ? 0 : info.slot_count);
  decoder.remaining().copy(reinterpret_cast<char*>(locators.data()), ViewBytes(locators).size());
  if (!decoder.ok() || decoder.remaining().size() != ViewBytes(locators).size() || (!status.ok() && !is_valid())) {
    return MakeError(StatusCode::kCorrupted, "the tables of {} have a wrong checksum", path.string());
  }
  auto opened =
      std::make_shared<const IndexFile>(*file, info, std::move(tables), std::move(directory), std::move(locators));
  opened->needs_rewrite_ = !status.ok() || (!opened->lacks_parity() && (*file)->GetSize() != info.GetFileBytes());
  return opened;
}

Status IndexFile::ReadBlocks(uint32_t first, uint32_t end, DiskWait wait, std::string& buffer) const {
  buffer.resize(tables_[end] - tables_[first]);
  const auto is_valid = [&] {
    for (uint32_t block = first; block < end; ++block) {
      if (!HasValidChecksum(ViewBytes(GetBlock(buffer, first, block)), GetBlockSeed(info_.id, block))) return false;
    }
    return true;
  };
  if (wait == DiskWait::kForbidden) {
    return file_->ReadIfCached(tables_[first], buffer) && is_valid() ? Status() : Status(StatusCode::kUnavailable, {});
  }
  Status status = file_->ReadVerified(tables_[first], buffer, std::ref(is_valid));
  return IsDamage(status) ? ReconstructBlocks(first, end, buffer) : status;
}

Status IndexFile::ReconstructBlocks(uint32_t first, uint32_t end, std::string& buffer) const {
  ReadWithParity(*file_, info_.GetContentBytes(), tables_[first], buffer);
  needs_rewrite_ = true;
  for (uint32_t block = first; block < end; ++block) {
    if (CorrectIndexBlock(GetBlock(buffer, first, block), GetBlockSeed(info_.id, block))) continue;
    return MakeError(StatusCode::kCorrupted, "block {} of {} is damaged beyond its parity", block,
                     file_->path().string());
  }
  return {};
}

Status IndexFile::VerifyBlocks() const {
  std::string buffer;
  return ReadBlocks(0, info_.block_count, DiskWait::kAllowed, buffer);
}

// The descriptor still reads a file that was deleted, and the tables are in memory.
Status IndexFile::Scrub(FileSystem& file_system, bool adds_parity) const {
  std::string content;
  KASKADE_RETURN_IF_ERROR(ReadBlocks(0, info_.block_count, DiskWait::kAllowed, content));
  ParityEncoder parity;
  parity.Add(content.append(ViewBytes(tables_)).append(Encode(directory_)).append(ViewBytes(locators_)));
  const std::filesystem::path& path = file_->path();
  const bool omits_parity = lacks_parity_ && !adds_parity;
  if (!omits_parity) content.append(parity.Finish());
  if (!HasContent(path, content)) {
    if (file_->GetSize() != info_.GetContentBytes()) spdlog::warn("store: repairing the damaged {}", path.string());
    const auto replacement = WriteTemporaryFile(file_system, path.parent_path() / "run.new", content);
    if (!replacement.ok()) return replacement.status();
    KASKADE_RETURN_IF_ERROR(file_system.Rename((*replacement)->path(), path));
    KASKADE_RETURN_IF_ERROR(file_system.SyncDirectory(path.parent_path()));
    // Switches concurrent readers atomically.
    if (::dup3((*replacement)->descriptor(), file_->descriptor(), O_CLOEXEC) < 0) {
      return MakeErrnoError("cannot reopen {}", path.string());
    }
  }
  needs_rewrite_ = false;
  lacks_parity_ = omits_parity;
  return {};
}

template <typename Visitor>
void IndexFile::VisitMatchingSlots(uint64_t hash, const Visitor& visit) const {
  for (size_t offset = GetSlotOffset(hash); tables_[offset] != 0;
       offset = offset + 1 < tables_.size() ? offset + 1 : info_.block_count + 1) {
    const uint32_t block = (tables_[offset] & 0xFFFF) - 1;
    if (tables_[offset] == MakeSlot(hash, block) && !visit(offset, block)) return;
  }
}

Result<bool> IndexFile::Find(std::string_view key, uint64_t hash, DiskWait wait, std::string& buffer,
                             IndexValue& value) const {
  Result<bool> found = false;
  VisitMatchingSlots(hash, [&](size_t /*offset*/, uint32_t block) {
    found = FindInBlock(block, key, wait, buffer, value);
    return found.ok() && !*found;
  });
  return found;
}

std::optional<PayloadLocator> IndexFile::FindLocator(uint64_t hash) const {
  std::optional<PayloadLocator> locator;
  VisitMatchingSlots(hash, [&](size_t offset, uint32_t /*block*/) {
    locator = locators_.empty() ? PayloadLocator() : locators_[offset - info_.block_count - 1];
    return false;
  });
  return locator;
}

void IndexFile::PlanLookup(uint64_t hash, ReadPlan& plan) const {
  VisitMatchingSlots(hash, [&](size_t /*offset*/, uint32_t block) {
    plan.AddRange(file_, tables_[block], tables_[block + 1] - tables_[block]);
    return true;
  });
}

Result<bool> IndexFile::FindInBlock(uint32_t block, std::string_view key, DiskWait wait, std::string& buffer,
                                    IndexValue& value) const {
  std::string_view entries;
  if (const std::string* abridged = IsResultKey(key) ? nullptr : FindAbridgedBlock(block)) {
    entries = buffer = *abridged;
  } else {
    KASKADE_RETURN_IF_ERROR(ReadBlocks(block, block + 1, wait, buffer));
    entries = GetBlockEntries(buffer, buffer);
    AbridgeBlock(block, entries);
  }
  // `matched_size` is what the previous entry's key shares with `key`, so no key has to be assembled.
  for (size_t matched_size = 0; !entries.empty();) {
    const BlockEntry entry = TakeBlockEntry(entries);
    if (entry.shared_size > matched_size) continue;
    matched_size = entry.shared_size + CountSharedBytes(entry.key_suffix, key.substr(entry.shared_size));
    if (matched_size != key.size() || matched_size != entry.shared_size + entry.key_suffix.size()) continue;
    value = entry.value;
    return true;
  }
  return false;
}

const std::string* IndexFile::FindAbridgedBlock(uint32_t block) const {
  if (!has_abridged_blocks_) return nullptr;
  const std::lock_guard lock(mutex_);
  const auto found = abridged_blocks_.find(block);
  return found == abridged_blocks_.end() ? nullptr : &found->second;
}

// A large entry ends its block.
void IndexFile::AbridgeBlock(uint32_t block, std::string_view entries) const {
  if (entries.size() < kMinBytesToAbridge) return;
  std::string key;
  BlockEntry entry;
  size_t last_offset = 0;
  for (std::string_view rest = entries; !rest.empty();) {
    last_offset = entries.size() - rest.size();
    entry = TakeBlockEntry(rest);
    key.resize(entry.shared_size);
    key.append(entry.key_suffix);
  }
  if (!entry.value || !IsResultKey(key)) return;
  std::string abridged(entries.substr(0, last_offset));
  Encoder(abridged).Write(BlockEntry{entry.shared_size, entry.key_suffix, std::string_view()});
  const std::lock_guard lock(mutex_);
  abridged_blocks_.try_emplace(block, std::move(abridged));
  has_abridged_blocks_ = true;
}

Status IndexFileCursor::Seek(const IndexFile& file, std::string_view key, DiskWait wait, ResultValues results) {
  const std::vector<std::string>& seek_keys = file.directory_.seek_keys;
  const auto next_seek_key = std::upper_bound(seek_keys.begin() + 1, seek_keys.end(), key);
  file_ = &file;
  wait_ = wait;
  results_ = results;
  next_block_ = static_cast<uint32_t>(next_seek_key - seek_keys.begin() - 1) * IndexFile::kBlocksPerSeekKey;
  first_buffered_block_ = buffered_end_ = next_block_;
  readahead_count_ = 0;
  entries_ = {};
  do {
    KASKADE_RETURN_IF_ERROR(Advance());
  } while (is_valid() && key_ < key);
  return {};
}

Status IndexFileCursor::LoadBlock(uint32_t block) {
  if (const std::string* abridged = FindAbridgedBlock(block)) {
    entries_ = *abridged;
    return {};
  }
  if (block >= buffered_end_) {
    const uint32_t* offsets = file_->tables_.data();
    readahead_count_ = std::clamp(2 * readahead_count_, IndexFile::kBlocksPerSeekKey, kMaxReadaheadBlocks);
    first_buffered_block_ = block;
    buffered_end_ = std::min(block + readahead_count_, file_->info_.block_count);
    const uint32_t max_bytes = readahead_count_ * kMaxReadaheadBytesPerBlock;
    while (buffered_end_ > block + 1 && offsets[buffered_end_] - offsets[block] > max_bytes) --buffered_end_;
    KASKADE_RETURN_IF_ERROR(file_->ReadBlocks(block, buffered_end_, wait_, buffer_));
  }
  entries_ = GetBlockEntries(ViewBytes(file_->GetBlock(buffer_, first_buffered_block_, block)), decompressed_);
  if (results_ == ResultValues::kOmitted) file_->AbridgeBlock(block, entries_);
  return {};
}

Status IndexFileCursor::Advance() {
  if (entries_.empty()) {
    if (next_block_ == file_->info_.block_count) {
      file_ = nullptr;
      return {};
    }
    KASKADE_RETURN_IF_ERROR(LoadBlock(next_block_++));
  }
  const BlockEntry entry = TakeBlockEntry(entries_);
  key_.resize(entry.shared_size);
  key_.append(entry.key_suffix);
  value_ = entry.value;
  return {};
}

Status IndexFileWriter::Add(std::string_view key, IndexValue value, std::optional<uint64_t> hash) {
  std::string& last_key = directory_.last_key;
  const auto block = static_cast<uint32_t>(block_offsets_.size() - 1);
  size_t shared_size = CountSharedBytes(last_key, key);
  KASKADE_CHECK(key.substr(shared_size, 1) > std::string_view(last_key).substr(shared_size, 1));
  if (GetDataBytes() == block_offsets_.back()) {
    shared_size = 0;
    if (block % IndexFile::kBlocksPerSeekKey == 0) directory_.seek_keys.emplace_back(key);
  }
  Encoder(buffer_).Write(BlockEntry{shared_size, key.substr(shared_size), value});
  last_key = key;
  if (hash) {
    hashed_keys_.push_back({static_cast<uint32_t>(*hash >> 32), MakeSlot(*hash, block),
                            value ? PayloadLocator::FromEntry(key, *value) : PayloadLocator()});
  }
  if (GetDataBytes() - block_offsets_.back() < (compresses_ ? kMinBlockBytesToCompress : kMinBlockBytes)) return {};
  SealBlock();
  if (buffer_.size() < kWriteBytes) return {};
  parity_.Add(buffer_);
  KASKADE_RETURN_IF_ERROR(file_system_.WriteBytes(*file_, written_bytes_, buffer_));
  written_bytes_ += buffer_.size();
  buffer_.clear();
  return {};
}

bool IndexFileWriter::IsFull(uint64_t max_bytes) const {
  return GetDataBytes() >= std::min(max_bytes, kMaxFileBytes) || block_offsets_.size() > kMaxBlockCount;
}

void IndexFileWriter::SealBlock() {
  SealIndexBlock(buffer_, block_offsets_.back() - written_bytes_,
                 GetBlockSeed(id_, static_cast<uint32_t>(block_offsets_.size() - 1)), compresses_);
  block_offsets_.push_back(static_cast<uint32_t>(GetDataBytes()));
}

Result<std::shared_ptr<const IndexFile>> IndexFileWriter::Finish(bool adds_parity) {
  if (GetDataBytes() != block_offsets_.back()) SealBlock();
  const std::string directory = Encode(directory_);
  IndexFileInfo info{.id = id_,
                     .data_bytes = block_offsets_.back(),
                     .block_count = static_cast<uint32_t>(block_offsets_.size() - 1),
                     .slot_count = static_cast<uint32_t>(hashed_keys_.size() * 5 / 4 + 1)};
  std::vector<PayloadLocator> locators;
  std::vector<uint32_t> tables(block_offsets_.size() + info.slot_count);
  const std::span<uint32_t> slots(std::ranges::copy(block_offsets_, tables.begin()).out, tables.end());
  for (const HashedKey& key : hashed_keys_) {
    size_t position = MapHashToSlot(key.position, slots.size());
    while (slots[position] != 0) position = position + 1 < slots.size() ? position + 1 : 0;
    slots[position] = key.slot;
    if (key.locator.IsEmpty()) continue;
    locators.resize(slots.size());
    locators[position] = key.locator;
  }
  info.directory_bytes = static_cast<uint32_t>(directory.size() + ViewBytes(locators).size());
  info.table_crc32c = ComputeCrc32c(ViewBytes(locators), ComputeCrc32c(directory, ComputeCrc32c(ViewBytes(tables))));
  std::vector<std::string_view> parts = {buffer_, ViewBytes(tables), directory, ViewBytes(locators)};
  for (const std::string_view part : parts) parity_.Add(part);
  const std::string trailer = parity_.Finish();
  if (adds_parity) parts.emplace_back(trailer);
  KASKADE_RETURN_IF_ERROR(file_system_.Write(*file_, written_bytes_, parts));
  KASKADE_RETURN_IF_ERROR(file_system_.Sync(*file_));
  return std::make_shared<const IndexFile>(file_, info, std::move(tables), std::move(directory_), std::move(locators));
}

}  // namespace kaskade
