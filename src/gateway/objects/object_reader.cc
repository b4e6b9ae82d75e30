#include "gateway/objects/object_reader.h"

#include "base/instrumentation.h"
#include "gateway/legacy/open_upload_converter.h"
#include "gateway/runtime/request_scope.h"
#include "gateway/versions/version_store.h"

namespace kaskade::gateway {
namespace {

constexpr uint64_t kChunkSize = uint64_t{1} << 20;  // The most that one read of a Download yields.
constexpr size_t kMemorySizePerPart = 256;

[[noreturn]] void ThrowShortObject() {
  throw S3Error(kInternalError, "The stored object is shorter than its record states.");
}

// The conversion of a multipart object gives it a tag.
bool MayBeLegacy(const StoredObject& object) {
  return !object.has_tag || (object.record.part_count != 0 && legacy::IsUploadId(object.record.upload_id));
}

// Throws the error for a read of `name` that has found nothing in `bucket`.
Task<> RefuseAbsentObject(Storage& storage, const Bucket& bucket, const ObjectName& name) {
  if (!bucket.IsVersioned()) ThrowNoSuchKey();
  if (name.version_id) throw S3Error(kNoSuchVersion, "The specified version does not exist.");
  const VersionKeys keys(bucket, name.key);
  const std::optional<Version> marker_id = co_await FindCurrentMarker(storage, keys);
  if (marker_id) throw DeleteMarkerError(kNoSuchKey, FormatVersionId(*marker_id));
  ThrowNoSuchKey();
}

}  // namespace

void ThrowNoSuchKey() { throw S3Error(kNoSuchKey, "The specified key does not exist."); }

void ThrowPreconditionFailed() { throw S3Error(kPreconditionFailed, "A precondition of the request does not hold."); }

Task<std::optional<StoredObject>> FindStoredObject(Storage& storage, BucketCatalog& buckets, const Bucket& bucket,
                                                   std::string key) {
  std::optional<ObjectInfo> info = co_await storage.Head(bucket.GetObjectKey(key));
  info = co_await legacy::ConfirmObject(storage, std::move(info));
  if (!info) co_return std::nullopt;
  StoredObject object = StoredObject::Decode(*info);
  if (object.record.placeholder) co_return object;
  const bool exists = co_await buckets.ConfirmObject(bucket, GetKeyHash(info->key), MayBeLegacy(object));
  if (!exists) ThrowNoSuchBucket(bucket.name);
  co_return object;
}

Task<std::unique_ptr<ObjectReader>> ObjectReader::Open(Storage& storage, BucketCatalog& buckets, const ObjectName& name,
                                                       std::optional<ByteRange> expected_range) {
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    const Bucket bucket = co_await buckets.GetCached(name.bucket);
    auto reader = std::make_unique<ObjectReader>(storage);
    reader->bucket_ = bucket;
    reader->object_key_ = bucket.GetObjectKey(name.key);
    if (bucket.IsVersioned()) reader->version_id_ = kNullVersionId;
    const ReadResult result = co_await reader->ReadRecord(name, expected_range);
    if (result == ReadResult::kChanged) continue;
    if (result == ReadResult::kAbsent) {
      const Bucket current = co_await buckets.GetCurrentForObject(name);
      if (current.id == bucket.id) co_await RefuseAbsentObject(storage, current, name);
      continue;
    }
    const bool valid =
        co_await buckets.ConfirmObject(bucket, GetKeyHash(reader->native_key_), MayBeLegacy(reader->object_));
    if (valid) co_return reader;
  }
  ThrowTooManyConflicts();
}

Task<ObjectReader::ReadResult> ObjectReader::ReadRecord(const ObjectName& name,
                                                        std::optional<ByteRange> expected_range) {
  std::optional<ObjectInfo> info;
  // The null version is at the object's key until that has been a pointer.
  if (name.version_id.value_or(kNullVersionId) == kNullVersionId) info = co_await ReadKey(object_key_, expected_range);
  if (info) object_key_version_ = info->version;
  if (info ? IsPointer(*info) : name.version_id.has_value()) {
    version_id_ = name.version_id ? name.version_id : FindVersionId(info.value());
    info = co_await ReadKey(VersionKeys(bucket_, name.key).GetVersionKey(version_id_.value()), expected_range);
    if (!info && !name.version_id) co_return ReadResult::kChanged;
    if (info && IsDeleteMarker(*info)) throw DeleteMarkerError(kMethodNotAllowed, FormatVersionId(version_id_.value()));
  }
  if (!info) co_return ReadResult::kAbsent;
  object_ = StoredObject::Decode(*info);
  co_return object_.record.placeholder ? ReadResult::kAbsent : ReadResult::kFound;
}

