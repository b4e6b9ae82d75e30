#include "store/blob/blob_store.h"

#include <spdlog/spdlog.h>

#include <atomic>

#include "base/checksum.h"
#include "base/descriptor_budget.h"
#include "base/status.h"
#include "base/text.h"
#include "store/blob/staged_checksums.h"
#include "store/blob/stored_blobs.h"

namespace kaskade {
namespace {

constexpr Duration kPollInterval = 250ms;
constexpr Duration kCloseInterval = 1s;
constexpr Duration kIncompleteBlobTimeout = 10min;
// While space is short. A client uses each of its incomplete blobs every few seconds.
constexpr Duration kShortIncompleteBlobTimeout = 20s;
constexpr Duration kSuspensionTimeout = 5s;  // For all incomplete blobs together.
// A retained blob is synced once it is idle for this time. An upload that has lost its other holders is idle.
constexpr Duration kRetainedSyncDelay = 500ms;
// Beyond these, an incomplete blob moves from memory to a file.
constexpr uint64_t kMaxPieceBytes = uint64_t{48} << 20;
constexpr Duration kPieceTimeout = 5s;
constexpr size_t kMaxOpenFileCount = 1024;
constexpr uint64_t kVerificationChunkSize = 1 << 20;

Status MakeSizeError(uint64_t stored_size, uint64_t size, uint32_t crc32c) {
  return MakeError(StatusCode::kCorrupted, "the staged blob of {} bytes does not match size {} and crc32c {:08x}",
                   stored_size, size, crc32c);
}

Status MakeInodeError() { return {StatusCode::kNoSpace, "the disk has no free inodes"}; }

// A small piece may hold a whole receive buffer.
uint64_t GetPieceCost(const Bytes& piece) { return std::max<uint64_t>(piece.size(), Chunk::kMinAttachmentSize); }

Chunk ReadPieces(const std::vector<Bytes>& pieces, uint64_t offset, uint32_t length) {
  std::string bytes;
  for (const Bytes& piece : pieces) {
    const uint64_t skipped_size = std::min<uint64_t>(offset, piece.size());
    offset -= skipped_size;
    if (bytes.empty() && piece.size() - skipped_size >= length) return SliceChunk(piece, skipped_size, length);
    bytes += piece.view().substr(skipped_size, length - bytes.size());
  }
  return MakeChunk(Bytes::FromString(std::move(bytes)));
}

}  // namespace

BlobStore::BlobStore(StoreState& state, SpaceMonitor& space) : state_(state), context_(state.context), space_(space) {
  state_.on_blob_released = [this](const GroupStorage& group, RequestId blob) {
    if (!state_.FindClaimedSize({group.blob_instance, blob})) damaged_unused_blobs_.erase({group.blob_instance, blob});
    const StagedKey key = FindStagedKey(group.header.id, blob);
    const auto staged = staged_blobs_.find(key);
    // A relative may still continue the blob of an ancestor.
    if (staged == staged_blobs_.end() || staged->second.group != group.header.id) return;
    staged->second.is_released = true;
    DropStagedBlob(key);
  };
}

BlobStore::StagedKey BlobStore::FindStagedKey(GroupId group, RequestId blob) const {
  for (std::optional<GroupId> id = group; id && !staged_blobs_.empty(); id = state_.FindParent(*id)) {
    if (staged_blobs_.contains({*id, blob})) return {*id, blob};
  }
  return {group, blob};
}

std::vector<GroupId> BlobStore::ListClaimants(GroupId group, GroupInstance blob_instance) const {
  std::vector<GroupId> claimants;
  for (const GroupStorage* leaf : state_.ListLeaves(group)) {
    if (leaf->blob_instance == blob_instance) claimants.push_back(leaf->header.id);
  }
  return claimants;
}

std::optional<uint64_t> BlobStore::FindCompleteSize(GroupId group_id, RequestId blob) const {
  const GroupStorage* group = state_.FindGroup(group_id);
  if (group == nullptr || IsStaged(group_id, blob)) return std::nullopt;
  const BlobKey key{group->blob_instance, blob};
  if (damaged_unused_blobs_.contains(key)) return std::nullopt;
  if (const auto unused = group->unused_blobs.find(blob); unused != group->unused_blobs.end()) return unused->second;
  // The children of a fork share their blobs. A relative may release a blob on which only it has a claim.
  const bool has_no_blobs =
      group->blob_instance == group->header.instance && group->records.counts().GetBlobCount() == 0;
  if (has_no_blobs || state_.released_blobs.contains(key) || state_.FindClaimedSize(key)) return std::nullopt;
  const Result<uint64_t> size = FindBlobSize(context_, key);
  return size.ok() ? std::optional(*size) : std::nullopt;
}

std::optional<uint64_t> BlobStore::FindDamagedSize(BlobKey blob) const {
  if (const auto size = damaged_unused_blobs_.contains(blob) ? state_.FindClaimedSize(blob) : std::nullopt) return size;
  const auto released = state_.released_blobs.find(blob);
  if (released == state_.released_blobs.end() || !released->second.is_kept) return std::nullopt;
  return released->second.size;
}

uint64_t BlobStore::GetStagedSize(GroupId group, RequestId blob) const {
  const auto staged = staged_blobs_.find(FindStagedKey(group, blob));
  return staged != staged_blobs_.end() ? staged->second.size : FindCompleteSize(group, blob).value_or(0);
}

std::vector<RequestId> BlobStore::ListUnusedBlobs(GroupId group_id) const {
  std::vector<RequestId> blobs;
  const GroupStorage* group = state_.FindGroup(group_id);
  if (group == nullptr) return blobs;
  for (const auto& [blob, size] : group->unused_blobs) {
    if (HasCompleteBlob(group_id, blob)) blobs.push_back(blob);
  }
  return blobs;
}

bool BlobStore::RetainBlob(GroupId group_id, RequestId blob) {
  const StagedKey key = FindStagedKey(group_id, blob);
  if (const auto found = staged_blobs_.find(key); found != staged_blobs_.end()) {
    StagedBlob& staged = found->second;
    if (staged.checksum_file_size != 0 || !staged.waiters.empty() || space_.IsShort()) return true;
    if (!staged.writer && !MoveToFile(key)) return false;
    if (space_.AdmitFile()) AppendChecksums(key, staged);
    return true;
  }
  const GroupStorage* group = state_.FindGroup(group_id);
  if (group == nullptr) return false;
  const auto released = state_.released_blobs.find({group->blob_instance, blob});
  if (released == state_.released_blobs.end()) return group->unused_blobs.contains(blob);
  released->second.was_read = true;
  return true;
}

// After a failure the blob does not outlive a crash, or fails its verification then.
void BlobStore::AppendChecksums(const StagedKey& key, StagedBlob& staged) {
  const uint64_t offset = std::exchange(staged.checksum_file_size, GetChecksumFileSize(staged.size));
  if (offset == staged.checksum_file_size) return;
  staged.needs_sync = true;
  context_.blob_writers.Submit(
      key.second, [this, offset, writer = staged.writer,
                   bytes = EncodeStagedChecksums(staged.group, key.second, staged.block_checksums, offset)] {
        const auto file = context_.file_system.CreateFile(context_.layout.GetChecksumPath(writer->path()));
        if (file.ok()) std::ignore = context_.file_system.WriteBytes(**file, offset, bytes);
      });
}

void BlobStore::SyncRetainedBlob(const StagedKey& key, StagedBlob& staged) {
  staged.needs_sync = false;
  context_.blob_writers.Submit(key.second, [this, writer = staged.writer] {
    const auto sync_files = [&] {
      KASKADE_RETURN_IF_ERROR(writer->SyncAndClose());
      const auto file = File::Open(context_.layout.GetChecksumPath(writer->path()));
      KASKADE_RETURN_IF_ERROR(file.ok() ? context_.file_system.Sync(**file) : file.status());
      KASKADE_RETURN_IF_ERROR(context_.file_system.SyncDirectory(context_.layout.staging()));
      return context_.file_system.SyncDirectory(context_.layout.staged_checksums());
    };
    context_.Post([this, status = sync_files()] { HandleWriteError(status); });
  });
}

void BlobStore::RemoveChecksumFile(const StagedKey& key, const StagedBlob& staged) {
  if (staged.checksum_file_size == 0) return;
  context_.blob_writers.Submit(key.second, [this, path = context_.layout.GetChecksumPath(staged.writer->path())] {
    context_.RequireOk(context_.file_system.Remove(path));
  });
}

BlobStore::StagedBlob& BlobStore::GetOrCreateStagedBlob(const StagedKey& key, GroupId group) {
  if (!staged_blobs_.contains(key) && staged_blobs_.size() >= context_.options.max_staged_blobs) {
    const auto idlest = std::ranges::min_element(staged_blobs_, {}, [](const auto& item) {
      return std::tuple(!item.second.waiters.empty(), item.second.idle_time, item.second.size);
    });
    DropStagedBlob(StagedKey(idlest->first));
  }
  const auto [staged, is_new] = staged_blobs_.try_emplace(key);
  if (is_new) staged->second.block_checksums = BlockChecksums(key.second);
  if (staged->second.waiters.empty()) staged->second.group = group;
  staged->second.idle_time = kNever;
  return staged->second;
}

std::filesystem::path BlobStore::CreateStagingPath() {
  return context_.layout.staging() / std::to_string(next_staging_number_++);
}

// A suspended file has the format of a blob file, and gets its name only when it is durable.
void BlobStore::SuspendStagedBlobs() {
  FileSystem& file_system = context_.file_system;
  const auto suspend = [&](const StagedKey& key, const StagedBlob& staged) {
    const std::filesystem::path path = context_.layout.GetSuspendedBlobPath(staged.group, key.second);
    const auto writer =
        staged.writer ? staged.writer : std::make_shared<BlobFileWriter>(file_system, CreateStagingPath());
    for (const Bytes& piece : staged.pieces) KASKADE_RETURN_IF_ERROR(writer->Append(piece.view()));
    KASKADE_RETURN_IF_ERROR(writer->FinishPrefix(staged.block_checksums));
    KASKADE_RETURN_IF_ERROR(file_system.CreateDirectory(path.parent_path()));
    KASKADE_RETURN_IF_ERROR(file_system.Rename(writer->path(), path));
    return file_system.SyncDirectory(path.parent_path());
  };
  const TimePoint deadline = std::chrono::steady_clock::now() + kSuspensionTimeout;
  for (const auto& [key, staged] : staged_blobs_) {
    if (!staged.waiters.empty() || staged.size == 0) continue;
    const Status status = std::chrono::steady_clock::now() < deadline ? suspend(key, staged)
                                                                      : Status(StatusCode::kUnavailable, "timeout");
    if (!status.ok()) return spdlog::warn("not all incomplete uploads are kept: {}", status.message());
  }
}

void BlobStore::CheckUnusedBlobSizes() {
  for (const auto& [id, group] : state_.groups) {
    for (const auto& [blob, size] : group->unused_blobs) {
      const Result<uint64_t> found_size = FindBlobSize(context_, {group->blob_instance, blob});
      if (!found_size.ok() || *found_size != size) DiscardDamagedBlob({group->blob_instance, blob}, std::nullopt);
    }
  }
}

Status BlobStore::ResumeRetainedBlobs() {
  const auto paths = ListDirectory(context_.layout.staged_checksums());
  for (const auto& path : paths.ok() ? *paths : std::vector<std::filesystem::path>()) {
    const std::filesystem::path staging_path = context_.layout.staging() / path.filename();
    const uint64_t number = ParseUnsigned<uint64_t>(path.filename().string(), 10).value_or(0);
    next_staging_number_ = std::max(next_staging_number_, number + 1);
    const Status status = ResumeRetainedBlob(staging_path);
    if (status.ok()) continue;
    if (status.code() != StatusCode::kNotFound) spdlog::warn("dropped an incomplete upload: {}", status.message());
    for (const auto& file : {staging_path, path}) KASKADE_RETURN_IF_ERROR(context_.file_system.Remove(file));
  }
  return {};
}

Status BlobStore::ResumeRetainedBlob(const std::filesystem::path& staging_path) {
  const Result<uint64_t> size = GetFileSize(staging_path);
  if (!size.ok()) return size.status();
  const Result<StagedChecksums> found = ReadStagedChecksums(context_.layout.GetChecksumPath(staging_path), *size);
  if (!found.ok()) return found.status();
  const StagedKey key{found->group, found->blob};
  if (found->checksums.size() == 0 || !MayResumeBlob(key)) return {StatusCode::kNotFound, "nothing to resume"};
  AddResumedBlob(key, staging_path, found->checksums);
  staged_blobs_.at(key).checksum_file_size = GetChecksumFileSize(found->checksums.size());
  staged_blobs_.at(key).needs_sync = true;
  return {};
}

// A staged copy would hide a complete one.
bool BlobStore::MayResumeBlob(const StagedKey& key) const {
  const auto has_blob = [&](const GroupStorage* leaf) { return HasCompleteBlob(leaf->header.id, key.second); };
  return !IsStaged(key.first, key.second) && std::ranges::none_of(state_.ListLeaves(key.first), has_blob);
}

Status BlobStore::ResumeStagedBlobs() {
  KASKADE_RETURN_IF_ERROR(ResumeRetainedBlobs());
  const auto directories = ListDirectory(context_.layout.suspended());
  if (directories.ok() && directories->empty()) return {};
  for (const auto& directory : directories.ok() ? *directories : std::vector<std::filesystem::path>()) {
    const auto paths = ListDirectory(directory);
    if (!paths.ok()) continue;
    for (const auto& path : *paths) {
      const Status status = ResumeStagedBlob(path);
      if (!status.ok()) spdlog::warn("dropped an incomplete upload: {}", status.message());
    }
  }
  KASKADE_RETURN_IF_ERROR(context_.file_system.Remove(context_.layout.suspended()));
  return context_.file_system.SyncDirectory(context_.layout.directory);
}

Status BlobStore::ResumeStagedBlob(const std::filesystem::path& path) {
  const std::optional<GroupInstance> group = ParseBlobDirectory(path.parent_path());
  const std::optional<RequestId> blob = ParseBlobPath(path);
  if (!group || !blob) return {};
  const StagedKey key{static_cast<GroupId>(*group), *blob};
  if (!MayResumeBlob(key)) return {};
  const auto reader = BlobFileReader::Open(path, *blob, std::nullopt);
  if (!reader.ok()) return reader.status();
  const std::filesystem::path staging_path = CreateStagingPath();
  KASKADE_RETURN_IF_ERROR(context_.file_system.Rename(path, staging_path));
  AddResumedBlob(key, staging_path, (*reader)->checksums());
  return {};
}

void BlobStore::AddResumedBlob(const StagedKey& key, const std::filesystem::path& path,
                               const BlockChecksums& checksums) {
  staged_blobs_[key] = {.group = key.first,
                        .writer = std::make_shared<BlobFileWriter>(context_.file_system, path, checksums.size()),
                        .block_checksums = checksums,
                        .size = checksums.size(),
                        .crc32c = checksums.CombineRange(0, checksums.size()),
                        .verification = std::make_shared<Verification>(Verification{.size = checksums.size()})};
  VerifyResumedBlob(key, 0);
}

void BlobStore::VerifyResumedBlob(const StagedKey& key, uint64_t offset) {
  const std::shared_ptr<Verification> verification = staged_blobs_.at(key).verification;
  const auto length = static_cast<uint32_t>(std::min<uint64_t>(kVerificationChunkSize, verification->size - offset));
  ReadStagedBlob(key, offset, length, [this, key, verification, end = offset + length](const Result<Chunk>& chunk) {
    const auto staged = staged_blobs_.find(key);
    if (staged != staged_blobs_.end() && staged->second.verification == verification) {
      if (chunk.ok() && end < verification->size) return VerifyResumedBlob(key, end);
      staged->second.verification.reset();
      if (!chunk.ok()) {
        spdlog::warn("dropped an incomplete upload: {}", chunk.status().message());
        DropStagedBlob(key);
      }
    }
    for (const auto& complete_blob : verification->deferred_completions) complete_blob();
  });
}

// Runs in `blob_writers`, and so after the writes of the range.
void BlobStore::ReadStagedBlob(const StagedKey& key, uint64_t offset, uint32_t length, Store::ReadCallback done) {
  const StagedBlob& staged = staged_blobs_.at(key);
  if (!staged.writer) return done(ReadPieces(staged.pieces, offset, length));
  context_.blob_writers.Submit(key.second, [this, offset, length, path = staged.writer->path(),
                                            checksums = staged.block_checksums, done = std::move(done)]() mutable {
    const auto file = File::Open(path);
    Result<Chunk> chunk =
        file.ok() ? BlobFileReader(*file, std::move(checksums)).ReadVerified(offset, length) : file.status();
    context_.Post([chunk = std::move(chunk), done = std::move(done)] { done(chunk); });
  });
}

void BlobStore::HandleWriteError(const Status& status) {
  const StatusCode code = status.code();
  if (code != StatusCode::kNoSpace && code != StatusCode::kNotFound && !IsDamage(status)) context_.RequireOk(status);
}

void BlobStore::StageChunk(GroupId group, RequestId blob, uint64_t offset, const Chunk& chunk, StatusCallback done) {
  if (HasCompleteBlob(group, blob)) return done({});
  const StagedKey key = FindStagedKey(group, blob);
  StagedBlob& staged = GetOrCreateStagedBlob(key, group);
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
  if (staged.writer) {
    // The checksums come first, so that a crash loses no acknowledged block. A start ignores those past the bytes.
    if (staged.checksum_file_size != 0) AppendChecksums(key, staged);
    return AppendToFile(key, {data}, {std::move(done)});
  }
  if (!data.empty()) piece_bytes_ += GetPieceCost(staged.pieces.emplace_back(data));
  staged.piece_waiters.push_back(std::move(done));
  if (staged.size > kMaxPackedBlobSize || !context_.options.packs_blobs) {
    MoveToFile(key);
  } else if (staged.piece_waiters.size() == 1) {
    context_.PostWithoutEvent([this, key] { AnswerPieceWaiters(key); });
  }
}

void BlobStore::AnswerPieceWaiters(const StagedKey& key) {
  const auto found = staged_blobs_.find(key);
  if (found == staged_blobs_.end() || found->second.writer || !found->second.waiters.empty()) return;
  if (piece_bytes_ > kMaxPieceBytes) {
    MoveToFile(key);
  } else {
    for (const StatusCallback& waiter : std::exchange(found->second.piece_waiters, {})) waiter({});
  }
}

bool BlobStore::MoveToFile(const StagedKey& key) {
  StagedBlob& staged = staged_blobs_.at(key);
  std::vector<StatusCallback> waiters = std::exchange(staged.piece_waiters, {});
  if (!space_.AdmitFile()) {
    DropStagedBlob(key);
    for (const StatusCallback& waiter : waiters) waiter(MakeInodeError());
    return false;
  }
  staged.writer = std::make_shared<BlobFileWriter>(context_.file_system, CreateStagingPath());
  AppendToFile(key, TakePieces(staged), std::move(waiters));
  return true;
}

std::vector<Bytes> BlobStore::TakePieces(StagedBlob& staged) {
  for (const Bytes& piece : staged.pieces) piece_bytes_ -= GetPieceCost(piece);
  return std::exchange(staged.pieces, {});
}

// An empty append still waits for the earlier ones, which hold its chunk's bytes.
void BlobStore::AppendToFile(const StagedKey& key, std::vector<Bytes> pieces, std::vector<StatusCallback> waiters) {
  const std::shared_ptr<BlobFileWriter>& writer = staged_blobs_.at(key).writer;
  uint64_t size = 0;
  for (const Bytes& piece : pieces) size += piece.size();
  unwritten_bytes_ += size;
  auto finish = [this, key, writer = writer.get(), size, waiters = std::move(waiters)](const Status& status) {
    unwritten_bytes_ -= size;
    HandleWriteError(status);
    const auto current = staged_blobs_.find(key);
    if (!status.ok() && current != staged_blobs_.end() && current->second.writer.get() == writer) DropStagedBlob(key);
    for (const StatusCallback& waiter : waiters) waiter(status);
  };
  // The process would end without a descriptor.
  const bool keeps_descriptor = staged_blobs_.size() <= GetMaxStagingFileCount();
  context_.blob_writers.Submit(
      key.second, [this, writer, keeps_descriptor, pieces = std::move(pieces), finish = std::move(finish)]() mutable {
        Status status;
        for (const Bytes& piece : pieces) status = writer->Append(piece.view());
        if (!keeps_descriptor) status = writer->SyncAndClose();
        context_.Post([status, finish = std::move(finish)] { finish(status); });
      });
}

void BlobStore::DropStagedBlob(const StagedKey& key) {
  const auto found = staged_blobs_.find(key);
  if (found == staged_blobs_.end() || !found->second.waiters.empty()) return;
  StagedBlob& staged = found->second;
  TakePieces(staged);
  // As for a file, whose queued writes still succeed.
  for (StatusCallback& waiter : staged.piece_waiters) context_.Post([waiter = std::move(waiter)] { waiter({}); });
  RemoveChecksumFile(key, staged);
  if (staged.writer) {
    context_.blob_writers.Submit(key.second, [this, writer = std::move(staged.writer)] {
      context_.RequireOk(context_.file_system.Remove(writer->path()));
    });
  }
  staged_blobs_.erase(found);
}

void BlobStore::DropStagedBlobs(GroupId group) {
  const GroupStorage* storage = state_.FindGroup(group);
  if (storage != nullptr && state_.ListRelatives(storage->blob_instance).size() == 1)
    std::erase_if(damaged_unused_blobs_, [&](const BlobKey& key) { return key.instance == storage->blob_instance; });
  const auto is_last_claimant = [&](GroupId staging_group) {
    return staging_group == group ||
           (storage != nullptr && state_.FindParent(group) && state_.tree.IsAncestorOrSelf(staging_group, group) &&
            state_.ListLeaves(staging_group).size() == 1);
  };
  for (auto next = staged_blobs_.begin(); next != staged_blobs_.end();) {
    const auto& [key, staged] = *next++;
    if (is_last_claimant(staged.group)) DropStagedBlob(StagedKey(key));
  }
}

void BlobStore::CompleteBlob(GroupId group, RequestId blob, uint64_t size, uint32_t crc32c, StatusCallback done) {
  // A deferred call may name a group that was forked meanwhile. It then completes the blob for all descendants.
  const std::vector<GroupStorage*> leaves = state_.ListLeaves(group);
  for (const GroupStorage* leaf : leaves) {
    const std::optional<uint64_t> complete_size = FindCompleteSize(leaf->header.id, blob);
    if (complete_size) return done(*complete_size == size ? Status() : MakeSizeError(*complete_size, size, crc32c));
  }
  const GroupStorage* storage = leaves.empty() ? nullptr : leaves.front();
  const BlobKey blob_key{storage != nullptr ? storage->blob_instance : kUnknownInstance, blob};
  const bool is_replacement = FindDamagedSize(blob_key).has_value();
  const Status file_status = storage != nullptr
                                 ? GetFileSize(context_.layout.GetBlobPath(blob_key.instance, blob)).status()
                                 : Status(StatusCode::kNotFound, {});
  // A record may use a file that cannot be looked up. Registered again, it would expire as an unused blob.
  if (!is_replacement && file_status.code() == StatusCode::kUnavailable) return done(file_status);
  const StagedKey key = FindStagedKey(group, blob);
  StagedBlob& staged = GetOrCreateStagedBlob(key, group);
  const auto released = state_.released_blobs.find(blob_key);
  if (staged.verification || (released != state_.released_blobs.end() && released->second.removing)) {
    auto retry = [=, this, done = std::move(done)] { CompleteBlob(group, blob, size, crc32c, done); };
    if (staged.verification) return staged.verification->deferred_completions.push_back(std::move(retry));
    return remover_.RunAfterBatch(std::move(retry));
  }
  if (staged.size != size || staged.crc32c != crc32c) {
    const Status status = MakeSizeError(staged.size, size, crc32c);
    DropStagedBlob(key);
    return done(status);
  }
  if (!staged.waiters.empty() && staged.group == group) return staged.waiters.push_back(std::move(done));
  if (!staged.waiters.empty()) {
    // The running completion is that of an ancestor or a relative, and may give this group no claim.
    return staged.waiters.push_back([=, this, done = std::move(done)](const Status& status) {
      status.ok() ? CompleteBlob(group, blob, size, crc32c, done) : done(status);
    });
  }
  // Only a rename replaces an older file atomically.
  const bool needs_file = size < kMinPackedBlobSize || file_status.code() != StatusCode::kNotFound;
  if (!staged.writer && needs_file && !MoveToFile(key)) return done(MakeInodeError());
  staged.pieces = TakePieces(staged);
  if (!staged.writer) unwritten_bytes_ += size;
  staged.waiters.push_back(std::move(done));
  if (is_replacement) return StartReplacement(key, blob_key.instance, staged);
  StartCompletion(key, staged);
}

void BlobStore::RegisterBlob(const std::vector<GroupId>& groups, RequestId blob, uint64_t size) {
  for (const GroupId group : groups) {
    state_.Commit({.kind = OperationKind::kRegisterBlob, .group = group, .request = blob, .blob_size = size});
    damaged_unused_blobs_.erase({state_.FindGroup(group)->blob_instance, blob});
  }
  state_.journal->SealBatch();
}

// The registration comes last here. After a failure or a crash, the old copy is then neither deleted nor complete.
void BlobStore::StartReplacement(const StagedKey& key, GroupInstance instance, const StagedBlob& staged) {
  StoreBlob({instance, key.second}, staged,
            [this, key, instance, group = staged.group, size = staged.size](const Status& status) {
              const std::vector<GroupId> claimants = ListClaimants(group, instance);
              if (!status.ok() || claimants.empty() || !FindDamagedSize({instance, key.second})) {
                return FinishCompletion(key, instance, status);
              }
              RegisterBlob(claimants, key.second, size);
              state_.journal->RunAfterSync([this, key, instance] {
                context_.Post([this, key, instance] { FinishCompletion(key, instance, {}); });
              });
            })();
}

// A start must find the blob's group, and must not take what the journal says about an earlier copy for this one.
bool BlobStore::MayBeProvisional(GroupId group_id, RequestId blob) const {
  const GroupStorage* group = state_.FindGroup(group_id);
  if (!context_.writes_commit_proofs || group == nullptr) return false;
  const BlobKey key{group->blob_instance, blob};
  return key.instance <= state_.journal->durable_sequence() && !state_.FindClaimedSize(key) &&
         !state_.released_blobs.contains(key) && !state_.forgotten_blobs.MayContain(key);
}

// Unless the blob is provisional, it and the journal are synced in parallel, and count as one injected sync delay.
void BlobStore::StartCompletion(const StagedKey& key, StagedBlob& staged) {
  staged.is_provisional = !staged.writer && MayBeProvisional(staged.group, key.second);
  const std::vector<GroupStorage*> leaves = state_.ListLeaves(staged.group);
  if (!staged.is_provisional) {
    RegisterBlob(
        leaves.empty() ? std::vector{staged.group} : ListClaimants(staged.group, leaves.front()->blob_instance),
        key.second, staged.size);
  }
  const GroupInstance instance = (leaves.empty() ? state_.FindGroup(staged.group) : leaves.front())->blob_instance;
  std::function<void()> allow_publication =
      StoreBlob({instance, key.second}, staged,
                [this, key, instance](const Status& status) { FinishCompletion(key, instance, status); });
  staged.is_provisional ? allow_publication() : state_.journal->RunAfterSync(std::move(allow_publication));
}

std::function<void()> BlobStore::StoreBlob(BlobKey key, const StagedBlob& staged, StatusCallback done) {
  remover_.StartUse(key);
  const auto finish = [this, key, done = std::move(done)](const Status& status) {
    open_files_.erase(key);
    done(status);
  };
  if (!staged.writer) {
    const auto job = std::make_shared<PackWriter::Job>(
        PackWriter::Job{{key, staged.pieces, staged.block_checksums, staged.is_provisional}, finish});
    pack_writer_.Submit(job);
    return [this, job] { pack_writer_.AllowPublication(job); };
  }
  struct Completion {
    std::atomic<int> pending_step_count = 2;
    Status file_status;
  };
  const auto completion = std::make_shared<Completion>();
  const auto publish_file = [this, key, completion, finish, path = staged.writer->path()] {
    const Status& file_status = completion->file_status;
    context_.Post([finish, status = file_status.ok() ? PublishFile(path, key) : file_status] { finish(status); });
  };
  context_.blob_writers.Submit(key.id,
                               [writer = staged.writer, checksums = staged.block_checksums, completion, publish_file] {
                                 completion->file_status = writer->Finish(checksums);
                                 if (--completion->pending_step_count == 0) publish_file();
                               });
  return [this, key, completion, publish_file] {
    if (--completion->pending_step_count == 0) context_.blob_writers.Submit(key.id, publish_file);
  };
}

Status BlobStore::PublishFile(const std::filesystem::path& staged_path, BlobKey key) {
  const std::filesystem::path path = context_.layout.GetBlobPath(key.instance, key.id);
  {
    const std::lock_guard lock(directory_mutex_);
    KASKADE_RETURN_IF_ERROR(context_.file_system.CreateDirectory(path.parent_path()));
  }
  KASKADE_RETURN_IF_ERROR(context_.file_system.Rename(staged_path, path));
  KASKADE_RETURN_IF_ERROR(context_.file_system.SyncDirectory(path.parent_path()));
  return context_.packs->Remove({&key, 1});  // An older copy would hide the file.
}

void BlobStore::FinishCompletion(const StagedKey& key, GroupInstance instance, Status status) {
  StagedBlob& staged = staged_blobs_.at(key);
  std::vector<StatusCallback> waiters = std::exchange(staged.piece_waiters, {});
  std::ranges::move(std::exchange(staged.waiters, {}), std::back_inserter(waiters));
  if (!staged.writer) unwritten_bytes_ -= staged.size;
  staged.pieces.clear();
  const BlobKey blob_key{instance, key.second};
  remover_.FinishUse(blob_key);
  HandleWriteError(status);
  const std::vector<GroupId> claimants = ListClaimants(staged.group, instance);
  if (!claimants.empty() && status.ok() && staged.is_provisional) {
    RegisterBlob(claimants, key.second, staged.size);
    QueueConfirmation(blob_key);
    for (const GroupId group : claimants) {
      if (staged.is_released) state_.ReleaseUnusedBlob(group, key.second);
    }
  }
  if (claimants.empty()) {
    // Only this one: the group's other blobs must stay until its deletion is durable.
    if (!state_.FindClaimedSize(blob_key))
      context_.remover.Submit([this, blob_key] { RemoveBlobs(context_, {&blob_key, 1}); });
    status = {StatusCode::kCancelled, "the blob's group was deleted"};
  } else if (!status.ok()) {
    for (const GroupId group : FindDamagedSize(blob_key) ? std::vector<GroupId>() : claimants)
      state_.Commit({.kind = OperationKind::kReleaseBlob, .group = group, .request = key.second});
  } else if (std::ranges::none_of(claimants, [&](GroupId group) {
               return state_.FindGroup(group)->unused_blobs.contains(key.second);
             })) {
    status = {StatusCode::kCancelled, "the blob was released while it was being completed"};
  }
  if (status.ok()) {
    completion_counts_[GetCompletionSlot(key.second)] = ++completion_count_;
    user_search_.RemoveBlob(blob_key);
    RemoveChecksumFile(key, staged);
    staged_blobs_.erase(key);
  } else {
    DropStagedBlob(key);
  }
  for (const StatusCallback& waiter : waiters) waiter(status);
}

void BlobStore::ReadBlob(GroupId group_id, RequestId blob, const ObjectRecord* record, uint64_t offset, uint32_t length,
                         Verifier verifier, Store::ReadCallback done) {
  const GroupStorage* group = state_.FindGroup(group_id);
  std::optional<uint64_t> size = group != nullptr ? FindDamagedSize({group->blob_instance, blob}) : std::nullopt;
  const bool was_damaged = size.has_value();
  const bool is_staged = !size && IsStaged(group_id, blob);
  const uint64_t staged_size = is_staged ? GetStagedSize(group_id, blob) : 0;
  if (verifier == Verifier::kReceiver && record == nullptr && offset < staged_size && length <= staged_size - offset) {
    return ReadStagedBlob(FindStagedKey(group_id, blob), offset, length, std::move(done));
  }
  // A past member is never rebuilt, so no record of its own may ever name the blob.
  if (record == nullptr && !size && state_.unknown_blobs.Contains(blob) && !HasCompleteBlob(group_id, blob) &&
      (group == nullptr || !state_.released_blobs.contains({group->blob_instance, blob}))) {
    return context_.RunInBackground(
        context_.blob_readers, [=, this] { return state_.unknown_blobs.ReadVerified(blob, offset, length); },
        std::move(done));
  }
  if (group == nullptr || is_staged) {
    return done(Status(StatusCode::kNotFound, "the blob is not stored"));
  }
  const BlobKey key{group->blob_instance, blob};
  std::optional<std::string> record_key;
  if (record != nullptr) std::tie(size, record_key) = std::pair(record->size, record->key);
  if (const auto unused = group->unused_blobs.find(blob); unused != group->unused_blobs.end()) size = unused->second;
  if (const auto released = state_.released_blobs.find(key); released != state_.released_blobs.end()) {
    if (released->second.removing && record == nullptr) return done(Status(StatusCode::kNotFound, "the blob expired"));
    released->second.was_read = true;
  }
  std::shared_ptr<BlobFileReader> reader;
  if (verifier == Verifier::kReceiver) {
    const auto open = open_files_.find(key);
    reader = open != open_files_.end() ? open->second : context_.packs->OpenIfCached(key);
    if (reader && reader->checksums().size() != size.value_or(reader->checksums().size())) reader.reset();
    if (std::optional<Chunk> chunk = reader ? reader->FindCachedExtent(offset, length) : std::nullopt) {
      return done(*std::move(chunk));
    }
    if (open == open_files_.end()) reader.reset();  // Opening it again reads its extent ahead.
  }
  remover_.StartUse(key);
  using Outcome = std::pair<Result<Chunk>, std::shared_ptr<BlobFileReader>>;
  context_.RunInBackground(
      context_.blob_readers,
      [this, key, size, offset, length, verifier, reader]() -> Outcome {
        if (reader) return {reader->ReadUnverified(offset, length), nullptr};
        const auto opened = OpenBlob(context_, key, size);
        if (!opened.ok()) return {opened.status(), nullptr};
        if (verifier == Verifier::kStore) return {(*opened)->ReadVerified(offset, length), nullptr};
        // A file extent keeps the file open until it is sent.
        if (!MayReplyKeepDescriptor((*opened)->descriptor())) return {(*opened)->ReadVerified(offset, length), nullptr};
        return {(*opened)->ReadUnverified(offset, length), *opened};
      },
      [this, key, record_key, was_damaged, done = std::move(done)](Outcome outcome) {
        auto& [chunk, opened] = outcome;
        if (opened && open_files_.size() < kMaxOpenFileCount) open_files_.emplace(key, std::move(opened));
        remover_.FinishUse(key);
        // Known damage may have been repaired during the read.
        if (IsDamage(chunk.status()) && !was_damaged) DiscardDamagedBlob(key, record_key);
        done(std::move(chunk));
      });
}

void BlobStore::DiscardDamagedBlob(BlobKey blob, const std::optional<std::string>& key) {
  const std::span<GroupStorage* const> groups = state_.ListRelatives(blob.instance);
  // A new copy may be on its way.
  if (std::ranges::any_of(groups, [&](const GroupStorage* group) { return IsStaged(group->header.id, blob.id); }))
    return;
  if (state_.FindClaimedSize(blob)) {
    damaged_unused_blobs_.insert(blob);
    state_.has_kept_payloads = true;
    return;
  }
  if (!key && !state_.released_blobs.contains(blob)) return user_search_.AddBlob(blob);
  for (GroupStorage* group : groups) {
    if (!key || state_.released_blobs.contains(blob)) return;
    const CachedRecord* record = group->records.Find(*key);
    if (record != nullptr && record->Parse().blob == blob.id)
      state_.MarkMissing(group->header.id, *key, record->Parse().position, 0);
  }
}

std::vector<BlobStore::DamagedBlob> BlobStore::ListDamagedBlobs() const {
  std::vector<DamagedBlob> blobs;
  for (const BlobKey& key : damaged_unused_blobs_) {
    if (const std::optional<uint64_t> size = FindDamagedSize(key)) blobs.push_back({key, *size});
  }
  for (const auto& [key, blob] : state_.released_blobs) {
    if (blob.is_kept && !state_.ListRelatives(key.instance).empty()) blobs.push_back({key, blob.size});
  }
  return blobs;
}

// Any of the relatives may have the record that needs it.
void BlobStore::RestoreBlob(const DamagedBlob& blob) {
  if (!FindDamagedSize(blob.key)) return;
  std::vector<GroupId> groups;
  for (const GroupStorage* group : state_.ListRelatives(blob.key.instance)) {
    DropStagedBlob(FindStagedKey(groups.emplace_back(group->header.id), blob.key.id));
    if (IsStaged(group->header.id, blob.key.id)) return;
  }
  RegisterBlob(groups, blob.key.id, blob.size);
}

// As in a completion, the registration is durable first. The blob counts as damaged until the PayloadRestorer has
// verified it.
void BlobStore::AdoptUnknownBlob(GroupId group_id, const ObjectRecord& record) {
  if (!record.blob || !state_.unknown_blobs.Contains(*record.blob)) return;
  const RequestId blob = *record.blob;
  const uint64_t size = record.size;
  // A blob that is in use would expire if it were registered again.
  const CachedRecord* current = state_.FindRecord(group_id, record.key);
  if (current == nullptr || !current->missing || current->Parse().blob != blob) return;
  const GroupStorage& group = *state_.FindGroup(group_id);
  const BlobKey key{group.blob_instance, blob};
  if (state_.FindClaimedSize(key) || state_.released_blobs.contains(key)) return;
  RegisterBlob({group_id}, blob, size);
  damaged_unused_blobs_.insert(key);
  remover_.StartUse(key);
  state_.adopted_blob_bytes += size;
  state_.journal->RunAfterSync([this, key, size] {
    context_.blob_writers.Submit(key.id, [this, key, size] {
      const std::lock_guard lock(directory_mutex_);
      state_.unknown_blobs.MoveToInstance(key);
      context_.Post([this, key, size] {
        remover_.FinishUse(key);
        state_.moved_blob_bytes += size;
        state_.has_kept_payloads = true;
      });
    });
  });
}

TimePoint BlobStore::Poll(TimePoint now) {
  RegisterRecoveredBlobs();
  return std::min({ConfirmProvisionalBlobs(now), ExpireStagedBlobs(now), remover_.Poll(now)});
}

void BlobStore::LoadProvisionalBlobs() { recovered_blobs_ = context_.packs->ListProvisionalBlobs(); }

// It waits for another mutation, so that a start that ends early leaves the store unchanged (rule O).
void BlobStore::RegisterRecoveredBlobs() {
  if (state_.sequence == state_.journal->initial_sequence()) return;
  for (const BlobKey& key : std::exchange(recovered_blobs_, {})) {
    const std::span<GroupStorage* const> groups = state_.ListRelatives(key.instance);
    if (groups.empty() || state_.released_blobs.contains(key)) continue;
    for (const GroupStorage* group : groups) {
      const auto unused = group->unused_blobs.find(key.id);
      if (unused == group->unused_blobs.end()) continue;
      state_.Commit({.kind = OperationKind::kRegisterBlob,
                     .group = group->header.id,
                     .request = key.id,
                     .blob_size = unused->second});
    }
    QueueConfirmation(key);
  }
}

// The blob stays meanwhile, since the confirmation must not apply to a later copy of it.
void BlobStore::QueueConfirmation(BlobKey key) {
  remover_.StartUse(key);
  provisional_blobs_.emplace_back(state_.sequence, key);
}

TimePoint BlobStore::ConfirmProvisionalBlobs(TimePoint now) {
  if (provisional_blobs_.empty() || is_confirming_) return kNever;
  if (now < next_confirmation_time_) return next_confirmation_time_;
  next_confirmation_time_ = now + kPollInterval;
  std::vector<BlobKey> keys;
  for (; !provisional_blobs_.empty() && provisional_blobs_.front().first <= state_.journal->durable_sequence();
       provisional_blobs_.pop_front()) {
    keys.push_back(provisional_blobs_.front().second);
  }
  if (keys.empty()) return next_confirmation_time_;
  is_confirming_ = true;
  context_.RunInBackground(
      context_.remover, [this, keys] { return context_.packs->Confirm(keys); },
      [this, keys](const Status& status) {
        context_.RequireOk(status);
        for (const BlobKey& key : keys) remover_.FinishUse(key);
        is_confirming_ = false;
      });
  return kNever;
}

TimePoint BlobStore::ExpireStagedBlobs(TimePoint now) {
  if (staged_blobs_.empty() && open_files_.empty()) return kNever;
  if (now < next_poll_time_) return next_poll_time_;
  next_poll_time_ = now + kPollInterval;
  if (now >= next_close_time_ && !open_files_.empty()) {
    next_close_time_ = now + kCloseInterval;
    // Closing a deleted file frees its blocks, which may wait for the disk.
    context_.blob_readers.Submit([files = std::exchange(open_files_, {})] {});
  }

  for (auto staged = staged_blobs_.begin(); staged != staged_blobs_.end();) {
    auto& [key, blob] = *staged++;
    blob.idle_time = std::min(blob.idle_time, now);
    if (now >= blob.idle_time + (space_.IsShort() ? kShortIncompleteBlobTimeout : kIncompleteBlobTimeout)) {
      DropStagedBlob(StagedKey(key));
    } else if (now >= blob.idle_time + kPieceTimeout && !blob.writer && blob.waiters.empty() &&
               blob.piece_waiters.empty()) {
      MoveToFile(StagedKey(key));
    } else if (blob.needs_sync && now >= blob.idle_time + kRetainedSyncDelay && blob.waiters.empty()) {
      SyncRetainedBlob(key, blob);
    }
  }
  return next_poll_time_;
}

uint64_t BlobStore::CountStoredBytes() const {
  uint64_t bytes = remover_.released_bytes() + remover_.unclaimed_bytes() + state_.CountUsedBlobBytes();
  std::set<BlobKey> shared_blobs;
  for (const auto& [id, group] : state_.groups) {
    const bool has_relatives = group->blob_instance != group->header.instance;
    for (const auto& [blob, size] : group->unused_blobs)
      bytes += !has_relatives || shared_blobs.insert({group->blob_instance, blob}).second ? size : 0;
  }
  for (const auto& [key, blob] : staged_blobs_) bytes += blob.waiters.empty() ? blob.size : 0;
  return bytes;
}

}  // namespace kaskade
