#pragma once

#include <atomic>
#include <boost/intrusive_ptr.hpp>
#include <string_view>

#include "base/prefetch.h"
#include "store/files/layout.h"
#include "store/index/record_view.h"

namespace kaskade {

// Numbers the intervals between checkpoints within one process. 0 means "already in the index".
using Generation = uint32_t;

class CachedRecord;
using RecordPointer = boost::intrusive_ptr<CachedRecord>;

// One version of a key in one allocation: these fields, then the encoded ObjectRecord. Kind kNoop stands for an absent
// key. Once it is in a RecordTable only `superseded` and `referenced` change, so a checkpoint can read the rest.
class CachedRecord {
 public:
  // What the key held before this version.
  enum class Predecessor : uint8_t {
    kUnknown,  // It was not cached, and was neither missing nor a blob. The checkpoint looks it up.
    kAbsent,
    kPresent,
    kMissing,
  };

  static RecordPointer Create(const RecordView& record, bool missing, Location location);
  static RecordPointer CreateAbsent(std::string_view key);

  std::string_view encoded() const { return {reinterpret_cast<const char*>(this + 1), encoded_size_}; }
  std::string_view key() const { return {encoded().data() + key_offset_, key_size_}; }
  RecordView Parse() const { return RecordView::ParseTrusted(encoded()); }
  bool exists() const { return kind != EntryKind::kNoop; }
  // Whether replacing it has effects that cannot wait for a checkpoint.
  bool IsMissingOrBlob() const { return missing || has_blob; }
  // Includes the allocator's header and the hash table's slot.
  size_t GetMemoryBytes() const { return sizeof(CachedRecord) + encoded_size_ + 40; }
  // About what a checkpoint writes for it: an entry by key, and unless it is absent one by index and one if missing.
  size_t GetIndexBytes() const { return key_size_ + (encoded_size_ + 32) * (1 + exists() + missing); }
  void PrefetchMemory() const { PrefetchBytes(this, sizeof(*this) + 72); }  // A typical encoded size.

  LogIndex index = 0;
  Location location = 0;
  LogIndex predecessor_index = 0;
  uint32_t inline_size = 0;
  Generation generation = 0;
  EntryKind kind = EntryKind::kNoop;
  Predecessor predecessor = Predecessor::kUnknown;
  bool equals_predecessor = false;  // Only `missing` or `location` differ.
  bool missing = false;
  bool has_blob = false;
  bool superseded = false;
  bool referenced = false;  // Since the eviction sweep last passed.

 private:
  friend void intrusive_ptr_add_ref(CachedRecord* record) {
    record->reference_count_.fetch_add(1, std::memory_order_relaxed);
  }
  friend void intrusive_ptr_release(CachedRecord* record) {
    if (record->reference_count_.fetch_sub(1, std::memory_order_acq_rel) == 1) ::operator delete(record);
  }

  uint8_t key_offset_ = 0;
  uint32_t encoded_size_ = 0;
  uint16_t key_size_ = 0;
  std::atomic<uint16_t> reference_count_ = 1;
};

}  // namespace kaskade
