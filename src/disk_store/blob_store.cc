#include "disk_store/blob_store.h"

#include <atomic>
#include <set>

#include "base/checksum.h"
#include "base/status.h"

namespace kaskade {
namespace {

constexpr Duration kPollInterval = 250ms;
constexpr Duration kCloseInterval = 1s;
constexpr Duration kIncompleteBlobTimeout = 10min;
constexpr size_t kMaxOpenFileCount = 1024;

Status MakeSizeError(uint64_t stored_size, uint64_t size, uint32_t crc32c) {
  return MakeError(StatusCode::kCorrupted, "the staged blob of {} bytes does not match size {} and crc32c {:08x}",
                   stored_size, size, crc32c);
}

}  // namespace

BlobStore::BlobStore(StoreState& state) : state_(state), context_(state.context) {
  state_.on_blob_released = [this](GroupId group, RequestId blob) { DropStagedBlob({group, blob}); };
}

std::optional<uint64_t> BlobStore::FindCompleteSize(GroupId group_id, RequestId blob) const {
  const GroupStorage* group = state_.FindGroup(group_id);
  if (group == nullptr || staged_blobs_.contains({group_id, blob})) return std::nullopt;
  if (const auto unused = group->unused_blobs.find(blob); unused != group->unused_blobs.end()) return unused->second;
  const RecordCounts& counts = group->records.counts();
  if (counts.missing_or_blob_count == counts.missing_count) return std::nullopt;
  if (state_.released_blobs.contains({group->header.instance, blob})) return std::nullopt;
  std::error_code error;
  const uint64_t size = std::filesystem::file_size(context_.layout.GetBlobPath(group->header.instance, blob), error);
  if (error && error != std::errc::no_such_file_or_directory) {
    context_.Fail(StoreFailure::kIoError, "cannot look up a blob file: " + error.message());
  }
  return error ? std::nullopt : std::optional(GetBlobSize(size));
}

uint64_t BlobStore::GetStagedSize(GroupId group, RequestId blob) const {
  const auto staged = staged_blobs_.find({group, blob});
  return staged != staged_blobs_.end() ? staged->second.size : FindCompleteSize(group, blob).value_or(0);
}

std::vector<RequestId> BlobStore::ListUnusedBlobs(GroupId group_id) const {
  std::vector<RequestId> blobs;
  const GroupStorage* group = state_.FindGroup(group_id);
  if (group == nullptr) return blobs;
  for (const auto& [blob, size] : group->unused_blobs) {
    if (!staged_blobs_.contains({group_id, blob})) blobs.push_back(blob);
  }
  return blobs;
}

BlobStore::StagedBlob& BlobStore::GetOrCreateStagedBlob(const StagedKey& key) {
  StagedBlob& staged = staged_blobs_[key];
  if (!staged.writer) {
    const std::filesystem::path path = context_.layout.staging() / std::to_string(next_staging_number_++);
    staged.writer = std::make_shared<BlobFileWriter>(context_.file_system, path);
    staged.block_checksums = BlockChecksums(key.second);
  }
  staged.deadline = kNever;
  return staged;
}

void BlobStore::StageChunk(GroupId group, RequestId blob, uint64_t offset, const Chunk& chunk, StatusCallback done) {
  if (HasCompleteBlob(group, blob)) return done({});
  const StagedKey key{group, blob};
  StagedBlob& staged = GetOrCreateStagedBlob(key);
  if (offset > staged.size) {
    return done(MakeError(StatusCode::kInvalidArgument, "offset {} is past the staged size {}", offset, staged.size));
  }
  if (!staged.waiters.empty()) return done({});
  const uint64_t skipped_size = std::min<uint64_t>(staged.size - offset, chunk.data.size());
  const Bytes data = chunk.data.Slice(skipped_size, chunk.data.size() - skipped_size);
  staged.size += data.size();
  staged.block_checksums.Append(data.view());  // Here, because its verification left the chunk in this CPU's cache.
  staged.crc32c = skipped_size == 0 ? CombineCrc32c(staged.crc32c, chunk.crc32c, data.size())
                                    : ComputeCrc32c(data.view(), staged.crc32c);
  unwritten_bytes_ += data.size();
  // An empty append still waits for the earlier ones, which hold this chunk's bytes.
  auto finish = [this, key, writer = staged.writer.get(), size = data.size(),
                 done = std::move(done)](const Status& status) {
    unwritten_bytes_ -= size;
    if (status.code() != StatusCode::kNoSpace) context_.RequireOk(status);
    const auto current = staged_blobs_.find(key);
    if (!status.ok() && current != staged_blobs_.end() && current->second.writer.get() == writer) DropStagedBlob(key);
    done(status);
  };
  context_.blob_writers.Submit(blob, [this, writer = staged.writer, data, finish = std::move(finish)]() mutable {
    context_.Post([status = writer->Append(data.view()), finish = std::move(finish)] { finish(status); });
  });
}

void BlobStore::DropStagedBlob(const StagedKey& key) {
  const auto staged = staged_blobs_.find(key);
  if (staged == staged_blobs_.end() || !staged->second.waiters.empty()) return;
  context_.blob_writers.Submit(key.second, [this, writer = std::move(staged->second.writer)] {
    context_.RequireOk(context_.file_system.Remove(writer->path()));
  });
  staged_blobs_.erase(staged);
}

void BlobStore::DropStagedBlobs(GroupId group) {
  for (auto staged = staged_blobs_.lower_bound({group, {}});
       staged != staged_blobs_.end() && staged->first.first == group;) {
    DropStagedBlob(StagedKey((staged++)->first));
  }
}

void BlobStore::CompleteBlob(GroupId group, RequestId blob, uint64_t size, uint32_t crc32c, StatusCallback done) {
  if (const auto complete_size = FindCompleteSize(group, blob)) {
    return done(*complete_size == size ? Status() : MakeSizeError(*complete_size, size, crc32c));
  }
  const StagedKey key{group, blob};
  StagedBlob& staged = GetOrCreateStagedBlob(key);
  if (staged.size != size || staged.crc32c != crc32c) {
    const Status status = MakeSizeError(staged.size, size, crc32c);
    DropStagedBlob(key);
    return done(status);
  }
  staged.waiters.push_back(std::move(done));
  if (staged.waiters.size() == 1) StartCompletion(key, staged);
}

void BlobStore::StartCompletion(const StagedKey& key, const StagedBlob& staged) {
  state_.Commit(
      {.kind = OperationKind::kRegisterBlob, .group = key.first, .request = key.second, .blob_size = staged.size});
  state_.journal->SealBatch();
  const GroupInstance instance = state_.FindGroup(key.first)->header.instance;
  // The file and the journal are synced in parallel, and count as one injected sync delay. The later one continues.
  struct Completion {
    std::atomic<int> pending_sync_count = 2;
    Status file_status;
  };
  const auto completion = std::make_shared<Completion>();
  const auto publish_file = [this, key, instance, completion, path = staged.writer->path()] {
    const Status& file_status = completion->file_status;
    context_.Post(
        [this, key, instance, status = file_status.ok() ? PublishFile(path, {instance, key.second}) : file_status] {
          FinishCompletion(key, instance, status);
        });
  };
  state_.journal->RunAfterSync([this, key, completion, publish_file] {
    if (--completion->pending_sync_count == 0) context_.blob_writers.Submit(key.second, publish_file);
  });
  context_.blob_writers.Submit(key.second,
                               [writer = staged.writer, checksums = staged.block_checksums, completion, publish_file] {
                                 completion->file_status = writer->Finish(checksums);
                                 if (--completion->pending_sync_count == 0) publish_file();
                               });
}

Status BlobStore::PublishFile(const std::filesystem::path& staged_path, BlobKey key) {
  const std::filesystem::path path = context_.layout.GetBlobPath(key.instance, key.id);
  {
    const std::lock_guard lock(directory_mutex_);
    KASKADE_RETURN_IF_ERROR(context_.file_system.CreateDirectory(path.parent_path()));
  }
  KASKADE_RETURN_IF_ERROR(context_.file_system.Rename(staged_path, path));
  return context_.file_system.SyncDirectory(path.parent_path());
}

void BlobStore::FinishCompletion(const StagedKey& key, GroupInstance instance, Status status) {
  const std::vector<StatusCallback> waiters = std::exchange(staged_blobs_.at(key).waiters, {});
  const GroupStorage* group = state_.FindGroup(key.first, instance);
  if (group == nullptr) {
    // Only this file: the group's other blobs must stay until its deletion is durable.
    context_.blob_writers.Submit(key.second, [this, path = context_.layout.GetBlobPath(instance, key.second)] {
      context_.RequireOk(context_.file_system.Remove(path));
    });
    status = {StatusCode::kCancelled, "the blob's group was deleted"};
  } else if (!status.ok()) {
    if (status.code() != StatusCode::kNoSpace) context_.RequireOk(status);
    state_.Commit({.kind = OperationKind::kReleaseBlob, .group = key.first, .request = key.second});
  } else if (!group->unused_blobs.contains(key.second)) {
    status = {StatusCode::kCancelled, "the blob was released while it was being completed"};
  }
  if (status.ok()) {
    staged_blobs_.erase(key);
  } else {
    DropStagedBlob(key);
  }
  for (const StatusCallback& waiter : waiters) waiter(status);
}

void BlobStore::ReadBlob(GroupId group_id, RequestId blob, const ObjectRecord* record, uint64_t offset, uint32_t length,
                         Verifier verifier, Store::ReadCallback done) {
  const GroupStorage* group = state_.FindGroup(group_id);
  if (group == nullptr || staged_blobs_.contains({group_id, blob})) {
    return done(Status(StatusCode::kNotFound, "the blob is not stored"));
  }
  const BlobKey key{group->header.instance, blob};
  std::optional<uint64_t> size;
  std::optional<std::string> record_key;
  if (record != nullptr) std::tie(size, record_key) = std::pair(record->size, record->key);
  if (const auto unused = group->unused_blobs.find(blob); unused != group->unused_blobs.end()) size = unused->second;
  if (const auto released = state_.released_blobs.find(key); released != state_.released_blobs.end()) {
    if (released->second.removing && record == nullptr) return done(Status(StatusCode::kNotFound, "the blob expired"));
    released->second.deadline = kNever;
  }
  std::shared_ptr<BlobFileReader> reader;
  if (const auto open = open_files_.find(key); open != open_files_.end() && verifier == Verifier::kReceiver) {
    reader = open->second;
    if (std::optional<Chunk> chunk = reader->FindCachedExtent(offset, length)) return done(*std::move(chunk));
  }
  ++read_counts_[key];
  using Outcome = std::pair<Result<Chunk>, std::shared_ptr<BlobFileReader>>;
  context_.RunInBackground(
      context_.blob_readers,
      [this, key, size, offset, length, verifier, reader]() -> Outcome {
        if (reader) return {reader->ReadUnverified(offset, length), nullptr};
        const auto opened = BlobFileReader::Open(context_.layout.GetBlobPath(key.instance, key.id), key.id, size);
        if (!opened.ok()) return {opened.status(), nullptr};
        if (verifier == Verifier::kStore) return {(*opened)->ReadVerified(offset, length), nullptr};
        return {(*opened)->ReadUnverified(offset, length), *opened};
      },
      [this, key, record_key, done = std::move(done)](Outcome outcome) {
        auto& [chunk, opened] = outcome;
        if (opened && open_files_.size() < kMaxOpenFileCount) open_files_.emplace(key, std::move(opened));
        if (--read_counts_[key] == 0) read_counts_.erase(key);
        if (chunk.code() == StatusCode::kCorrupted) {
          if (GroupStorage* owner = state_.FindInstance(key.instance)) DiscardDamagedBlob(*owner, key.id, record_key);
        }
        done(std::move(chunk));
      });
}

void BlobStore::DiscardDamagedBlob(GroupStorage& group, RequestId blob, std::optional<std::string> key) {
  const GroupId id = group.header.id;
  const BlobKey blob_key{group.header.instance, blob};
  if (staged_blobs_.contains({id, blob})) return;  // A new copy is on its way.
  if (group.unused_blobs.contains(blob)) {
    state_.Commit({.kind = OperationKind::kReleaseBlob, .group = id, .request = blob});
  } else if (!state_.released_blobs.contains(blob_key)) {
    if (!key) {
      group.records.Scan({.limit = SIZE_MAX}, [&](const RecordView& record) {
        if (record.blob == blob) key = record.key;
        return !key;
      });
    }
    const CachedRecord* record = key ? group.records.Find(*key) : nullptr;
    if (record != nullptr && record->Parse().blob == blob) state_.MarkMissing(id, *key, record->Parse().position, 0);
  }
  // At once, so that no crash can leave the damaged file to be taken for a later copy of the blob.
  const auto released = state_.released_blobs.find(blob_key);
  if (released != state_.released_blobs.end() && !released->second.removing) RemoveFile(blob_key);
}

TimePoint BlobStore::Poll(TimePoint now, bool space_is_short) {
  if (staged_blobs_.empty() && state_.released_blobs.empty() && open_files_.empty()) return kNever;
  if (now < next_poll_time_) return next_poll_time_;
  next_poll_time_ = now + kPollInterval;
  if (now >= next_close_time_ && !open_files_.empty()) {
    next_close_time_ = now + kCloseInterval;
    // Closing a deleted file frees its blocks, which may wait for the disk.
    context_.blob_readers.Submit([files = std::exchange(open_files_, {})] {});
  }

  for (auto staged = staged_blobs_.begin(); staged != staged_blobs_.end();) {
    auto& [key, blob] = *staged++;
    blob.deadline = std::min(blob.deadline, now + kIncompleteBlobTimeout);
    if (now >= blob.deadline) DropStagedBlob(StagedKey(key));
  }
  std::set<RequestId> completing;
  for (const auto& [key, staged] : staged_blobs_) {
    if (!staged.waiters.empty()) completing.insert(key.second);
  }
  for (auto& [key, blob] : state_.released_blobs) {
    blob.deadline = std::min(blob.deadline, now + context_.options.blob_retention);
    if (blob.removing || (now < blob.deadline && !space_is_short)) continue;
    if (blob.sequence > state_.journal->durable_sequence()) {
      state_.journal->RequestSync();
    } else if (!read_counts_.contains(key) && !completing.contains(key.id)) {
      RemoveFile(key);
    }
  }
  return next_poll_time_;
}

// The tasks of one blob keep their order, so the removal precedes the renaming of any later copy.
void BlobStore::RemoveFile(BlobKey key) {
  state_.released_blobs.at(key).removing = true;
  open_files_.erase(key);
  context_.blob_writers.Submit(key.id, [this, key] {
    context_.RequireOk(context_.file_system.Remove(context_.layout.GetBlobPath(key.instance, key.id)));
    const Status status = context_.file_system.SyncDirectory(context_.layout.GetBlobDirectory(key.instance));
    if (status.code() != StatusCode::kNotFound) context_.RequireOk(status);
    context_.Post([this, key] {
      const auto blob = state_.released_blobs.find(key);
      if (blob != state_.released_blobs.end() && blob->second.removing) state_.released_blobs.erase(blob);
    });
  });
}

uint64_t BlobStore::CountStoredBytes() const {
  uint64_t bytes = 0;
  for (const auto& [id, group] : state_.groups) {
    bytes += group->records.counts().blob_bytes;
    for (const auto& [blob, size] : group->unused_blobs) bytes += size;
  }
  for (const auto& [key, blob] : state_.released_blobs) bytes += blob.size;
  for (const auto& [key, blob] : staged_blobs_) bytes += blob.waiters.empty() ? blob.size : 0;
  return bytes;
}

}  // namespace kaskade