Task<std::optional<ObjectInfo>> ObjectReader::ReadKey(std::string native_key, std::optional<ByteRange> expected_range) {
  native_key_ = std::move(native_key);
  std::optional<ObjectInfo> info;
  if (expected_range) {
    // The bytes of a large object would be dropped again, unless an earlier attempt has reserved their memory.
    RequestScope* scope = co_await CurrentScope();
    if (scope != nullptr && scope->GetMemory().GetSize() <= kMaxSmallReservation / 2 &&
        scope->GetMemory().HasWaiters(MemoryClass::kBulk)) {
      expected_range->length = std::min<uint64_t>(expected_range->length, kMaxSmallReservation / 2);
    }
    download_ = co_await storage_.OpenDownload(native_key_, *expected_range);
    download_range_ = *expected_range;
    if (download_) info = download_->download->GetInfo();
    if (download_) KeepDownloadIfReserved(scope, download_->first_chunk.size());
  } else {
    info = co_await storage_.Head(native_key_);
  }
  if (info && legacy::IsTentative(*info)) {
    download_.reset();
    info = co_await legacy::ConfirmObject(storage_, std::move(info));
  }
  co_return info;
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

// A request reserves nothing before its first read, so it holds no memory while its group is unavailable.
bool ObjectReader::KeepDownloadIfReserved(RequestScope* scope, size_t size) {
  const TimePoint now = storage_.GetExecutor().ReadClock().now;
  if (scope == nullptr || scope->GetMemory().TryReserve(ClassifyReservation(size), size, now)) return true;
  download_.reset();
  parts_ = Manifest();
  return false;
}

Task<bool> ObjectReader::SelectRange(ByteRange range, size_t extra_memory_size) {
  unread_range_ = range;
  if (range.length == 0) co_return true;
  const size_t memory_size =
      std::min(range.length, kChunkSize) + object_.record.part_count * kMemorySizePerPart + extra_memory_size;
  RequestScope* scope = co_await CurrentScope();
  if (!KeepDownloadIfReserved(scope, memory_size)) co_await ReserveMemory(storage_.GetExecutor(), memory_size);
  if (object_.record.part_count != 0) {
    const bool loaded = co_await LoadParts();
    if (loaded) co_await OpenNextPart();
    co_return loaded;
  }
  if (!download_ || download_range_.offset > range.offset ||
      download_range_.length < range.offset - download_range_.offset + range.length) {
    download_ = co_await storage_.OpenDownload(native_key_, range);
    if (!download_ || download_->download->GetInfo().version != object_.version) co_return false;
    download_range_ = range;
  }
  const uint64_t skipped_size = range.offset - std::exchange(download_range_, range).offset;
  if (skipped_size == 0) co_return true;
  co_return co_await SkipBytes(skipped_size);
}

Task<bool> ObjectReader::SkipBytes(uint64_t size) {
  Bytes& chunk = download_.value().first_chunk;
  try {
    while (size > chunk.size()) {
      size -= chunk.size();
      chunk = co_await storage_.ReadChunk(*download_.value().download);
      if (chunk.empty()) ThrowShortObject();
    }
  } catch (const ObjectReplacedError&) {
    co_return false;
  }
  chunk = Bytes::FromString(std::string(chunk.view().substr(size)));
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
  download_ = co_await storage_.OpenDownload(GetPartDataKey(bucket_, object_.record.upload_id, part.data_id), range);
  if (download_) co_return;
  const std::optional<ObjectInfo> current = co_await storage_.Head(native_key_);
  if (RefersToUpload(current, object_.record.upload_id)) {
    throw S3Error(kInternalError, "The bytes of part {} were lost with their group.", part.number);
  }
  throw ObjectReplacedError(fmt::format("Part {} is gone: the object was replaced during the read.", part.number));
}

Task<std::string_view> ObjectReader::Read() {
  if (unread_range_.length == 0) co_return std::string_view();
  if (download_range_.length == 0) co_await OpenNextPart();
  OpenedDownload& download = download_.value();
  current_chunk_ = std::exchange(download.first_chunk, Bytes());
  if (current_chunk_.empty()) current_chunk_ = co_await storage_.ReadChunk(*download.download);
  const std::string_view data = current_chunk_.view().substr(0, download_range_.length);
  if (data.empty()) ThrowShortObject();
  for (ByteRange* range : {&download_range_, &unread_range_}) {
    range->offset += data.size();
    range->length -= data.size();
  }
  co_return data;
}

}  // namespace kaskade::gateway
