// The part of continuity.h that needs a client's map. Programs without a client link only the rest.

#include "client/feed/continuity.h"
#include "client/routing/map_cache.h"

namespace kaskade {

// A lower lineage alone proves nothing: the voters from before a `declare-lost` may still run.
bool IsLineageAbandoned(Epoch lineage, const FeedStatus& status, const ClusterMap& map, MapCache& map_cache) {
  if (status.lineage >= lineage || status.lineage != map.groups[status.group].lineage) return false;
  // A lineage is the epoch that starts it, so each later map of that history has it.
  return map.epoch >= lineage || map_cache.CheckEpochIsAbandoned(lineage);
}

}  // namespace kaskade
