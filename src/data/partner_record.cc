#include "data/partner_record.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/codec.h"
#include "base/instrumentation.h"
#include "data/data_service.h"

namespace kaskade {
namespace {

constexpr const char* kPartnerRecordKey = "partners";

}  // namespace

PartnerRecord::PartnerRecord(NodeContext& context, GroupTable& groups) : context_(context), groups_(groups) {
  if (const std::optional<StoredObject> stored = context.store.Lookup(kPartnerRecordGroup, kPartnerRecordKey)) {
    write_count_ = stored->record.position.index;
    saved_entries_ = Decode<std::vector<Entry>>(stored->record.metadata).value_or(std::vector<Entry>());
  }
}

TargetSet PartnerRecord::GetSavedPartners(GroupId group) const {
  const auto entry = std::ranges::find(saved_entries_, group, &Entry::group);
  return entry == saved_entries_.end() ? TargetSet() : entry->partners;
}

void PartnerRecord::Sweep(bool is_monitored) {
  const std::map<GroupId, TargetSet> previous_changes = std::exchange(pending_changes_, {});
  for (const GroupId group : groups_.ids()) {
    Replica& replica = groups_.Find(group)->replica();
    if (replica.restarted) continue;
    TargetSet partners = replica.ListOtherLiveNodes(replica.row.voters);
    if (!replica.IsVoter() || (is_monitored && partners.size() != 1)) partners.clear();
    if (partners == replica.partners) continue;
    const auto previous = previous_changes.find(group);
    const bool is_confirmed = !is_monitored || (previous != previous_changes.end() && previous->second == partners);
    (is_confirmed ? replica.partners : pending_changes_[group]) = std::move(partners);
  }
  Save();
}

void PartnerRecord::Clear() {
  for (const GroupId group : groups_.ids()) {
    Replica& replica = groups_.Find(group)->replica();
    if (!replica.restarted) replica.partners.clear();
  }
  Save();
}

void PartnerRecord::Save() {
  std::vector<Entry> entries;
  for (const GroupId group : groups_.ids()) {
    const TargetSet& partners = groups_.Find(group)->replica().partners;
    if (!partners.empty()) entries.push_back({group, partners});
  }
  if (entries == saved_entries_) return;
  KASKADE_COVER("data service: save the partner record");
  if (entries.size() != saved_entries_.size()) {
    spdlog::info("after a crash, {} groups would wait for all voters that are up now", entries.size());
  }
  saved_entries_ = std::move(entries);
  context_.store.InstallRecord(kPartnerRecordGroup,
                               {.position = {0, ++write_count_},
                                .kind = EntryKind::kPut,
                                .key = kPartnerRecordKey,
                                .metadata = Encode(saved_entries_)},
                               /*replace_newer=*/true);
  context_.store.RequestSync();
}

}  // namespace kaskade
