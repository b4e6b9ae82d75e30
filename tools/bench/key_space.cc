#include "bench/key_space.h"

#include <fmt/format.h>

#include "base/text.h"

namespace kaskade {

KeySpace::KeySpace(uint32_t run_id, std::string native_prefix)
    : prefix_(fmt::format("bench/{:08x}/", run_id)), native_prefix_(std::move(native_prefix)) {}

std::string KeySpace::GetName(uint32_t key) const {
  std::string name(prefix_.size() + 2 * sizeof(key), '0');
  prefix_.copy(name.data(), prefix_.size());
  for (auto digit = name.rbegin(); key != 0; key >>= 4) *digit++ = "0123456789abcdef"[key & 15];
  return name;
}

std::optional<uint32_t> KeySpace::ParseName(std::string_view name) const {
  if (name.size() != prefix_.size() + (2 * sizeof(uint32_t)) || !name.starts_with(prefix_)) return std::nullopt;
  return ParseUnsigned<uint32_t>(name.substr(prefix_.size()), /*base=*/16);
}

// The keys alternate between the halves of their group, so that its probes reach both children of a split.
std::map<GroupId, ProbeKeys> KeySpace::FindProbeKeys(const ClusterMap& map) const {
  constexpr size_t kKeysPerHalf = std::tuple_size_v<ProbeKeys> / 2;
  const GroupTree tree = map.groups.GetTree();
  std::map<GroupId, ProbeKeys> keys;
  boost::unordered_flat_map<GroupId, size_t> counts;  // By child.
  size_t incomplete_count = 2 * map.groups.GetCount();
  for (uint32_t key = uint32_t{1} << 31; incomplete_count > 0 && key != 0; ++key) {
    const uint64_t hash = GetHash(key);
    const GroupId group = map.GetGroupOfHash(hash);
    const GroupId child = tree.GetGroupAtDepth(hash, tree.GetDepth(group) + 1);
    size_t& count = counts[child];
    if (count == kKeysPerHalf) continue;
    keys[group][(2 * count) + (child - tree.GetChild(group, 0))] = key;
    if (++count == kKeysPerHalf) --incomplete_count;
  }
  return keys;
}

}  // namespace kaskade
