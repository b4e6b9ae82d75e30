#include "node/epoch_mark.h"

#include <algorithm>

#include "base/codec.h"
#include "base/instrumentation.h"
#include "base/log.h"
#include "map/ballot.h"

namespace kaskade {
namespace {

constexpr const char* kRecordKey = "epoch";

}  // namespace

EpochMark::EpochMark(const Clock& clock, Store& store, bool may_be_outdated)
    : clock_(clock), store_(store), is_damaged_(may_be_outdated) {
  if (const std::optional<StoredObject> stored = store.Lookup(kEpochMarkGroup, kRecordKey)) {
    position_ = stored->record.position;
    if (std::optional<Contents> contents = Decode<Contents>(stored->record.metadata)) {
      contents_ = *std::move(contents);
    } else {
      spdlog::error("the mark of epoch {} cannot be decoded, so a rebuild of the map counts this store as damaged",
                    GetEpoch());
      is_damaged_ = true;
    }
  }
}

KnownNodes EpochMark::MakeKnownNodes(uint64_t boot_nonce) const {
  KnownNodes known{.boot_nonce = boot_nonce,
                   .is_store_intact = !is_damaged_ && contents_.store_id == store_.GetIdentity().store_id};
  for (NodeId node = 0; node < contents_.node_bitmap.size() * 8; ++node) {
    if ((static_cast<uint8_t>(contents_.node_bitmap[node / 8]) >> node % 8 & 1) != 0) known.nodes.push_back(node);
  }
  return known;
}

bool EpochMark::AddNode(NodeId node) {
  std::string& bitmap = contents_.node_bitmap;
  if (bitmap.size() <= node / 8) bitmap.resize(node / 8 + 1);
  const char previous = bitmap[node / 8];
  bitmap[node / 8] = static_cast<char>(previous | 1 << node % 8);
  return bitmap[node / 8] != previous;
}

void EpochMark::RecordRow(const GroupRow& row) {
  const Epoch epoch = RoundDownToEpoch(row.version);
  if (epoch <= synced_map_epoch_) return;
  bool is_changed = epoch > GetEpoch();
  for (const Member voter : row.voters) is_changed |= AddNode(voter.node);
  for (const NodeId target : row.targets) is_changed |= AddNode(target);
  if (row.stand_in != kNoNode) is_changed |= AddNode(row.stand_in);
  if (is_changed) WriteRecord(epoch);
}

void EpochMark::RecordEpoch(Epoch epoch) {
  if (epoch > GetEpoch()) WriteRecord(epoch);
}

void EpochMark::RecordMap(const ClusterMap& map) {
  // An older map does not prove that a node was removed.
  if (map.epoch >= GetEpoch()) {
    contents_.node_bitmap.clear();
    is_damaged_ = false;
  }
  for (NodeId node = 0; node < map.nodes.size(); ++node) {
    if (!map.nodes[node].address.empty()) AddNode(node);
  }
  WriteRecord(map.epoch);
}

void EpochMark::Reset() {
  position_.term = 0;
  WriteRecord(0);
}

void EpochMark::SyncMapAfterDelay(const ClusterMap& map, Duration delay) {
  if (map.epoch == synced_map_epoch_) return;
  sync_time_ = std::min(sync_time_, clock_.now + delay);
  if (clock_.now < sync_time_) return;
  KASKADE_COVER("node.epoch_mark_synced");
  RecordMap(map);
  store_.RequestSync();
  synced_map_epoch_ = map.epoch;
  sync_time_ = kNever;
}

void EpochMark::WriteRecord(Epoch epoch) {
  position_ = {std::max(epoch, GetEpoch()), position_.index + 1};
  contents_.store_id = is_damaged_ ? 0 : store_.GetIdentity().store_id;
  store_.InstallRecord(
      kEpochMarkGroup,
      {.position = position_, .kind = EntryKind::kPut, .key = kRecordKey, .metadata = Encode(contents_)},
      /*replace_newer=*/true);
}

}  // namespace kaskade
