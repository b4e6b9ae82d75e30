#include "store/index/cached_record.h"

#include <cstring>
#include <limits>

#include "base/check.h"
#include "base/codec.h"

namespace kaskade {

RecordPointer CachedRecord::Create(const RecordView& record, bool missing, Location location) {
  KASKADE_CHECK(record.key.size() <= std::numeric_limits<uint16_t>::max());
  void* memory = ::operator new(sizeof(CachedRecord) + record.encoded.size());
  std::memcpy(static_cast<char*>(memory) + sizeof(CachedRecord), record.encoded.data(), record.encoded.size());
  auto* cached = new (memory) CachedRecord;
  cached->index = record.position.index;
  cached->location = location;
  cached->inline_size = record.blob ? 0 : static_cast<uint32_t>(record.size);
  cached->kind = record.kind;
  cached->missing = missing;
  cached->has_blob = record.kind == EntryKind::kPut && record.blob;
  cached->key_offset_ = static_cast<uint8_t>(record.key.data() - record.encoded.data());
  cached->key_size_ = static_cast<uint16_t>(record.key.size());
  cached->encoded_size_ = static_cast<uint32_t>(record.encoded.size());
  return {cached, /*add_ref=*/false};
}

RecordPointer CachedRecord::CreateAbsent(std::string_view key) {
  return Create(RecordView::ParseTrusted(Encode(ObjectRecord{.key = std::string(key)})), false, 0);
}

}  // namespace kaskade
