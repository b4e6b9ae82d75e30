#pragma once

// Rule O: a store that its node has left, such as a disk that was not mounted, keeps its memberships for its return.

#include <map>
#include <vector>

#include "monitor/epochs/epoch_builder.h"

namespace kaskade {

// In FormerStore::boot_count: a replacement has followed that store.
inline constexpr uint64_t kReplacedStoreFlag = uint64_t{1} << 63;

// Remembers the current store of `node`, whose highest durable sequence seen is `sequence`, and forgets the former
// stores that no row names. Call it before the node gets its next generation.
void RecordFormerStore(EpochBuilder& builder, NodeId node, Sequence sequence);

// In each row that names an earlier generation of a node's current store, replaces that generation with the current
// one. A held group keeps its row, and gets the replacement in the epoch that releases it.
void ReinstateReturnedStores(EpochBuilder& builder);

// Gives kLostGeneration to each voter whose store an operator has given up, so that no peering waits for it. Removes
// such a store from the past members once its node runs on another. Clients take any that remains for a possible holder
// of the payloads that all others lack.
void ForgetDeclaredStores(EpochBuilder& builder);

// Call for a boot for which IsFirstBootOfReplacement holds.
void FlagReplacedStores(NodeLedger& ledger);

// Release 0.3.0 draws an unrelated ID for a store that it salvages or renews. Below cluster version 4, a boot with an
// unknown ID and a log therefore supersedes the node's latest store. Call it after RecordFormerStore.
void FlagStoreRenewedBy030(EpochBuilder& builder, const BootRequest& request);

// Whether the disk of `store` is known to have failed: a replacement has followed it, or its node runs on the same data
// under a renewed store ID, after a salvage or a detected rollback.
bool IsSuperseded(const FormerStore& store, const NodeLedger& ledger);

// Rule Q: a group may have continued without the report of a store that was given up or superseded, so an entry that
// such a store drops after its return may be acknowledged. Call it before the ledger has the store of `request`.
void RecordStoreReturn(EpochBuilder& builder, const BootRequest& request);

// Replaces each awaited voter whose store is superseded: by the renewal of that store, which may still hold the entries
// that it has acknowledged, or else by kLostGeneration.
void EndWaitsForSupersededStores(EpochBuilder& builder, const std::map<NodeId, std::vector<GroupId>>& groups_by_node);

}  // namespace kaskade
