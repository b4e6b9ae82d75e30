#include "store/journal/journal_writer.h"

#include <algorithm>

#include "base/status.h"

namespace kaskade {

constexpr uint64_t kMaxBatchBytes = uint64_t{1} << 20;
constexpr uint64_t kMinStreamedBytes = kMaxBatchBytes * 3 / 4;
// Operations that nobody waits for, such as applies, usually share the write of the next requested sync.
constexpr Duration kMaxBatchAge = 1s;
constexpr uint64_t kDefaultPrewriteBytes = uint64_t{256} << 10;
constexpr Duration kMinPrewriteTimePerByte = 200ns;  // 5 MB/s.

JournalWriter::JournalWriter(StoreContext& context, std::shared_ptr<File> sync_mark, Location end, Sequence sequence)
    : context_(context),
      initial_sequence_(sequence),
      sequence_(sequence),
      durable_sequence_(sequence),
      requested_sequence_(sequence),
      submitted_sequence_(sequence),
      sealed_end_(end),
      sync_mark_(std::move(sync_mark)),
      written_{sequence, end} {}

bool JournalWriter::Stop() {
  const std::lock_guard lock(disk_access_->mutex);
  if (std::exchange(disk_access_->is_stopped, true)) return !has_failed_;
  SubmitBatch(sequence_ > submitted_sequence_);
  FinishWork();
  return !has_failed_;
}

void JournalWriter::Add(JournalOperation& operation, const Bytes& payload) {
  if (open_batch_ && (end() - open_batch_->start() >= kMaxBatchBytes || GetOffset(end()) >= segment_bytes_)) {
    SealBatch();
  }
  if (!open_batch_) {
    if (GetOffset(sealed_end_) >= segment_bytes_) SealSegment();
    open_batch_ = std::make_unique<BatchBuilder>(sealed_end_, sequence_ + 1);
  }
  open_batch_->Add(operation, payload);
  ++sequence_;
}

Sequence JournalWriter::RequestSync() { return requested_sequence_ = sequence_; }

TimePoint JournalWriter::Flush(TimePoint now) {
  if (requested_sequence_ > std::max(submitted_sequence_, durable_sequence_)) {
    if (min_sync_interval_ != Duration() && now < sync_start_time_ + min_sync_interval_)
      return sync_start_time_ + min_sync_interval_;
    sync_start_time_ = now;
    pending_syncs_.emplace_back(sequence_, now);
    SubmitBatch(true);
  } else if (now >= open_batch_deadline_) {
    SealBatch();
  } else if (open_batch_ && open_batch_deadline_ == kNever) {
    open_batch_deadline_ = now + kMaxBatchAge;
  }
  return open_batch_deadline_;
}

void JournalWriter::SealBatch() { SubmitBatch(false); }

void JournalWriter::SealSegment() {
  SealBatch();
  if (GetOffset(sealed_end_) != 0) sealed_end_ = MakeLocation(GetSegment(sealed_end_) + 1, 0);
}

void JournalWriter::SubmitBatch(bool sync) {
  if (!open_batch_ && !sync) return;
  const BatchBuilder* batch = open_batch_.get();
  if (batch != nullptr) {
    open_batch_->Seal(context_.journal_salt, durable_sequence_);
    sealed_end_ = batch->end();
    unwritten_bytes_ += batch->end() - batch->start();
    unwritten_batches_.push_back(std::move(open_batch_));
    open_batch_deadline_ = kNever;
  }
  if (sync) submitted_sequence_ = sequence_;
  std::unique_lock lock(mutex_);
  if (batch != nullptr) work_.batches.push_back(batch);
  work_.sync |= sync;
  PostStep(std::move(lock));
}

void JournalWriter::RunAfterSync(std::function<void()> task) {
  std::unique_lock lock(mutex_);
  work_.tasks.push_back(std::move(task));
  work_.sync = true;
  PostStep(std::move(lock));
}

void JournalWriter::SyncAndWait() {
  if (durable_sequence_ == sequence_) return;
  const std::lock_guard lock(disk_access_->mutex);
  SubmitBatch(true);
  FinishWork();
  HandleProgress(sequence_, sequence_, {});
}

const Bytes* JournalWriter::FindUnwrittenPayload(Location location) const {
  if (location >= end()) return nullptr;  // In a survivor segment.
  if (open_batch_ && location >= open_batch_->start()) return &open_batch_->GetPayload(location);
  if (unwritten_batches_.empty() || location < unwritten_batches_.front()->start()) return nullptr;
  return &(*std::ranges::upper_bound(unwritten_batches_, location, {}, &BatchBuilder::end))->GetPayload(location);
}

Location JournalWriter::GetWrittenEnd() const {
  return unwritten_batches_.empty() ? sealed_end_ : unwritten_batches_.front()->start();
}

Duration JournalWriter::GetPendingSyncTime() const {
  if (pending_syncs_.empty()) return {};
  return std::max(Duration(), std::chrono::steady_clock::now() - pending_syncs_.front().second);
}

void JournalWriter::HandleProgress(Sequence written, Sequence durable, Duration sync_time) {
  while (!unwritten_batches_.empty() && unwritten_batches_.front()->last_sequence() <= written) {
    unwritten_bytes_ -= unwritten_batches_.front()->end() - unwritten_batches_.front()->start();
    unwritten_batches_.pop_front();
  }
  if (durable == 0) return;
  durable_sequence_ = std::max(durable_sequence_, durable);
  last_sync_time_ = sync_time;
  while (!pending_syncs_.empty() && pending_syncs_.front().first <= durable) pending_syncs_.pop_front();
}

void JournalWriter::PostStep(std::unique_lock<std::mutex> lock) {
  if (std::exchange(is_step_posted_, true)) return;
  lock.unlock();
  context_.PostBlocking([this, access = disk_access_] {
    const std::lock_guard disk_lock(access->mutex);
    if (!access->is_stopped) RunStep();
  });
}

// The tasks of a sync are a step of their own, so that the node's thread learns of the sync before they run.
void JournalWriter::RunStep() {
  const bool runs_tasks = !current_work_.tasks.empty();
  std::unique_lock lock(mutex_);
  is_step_posted_ = false;
  if (!runs_tasks) std::swap(current_work_, work_);
  lock.unlock();
  if (runs_tasks) {
    for (const auto& task : std::exchange(current_work_.tasks, {})) task();
  } else {
    WriteCurrentWork();
    if (current_work_.tasks.empty()) return;
  }
  PostStep(std::unique_lock(mutex_));
}

void JournalWriter::FinishWork() {
  if (!current_work_.tasks.empty()) RunStep();
  RunStep();
  if (!current_work_.tasks.empty()) RunStep();
}

void JournalWriter::WriteCurrentWork() {
  const bool sync = std::exchange(current_work_.sync, false);
  if (!sync && current_work_.batches.empty()) return;
  const TimePoint start_time = std::chrono::steady_clock::now();
  has_failed_ = has_failed_ || !WriteBatches(current_work_.batches);
  current_work_.batches.clear();
  if (has_failed_) return current_work_.tasks.clear();
  if (sync) SyncFiles();
  const Duration sync_time = std::chrono::steady_clock::now() - start_time;
  context_.PostWithoutEvent(
      [this, written = written_.sequence, sync, sync_time] { HandleProgress(written, sync ? written : 0, sync_time); });
}

bool JournalWriter::WriteBatches(const std::vector<const BatchBuilder*>& batches) {
  for (auto batch = batches.begin(); batch != batches.end();) {
    const Location start = (*batch)->start();
    const Location previous_end = written_.end;
    parts_.clear();
    uint64_t recovered_bytes = 0;
    for (; batch != batches.end() && GetSegment((*batch)->start()) == GetSegment(start); ++batch) {
      (*batch)->AppendParts(parts_);
      recovered_bytes += (*batch)->recovered_bytes();
      written_ = {(*batch)->last_sequence(), (*batch)->end()};
    }
    const bool written = context_.RetryWhileDiskFull([&]() -> Status {
      if (file_segment_ != GetSegment(start)) {
        KASKADE_RETURN_IF_ERROR(CloseFile(previous_end));
        if (GetOffset(start) == 0) KASKADE_RETURN_IF_ERROR(context_.spare_segments.Reuse(GetSegment(start)));
        const auto file = context_.file_system.CreateFile(context_.layout.GetSegmentPath(GetSegment(start)));
        if (!file.ok()) return file.status();
        file_ = *file;
        context_.open_journal_segment = file_segment_ = GetSegment(start);
        prewritten_size_ = file_->GetSize();
        directory_unsynced_ = true;
      }
      return context_.file_system.Write(*file_, GetOffset(start), parts_);
    });
    if (!written) return false;
    // Unlike the payloads of client writes, recovered ones are not about to be read.
    if (const uint64_t size = written_.end - start; size >= kMinStreamedBytes && recovered_bytes > size / 8 * 7) {
      write_behind_.AddRange(file_, GetOffset(start), size);
    }
    MarkFileUnsynced();
  }
  if (!batches.empty() && written_.end >= prewrite_end_) PrewriteZeros();
  return true;
}

void JournalWriter::MarkFileUnsynced() {
  if (unsynced_files_.empty() || unsynced_files_.back() != file_) unsynced_files_.push_back(file_);
}

// A sync that neither extends the file nor allocates a block takes less than half the time (journal/sync-latency.md).
// A journal that grows fast shares each sync among many writes, and needs the bandwidth.
void JournalWriter::PrewriteZeros() {
  const uint64_t size = context_.options.prewrite_bytes.value_or(context_.is_in_memory ? 0 : kDefaultPrewriteBytes);
  if (size == 0) return;
  prewrite_end_ = written_.end + size;
  const TimePoint now = std::chrono::steady_clock::now();
  if (now < std::exchange(prewrite_time_, now) + size * kMinPrewriteTimePerByte) return;
  if (GetOffset(prewrite_end_) <= prewritten_size_) return;
  prewritten_size_ = GetOffset(prewrite_end_);
  // The reserve does not pay for them. After a failure, the batches extend the file as usual.
  std::ignore = context_.options.file_system->WriteBytes(*file_, GetOffset(written_.end), std::string(size, '\0'));
}

// Replay ends at the first bytes that are no valid batch, so they must be gone before a batch of the next segment
// counts as durable.
Status JournalWriter::CloseFile(Location end) {
  if (prewritten_size_ > GetOffset(end) && context_.open_journal_segment == file_segment_) {
    KASKADE_RETURN_IF_ERROR(context_.file_system.Resize(*file_, GetOffset(end)));
    MarkFileUnsynced();
  }
  file_ = nullptr;
  file_segment_ = 0;
  prewritten_size_ = 0;
  return {};
}

Status JournalWriter::RewriteSyncMark() {
  const auto file = context_.file_system.CreateFile(context_.layout.sync_mark());
  KASKADE_RETURN_IF_ERROR(file.status());
  KASKADE_RETURN_IF_ERROR(WriteSyncMark(context_.file_system, **file, written_));
  sync_mark_ = *file;
  return {};
}

void JournalWriter::SyncFiles() {
  FileSystem& file_system = context_.file_system;
  context_.DelaySync();
  for (const auto& file : unsynced_files_) context_.RequireOk(file_system.Sync(*file));
  unsynced_files_.clear();
  write_behind_.EvictAll();
  if (std::exchange(directory_unsynced_, false)) {
    context_.RequireOk(file_system.SyncDirectory(context_.layout.segments()));
  }
  context_.RetryWhileDiskFull([this] { return WriteSyncMark(context_.file_system, *sync_mark_, written_); });
}

}  // namespace kaskade
