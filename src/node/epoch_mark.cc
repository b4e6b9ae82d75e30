#include "node/epoch_mark.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "wire/control_messages.h"

namespace kaskade {
namespace {

constexpr const char* kRecordKey = "epoch";

}  // namespace

EpochMark::EpochMark(const Clock& clock, Store& store) : clock_(clock), store_(store) {
  if (const std::optional<StoredObject> stored = store.Lookup(kEpochMarkGroup, kRecordKey))
    position_ = stored->record.position;
}

void EpochMark::RecordEpoch(Epoch epoch) {
  if (epoch > GetEpoch()) WriteRecord(epoch);
}

void EpochMark::SyncEpochAfterDelay(Epoch epoch, Duration delay) {
  if (epoch == synced_epoch_) return;
  sync_time_ = std::min(sync_time_, clock_.now + delay);
  if (clock_.now < sync_time_) return;
  KASKADE_COVER("node.epoch_mark_synced");
  RecordEpoch(epoch);
  store_.RequestSync();
  synced_epoch_ = epoch;
  sync_time_ = kNever;
}

Sequence EpochMark::RewriteAndSync() {
  WriteRecord(GetEpoch());
  return store_.RequestSync();
}

void EpochMark::WriteRecord(Epoch epoch) {
  position_ = {epoch, position_.index + 1};
  // Release 34df209 decodes the metadata as a store ID of 0 and an empty list of nodes.
  store_.InstallRecord(kEpochMarkGroup,
                       {.position = position_, .kind = EntryKind::kPut, .key = kRecordKey, .metadata = {'\0', '\0'}},
                       /*replace_newer=*/true);
}

}  // namespace kaskade
