#include "node/data/message_origin.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "map/ballot.h"

namespace kaskade {
namespace {

// The number of epochs by which a message may be ahead of the map. A new leading monitor skips at least 256.
constexpr Epoch kMaxEpochLead = 16;

bool IsDistant(const ClusterMap& map, Epoch epoch) {
  return epoch > map.epoch + kMaxEpochLead * GetEpochStride(map.epoch) && !KASKADE_PLANTED_BUG("accept_distant_epoch");
}

// `known_number` is the highest term or row version that the node has for the group.
template <HasBallot T>
bool IsSkipped(const ClusterMap& map, T known_number, T number) {
  const Epoch epoch = RoundDownToEpoch(number);
  return epoch > known_number.value() && epoch <= map.epoch && !KASKADE_PLANTED_BUG("accept_skipped_row");
}

}  // namespace

MessageOrigin ClassifyOrigin(const ClusterMap& map, const GroupRow& known_row, const GroupHeader& header) {
  if (IsDistant(map, header.sender_incarnation.value())) return MessageOrigin::kUnknown;
  if (!header.row) return MessageOrigin::kOwnHistory;
  if (IsDistant(map, header.row->version.value())) return MessageOrigin::kUnknown;
  const GroupRow& map_row = map.groups[header.group];
  const bool is_skipped = IsSkipped(map, std::max(map_row.term, known_row.term), header.row->term) ||
                          IsSkipped(map, std::max(map_row.version, known_row.version), header.row->version);
  return is_skipped ? MessageOrigin::kOtherHistory : MessageOrigin::kOwnHistory;
}

bool SkipsRow(const MapDelta& delta, const GroupRow* new_row, RowVersion version) {
  const Epoch epoch = RoundDownToEpoch(version);
  const bool is_kept = delta.base_epoch != 0 && epoch <= delta.base_epoch;
  if (is_kept || epoch > delta.epoch || KASKADE_PLANTED_BUG("apply_map_past_lost_row")) return false;
  return new_row == nullptr || RoundDownToEpoch(new_row->version) < epoch;
}

}  // namespace kaskade
