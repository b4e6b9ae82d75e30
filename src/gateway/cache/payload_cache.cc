#include "gateway/cache/payload_cache.h"

#include <algorithm>
#include <cstring>

#include "base/checksum.h"
#include "base/instrumentation.h"
#include "gateway/http/page_sender.h"

namespace kaskade::gateway {

PayloadCache::PayloadCache(size_t capacity, uint32_t block_size)
    : capacity_(capacity), block_size_(block_size), recent_reads_(capacity) {}

PayloadCache::~PayloadCache() { unpinned_blocks_.clear(); }

void PayloadCache::SetCapacity(size_t capacity) {
  std::vector<Bytes> removed_data;
  const std::lock_guard lock(mutex_);
  capacity_ = capacity;
  EvictBlocks(removed_data);
}

bool PayloadCache::RecordRead(std::string_view key, ByteRange range) {
  const uint64_t hash = HashKey(key, range.offset - (range.offset % block_size_));
  const auto size = static_cast<uint32_t>(std::min<uint64_t>(range.length, block_size_));
  const std::lock_guard lock(mutex_);
  return recent_reads_.RecordRead(hash, size, capacity_ / 2) >= block_size_ || index_.contains(hash);
}

Task<std::unique_ptr<PayloadCache::Reader>> PayloadCache::Open(Storage& storage, PayloadId payload, ByteRange range) {
  if (!CanHold(range.length)) co_return nullptr;
  auto reader = std::make_unique<Reader>(*this, storage.GetExecutor(), range);
  if (range.length == payload.size && range.length > block_size_) reader->crc32c_ = 0;
  std::optional<std::vector<BlockList>> missing_runs = PinRange(std::move(payload), *reader);
  if (!missing_runs) co_return nullptr;
  for (BlockList& blocks : *missing_runs) StartDetached(RunLoad(storage, std::move(blocks)));
  // Until the response starts, a replaced payload only costs another attempt.
  std::unique_lock lock(mutex_);
  for (const std::shared_ptr<Block>& block : reader->blocks_) {
    while (const std::shared_ptr<Load> load = block->load) {
      if (load->failure) co_return nullptr;
      if (load->is_open) break;
      co_await WaitForProgress(*load, lock, storage.GetExecutor());
    }
  }
  served_size_ += range.length;
  co_return reader;
}

std::optional<std::vector<PayloadCache::BlockList>> PayloadCache::PinRange(PayloadId payload, Reader& reader) {
  const uint64_t end_offset = reader.unread_range_.offset + reader.unread_range_.length;
  const uint64_t first_offset = reader.unread_range_.offset - (reader.unread_range_.offset % block_size_);
  const auto get_size = [&](uint64_t offset) { return std::min<uint64_t>(block_size_, payload.size - offset); };
  std::vector<Bytes> removed_data;
  const std::lock_guard lock(mutex_);

  size_t added_size = 0;
  for (uint64_t offset = first_offset; offset < end_offset; offset += block_size_) {
    const Block* block = FindBlock(payload, offset);
    if (block == nullptr || block->pin_count == 0) added_size += GetMemorySize(payload, get_size(offset));
  }
  if (pinned_size_ + added_size > capacity_) {
    KASKADE_COVER("s3_cache_has_no_room");
    return std::nullopt;
  }

  std::vector<BlockList> missing_runs;
  std::shared_ptr<const PayloadId> shared_payload;
  std::shared_ptr<Load> load;
  for (uint64_t offset = first_offset; offset < end_offset; offset += block_size_) {
    const uint64_t hash = HashKey(payload.key, offset);
    if (FindBlock(payload, offset) != nullptr) {
      KASKADE_COVER("s3_cache_has_block");
      load.reset();
    } else {
      if (const auto other = index_.find(hash); other != index_.end()) {
        KASKADE_COVER("s3_cache_replaces_version");
        removed_data.push_back(RemoveFromIndex(*other->second));
      }
      if (!shared_payload) shared_payload = std::make_shared<const PayloadId>(payload);
      if (!load) {
        load = std::make_shared<Load>();
        missing_runs.emplace_back();
      }
      const auto block = std::make_shared<Block>(
          Block{.payload = shared_payload, .hash = hash, .range = {offset, get_size(offset)}, .load = load});
      PinBlock(*block);
      missing_runs.back().push_back(index_[hash] = block);
    }
    PinBlock(*reader.blocks_.emplace_back(index_.at(hash)));
  }

  EvictBlocks(removed_data);
  return missing_runs;
}

void PayloadCache::EvictBlocks(std::vector<Bytes>& removed_data) {
  while (pinned_size_ + unpinned_size_ > capacity_ && !unpinned_blocks_.empty()) {
    KASKADE_COVER("s3_cache_evicts_block");
    evicted_size_ += unpinned_blocks_.front().range.length;
    removed_data.push_back(RemoveFromIndex(unpinned_blocks_.front()));
  }
}

Task<> PayloadCache::RunLoad(Storage& storage, BlockList blocks) {
  const std::shared_ptr<Load> load = blocks.front()->load;
  size_t loaded_count = 0;
  WatchLoad(storage, load);
  try {
    Task<> task = LoadBlocks(storage, blocks, loaded_count);
    task.SetScope(load->scope.get());
    co_await task;
  } catch (const std::exception& error) {
    KASKADE_COVER("s3_cache_load_fails");
    const std::lock_guard lock(mutex_);
    const auto* s3_error = dynamic_cast<const S3Error*>(&error);
    load->failure = s3_error != nullptr ? *s3_error : S3Error(kInternalError, "{}", error.what());
    load->progress.NotifyAll();
    // The loaded blocks go too, since the failure may be a wrong checksum of the whole payload.
    for (size_t index = 0; index < blocks.size(); ++index) {
      RemoveFromIndex(*blocks[index]);
      if (index >= loaded_count) UnpinBlock(*blocks[index]);
    }
  }
  load->has_ended = true;
}

void PayloadCache::WatchLoad(Storage& storage, const std::shared_ptr<Load>& load) {
  constexpr Duration kInterval = 250ms;
  storage.Schedule(kInterval, [this, &storage, load] {
    if (load->has_ended) return;
    WatchLoad(storage, load);
    if (!load->scope->TakeDeadlineExtension()) return;
    const std::lock_guard lock(mutex_);
    load->progress.NotifyAll();
  });
}

Task<> PayloadCache::WaitForProgress(Load& load, std::unique_lock<std::mutex>& lock, Executor& executor) {
  SharedCondition::Wait wait(load.progress, lock, executor);
  ThrowIfCancelled(co_await wait);
  RequestScope* scope = co_await CurrentScope();
  if (scope != nullptr && !load.failure) scope->RecordProgress();
}

Task<> PayloadCache::LoadBlocks(Storage& storage, BlockList& blocks, size_t& loaded_count) {
  const std::shared_ptr<Load> load = blocks.front()->load;
  const PayloadId& payload = *blocks.front()->payload;
  ByteRange range = blocks.front()->range;
  range.length = blocks.back()->range.offset + blocks.back()->range.length - range.offset;
  recent_reads_.AddMissedBytes(range.length + kBlockOverhead);
  const std::optional<OpenedDownload> opened = co_await storage.OpenDownload(payload.key, range);
  const ObjectInfo* info = opened ? &opened->download->GetInfo() : nullptr;
  const bool checks_version = payload.write && !KASKADE_PLANTED_BUG("s3_cache_loads_any_version");
  if (info == nullptr || info->size != payload.size ||
      (checks_version && PayloadId::FromInfo(*info).write != payload.write)) {
    throw ObjectReplacedError("The object was replaced before the cache could load it.");
  }
  Bytes chunk = opened->first_chunk;
  for (std::string_view input = chunk.view(); loaded_count < blocks.size();) {
    Block& block = *blocks[loaded_count];
    // A slice would keep the whole buffer of its chunk, which the capacity does not count.
    char* memory = nullptr;
    Bytes data = AllocateSealedBytes(block.range.length, &memory);
    for (size_t filled_size = 0; filled_size < data.size();) {
      if (input.empty()) {
        chunk = co_await storage.ReadChunk(*opened->download);
        if (chunk.empty()) throw S3Error(kInternalError, "The payload of {:?} ended early.", payload.key);
        input = chunk.view();
      }
      const size_t size = input.copy(memory + filled_size, data.size() - filled_size);
      input.remove_prefix(size);
      filled_size += size;
    }
    const uint32_t crc32c = data.size() < payload.size ? ComputeCrc32c(data.view()) : info->crc32c;

    const std::lock_guard lock(mutex_);
    loaded_size_ += data.size();
    std::tie(block.data, block.crc32c, block.payload_crc32c) = std::tuple(std::move(data), crc32c, info->crc32c);
    block.load.reset();
    UnpinBlock(block);
    load->is_open = true;
    load->progress.NotifyAll();
    const auto remaining = blocks.begin() + static_cast<ptrdiff_t>(++loaded_count);
    if (std::any_of(remaining, blocks.end(), [](const auto& other) { return other->pin_count > 1; })) continue;
    // All readers have left.
    for (; loaded_count < blocks.size(); ++loaded_count) {
      RemoveFromIndex(*blocks[loaded_count]);
      UnpinBlock(*blocks[loaded_count]);
    }
  }
}

PayloadCache::Block* PayloadCache::FindBlock(const PayloadId& payload, uint64_t offset) {
  const auto entry = index_.find(HashKey(payload.key, offset));
  if (entry == index_.end() || entry->second->range.offset != offset) return nullptr;
  const PayloadId& cached = *entry->second->payload;
  const bool matches = KASKADE_PLANTED_BUG("s3_cache_ignores_version")
                           ? cached.key == payload.key && cached.size == payload.size
                           : cached == payload;
  return matches ? entry->second.get() : nullptr;
}

void PayloadCache::PinBlock(Block& block) {
  if (block.pin_count++ != 0) return;
  pinned_size_ += GetMemorySize(block);
  if (!block.is_linked()) return;
  unpinned_blocks_.erase(unpinned_blocks_.iterator_to(block));
  unpinned_size_ -= GetMemorySize(block);
}

void PayloadCache::UnpinBlock(Block& block) {
  if (--block.pin_count != 0) return;
  pinned_size_ -= GetMemorySize(block);
  if (!block.is_indexed) {
    block.data = Bytes();  // Its load may keep the block itself.
    return;
  }
  unpinned_blocks_.push_back(block);
  unpinned_size_ += GetMemorySize(block);
}

Bytes PayloadCache::RemoveFromIndex(Block& block) {
  if (!std::exchange(block.is_indexed, false)) return {};
  if (block.is_linked()) {
    unpinned_blocks_.erase(unpinned_blocks_.iterator_to(block));
    unpinned_size_ -= GetMemorySize(block);
  }
  // A running load may keep the block itself.
  Bytes data = block.pin_count == 0 ? std::exchange(block.data, Bytes()) : Bytes();
  index_.erase(uint64_t{block.hash});
  return data;
}

PayloadCache::Statistics PayloadCache::GetStatistics() const {
  const std::lock_guard lock(mutex_);
  return {capacity_, pinned_size_ + unpinned_size_, pinned_size_, served_size_, loaded_size_, evicted_size_};
}

PayloadCache::Reader::~Reader() {
  if (blocks_.empty()) return;
  const std::lock_guard lock(cache_.mutex_);
  for (const std::shared_ptr<Block>& block : blocks_) {
    if (block) cache_.UnpinBlock(*block);
  }
}

Task<std::string_view> PayloadCache::Reader::Read() {
  if (unread_range_.length == 0) co_return std::string_view();
  std::unique_lock lock(cache_.mutex_);
  if (next_index_ != 0) cache_.UnpinBlock(*std::exchange(blocks_[next_index_ - 1], nullptr));
  const Block& block = *blocks_[next_index_++];
  while (const std::shared_ptr<Load> load = block.load) {
    if (load->failure) throw S3Error(*load->failure);
    co_await WaitForProgress(*load, lock, executor_);
  }
  lock.unlock();
  const std::string_view data =
      block.data.view().substr(unread_range_.offset - block.range.offset, unread_range_.length);
  unread_range_ = {unread_range_.offset + data.size(), unread_range_.length - data.size()};
  if (crc32c_) VerifyChecksum(block);
  co_return data;
}

// The client verifies the checksum of a payload only if one download has all of it.
void PayloadCache::Reader::VerifyChecksum(const Block& block) {
  crc32c_ = CombineCrc32c(crc32c_.value(), block.crc32c, block.range.length);
  if (unread_range_.length != 0 || crc32c_ == block.payload_crc32c) return;
  const std::lock_guard lock(cache_.mutex_);
  for (uint64_t offset = 0; offset < block.payload->size; offset += cache_.block_size_) {
    if (Block* cached = cache_.FindBlock(*block.payload, offset)) cache_.RemoveFromIndex(*cached);
  }
  throw S3Error(kInternalError, "The blocks of {:?} do not match its checksum.", block.payload->key);
}

}  // namespace kaskade::gateway
