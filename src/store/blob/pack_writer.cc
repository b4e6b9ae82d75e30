#include "store/blob/pack_writer.h"

#include <algorithm>

namespace kaskade {
namespace {

constexpr uint64_t kMaxBatchBytes = uint64_t{4} << 20;
// A further writer uses another pack and its own syncs, which only a backlog is worth.
constexpr uint64_t kMinParallelBytes = uint64_t{1} << 20;
constexpr size_t kMaxWriterCount = StoreContext::kPackThreadCount - 1;

std::vector<PackWrite*> ListWrites(const std::vector<std::shared_ptr<PackWriter::Job>>& jobs) {
  std::vector<PackWrite*> writes;
  writes.reserve(jobs.size());
  for (const auto& job : jobs) writes.push_back(job.get());
  return writes;
}

}  // namespace

void PackWriter::Submit(std::shared_ptr<Job> job) {
  const std::lock_guard lock(mutex_);
  unwritten_bytes_ += job->checksums.size();
  unwritten_jobs_.push_back(std::move(job));
  StartWriterIfNeeded();
}

void PackWriter::AllowPublication(std::shared_ptr<Job> job) {
  const std::lock_guard lock(mutex_);
  FinishStep(std::move(job));
}

void PackWriter::FinishStep(std::shared_ptr<Job> job) {
  if (--job->pending_step_count != 0) return;
  publishable_jobs_.push_back(std::move(job));
  if (!std::exchange(is_publishing_, true)) context_.pack_writers.Submit([this] { RunPublications(); });
}

void PackWriter::StartWriterIfNeeded() {
  if (is_writer_starting_ || unwritten_jobs_.empty() || writer_count_ == kMaxWriterCount) return;
  if (writer_count_ != 0 && unwritten_bytes_ < kMinParallelBytes) return;
  ++writer_count_;
  is_writer_starting_ = true;
  context_.pack_writers.Submit([this] { RunWrites(); });
}

void PackWriter::RunWrites() {
  std::unique_lock lock(mutex_);
  is_writer_starting_ = false;
  while (!unwritten_jobs_.empty() && !context_.closing) {
    Batch batch;
    uint64_t batch_bytes = 0;
    for (; !unwritten_jobs_.empty() && batch_bytes < kMaxBatchBytes; unwritten_jobs_.pop_front()) {
      batch_bytes += batch.emplace_back(std::move(unwritten_jobs_.front()))->checksums.size();
    }
    unwritten_bytes_ -= batch_bytes;
    StartWriterIfNeeded();
    lock.unlock();
    context_.packs->Write(ListWrites(batch));
    lock.lock();
    for (std::shared_ptr<Job>& job : batch) FinishStep(std::move(job));
    if (writer_count_ > 1 && unwritten_bytes_ < kMinParallelBytes) break;
  }
  --writer_count_;
}

void PackWriter::RunPublications() {
  std::unique_lock lock(mutex_);
  while (!publishable_jobs_.empty() && !context_.closing) {
    Batch batch = std::exchange(publishable_jobs_, {});
    lock.unlock();
    // The others have waited for a sync of the journal, which has this delay.
    if (std::ranges::any_of(batch, &PackWrite::is_provisional)) context_.DelaySync();
    context_.packs->Publish(ListWrites(batch));
    context_.Post([batch = std::move(batch)] {
      for (const std::shared_ptr<Job>& job : batch) job->done(job->status);
    });
    lock.lock();
  }
  is_publishing_ = false;
}

}  // namespace kaskade
