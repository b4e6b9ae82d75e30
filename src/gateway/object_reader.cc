#include "gateway/object_reader.h"

#include "gateway/date.h"

namespace kaskade::gateway {
namespace {

// An object that was written this long before its bucket was last seen cannot be the write that lost a race against the
// bucket's deletion, so reading it needs no check of the bucket. The margin covers the skew between clocks.
constexpr uint64_t kSettledObjectAgeUs = kMicrosecondsPerSecond;

}  // namespace

void ThrowNoSuchKey() { throw S3Error(kNoSuchKey, "The specified key does not exist."); }

void ThrowPreconditionFailed() { throw S3Error(kPreconditionFailed, "A precondition of the request does not hold."); }

Task<std::optional<StoredObject>> FindStoredObject(Storage& storage, std::string native_key) {
  const std::optional<ObjectInfo> info = co_await storage.Head(std::move(native_key));
  if (!info) co_return std::nullopt;
  co_return StoredObject::Decode(*info);
}

Task<std::unique_ptr<ObjectReader>> ObjectReader::Open(Storage& storage, BucketCatalog& buckets, const ObjectName& name,
                                                       std::optional<ByteRange> expected_range) {
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    const Bucket bucket = co_await buckets.GetCached(name.bucket);
    auto reader = std::make_unique<ObjectReader>(storage);
    reader->native_key_ = bucket.GetObjectKey(name.key);
    const bool found = co_await reader->ReadRecord(expected_range);
    if (!found) {
      const Bucket current = co_await buckets.GetCurrent(name.bucket);
      if (current.id == bucket.id) ThrowNoSuchKey();
      continue;
    }
    bool valid =
        !bucket.record.deleting && reader->object_.modified_unix_us + kSettledObjectAgeUs < bucket.read_unix_us;
    if (!valid) valid = co_await buckets.Retain(bucket);
    if (valid) co_return reader;
  }
  ThrowTooManyConflicts();
}

Task<bool> ObjectReader::ReadRecord(std::optional<ByteRange> expected_range) {
  if (expected_range) {
    download_ = co_await storage_.OpenDownload(native_key_, *expected_range);
    if (!download_) co_return false;
    download_range_ = *expected_range;
    object_ = StoredObject::Decode(download_->download->GetInfo());
  } else {
    std::optional<StoredObject> object = co_await FindStoredObject(storage_, native_key_);
    if (!object) co_return false;
    object_ = std::move(*object);
  }
  co_return !object_.record.placeholder;
}

Task<bool> ObjectReader::LoadParts() {
  if (object_.record.part_count == parts_.size()) co_return true;
  const std::optional<OpenedDownload> download = std::exchange(download_, std::nullopt);
  if (download && download->first_chunk.size() == download->download->GetInfo().size) {
    parts_ = DecodeManifest(download->first_chunk);
    co_return true;
  }
  const std::optional<Object> object = co_await storage_.Get(native_key_);
  if (!object || object->info.version != object_.version) co_return false;
  parts_ = DecodeManifest(object->data);
  co_return true;
}

Task<bool> ObjectReader::SelectRange(ByteRange range) {
  unread_range_ = range;
  if (range.length == 0) co_return true;
  if (object_.record.part_count != 0) {
    const bool loaded = co_await LoadParts();
    if (loaded) co_await OpenNextPart();
    co_return loaded;
  }
  if (!download_ || download_range_.offset != range.offset || download_range_.length < range.length) {
    download_ = co_await storage_.OpenDownload(native_key_, range);
    if (!download_ || download_->download->GetInfo().version != object_.version) co_return false;
  }
  download_range_ = range;
  co_return true;
}

Task<> ObjectReader::OpenNextPart() {
  while (part_offset_ + parts_.at(part_index_).content.size <= unread_range_.offset) {
    part_offset_ += parts_[part_index_++].content.size;
  }
  const PartRecord& part = parts_[part_index_];
  const uint64_t offset = unread_range_.offset - part_offset_;
  download_range_ = {unread_range_.offset, std::min(unread_range_.length, part.content.size - offset)};
  const ByteRange range{offset, download_range_.length};
  download_ = co_await storage_.OpenDownload(GetPartDataKey(object_.record.upload_id, part.data_id), range);
  if (!download_) {
    throw S3Error(kServiceUnavailable, "Part {} is gone: the object was replaced during the read.", part.number);
  }
}

Task<std::string_view> ObjectReader::Read() {
  if (unread_range_.length == 0) co_return std::string_view();
  if (download_range_.length == 0) co_await OpenNextPart();
  OpenedDownload& download = download_.value();
  current_chunk_ = std::exchange(download.first_chunk, Bytes());
  if (current_chunk_.empty()) current_chunk_ = co_await storage_.ReadChunk(*download.download);
  const std::string_view data = current_chunk_.view().substr(0, download_range_.length);
  if (data.empty()) throw S3Error(kInternalError, "The stored object is shorter than its record states.");
  for (ByteRange* range : {&download_range_, &unread_range_}) {
    range->offset += data.size();
    range->length -= data.size();
  }
  co_return data;
}

}  // namespace kaskade::gateway
