#include "gateway/objects/object_reader.h"

#include "base/instrumentation.h"
#include "gateway/legacy/open_upload_converter.h"
#include "gateway/runtime/request_scope.h"
#include "gateway/versions/version_store.h"
#include "map/unresolved_version.h"

namespace kaskade::gateway {
namespace {

constexpr size_t kMemorySizePerPart = 256;
constexpr size_t kMaxUnreservedManifestSize = 128 * kMemorySizePerPart;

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
                                                       std::optional<ExpectedRange> expected_range,
                                                       ObjectCache* cache) {
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    const Bucket bucket = co_await buckets.GetCached(name.bucket);
    auto reader = std::make_unique<ObjectReader>(storage, cache);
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
                                                        std::optional<ExpectedRange> expected_range) {
  std::optional<ObjectInfo> info;
  // The null version is at the object's key until that has been a pointer.
  if (name.version_id.value_or(kNullVersionId) == kNullVersionId) info = co_await ReadKey(object_key_, expected_range);
  if (info) object_key_version_ = info->version;
  bool reads_version_key = info ? IsPointer(*info) : name.version_id.has_value();
  if (info && name.version_id && IsUnresolvedVersion(info->version)) {
    const std::optional<ObjectInfo> null_version =
        co_await storage_.Head(VersionKeys(bucket_, name.key).GetVersionKey(kNullVersionId));
    reads_version_key = null_version.has_value();
  }
  if (reads_version_key) {
    version_id_ = name.version_id ? name.version_id : FindVersionId(info.value());
    info = co_await ReadKey(VersionKeys(bucket_, name.key).GetVersionKey(version_id_.value()), expected_range);
    if (!info && !name.version_id) co_return ReadResult::kChanged;
    if (info && IsDeleteMarker(*info)) throw DeleteMarkerError(kMethodNotAllowed, FormatVersionId(version_id_.value()));
  }
  if (!info) co_return ReadResult::kAbsent;
  object_ = StoredObject::Decode(*info);
  co_return object_.record.placeholder ? ReadResult::kAbsent : ReadResult::kFound;
}

Task<std::optional<ObjectInfo>> ObjectReader::ReadKey(std::string native_key,
                                                      std::optional<ExpectedRange> expected_range) {
  native_key_ = std::move(native_key);
  std::optional<ObjectInfo> info;
  is_popular_.reset();
  download_.reset();
  if (expected_range && !CheckPopularity(expected_range->range)) {
    auto [range, suffix_length] = *expected_range;
    // The bytes of a large object would be dropped again, unless an earlier attempt has reserved their memory.
    RequestScope* scope = co_await CurrentScope();
    if (suffix_length == 0 && scope != nullptr && scope->GetMemory().GetSize() <= kMaxSmallReservation / 2 &&
        scope->GetMemory().HasWaiters(MemoryClass::kBulk)) {
      range.length = std::min<uint64_t>(range.length, kMaxSmallReservation / 2);
    }
    download_ = co_await storage_.OpenDownload(native_key_, range);
    download_range_ = range;
    if (download_) info = download_->download->GetInfo();
    if (info && suffix_length != 0 && info->size - std::min(info->size, range.offset) > suffix_length) {
      download_range_ = {info->size - suffix_length, suffix_length};
      const bool skipped = co_await SkipBytes(download_range_.offset - range.offset);
      if (!skipped) download_.reset();
    }
    if (download_) KeepDownloadIfReserved(scope, download_->first_chunk.size());
  } else if (cache_ != nullptr) {
    info = co_await cache_->heads.Head(storage_, native_key_);
  } else {
    info = co_await storage_.Head(native_key_);
  }
  if (info && legacy::IsTentative(*info)) {
    download_.reset();
    info = co_await legacy::ConfirmObject(storage_, std::move(info));
  }
  if (info && cache_ != nullptr) payload_ = PayloadId::FromInfo(*info);
  co_return info;
}

bool ObjectReader::CheckPopularity(ByteRange range) {
  if (!is_popular_) is_popular_ = cache_ != nullptr && cache_->payloads.RecordRead(native_key_, range);
  return *is_popular_;
}

Task<bool> ObjectReader::LoadCachedParts() {
  if (!is_popular_.value_or(false) || payload_.size == 0) co_return false;
  const ByteRange range{0, payload_.size};
  const std::unique_ptr<PayloadCache::Reader> reader = co_await cache_->payloads.Open(storage_, payload_, range);
  if (!reader) co_return false;
  std::string manifest;
  while (manifest.size() < range.length) manifest += co_await reader->Read();
  parts_ = DecodeManifest(Bytes::FromString(std::move(manifest)));
  co_return true;
}

Task<bool> ObjectReader::LoadParts() {
  if (object_.record.part_count == parts_.size()) co_return true;
  const size_t manifest_size = object_.record.part_count * kMemorySizePerPart;
  RequestScope* scope = co_await CurrentScope();
  if (!KeepDownloadIfReserved(scope, manifest_size)) co_await ReserveMemory(storage_.GetExecutor(), manifest_size);
  const std::optional<OpenedDownload> download = std::exchange(download_, std::nullopt);
  if (download && download->first_chunk.size() == download->download->GetInfo().size) {
    parts_ = DecodeManifest(download->first_chunk);
    co_return true;
  }
  const bool is_cached = co_await LoadCachedParts();
  if (is_cached) co_return true;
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
  const size_t manifest_size = object_.record.part_count * kMemorySizePerPart;
  memory_size_ = std::min(range.length, kChunkSize) + manifest_size + extra_memory_size;
  is_popular_ = CheckPopularity(range) && cache_->payloads.CanHold(range.length);
  if (*is_popular_ && object_.record.part_count == 0 && range.offset + range.length <= payload_.size) {
    cached_download_ = co_await cache_->payloads.Open(storage_, payload_, range);
    if (cached_download_) download_range_ = range;
    if (cached_download_) co_return true;
    is_popular_ = false;
  }
  if (cache_ != nullptr && !*is_popular_) cache_->payloads.RecordMiss(range.length);
  // Cached bytes count toward the cache's capacity, so their readers leave the budget to other requests.
  // After a miss they wait for memory with their manifest, which must therefore be small.
  const bool may_use_cache_only = *is_popular_ && manifest_size != 0 && manifest_size <= kMaxUnreservedManifestSize;
  const size_t memory_size = may_use_cache_only ? manifest_size : memory_size_;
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
      size -= std::exchange(chunk, Bytes()).size();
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
  const PayloadId payload{GetPartDataKey(bucket_, object_.record.upload_id, part.data_id), part.content.size};
  cached_download_.reset();
  download_.reset();
  if (is_popular_.value_or(false)) {
    cached_download_ = co_await cache_->payloads.Open(storage_, payload, range);
    if (cached_download_) co_return;
    co_await ReserveMemory(storage_.GetExecutor(), memory_size_);
  }
  download_ = co_await storage_.OpenDownload(payload.key, range);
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
  std::string_view data;
  if (cached_download_) {
    data = co_await cached_download_->Read();
  } else {
    OpenedDownload& download = download_.value();
    current_chunk_ = std::exchange(download.first_chunk, Bytes());
    if (current_chunk_.empty()) current_chunk_ = co_await storage_.ReadChunk(*download.download);
    data = current_chunk_.view().substr(0, download_range_.length);
  }
  if (data.empty()) ThrowShortObject();
  for (ByteRange* range : {&download_range_, &unread_range_}) {
    range->offset += data.size();
    range->length -= data.size();
  }
  co_await WaitForPayloadTurn(data.size(), cached_download_ ? FlowKind::kCachedPayload : FlowKind::kPayload);
  co_return data;
}

}  // namespace kaskade::gateway
