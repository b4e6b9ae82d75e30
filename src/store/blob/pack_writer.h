#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "store/blob/pack_store.h"
#include "store/disk/store_context.h"

namespace kaskade {

// Writes blobs to packs in batches: those that arrive during one sync share the next. Thread-safe.
class PackWriter {
 public:
  struct Job : PackWrite {
    std::function<void(Status)> done;  // Runs on the node's thread, after the blob was published or has failed.
    int pending_step_count = 2;        // The write, and AllowPublication.
  };

  explicit PackWriter(StoreContext& context) : context_(context) {}

  void Submit(std::shared_ptr<Job> job);
  // Lets `job` enter its table once its bytes are durable. Call it once for each job.
  void AllowPublication(std::shared_ptr<Job> job);

 private:
  using Batch = std::vector<std::shared_ptr<Job>>;

  // These require that `mutex_` is held.
  void FinishStep(std::shared_ptr<Job> job);
  void StartWriterIfNeeded();

  void RunWrites();
  void RunPublications();

  StoreContext& context_;
  std::mutex mutex_;
  std::deque<std::shared_ptr<Job>> unwritten_jobs_;
  uint64_t unwritten_bytes_ = 0;
  size_t writer_count_ = 0;
  bool is_writer_starting_ = false;
  Batch publishable_jobs_;
  bool is_publishing_ = false;
};

}  // namespace kaskade
