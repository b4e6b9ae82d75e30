#pragma once

// For tests and benchmarks.

#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/check.h"
#include "base/checksum.h"
#include "store/chunk.h"
#include "store/disk/disk_store.h"

namespace kaskade {

inline LogEntry MakePut(LogIndex index, std::string key, const Bytes& payload) {
  return {.record = {.position = {1, index},
                     .kind = EntryKind::kPut,
                     .key = std::move(key),
                     .size = payload.size(),
                     .crc32c = ComputeCrc32c(payload.view())},
          .payload = payload};
}

inline LogEntry MakeDelete(LogIndex index, std::string key) {
  return {.record = {.position = {1, index}, .kind = EntryKind::kDelete, .key = std::move(key)}};
}

// Owns a DiskStore and acts as its event loop.
class StoreDriver {
 public:
  Status Open(DiskStoreOptions options, bool counts_boot = true) {
    Close();
    auto store = DiskStore::Open(std::move(options), [this](std::function<void()> task) {
      const std::lock_guard lock(mutex_);
      tasks_.push_back(std::move(task));
      condition_.notify_one();
    });
    if (!store.ok()) return store.status();
    store_ = std::move(*store);
    if (counts_boot) store_->CountBoot();
    return {};
  }
  void Close() { store_.reset(); }

  DiskStore& operator*() const { return *store_; }
  DiskStore* operator->() const { return store_.get(); }

  // Runs the posted tasks and flushes the store.
  void Poll() {
    std::vector<std::function<void()>> tasks;
    {
      const std::lock_guard lock(mutex_);
      tasks.swap(tasks_);
    }
    for (const auto& task : tasks) task();
    store_->Flush(std::chrono::steady_clock::now() + skipped_time_);
  }

  // Polls until `is_done` returns true, and returns false on timeout. Each millisecond of waiting counts as
  // `time_step` more on the store's clock.
  bool WaitUntil(const std::function<bool()>& is_done, Duration time_step = 50ms) {
    const TimePoint deadline = std::chrono::steady_clock::now() + 30s;
    for (Poll(); !is_done(); Poll()) {
      if (std::chrono::steady_clock::now() > deadline) return false;
      std::unique_lock lock(mutex_);
      if (!condition_.wait_for(lock, 1ms, [this] { return !tasks_.empty(); })) SkipTime(time_step);
    }
    return true;
  }

  void SkipTime(Duration duration) { skipped_time_ += duration; }

  void Sync() {
    const Sequence sequence = store_->RequestSync();
    KASKADE_CHECK(WaitUntil([&] { return store_->GetDurableSequence() >= sequence; }, {}));
  }

  // Calls `start` with a callback, and returns what the callback receives.
  template <typename T>
  T Await(const std::function<void(std::function<void(T)>)>& start) {
    std::optional<T> result;
    start([&result](T value) { result.emplace(std::move(value)); });
    KASKADE_CHECK(result || WaitUntil([&] { return result.has_value(); }, {}));
    return std::move(result).value();
  }

  Result<Chunk> Read(GroupId group, std::string_view key, uint64_t offset = 0, uint32_t length = UINT32_MAX) {
    const std::optional<StoredObject> object = store_->Lookup(group, key);
    if (!object || object->record.kind != EntryKind::kPut) return Status(StatusCode::kNotFound, "no such key");
    if (object->missing) return Status(StatusCode::kUnavailable, "the payload is missing");
    return Await<Result<Chunk>>([&](auto done) { store_->ReadPayload(group, *object, offset, length, done); });
  }

  void AppendAndApply(GroupId group, const LogEntry& entry) {
    store_->AppendEntry(group, entry);
    store_->ApplyEntry(group, entry);
  }

  Status StoreBlob(GroupId group, RequestId blob, const Bytes& data) {
    const Chunk chunk = MakeChunk(data);
    Status status = Await<Status>([&](auto done) { store_->StageChunk(group, blob, 0, chunk, done); });
    if (!status.ok()) return status;
    return Await<Status>([&](auto done) { store_->CompleteBlob(group, blob, data.size(), chunk.crc32c, done); });
  }

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  std::vector<std::function<void()>> tasks_;
  Duration skipped_time_{};
  std::unique_ptr<DiskStore> store_;
};

}  // namespace kaskade
