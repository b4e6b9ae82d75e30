#pragma once

// For tests.

#include "store/files/fault_injection.h"
#include "store/reserved_groups.h"
#include "support/store/saved_checkpoint.h"
#include "support/store/store_fixture.h"

namespace kaskade {

// Observes the separation and the release of space through the checkpoints on disk.
class ForkFixture : public StoreFixture {
 protected:
  // Waits for a checkpoint that covers all mutations so far and satisfies `is_done`, and returns it.
  std::optional<Checkpoint> WaitForCheckpoint(const std::function<bool(const Checkpoint&)>& is_done) {
    // A deleted group starts checkpoints.
    store_->PurgeTombstones(kLossMarkGroup, 0);
    store_->DeleteGroup(kLossMarkGroup);
    const Sequence sequence = store_->RequestSync();
    Checkpoint checkpoint;
    const bool is_found = store_.WaitUntil([&] {
      checkpoint = ReadSavedCheckpoint(GetLayout());
      return checkpoint.sequence >= sequence && checkpoint.deleted_instances.empty() && is_done(checkpoint);
    });
    return is_found ? std::optional(std::move(checkpoint)) : std::nullopt;
  }

  Checkpoint WriteCheckpoint() {
    return WaitForCheckpoint([](const Checkpoint& /*checkpoint*/) { return true; }).value();
  }

  bool WaitForSeparation() {
    return WaitForCheckpoint([](const Checkpoint& checkpoint) {
             return !checkpoint.forks || checkpoint.forks->retired_instances.empty();
           })
        .has_value();
  }

  // Call it after the deletion of all groups. Each segment must then be garbage, and each blob removed.
  void ExpectNoPayloads() {
    EXPECT_TRUE(WaitForSeparation());
    const Checkpoint checkpoint = WriteCheckpoint();
    for (const SavedSegment& segment : checkpoint.segments)
      EXPECT_EQ(segment.live_bytes, 0) << "segment " << segment.id;
    EXPECT_TRUE(store_.WaitUntil([&] { return CountBlobs() == 0; })) << CountBlobs() << " blobs remain";
  }

  // Counts the blobs in files and in packs.
  size_t CountBlobs() const {
    const Result<std::vector<FileRange>> payloads = ListPayloads(GetLayout());
    if (!payloads.ok()) return SIZE_MAX;
    return std::ranges::count_if(
        *payloads, [&](const FileRange& range) { return range.path.parent_path() != GetLayout().segments(); });
  }
};

}  // namespace kaskade
