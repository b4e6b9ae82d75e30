#include "simulation/batch_workload.h"

#include <fmt/format.h>

namespace kaskade::simulation {
namespace {

std::string DrawTag(Random& random) { return random.DrawOneOf<std::string>({"", "a", "ab", "b"}); }

void AddReservedEntries(Random& random, uint64_t hash, Metadata& metadata) {
  metadata[kTagMetadataName] = DrawTag(random);
  if (random.DrawFlag(0.4))
    metadata[kGarbageKeyMetadataName] = MakeRoutedKey(fmt::format("g{}", random.DrawIndex(3)), hash);
}

KeyCondition DrawKeyCondition(Random& random, const ClientHistory& history, uint32_t key) {
  constexpr auto kKindCount = static_cast<size_t>(KeyCondition::Kind::kTagAtMost) + 1;
  const std::vector<ClientHistory::SeenValue>& seen = history.GetSeenValues(key);
  return {.key = history.GetKeys()[key],
          .kind = static_cast<KeyCondition::Kind>(random.DrawIndex(kKindCount)),
          .version = seen.empty() ? Version() : seen.back().version,
          .tag = DrawTag(random),
          .or_absent = random.DrawFlag(0.3)};
}

}  // namespace

Batch DrawBatch(Random& random, ClientHistory& history, const Operation& write, Metadata& metadata,
                std::vector<Operation>& side_operations) {
  const std::vector<std::string>& keys = history.GetKeys();
  const uint64_t hash = GetKeyHash(keys[write.key]);
  Batch batch;
  if (write.type == Operation::Type::kPut) AddReservedEntries(random, hash, metadata);
  if (random.DrawFlag(0.3)) return batch;
  for (uint32_t key = 0; key < keys.size(); ++key) {
    if (GetKeyHash(keys[key]) != hash) continue;
    if (batch.conditions.size() < 2 && random.DrawFlag(0.15)) {
      batch.conditions.push_back(DrawKeyCondition(random, history, key));
      if (key == write.key && random.DrawFlag(0.5)) batch.conditions.back().key.clear();
    }
    if (key == write.key || batch.side_records.size() == 4 || random.DrawFlag(0.5)) continue;
    SideRecord& record =
        batch.side_records.emplace_back(SideRecord{.key = keys[key], .is_delete = random.DrawFlag(0.4)});
    Operation& operation = side_operations.emplace_back(Operation{.start_ns = write.start_ns, .key = key});
    operation.type = record.is_delete ? Operation::Type::kDelete : Operation::Type::kPut;
    if (record.is_delete) continue;
    operation.value = history.CreateValue(0);
    record.metadata = ClientHistory::MakeMetadata(operation.value);
    AddReservedEntries(random, hash, record.metadata);
  }
  const std::string local_key = MakeGroupLocalKey("f", hash);
  if (random.DrawFlag(0.1)) {
    batch.conditions.push_back(
        {.key = local_key, .kind = KeyCondition::Kind::kTagAtMost, .tag = DrawTag(random), .or_absent = true});
  }
  if (random.DrawFlag(0.1))
    batch.side_records.push_back({.key = local_key, .metadata = {{kTagMetadataName, DrawTag(random)}}});
  if (random.DrawFlag(0.03))
    batch.side_records.push_back({.key = MakeRoutedKey("v", hash), .options = {.appends_version = true}});
  if (random.DrawFlag(0.1)) batch.side_records.push_back({.key = MakeRoutedKey("g0", hash), .is_delete = true});
  return batch;
}

}  // namespace kaskade::simulation
