#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <memory>
#include <optional>
#include <string>

#include "gateway/runtime/task.h"
#include "gateway/runtime/wait_list.h"
#include "kaskade/client.h"

namespace kaskade::gateway {

// How often an operation starts again because another one changed the key that it had read.
inline constexpr int kMaxAttempts = 16;
[[noreturn]] void ThrowTooManyConflicts();

// For a conditional put that must also work on full disks, because space cannot be freed without it.
inline Metadata AddReclaimEntry(Metadata metadata) {
  metadata.try_emplace(kReclaimMetadataName);
  return metadata;
}

// The same for a put that is one of many, so that it gets a smaller share of the reserve.
inline Metadata AddBulkReclaimEntry(Metadata metadata) {
  metadata[kReclaimMetadataName] = kBulkReclaimValue;
  return metadata;
}

// Returns the condition that the key still has `version`, or is still absent.
inline Condition RequireVersion(std::optional<Version> version) {
  return version ? Condition{Condition::Kind::kVersionEquals, *version} : Condition{Condition::Kind::kAbsent};
}

// The same for `key`, in a batch.
inline KeyCondition RequireKeyVersion(std::string key, std::optional<Version> version) {
  return {std::move(key), version ? KeyCondition::Kind::kVersionEquals : KeyCondition::Kind::kAbsent,
          version.value_or(Version())};
}

struct WriteResult {
  std::optional<Version> version;           // Unset if a condition has failed, or the key of a delete was absent.
  std::optional<uint8_t> failed_condition;  // An index into Batch::conditions.
};

struct OpenedDownload {
  std::shared_ptr<Download> download;
  Bytes first_chunk;
};

// The native client as coroutines that resume on `executor`. A missing key or a failed condition yields nothing or
// false. Other failures throw S3Error: InternalError if a write's outcome is unknown. Tasks that have a RequestScope
// must run on the client's thread.
class Storage {
 public:
  Storage(Client& client, Executor& executor) : client_(client), executor_(executor) {}

  Executor& GetExecutor() { return executor_; }
  // Returns the unit of timeouts that must grow with the network's delay: the least duration of the latest calls of
  // Head, which an outage of some groups does not raise, limited to the range from 100 ms to 1 s.
  Duration GetReadLatency() const { return std::clamp<Duration>(std::ranges::min(read_durations_), 100ms, 1s); }
  // Returns the number of keys that Delete has deleted, and DeleteBatch unless they are routed. Thread-safe.
  uint64_t GetDeletedKeyCount() const { return deleted_key_count_; }

  Task<std::optional<ObjectInfo>> Head(std::string key);
  Task<std::optional<Object>> Get(std::string key, ByteRange range = ByteRange());
  Task<std::optional<Version>> Put(std::string key, Bytes data, Metadata metadata, Condition condition = Condition());
  Task<bool> Delete(std::string key, Condition condition = Condition());
  // Put and Delete with a batch.
  Task<WriteResult> PutBatch(std::string key, Bytes data, Metadata metadata, Batch batch);
  Task<WriteResult> DeleteBatch(std::string key, Batch batch);
  // PutBatch with the payload of `source`. The result has no version if that version of `source` is gone. Copies wait
  // for each other, so that they need a bounded amount of memory together.
  Task<WriteResult> Copy(ObjectInfo source, std::string key, Metadata metadata, Batch batch);
  // Like Copy, but `batch` must require the version of `source`, and replace or delete it. A blob is not transferred.
  // Returns nothing, without an effect, if the cluster cannot move this payload (rule G).
  Task<std::optional<WriteResult>> Move(ObjectInfo source, std::string key, Metadata metadata, Batch batch);
  // Passes each chunk of the payload of `source` to `consume`, within the memory of the copies. Returns false if that
  // version of `source` is gone.
  Task<bool> ReadPayload(ObjectInfo source, const std::function<void(const Bytes&)>& consume);
  // Sends a request to every node.
  Task<ListPage> List(std::string prefix, std::string start_after, uint32_t limit,
                      std::string delimiter = std::string());
  Task<ListPage> List(ListOptions options, std::string delimiter = std::string());
  // With `hash`, it lists only the group of that hash.
  Task<std::vector<ObjectInfo>> ListAll(std::string prefix, std::optional<uint64_t> hash = std::nullopt);
  // Sends no request.
  Task<KeyLocation> Locate(std::string key);
  // Returns whether the cluster's upgrade is finished. Once that is true, it sends no request.
  Task<bool> CheckBatchSupport();
  // Whether a later write of the key of `info` may have been lost with its group. Sends no request.
  Task<bool> MayBeRolledBack(const ObjectInfo& info);

  Task<std::optional<OpenedDownload>> OpenDownload(std::string key, ByteRange range);
  Task<Bytes> ReadChunk(Download& download);

  std::shared_ptr<Upload> StartUpload(std::string key) { return client_.StartUpload(std::move(key)); }
  Task<> WriteChunk(Upload& upload, Bytes data);
  Task<> PrepareUpload(Upload& upload);
  Task<WriteResult> FinishUpload(Upload& upload, Metadata metadata, Batch batch);

  Task<> SleepUntil(std::chrono::steady_clock::time_point time);
  // Call before each attempt, counted from 0, of a request that other writers can interrupt. Sleeps for a random time
  // that grows with `attempt`, and throws SlowDown after about the default request timeout in total.
  Task<> WaitBeforeAttempt(int attempt);
  // Runs `task` on the client's thread, which may not be the executor's.
  void Schedule(Duration delay, std::function<void()> task) {
    client_.Schedule(executor_.ReadClock().now + delay, std::move(task));
  }

 private:
  // Runs `transfer`, which downloads `size` bytes, once the memory for that is free. Returns T() if the object is
  // replaced meanwhile.
  template <typename T>
  Task<T> RunTransfer(uint64_t size, Task<T> transfer);
  Task<bool> ConsumePayload(ObjectInfo source, const std::function<void(const Bytes&)>& consume);
  Task<WriteResult> CopyPayload(ObjectInfo source, std::string key, Metadata metadata, Batch batch);

  Client& client_;
  Executor& executor_;
  std::array<Duration, 4> read_durations_{};
  size_t read_count_ = 0;
  bool supports_batches_ = false;
  uint64_t copy_memory_size_ = 0;
  WaitList copy_waiters_{executor_};
  std::atomic<uint64_t> deleted_key_count_ = 0;
};

}  // namespace kaskade::gateway
