// MemoryStore's blobs.

#include "base/check.h"
#include "base/checksum.h"
#include "base/status.h"
#include "memory_store/memory_store.h"

namespace kaskade {

const MemoryPayload* MemoryStore::FindBlob(GroupId group, RequestId blob) const {
  const auto& blobs = GetGroup(group).blobs;
  const auto found = blobs.find(blob);
  return found == blobs.end() ? nullptr : &found->second;
}

void MemoryStore::ReadBlob(GroupId group, RequestId blob, uint64_t offset, uint32_t length, ReadCallback done) {
  if (const MemoryPayload* stored = FindBlob(group, blob)) {
    const MemoryPayload payload = *stored;
    if (payload.is_corrupt) DiscardPayload(group, GetGroup(group).FindBlobUser(blob), blob);
    DeliverRange(payload, offset, length, std::move(done));
  } else if (const auto replaced = replaced_blobs_.find({group, blob}); replaced != replaced_blobs_.end()) {
    DeliverRange(replaced->second, offset, length, std::move(done));
  } else {
    RunCallback([done = std::move(done)] { done(MakeError(StatusCode::kNotFound, "the blob is not stored")); });
  }
}

void MemoryStore::ReadBlobUnverified(GroupId group, RequestId blob, const ObjectRecord* record, uint64_t offset,
                                     uint32_t length, ReadCallback done) {
  const MemoryPayload* stored = FindBlob(group, blob);
  const uint64_t staged_size = stored == nullptr && record == nullptr ? GetStagedSize(group, blob) : 0;
  if (offset < staged_size && length <= staged_size - offset) {
    const std::string_view staged = incomplete_blobs_.at({group, blob});
    return DeliverRange({Bytes::Copy(staged.substr(offset, length))}, 0, length, std::move(done));
  }
  if (stored == nullptr || !stored->is_corrupt || length == 0 || offset >= stored->data.size()) {
    return ReadBlob(group, blob, offset, length, std::move(done));
  }
  std::string data(stored->data.view().substr(offset, length));
  const uint32_t crc32c = ComputeCrc32c(data);
  data.back() ^= 1;
  RunCallback([chunk = Chunk{Bytes::FromString(std::move(data)), crc32c}, done = std::move(done)] { done(chunk); });
}

void MemoryStore::StageChunkFor(SpaceUse use, GroupId group, RequestId blob, uint64_t offset, Chunk chunk,
                                std::function<void(Status)> done) {
  const uint64_t staged_size = GetStagedSize(group, blob);
  KASKADE_CHECK(offset <= staged_size);
  CheckOverlap(group);
  KASKADE_CHECK(ComputeCrc32c(chunk.data.view()) == chunk.crc32c);
  Status status;
  if (!HasCompleteBlob(group, blob) && offset + chunk.data.size() > staged_size) {
    if (!HasCredit(use)) {
      status = MakeError(StatusCode::kNoSpace, "the disk is full");
    } else {
      incomplete_blobs_[{group, blob}].append(chunk.data.view().substr(staged_size - offset));
    }
  }
  RunCallback([status, done = std::move(done)] { done(status); });
}

uint64_t MemoryStore::GetStagedSize(GroupId group, RequestId blob) const {
  if (const MemoryPayload* complete = FindBlob(group, blob)) return complete->data.size();
  const auto found = incomplete_blobs_.find({group, blob});
  return found == incomplete_blobs_.end() ? 0 : found->second.size();
}

Status MemoryStore::FinishBlob(const BlobKey& key, uint64_t size, uint32_t crc32c) {
  const MemoryPayload* complete = FindBlob(key.first, key.second);
  const Bytes data = complete != nullptr ? complete->data : Bytes::FromString(std::move(incomplete_blobs_[key]));
  incomplete_blobs_.erase(key);
  if (data.size() != size || ComputeCrc32c(data.view()) != crc32c) {
    return MakeError(StatusCode::kCorrupted, "the staged blob does not match size {} and crc32c {}", size, crc32c);
  }
  if (complete == nullptr) {
    // An image that lacks a fork has the ancestor of the group.
    const auto add_blob = [key, data, tree = image_.tree](MemoryImage& image) {
      for (const GroupId group : image.ResolveGroup(key.first, tree.root_count != 0 ? tree : image.tree))
        image.groups[group].blobs[key.second] = {data};
    };
    ChangeInBackground(add_blob, /*survives_crash=*/true);
  }
  return {};
}

void MemoryStore::CompleteBlob(GroupId group, RequestId blob, uint64_t size, uint32_t crc32c,
                               std::function<void(Status)> done) {
  CheckOverlap(group);
  RunCallback([=, this, done = std::move(done)] {
    Status status;
    for (const GroupId current : image_.ResolveGroup(group, image_.tree)) {
      if (Status result = FinishBlob({current, blob}, size, crc32c); !result.ok()) status = std::move(result);
    }
    done(status);
  });
}

bool MemoryStore::RetainBlob(GroupId group, RequestId blob) {
  if (incomplete_blobs_.contains({group, blob}) || replaced_blobs_.contains({group, blob})) return true;
  return HasCompleteBlob(group, blob) && GetGroup(group).FindBlobUser(blob) == nullptr;
}

std::vector<RequestId> MemoryStore::ListUnusedBlobs(GroupId group) const {
  std::vector<RequestId> unused;
  for (const auto& [blob, payload] : GetGroup(group).blobs) {
    if (GetGroup(group).FindBlobUser(blob) == nullptr) unused.push_back(blob);
  }
  return unused;
}

}  // namespace kaskade
