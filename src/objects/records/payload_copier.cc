#include "objects/records/payload_copier.h"

#include "objects/records/read.h"
#include "wire/stage_requests.h"

namespace kaskade {

PayloadCopier::State PayloadCopier::Poll() {
  if (progress_->state == State::kRunning && !progress_->is_waiting) StartStep();
  const bool has_failed = progress_->state == State::kUnreadable || progress_->state == State::kUnwritable;
  Store& store = replica_.context.store;
  if (has_failed && target_blob_ && store.GetStagedSize(replica_.group, *target_blob_) != 0)
    store.CompleteBlob(replica_.group, *target_blob_, kDiscardDigest.size, kDiscardDigest.crc32c, [](const Status&) {});
  return progress_->state;
}

void PayloadCopier::StartStep() {
  Store& store = replica_.context.store;
  const GroupId group = replica_.group;
  const auto make_write_callback = [progress = progress_](State success_state) {
    return [progress, success_state](const Status& status) {
      progress->is_waiting = false;
      progress->state = status.ok() ? success_state : State::kUnwritable;
    };
  };
  const auto handle_chunk = [progress = progress_](Result<Chunk> chunk) {
    progress->is_waiting = false;
    if (!chunk.ok() || chunk->data.empty()) {
      progress->state = State::kUnreadable;
      progress->has_read_error = IsReadError(chunk.code());
      return;
    }
    progress->read_size += chunk->data.size();
    progress->chunk = *std::move(chunk);
  };
  progress_->is_waiting = true;
  if (target_blob_ && progress_->chunk) {
    Chunk chunk = *std::exchange(progress_->chunk, std::nullopt);
    const uint64_t offset = progress_->read_size - chunk.data.size();
    if (offset <= store.GetStagedSize(group, *target_blob_))
      return store.StageChunkFor(SpaceUse::kDelete, group, *target_blob_, offset, std::move(chunk),
                                 make_write_callback(State::kRunning));
    progress_->state = State::kUnwritable;  // The store has dropped the staged bytes.
  } else if (progress_->read_size < source_.size) {
    if (source_.blob) return store.ReadBlob(group, *source_.blob, progress_->read_size, kMaxChunkSize, handle_chunk);
    ReadInlinePayload(replica_, source_.key, source_.position, 0, kMaxChunkSize, handle_chunk);
  } else if (target_blob_) {
    store.CompleteBlob(group, *target_blob_, source_.size, source_.crc32c, make_write_callback(State::kDone));
  } else {
    progress_->state = State::kDone;
  }
}

}  // namespace kaskade
