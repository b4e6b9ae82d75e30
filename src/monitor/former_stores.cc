#include "monitor/former_stores.h"

#include <algorithm>
#include <ranges>

#include "base/instrumentation.h"
#include "base/store_id.h"
#include "map/quorum.h"
#include "monitor/boot_registry.h"

namespace kaskade {
namespace {

bool NamesMember(const GroupRow& row, Member member) {
  return Contains(row.voters, member) || Contains(row.past_members, member);
}

bool IsNamedInAnyRow(const EpochBuilder& builder, Member member) {
  for (const GroupId group : builder.GetGroupIds()) {
    if (NamesMember(builder.GetRow(group), member)) return true;
  }
  return false;
}

bool IsGivenUp(const EpochBuilder& builder, Member member) {
  return !builder.IsCurrent(member) && std::ranges::count(builder.GetLedger(member.node).former_stores,
                                                          member.generation, &FormerStore::generation) == 0;
}

void ReplaceMember(EpochBuilder& builder, GroupId group, Member former, Member current) {
  GroupRow& row = builder.EditRow(group);
  std::ranges::replace(row.past_members, former, current);
  if (!Contains(row.voters, former)) return;
  if (current.generation != kLostGeneration) KASKADE_COVER("monitor: a returned store is a voter again");
  std::ranges::replace(row.voters, former, current);
  if (row.lineage_source == former) row.lineage_source = current;
  builder.StartTerm(group, row.primary == former ? current : row.primary);
}

}  // namespace

void RecordFormerStore(EpochBuilder& builder, NodeId node, Sequence sequence) {
  NodeLedger& ledger = builder.EditLedger(node);
  ledger.former_stores.push_back({ledger.store_id, builder.GetNode(node).generation, ledger.boot_count, sequence});
  const std::vector<FormerStore> stores = ledger.former_stores;
  // A store that has had several generations is checked for a rollback against the latest, even if no row names that.
  std::erase_if(ledger.former_stores, [&](const FormerStore& store) {
    return std::ranges::none_of(stores, [&](const FormerStore& other) {
      return other.store_id == store.store_id && IsNamedInAnyRow(builder, {node, other.generation});
    });
  });
}

void ReinstateReturnedStores(EpochBuilder& builder) {
  if (KASKADE_PLANTED_BUG("forget_former_stores")) return;
  for (NodeId node = 0; node < builder.GetNodes().size(); ++node) {
    NodeLedger& ledger = builder.EditLedger(node);
    std::erase_if(ledger.former_stores, [&](const FormerStore& store) {
      if (store.store_id != ledger.store_id) return false;
      const Member former{node, store.generation};
      const Member current = builder.GetMember(node);
      for (const GroupId group : builder.GetGroupIds()) {
        const GroupRow& row = builder.GetRow(group);
        if (NamesMember(row, former) && !Contains(row.voters, current)) {
          ReplaceMember(builder, group, former, current);
        }
      }
      return !IsNamedInAnyRow(builder, former);
    });
  }
}

void FlagReplacedStores(NodeLedger& ledger) {
  for (FormerStore& store : ledger.former_stores) store.boot_count |= kReplacedStoreFlag;
}

void FlagStoreRenewedBy030(EpochBuilder& builder, const BootRequest& request) {
  if (builder.GetBase().map.HasVersion(ClusterVersion::kServersAfter030) || FindNewestEpoch(request) == 0) return;
  NodeLedger& ledger = builder.EditLedger(request.node);
  const auto has_same_origin = [&](const FormerStore& store) {
    return GetStoreOrigin(store.store_id) == GetStoreOrigin(request.store_id);
  };
  if (std::ranges::any_of(ledger.former_stores, has_same_origin)) return;
  for (FormerStore& store : ledger.former_stores) {
    if (store.store_id == ledger.store_id) store.boot_count |= kReplacedStoreFlag;
  }
}

bool IsSuperseded(const FormerStore& store, const NodeLedger& ledger) {
  return IsRenewedStoreId(ledger.store_id, store.store_id) ||
         ((store.boot_count & kReplacedStoreFlag) != 0 && store.store_id != ledger.store_id);
}

void RecordStoreReturn(EpochBuilder& builder, const BootRequest& request) {
  NodeLedger& ledger = builder.EditLedger(request.node);
  if (request.store_id == ledger.store_id || !builder.GetBase().map.HasVersion(ClusterVersion::kServersAfter030))
    return;
  const auto stores = ledger.former_stores | std::views::reverse;
  const auto former = std::ranges::find(stores, request.store_id, &FormerStore::store_id);
  const bool is_former = former != stores.end();
  if (!is_former && IsRenewedStoreId(request.store_id, ledger.store_id)) return;
  ledger.return_epoch.reset();
  if (FindNewestEpoch(request) == 0 || (is_former && !IsSuperseded(*former, ledger))) return;
  KASKADE_COVER("monitor: a store returns after it was given up");
  ledger.return_epoch = builder.GetEpoch();
}

void EndWaitsForSupersededStores(EpochBuilder& builder, const std::map<NodeId, std::vector<GroupId>>& groups_by_node) {
  for (const auto& [node, groups] : groups_by_node) {
    const NodeLedger ledger = builder.GetLedger(node);
    for (const FormerStore& store : ledger.former_stores) {
      if (!IsSuperseded(store, ledger)) continue;
      for (const GroupId group : groups) {
        const Member voter{node, store.generation};
        const VoterSet& voters = builder.GetRow(group).voters;
        if (!Contains(voters, voter)) continue;
        KASKADE_COVER("monitor: a superseded store is no longer awaited");
        Member successor = builder.GetMember(node);
        if (!IsRenewedStoreId(ledger.store_id, store.store_id) || Contains(voters, successor))
          successor.generation = kLostGeneration;
        if (KASKADE_PLANTED_BUG("renewed_store_ends_wait")) successor.generation = kLostGeneration;
        ReplaceMember(builder, group, voter, successor);
      }
    }
  }
}

void ForgetDeclaredStores(EpochBuilder& builder) {
  const auto is_declared = [&](Member past) { return builder.GetNode(past.node).up && IsGivenUp(builder, past); };
  for (const GroupId group : builder.GetGroupIds()) {
    for (const Member voter : VoterSet(builder.GetRow(group).voters)) {
      if (voter.generation != kLostGeneration && IsGivenUp(builder, voter))
        ReplaceMember(builder, group, voter, {voter.node, kLostGeneration});
    }
    if (std::ranges::none_of(builder.GetRow(group).past_members, is_declared)) continue;
    GroupRow& row = builder.EditRow(group);
    for (const Member past : std::vector(row.past_members)) {
      if (!is_declared(past)) continue;
      std::erase(row.past_members, past);
      // The node may have returned with its data after all.
      if (!NamesNode(row, past.node)) row.past_members.push_back(builder.GetMember(past.node));
    }
  }
}

}  // namespace kaskade
