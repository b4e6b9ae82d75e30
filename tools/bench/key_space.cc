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

GroupId KeySpace::GetGroup(const ClusterMap& map, uint32_t key) const {
  return map.GetGroupOfKey(native_prefix_ + GetName(key));
}

std::map<GroupId, ProbeKeys> KeySpace::FindProbeKeys(const ClusterMap& map) const {
  std::map<GroupId, ProbeKeys> keys;
  boost::unordered_flat_map<GroupId, size_t> counts;
  size_t incomplete_count = map.groups.GetCount();
  for (uint32_t key = uint32_t{1} << 31; incomplete_count > 0; ++key) {
    const GroupId group = GetGroup(map, key);
    if (counts[group] == std::tuple_size_v<ProbeKeys>) continue;
    keys[group][counts[group]++] = key;
    if (counts[group] == std::tuple_size_v<ProbeKeys>) --incomplete_count;
  }
  return keys;
}

}  // namespace kaskade
