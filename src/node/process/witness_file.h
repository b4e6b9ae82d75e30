#pragma once

#include <array>
#include <atomic>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "base/worker_pool.h"
#include "store/files/file_system.h"
#include "store/witness_storage.h"

namespace kaskade {

struct WitnessFileOptions {
  std::filesystem::path directory;  // The node's data directory, created if absent.
  std::string cluster_id;           // With `node_id`, part of each checksum.
  NodeId node_id = 0;
  std::shared_ptr<FileSystem> file_system = std::make_shared<FileSystem>();

  // These run on the writer thread.
  std::function<void()> delay_sync;  // Sleeps for the injected sync delay. May be empty.
  // Called with an ok status after the durable sequence has advanced. After an error nothing more becomes durable, and
  // the process must exit.
  std::function<void(const Status&)> handle_sync;
};

// The WitnessStorage of a real node: a log in one of two preallocated files, which Replace alternates between
// (docs/formats.md). A thread of its own writes and syncs, so that a witness waits neither for the store's journal nor
// for its start. Not thread-safe.
class WitnessFile final : public WitnessStorage {
 public:
  // Locks `options.directory`, and reads the log. If there is none, or a file is unreadable, it starts an empty log
  // with a new ID. Succeeds on a full disk, where the first write then waits for space.
  static Result<std::unique_ptr<WitnessFile>> Open(WitnessFileOptions options);

  WitnessFile(WitnessFileOptions options, FileDescriptor lock);
  ~WitnessFile() override;

  uint64_t GetFileId() const override { return file_id_; }
  std::vector<std::string> TakeEntries() override { return std::move(recovered_entries_); }
  Sequence Append(std::string entry) override;
  Sequence Replace(std::vector<std::string> entries) override;
  Sequence GetDurableSequence() const override { return durable_sequence_; }

 private:
  // The mutations that the writer thread has not taken yet.
  struct Batch {
    bool replaces_log = false;
    std::vector<std::string> entries;
    Sequence sequence = 0;  // Of the last one, or 0 if there is none.
  };

  // The durable end of the log.
  struct LogEnd {
    uint64_t generation = 0;  // Counts the replacements. Its lowest bit is the index of the file.
    uint64_t offset = 0;
    uint32_t checksum = 0;  // Of the last frame.
  };

  std::filesystem::path GetFilePath(size_t index) const;
  Status RecoverLog();
  // Requires: `mutex_` is locked, and a mutation has just been added to `batch_`.
  Sequence ScheduleWrite();
  void WritePendingBatch();
  Status WriteBatch(const Batch& batch);
  // Creates both files if necessary, and preallocates at least `size` bytes of each.
  Status AllocateFiles(uint64_t size);

  const WitnessFileOptions options_;
  const FileDescriptor lock_;
  const uint32_t owner_checksum_;
  uint64_t file_id_ = 0;
  std::vector<std::string> recovered_entries_;

  std::mutex mutex_;  // Guards the next two fields.
  Batch batch_;
  Sequence last_sequence_ = 0;
  std::atomic<Sequence> durable_sequence_ = 0;
  std::atomic<bool> is_closing_ = false;

  // After Open, only the writer thread uses these.
  std::array<std::shared_ptr<File>, 2> files_;
  uint64_t allocated_size_ = 0;
  LogEnd end_;
  WorkerPool writer_{"witness-write", 1};
};

}  // namespace kaskade
