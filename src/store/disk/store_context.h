#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "base/worker_pool.h"
#include "store/disk/disk_store.h"
#include "store/files/file_system.h"
#include "store/files/identity_file.h"
#include "store/files/layout.h"
#include "store/files/ordered_pool.h"
#include "store/journal/spare_segments.h"
#include "store/space/reserving_file_system.h"

namespace kaskade {

class PackStore;

// What all parts of one disk store share: options, files, threads and failure handling. Thread-safe.
class StoreContext {
 public:
  static constexpr size_t kPackThreadCount = 5;
  static constexpr size_t kCollectorThreadCount = 3;

  StoreContext(DiskStoreOptions store_options, std::unique_ptr<IdentityFile> identity_file,
               DiskStore::PostFunction post);
  ~StoreContext();

  // Runs `task` on the node's thread, unless the store is destroyed first, and sets `has_background_event`.
  void Post(std::function<void()> task);
  // The same for the frequent tasks that do not affect background work.
  void PostWithoutEvent(std::function<void()> task);

  // Runs `task` on the sync thread.
  void PostBlocking(std::function<void()> task);

  // Runs `work` on `pool`, then `done` with its result on the node's thread.
  template <typename Work, typename Done>
  void RunInBackground(WorkerPool& pool, Work work, Done done) {
    pool.Submit([this, work = std::move(work), done = std::move(done)]() mutable {
      Post([result = work(), done = std::move(done)]() mutable { done(std::move(result)); });
    });
  }

  bool IsAgingRequested() const { return options.fault_switches && options.fault_switches->ages_store; }
  // Sleeps for the injected sync delay.
  void DelaySync() const;

  // Repeats `action` while it yields kNoSpace. Any other error ends the process.
  // Returns false if the store is closing and the disk is still full.
  bool RetryWhileDiskFull(const std::function<Status()>& action);

  // Ends the process unless `status` is ok.
  void RequireOk(const Status& status);
  // The same for the result of an index read, where kCorrupted means that the index is damaged.
  void RequireIntactIndex(const Status& status);
  [[noreturn]] void Fail(StoreFailure failure, const std::string& message);

  // Has the next Flush poll all background work. For the node's thread only.
  bool has_background_event = false;

  const DiskStoreOptions options;
  const Layout layout;
  ReservingFileSystem file_system{*options.file_system, layout, spare_segments};
  const std::unique_ptr<IdentityFile> identity;
  const uint64_t journal_salt;
  const bool is_in_memory;  // No read waits for a disk, so none needs the read pool.

  std::atomic<bool> closing = false;
  std::atomic<bool> writes_commit_proofs{identity->GetRecord().format_version >= kCommitProofFormatVersion};
  // The segment whose file the JournalWriter has open. A checkpoint that deletes this file sets 0.
  std::atomic<SegmentId> open_journal_segment = 0;
  SpareSegments spare_segments{*options.file_system, layout};
  const std::unique_ptr<PackStore> packs;

  WorkerPool readers{"store-read", 16};     // Each thread keeps one read in the disk's queue.
  WorkerPool blob_readers{"blob-read", 4};  // Apart from `readers`, so that no small read waits for a large one.
  OrderedPool blob_writers{"blob-write", 8};
  WorkerPool pack_writers{"pack-write", kPackThreadCount};
  WorkerPool remover{"store-remove", 1};
  WorkerPool maintenance{"store-maintain", 1};  // Checkpoints and scrub, which never overlap.
  WorkerPool collectors{"store-collect", kCollectorThreadCount};
  WorkerPool compactor{"store-compact", 1};

 private:
  const DiskStore::PostFunction post_;
  const std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
  WorkerPool own_sync_thread_{"store-sync", 1};  // Unused if the driver runs the blocking tasks.
};

}  // namespace kaskade
