#include "gateway/storage.h"

#include "base/instrumentation.h"
#include "client/overload.h"
#include "gateway/runtime/completion.h"
#include "gateway/s3_error.h"
#include "wire/batch_rules.h"

namespace kaskade::gateway {
namespace {

constexpr int kMaxBackoffAttempts = 256;
constexpr uint32_t kGroupPageSize = 10'000;
constexpr Duration kMaxBackoff = 400ms;
constexpr uint64_t kMaxMemorySizePerCopy = uint64_t{8} << 20;
constexpr uint64_t kMaxCopyMemorySize = 4 * kMaxMemorySizePerCopy;

[[noreturn]] void ThrowError(const Status& status) {
  if (IsListingOverload(status) || IsClientOverload(status)) throw S3Error(kSlowDown, "{}", status.message());
  switch (status.code()) {
    case StatusCode::kOutcomeUnknown:
      throw S3Error(kInternalError, "The write may or may not have been applied: {}", status.message());
    case StatusCode::kUnavailable:
    case StatusCode::kCancelled:
    case StatusCode::kPermissionDenied:
      throw S3Error(kServiceUnavailable, "{}: {}", DescribeStatusCode(status.code()), status.message());
    case StatusCode::kObjectChanged:
      throw ObjectReplacedError(fmt::format("{}: {}", DescribeStatusCode(status.code()), status.message()));
    case StatusCode::kNoSpace:
      throw S3Error(kInsufficientStorage, "The cluster's disks are full: {}", status.message());
    default:
      throw S3Error(kInternalError, "{}: {}", DescribeStatusCode(status.code()), status.message());
  }
}

template <typename T>
T GetValue(Result<T> result) {
  if (!result.ok()) ThrowError(result.status());
  return *std::move(result);
}

template <typename T>
std::optional<T> GetOptionalValue(Result<T> result) {
  if (result.code() == StatusCode::kNotFound || result.code() == StatusCode::kConditionFailed) return std::nullopt;
  if (result.code() == StatusCode::kCancelled && KASKADE_PLANTED_BUG("s3_cancelled_read_is_absent"))
    return std::nullopt;
  return GetValue(std::move(result));
}

WriteResult MakeWriteResult(const Result<Version>& result) {
  return {GetOptionalValue(result), result.ok() ? std::nullopt : result.status().failed_condition()};
}

void RecordProgress(RequestScope* scope) {
  if (scope != nullptr) scope->RecordProgress();
}

}  // namespace

void ThrowTooManyConflicts() {
  throw S3Error(kSlowDown, "Concurrent writes interrupted every attempt of the request.");
}

Task<std::optional<ObjectInfo>> Storage::Head(std::string key) {
  Completion<Result<ObjectInfo>> head(executor_, [&](auto done) { client_.Head(std::move(key), std::move(done)); });
  const TimePoint start_time = executor_.ReadClock().now;
  std::optional<ObjectInfo> info = GetOptionalValue(co_await head);
  read_durations_.at(read_count_++ % read_durations_.size()) = executor_.ReadClock().now - start_time;
  co_return info;
}

Task<std::optional<Object>> Storage::Get(std::string key, ByteRange range) {
  Completion<Result<Object>> get(executor_, [&](auto done) { client_.Get(std::move(key), range, std::move(done)); });
  co_return GetOptionalValue(co_await get);
}

Task<std::optional<Version>> Storage::Put(std::string key, Bytes data, Metadata metadata, Condition condition) {
  Completion<Result<Version>> put(executor_, [&](auto done) {
    client_.Put(std::move(key), std::move(data), {std::move(metadata), condition}, std::move(done));
  });
  co_return GetOptionalValue(co_await put);
}

Task<bool> Storage::Delete(std::string key, Condition condition) {
  Completion<Result<Version>> deletion(executor_,
                                       [&](auto done) { client_.Delete(std::move(key), condition, std::move(done)); });
  const bool is_deleted = GetOptionalValue(co_await deletion).has_value();
  deleted_key_count_ += static_cast<uint64_t>(is_deleted);
  co_return is_deleted;
}

Task<WriteResult> Storage::PutBatch(std::string key, Bytes data, Metadata metadata, Batch batch) {
  Completion<Result<Version>> put(executor_, [&](auto done) {
    client_.Put(std::move(key), std::move(data), {std::move(metadata), Condition(), std::move(batch)}, std::move(done));
  });
  co_return MakeWriteResult(co_await put);
}

Task<WriteResult> Storage::DeleteBatch(std::string key, Batch batch) {
  const bool is_counted = !IsRoutedKey(key);
  Completion<Result<Version>> deletion(
      executor_, [&](auto done) { client_.Delete(std::move(key), Condition(), std::move(batch), std::move(done)); });
  const WriteResult result = MakeWriteResult(co_await deletion);
  deleted_key_count_ += static_cast<uint64_t>(is_counted && result.version);
  co_return result;
}

template <typename T>
Task<T> Storage::RunTransfer(uint64_t size, Task<T> transfer) {
  const uint64_t memory_size = std::min(size, kMaxMemorySizePerCopy);
  while (copy_memory_size_ + memory_size > kMaxCopyMemorySize) co_await copy_waiters_.Wait();
  copy_memory_size_ += memory_size;
  const auto release_memory = [memory_size](Storage* storage) {
    storage->copy_memory_size_ -= memory_size;
    storage->copy_waiters_.NotifyAll();
  };
  const std::unique_ptr<Storage, decltype(release_memory)> reservation(this, release_memory);
  try {
    co_return co_await transfer;
  } catch (const ObjectReplacedError&) {
    co_return T();
  }
}

Task<WriteResult> Storage::Copy(ObjectInfo source, std::string key, Metadata metadata, Batch batch) {
  const uint64_t size = source.size;
  return RunTransfer(size, CopyPayload(std::move(source), std::move(key), std::move(metadata), std::move(batch)));
}

Task<std::optional<WriteResult>> Storage::Move(ObjectInfo source, std::string key, Metadata metadata, Batch batch) {
  const KeyLocation location = co_await Locate(source.key);
  if (!location.supports_moves) co_return std::nullopt;
  metadata[kMoveSourceMetadataName] = source.key;
  const auto is_decided = [](const WriteResult& result) { return result.version || result.failed_condition; };
  WriteResult result = co_await PutBatch(key, Bytes(), metadata, batch);
  // Only the primary knows that the payload is inline, and so must be in the entry.
  if (!is_decided(result) && source.size <= kMaxChunkSize)
    result = co_await Copy(std::move(source), std::move(key), std::move(metadata), std::move(batch));
  co_return is_decided(result) ? std::optional(result) : std::nullopt;
}

Task<bool> Storage::ReadPayload(ObjectInfo source, const std::function<void(const Bytes&)>& consume) {
  const uint64_t size = source.size;
  return RunTransfer(size, ConsumePayload(std::move(source), consume));
}

Task<bool> Storage::ConsumePayload(ObjectInfo source, const std::function<void(const Bytes&)>& consume) {
  std::optional<OpenedDownload> opened = co_await OpenDownload(source.key, ByteRange());
  if (!opened || opened->download->GetInfo().version != source.version) co_return false;
  Bytes chunk = std::move(opened->first_chunk);
  while (!chunk.empty()) {
    consume(chunk);
    chunk = co_await ReadChunk(*opened->download);
  }
  co_return true;
}

Task<WriteResult> Storage::CopyPayload(ObjectInfo source, std::string key, Metadata metadata, Batch batch) {
  std::optional<OpenedDownload> opened = co_await OpenDownload(source.key, ByteRange());
  if (!opened || opened->download->GetInfo().version != source.version) co_return WriteResult();
  Bytes chunk = std::move(opened->first_chunk);
  if (chunk.size() == source.size) {
    co_return co_await PutBatch(std::move(key), std::move(chunk), std::move(metadata), std::move(batch));
  }
  const std::shared_ptr<Upload> upload = StartUpload(std::move(key));
  while (!chunk.empty()) {
    co_await WriteChunk(*upload, std::move(chunk));
    chunk = co_await ReadChunk(*opened->download);
  }
  co_return co_await FinishUpload(*upload, std::move(metadata), std::move(batch));
}

Task<ListPage> Storage::List(std::string prefix, std::string start_after, uint32_t limit, std::string delimiter) {
  return List({std::move(prefix), std::move(start_after), limit}, std::move(delimiter));
}

Task<ListPage> Storage::List(ListOptions options, std::string delimiter) {
  Completion<Result<ListPage>> list(
      executor_, [&](auto done) { client_.ListDelimited(std::move(options), std::move(delimiter), std::move(done)); });
  co_return GetValue(co_await list);
}

Task<std::vector<ObjectInfo>> Storage::ListAll(std::string prefix, std::optional<uint64_t> hash) {
  std::vector<ObjectInfo> objects;
  ListOptions options{.prefix = std::move(prefix), .limit = hash ? kGroupPageSize : 1000, .hash = hash};
  for (;; options.start_after = objects.back().key) {
    ListPage page = co_await List(options);
    std::ranges::move(page.objects, std::back_inserter(objects));
    if (!page.truncated || page.objects.empty()) co_return objects;
  }
}

Task<KeyLocation> Storage::Locate(std::string key) {
  Completion<Result<KeyLocation>> location(executor_,
                                           [&](auto done) { client_.Locate(std::move(key), std::move(done)); });
  co_return GetValue(co_await location);
}

Task<bool> Storage::CheckBatchSupport() {
  if (supports_batches_) co_return true;
  const std::string key = executor_.GenerateRandomHex(8);
  KeyLocation location = co_await Locate(key);
  if (!location.supports_batches) {
    co_await Head(key);  // An idle client learns of a newer map from the replies of nodes.
    location = co_await Locate(key);
  }
  supports_batches_ = supports_batches_ || location.supports_batches;
  co_return supports_batches_;
}

Task<bool> Storage::MayBeRolledBack(const ObjectInfo& info) {
  const KeyLocation location = co_await Locate(info.key);
  co_return info.version.term < location.lineage;
}

Task<std::optional<OpenedDownload>> Storage::OpenDownload(std::string key, ByteRange range) {
  RequestScope* scope = co_await CurrentScope();
  const RequestScope::PayloadTransfer transfer(scope);
  for (int attempt = 1;; ++attempt) {
    // The first read starts on the client's thread, which saves a small object two thread switches.
    Completion<Result<OpenedDownload>> open(executor_, [&](auto done) {
      client_.StartDownload(key, range, [done = std::move(done)](Result<std::shared_ptr<Download>> started) {
        if (!started.ok()) return done(started.status());
        (*started)->Read([done, download = *started](Result<Bytes> chunk) {
          if (!chunk.ok()) return done(chunk.status());
          done(OpenedDownload{download, *std::move(chunk)});
        });
      });
    });
    Result<OpenedDownload> result = co_await open;
    if (result.code() == StatusCode::kObjectChanged && attempt < kMaxAttempts) continue;
    co_return GetOptionalValue(std::move(result));
  }
}

Task<Bytes> Storage::ReadChunk(Download& download) {
  RequestScope* scope = co_await CurrentScope();
  const RequestScope::PayloadTransfer transfer(scope);
  Completion<Result<Bytes>> read(executor_, [&](auto done) { download.Read(std::move(done)); });
  Bytes chunk = GetValue(co_await read);
  RecordProgress(scope);
  co_return chunk;
}

Task<> Storage::WriteChunk(Upload& upload, Bytes data) {
  RequestScope* scope = co_await CurrentScope();
  const RequestScope::PayloadTransfer transfer(scope);
  Completion<Status> write(executor_, [&](auto done) { upload.Write(std::move(data), std::move(done)); });
  const Status status = co_await write;
  if (!status.ok()) ThrowError(status);
  RecordProgress(scope);
}

Task<> Storage::PrepareUpload(Upload& upload) {
  RequestScope* scope = co_await CurrentScope();
  const RequestScope::PayloadTransfer transfer(scope);
  Completion<Status> preparation(executor_, [&](auto done) { upload.Prepare(std::move(done)); });
  const Status status = co_await preparation;
  if (!status.ok()) ThrowError(status);
}

Task<WriteResult> Storage::FinishUpload(Upload& upload, Metadata metadata, Batch batch) {
  Completion<Result<Version>> finish(executor_, [&](auto done) {
    upload.Finish({std::move(metadata), Condition(), std::move(batch)}, std::move(done));
  });
  co_return MakeWriteResult(co_await finish);
}

Task<> Storage::SleepUntil(std::chrono::steady_clock::time_point time) {
  Completion<bool> timer(executor_, [&](const auto& done) { client_.Schedule(time, [done] { done(true); }); });
  co_await timer;
}

Task<> Storage::WaitBeforeAttempt(int attempt) {
  if (attempt == kMaxBackoffAttempts) ThrowTooManyConflicts();
  if (attempt < 2) co_return;
  const Duration max_delay = std::min<Duration>(kMaxBackoff, 1ms * attempt * attempt);
  const int random_byte = std::stoi(executor_.GenerateRandomHex(1), nullptr, 16);
  co_await SleepUntil(executor_.ReadClock().now + max_delay * random_byte / 255);
}

}  // namespace kaskade::gateway
