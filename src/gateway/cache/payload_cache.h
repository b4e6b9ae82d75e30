#pragma once

#include <atomic>
#include <boost/intrusive/list.hpp>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "gateway/cache/recent_reads.h"
#include "gateway/runtime/shared_condition.h"
#include "gateway/storage.h"

namespace kaskade::gateway {

// Names the bytes of one write of a native key, which never change.
struct PayloadId {
  // The time and the checksum tell writes apart if a restore of the whole site has caused a version to be used again.
  struct Write {
    bool operator==(const Write&) const = default;

    Version version;
    uint64_t modified_unix_us = 0;
    uint32_t crc32c = 0;
  };

  static PayloadId FromInfo(const ObjectInfo& info) {
    return {info.key, info.size, Write{info.version, info.modified_unix_us, info.crc32c}};
  }
  bool operator==(const PayloadId&) const = default;

  std::string key;
  uint64_t size = 0;
  std::optional<Write> write;  // Unset for a key that is written only once.
};

// The payloads that a gateway reads often, in blocks (journal/s3-cache.md). It knows nothing of which version is
// current, so it needs no invalidation: a caller names the version that it has just read. Thread-safe.
//
// A reader pins all blocks of its range at once, and starts one load for each run of missing ones. Loads run in the
// background, so neither a slow reader nor a cancelled one delays the others. Blocks that are pinned or still loading
// count toward the capacity, and the others are evicted in LRU order.
class PayloadCache {
  struct Block;
  using BlockList = std::vector<std::shared_ptr<Block>>;

 public:
  static constexpr uint32_t kDefaultBlockSize = 256 * 1024;
  // The memory of a block beside its data and its key.
  static constexpr size_t kBlockOverhead = 384;

  struct Statistics {
    uint64_t capacity = 0;
    uint64_t used_size = 0;
    uint64_t pinned_size = 0;
    uint64_t served_size = 0;  // Of the ranges of readers.
    uint64_t loaded_size = 0;
    uint64_t evicted_size = 0;
  };

  // Yields one range of a payload, even if that is replaced meanwhile. Not thread-safe.
  class Reader {
   public:
    Reader(PayloadCache& cache, Executor& executor, ByteRange range)
        : cache_(cache), executor_(executor), unread_range_(range) {}
    Reader(const Reader&) = delete;
    Reader& operator=(const Reader&) = delete;
    ~Reader();

    // Yields the next bytes, valid until the next call, and an empty view at the end. They are from
    // AllocateSealedBytes. Throws the error of a load.
    Task<std::string_view> Read();

   private:
    friend class PayloadCache;

    // Requires: `block` is loaded, and is the next one of a whole payload.
    void VerifyChecksum(const Block& block);

    PayloadCache& cache_;
    Executor& executor_;
    ByteRange unread_range_;
    BlockList blocks_;  // Null once they are read.
    size_t next_index_ = 0;
    std::optional<uint32_t> crc32c_;  // Of the bytes so far, if the range is a whole payload of several blocks.
  };

  explicit PayloadCache(size_t capacity, uint32_t block_size = kDefaultBlockSize);
  PayloadCache(const PayloadCache&) = delete;
  PayloadCache& operator=(const PayloadCache&) = delete;
  ~PayloadCache();

  // Pinned blocks stay, even beyond `capacity`.
  void SetCapacity(size_t capacity);

  // Call once for each read, which need not know the payload's size. Returns whether it should use the cache: its first
  // block is cached, or recent reads have asked for a block's worth of that. So a scan never enters the cache.
  bool RecordRead(std::string_view key, ByteRange range);
  // Call for each read that bypasses the cache.
  void RecordMiss(uint64_t size) {
    if (CanHold(size)) recent_reads_.AddMissedBytes(size + kBlockOverhead);
  }
  bool CanHold(uint64_t size) const { return size <= capacity_ / 2; }

  // Returns null if there is no room, or if the cluster does not have that payload any more or fails to send it. The
  // caller then reads it directly. Requires: `range` is not empty, and lies within the payload.
  Task<std::unique_ptr<Reader>> Open(Storage& storage, PayloadId payload, ByteRange range);

  Statistics GetStatistics() const;

 private:
  struct Load {
    bool is_open = false;  // The nodes keep the version until the load ends.
    std::optional<S3Error> failure;
    SharedCondition progress;
    // Only the load's thread uses these.
    std::shared_ptr<RequestScope> scope = std::make_shared<RequestScope>();
    bool has_ended = false;
  };

  struct Block : boost::intrusive::list_base_hook<> {
    std::shared_ptr<const PayloadId> payload;
    uint64_t hash = 0;
    ByteRange range;
    size_t pin_count = 0;  // Its load has one pin.
    bool is_indexed = true;
    std::shared_ptr<Load> load;  // Null once the following fields are set, which then stay while it is pinned.
    Bytes data;
    uint32_t crc32c = 0;
    uint32_t payload_crc32c = 0;
  };

  static size_t GetMemorySize(const PayloadId& payload, uint64_t data_size) {
    return data_size + payload.key.size() + kBlockOverhead;
  }
  static size_t GetMemorySize(const Block& block) { return GetMemorySize(*block.payload, block.range.length); }

  // Fills `reader.blocks_`, and returns the blocks that it must load; or nothing if there is no room.
  std::optional<std::vector<BlockList>> PinRange(PayloadId payload, Reader& reader);
  Task<> RunLoad(Storage& storage, BlockList blocks);
  // Reports the transferred bytes of an incomplete chunk to the readers, whose timeouts they extend.
  void WatchLoad(Storage& storage, const std::shared_ptr<Load>& load);
  static Task<> WaitForProgress(Load& load, std::unique_lock<std::mutex>& lock, Executor& executor);
  Task<> LoadBlocks(Storage& storage, BlockList& blocks, size_t& loaded_count);

  // These require that `mutex_` is locked.
  Block* FindBlock(const PayloadId& payload, uint64_t offset);
  void PinBlock(Block& block);
  void UnpinBlock(Block& block);
  // Returns the data unless the block is pinned, so that the caller can free it after unlocking.
  Bytes RemoveFromIndex(Block& block);
  void EvictBlocks(std::vector<Bytes>& removed_data);

  std::atomic<size_t> capacity_;
  const uint32_t block_size_;
  std::atomic<uint64_t> served_size_ = 0;

  mutable std::mutex mutex_;
  RecentReads recent_reads_;
  std::unordered_map<uint64_t, std::shared_ptr<Block>> index_;  // By the hash of the key and the offset.
  boost::intrusive::list<Block> unpinned_blocks_;               // Those of `index_`, least recently used first.
  size_t pinned_size_ = 0;
  size_t unpinned_size_ = 0;
  uint64_t loaded_size_ = 0;
  uint64_t evicted_size_ = 0;
};

}  // namespace kaskade::gateway
