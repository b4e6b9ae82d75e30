#include "store/unproven_versions.h"

#include <fmt/format.h>

#include "base/codec.h"
#include "store/reserved_groups.h"

namespace kaskade {
namespace {

constexpr uint64_t kFinalLogTerm = 2;  // In the position of a record of kUnprovenGroup. The others have 1.

std::string MakeGroupPrefix(GroupId group) { return fmt::format("{:08x}", group); }

std::string MakeIndexPrefix(GroupId group, LogIndex index) {
  return fmt::format("{}{:016x}", MakeGroupPrefix(group), index);
}

std::string MakeRecordKey(GroupId group, const ObjectRecord& version) {
  return fmt::format("{}{:016x}{}", MakeIndexPrefix(group, version.position.index), version.position.term, version.key);
}

}  // namespace

ObjectRecord MakeUnprovenRecord(GroupId group, const ObjectRecord& version, LogIndex index, bool is_in_final_log) {
  return {.position = {is_in_final_log ? kFinalLogTerm : 1, index},
          .kind = EntryKind::kPut,
          .key = MakeRecordKey(group, version),
          .metadata = Encode(version)};
}

std::vector<ObjectRecord> ScanUnprovenVersions(Store& store, GroupId group, LogIndex after_index, size_t limit) {
  std::vector<ObjectRecord> versions;
  for (const ObjectRecord& record :
       store.ScanByKey(kUnprovenGroup, MakeGroupPrefix(group), MakeIndexPrefix(group, after_index + 1), limit)) {
    versions.push_back(Decode<ObjectRecord>(record.metadata).value());
  }
  return versions;
}

std::optional<ObjectRecord> FindUnprovenVersion(Store& store, GroupId group, const ObjectRecord& record) {
  for (const uint64_t term : {record.position.term, uint64_t{0}}) {
    const std::string key = MakeRecordKey(group, {.position = {term, record.position.index}, .key = record.key});
    if (const std::optional<StoredObject> stored = store.Lookup(kUnprovenGroup, key))
      return Decode<ObjectRecord>(stored->record.metadata);
  }
  return std::nullopt;
}

bool WasInFinalLog(Store& store, GroupId group, const ObjectRecord& version) {
  const std::optional<StoredObject> stored = store.Lookup(kUnprovenGroup, MakeRecordKey(group, version));
  return stored && stored->record.position.term == kFinalLogTerm;
}

void EraseUnprovenVersion(Store& store, GroupId group, const ObjectRecord& version) {
  store.EraseRecord(kUnprovenGroup, MakeRecordKey(group, version));
}

void MoveUnprovenVersions(Store& store, GroupId group,
                          const std::function<std::optional<GroupId>(std::string_view key)>& find_owner) {
  constexpr size_t kPageSize = 1024;
  for (std::string cursor;;) {
    const std::vector<ObjectRecord> records =
        store.ScanByKey(kUnprovenGroup, MakeGroupPrefix(group), cursor, kPageSize);
    for (const ObjectRecord& record : records) {
      const ObjectRecord version = Decode<ObjectRecord>(record.metadata).value();
      if (const std::optional<GroupId> owner = find_owner(version.key)) {
        store.InstallRecord(
            kUnprovenGroup,
            MakeUnprovenRecord(*owner, version, record.position.index, record.position.term == kFinalLogTerm),
            /*replace_newer=*/true);
      }
      store.EraseRecord(kUnprovenGroup, record.key);
    }
    if (records.size() < kPageSize) return;
    cursor = records.back().key;
  }
}

}  // namespace kaskade
