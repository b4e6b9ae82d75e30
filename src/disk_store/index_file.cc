#include "disk_store/index_file.h"

#include <lz4.h>

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "base/checksum.h"
#include "base/codec.h"
#include "base/status.h"

namespace kaskade {
namespace {

constexpr size_t kMinBlockBytes = 640;  // A lookup reads, verifies and searches one block.
constexpr size_t kMinBlockBytesToCompress = 2048;
constexpr size_t kWriteBytes = size_t{256} << 10;
constexpr uint32_t kMaxReadaheadBlocks = 256;
constexpr uint64_t kMaxFileBytes = uint64_t{32} << 20;
constexpr size_t kMaxBlockCount = 0xFFFF;  // A slot has 16 bits for it.

// A slot holds the low 16 bits of a key's hash, then its block's number plus 1. 0 is an empty slot.
uint32_t MakeSlot(uint64_t hash, uint32_t block) { return static_cast<uint32_t>(hash << 16) | (block + 1); }

struct BlockEntry {
  size_t shared_size = 0;  // The key's first bytes are those of the previous key of the block.
  std::string_view key_suffix;
  IndexValue value;
};

// Removes the first entry from `entries`, which have a verified checksum.
BlockEntry TakeEntry(std::string_view& entries) {
  BlockEntry entry;
  Decoder decoder(entries);
  bool has_value = false;
  decoder.Read(entry.shared_size);
  entry.key_suffix = decoder.ReadView();
  decoder.Read(has_value);
  if (has_value) entry.value = decoder.ReadView();
  KASKADE_CHECK(decoder.ok());
  entries = decoder.remaining();
  return entry;
}

size_t CountSharedBytes(std::string_view left, std::string_view right) {
  return std::ranges::mismatch(left, right).in1 - left.begin();
}

std::span<char> ViewBytes(std::vector<uint32_t>& numbers) {
  return {reinterpret_cast<char*>(numbers.data()), numbers.size() * sizeof(uint32_t)};
}

uint32_t ComputeTableCrc(std::span<char> tables, std::string_view directory) {
  return ComputeCrc32c(directory, ComputeCrc32c({tables.data(), tables.size()}));
}

// Depends on the block's position, so that a misdirected write is damage.
uint32_t ComputeBlockCrc(std::string_view entries, uint64_t file_id, uint32_t block) {
  return ComputeCrc32c(entries, static_cast<uint32_t>(file_id << 16) | block);
}

// Replaces the entries from `start` of `buffer` with their size and their LZ4 block, if that is shorter. The first byte
// of uncompressed entries is 0, since the first key shares nothing.
void CompressEntries(std::string& buffer, size_t start) {
  thread_local std::string compressed;
  const std::string_view entries = std::string_view(buffer).substr(start);
  const std::string encoded_size = Encode(entries.size());
  compressed.resize(entries.size() - encoded_size.size() - 1);
  const int size = LZ4_compress_default(entries.data(), compressed.data(), static_cast<int>(entries.size()),
                                        static_cast<int>(compressed.size()));
  if (size > 0) buffer.erase(start).append(encoded_size).append(compressed, 0, size);
}

// Requires: `block` has a verified checksum.
void DecompressEntries(std::string_view block, std::string& entries) {
  thread_local std::string output;
  Decoder decoder(block);
  uint32_t size = 0;
  decoder.Read(size);
  output.resize(size);
  const std::string_view input = decoder.remaining();
  KASKADE_CHECK(LZ4_decompress_safe(input.data(), output.data(), static_cast<int>(input.size()),
                                    static_cast<int>(size)) == std::ssize(output));
  entries.swap(output);
}

}  // namespace

Result<std::shared_ptr<const IndexFile>> IndexFile::Open(const std::filesystem::path& path, const IndexFileInfo& info) {
  const auto file = File::OpenRequired(path);
  if (!file.ok()) return file.status();
  std::vector<uint32_t> tables(size_t{info.block_count} + 1 + info.slot_count);
  std::string encoded(info.directory_bytes, '\0');
  KASKADE_RETURN_IF_ERROR((*file)->Read(info.data_bytes, ViewBytes(tables)));
  KASKADE_RETURN_IF_ERROR((*file)->Read(info.data_bytes + ViewBytes(tables).size(), encoded));
  std::optional<IndexFileDirectory> directory = Decode<IndexFileDirectory>(encoded);
  if (!directory || ComputeTableCrc(ViewBytes(tables), encoded) != info.table_crc32c) {
    return MakeError(StatusCode::kCorrupted, "the tables of {} have a wrong checksum", path.string());
  }
  return std::make_shared<const IndexFile>(*file, info, std::move(tables), std::move(*directory));
}

Status IndexFile::ReadBlocks(uint32_t first, uint32_t end, DiskWait wait, std::string& buffer) const {
  buffer.resize(tables_[end] - tables_[first]);
  if (wait == DiskWait::kAllowed) return file_->Read(tables_[first], buffer);
  return file_->ReadIfCached(tables_[first], buffer) ? Status() : Status(StatusCode::kUnavailable, {});
}

Result<std::string_view> IndexFile::DecodeBlock(std::string_view buffer, uint32_t first, uint32_t block,
                                                std::string& decompressed) const {
  uint32_t crc = 0;
  const std::string_view entries =
      buffer.substr(tables_[block] - tables_[first], tables_[block + 1] - tables_[block] - sizeof(crc));
  std::memcpy(&crc, entries.data() + entries.size(), sizeof(crc));
  if (crc != ComputeBlockCrc(entries, info_.id, block)) {
    return MakeError(StatusCode::kCorrupted, "block {} of {} has a wrong checksum", block, file_->path().string());
  }
  if (entries.front() == 0) return entries;
  DecompressEntries(entries, decompressed);
  return std::string_view(decompressed);
}

Result<bool> IndexFile::Find(std::string_view key, uint64_t hash, DiskWait wait, std::string& buffer,
                             IndexValue& value) const {
  for (size_t offset = GetSlotOffset(hash); tables_[offset] != 0;
       offset = offset + 1 < tables_.size() ? offset + 1 : info_.block_count + 1) {
    const uint32_t block = (tables_[offset] & 0xFFFF) - 1;
    if (tables_[offset] != MakeSlot(hash, block)) continue;
    KASKADE_RETURN_IF_ERROR(ReadBlocks(block, block + 1, wait, buffer));
    Result<std::string_view> entries = DecodeBlock(buffer, block, block, buffer);
    if (!entries.ok()) return entries.status();
    // `matched_size` is what the previous entry's key shares with `key`, so no key has to be assembled.
    for (size_t matched_size = 0; !entries->empty();) {
      const BlockEntry entry = TakeEntry(*entries);
      if (entry.shared_size > matched_size) continue;
      matched_size = entry.shared_size + CountSharedBytes(entry.key_suffix, key.substr(entry.shared_size));
      if (matched_size != key.size() || matched_size != entry.shared_size + entry.key_suffix.size()) continue;
      value = entry.value;
      return true;
    }
  }
  return false;
}

Status IndexFileCursor::Seek(const IndexFile& file, std::string_view key, DiskWait wait) {
  const std::vector<std::string>& seek_keys = file.directory_.seek_keys;
  const auto next_seek_key = std::upper_bound(seek_keys.begin() + 1, seek_keys.end(), key);
  file_ = &file;
  wait_ = wait;
  next_block_ = static_cast<uint32_t>(next_seek_key - seek_keys.begin() - 1) * IndexFile::kBlocksPerSeekKey;
  first_buffered_block_ = buffered_end_ = next_block_;
  entries_ = {};
  do {
    KASKADE_RETURN_IF_ERROR(Advance());
  } while (is_valid() && key_ < key);
  return {};
}

Status IndexFileCursor::Advance() {
  if (entries_.empty()) {
    if (next_block_ == file_->info_.block_count) {
      file_ = nullptr;
      return {};
    }
    if (next_block_ == buffered_end_) {
      const uint32_t count =
          std::clamp(2 * (buffered_end_ - first_buffered_block_), IndexFile::kBlocksPerSeekKey, kMaxReadaheadBlocks);
      first_buffered_block_ = next_block_;
      buffered_end_ = std::min(next_block_ + count, file_->info_.block_count);
      KASKADE_RETURN_IF_ERROR(file_->ReadBlocks(first_buffered_block_, buffered_end_, wait_, buffer_));
    }
    const Result<std::string_view> entries =
        file_->DecodeBlock(buffer_, first_buffered_block_, next_block_++, decompressed_);
    if (!entries.ok()) return entries.status();
    entries_ = *entries;
  }
  const BlockEntry entry = TakeEntry(entries_);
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
  if (hash) hashed_keys_.push_back({static_cast<uint32_t>(*hash >> 32), MakeSlot(*hash, block)});
  if (GetDataBytes() - block_offsets_.back() < (compresses_ ? kMinBlockBytesToCompress : kMinBlockBytes)) return {};
  SealBlock();
  if (buffer_.size() < kWriteBytes) return {};
  KASKADE_RETURN_IF_ERROR(file_system_.WriteBytes(*file_, written_bytes_, buffer_));
  written_bytes_ += buffer_.size();
  buffer_.clear();
  return {};
}

bool IndexFileWriter::IsFull(uint64_t max_bytes) const {
  return GetDataBytes() >= std::min(max_bytes, kMaxFileBytes) || block_offsets_.size() > kMaxBlockCount;
}

void IndexFileWriter::SealBlock() {
  const size_t start = block_offsets_.back() - written_bytes_;
  if (compresses_) CompressEntries(buffer_, start);
  const uint32_t crc =
      ComputeBlockCrc(std::string_view(buffer_).substr(start), id_, static_cast<uint32_t>(block_offsets_.size() - 1));
  buffer_.append(reinterpret_cast<const char*>(&crc), sizeof(crc));
  block_offsets_.push_back(static_cast<uint32_t>(GetDataBytes()));
}

Result<std::shared_ptr<const IndexFile>> IndexFileWriter::Finish() {
  if (GetDataBytes() != block_offsets_.back()) SealBlock();
  const std::string directory = Encode(directory_);
  IndexFileInfo info{.id = id_,
                     .data_bytes = block_offsets_.back(),
                     .block_count = static_cast<uint32_t>(block_offsets_.size() - 1),
                     .slot_count = static_cast<uint32_t>(hashed_keys_.size() * 5 / 4 + 1),
                     .directory_bytes = static_cast<uint32_t>(directory.size())};
  std::vector<uint32_t> tables(block_offsets_.size() + info.slot_count);
  const std::span<uint32_t> slots(std::ranges::copy(block_offsets_, tables.begin()).out, tables.end());
  for (const HashedKey& key : hashed_keys_) {
    size_t position = MapHashToSlot(key.position, slots.size());
    while (slots[position] != 0) position = position + 1 < slots.size() ? position + 1 : 0;
    slots[position] = key.slot;
  }
  const std::span<char> table_bytes = ViewBytes(tables);
  info.table_crc32c = ComputeTableCrc(table_bytes, directory);
  const std::array<std::string_view, 3> parts = {buffer_, {table_bytes.data(), table_bytes.size()}, directory};
  KASKADE_RETURN_IF_ERROR(file_system_.Write(*file_, written_bytes_, parts));
  KASKADE_RETURN_IF_ERROR(file_system_.Sync(*file_));
  return std::make_shared<const IndexFile>(file_, info, std::move(tables), std::move(directory_));
}

}  // namespace kaskade
