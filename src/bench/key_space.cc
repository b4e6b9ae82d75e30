#include "bench/key_space.h"

#include <fmt/format.h>

namespace kaskade {

KeySpace::KeySpace(uint32_t run_id) : prefix_(fmt::format("bench/{:08x}/", run_id)) {}

std::string KeySpace::GetName(uint32_t key) const {
  std::string name(prefix_.size() + 2 * sizeof(key), '0');
  prefix_.copy(name.data(), prefix_.size());
  for (auto digit = name.rbegin(); key != 0; key >>= 4) *digit++ = "0123456789abcdef"[key & 15];
  return name;
}

std::vector<ProbeKeys> KeySpace::FindProbeKeys(const ClusterMap& map) const {
  std::vector<ProbeKeys> keys(map.groups.size());
  std::vector<size_t> counts(keys.size());
  size_t incomplete_count = keys.size();
  for (uint32_t key = uint32_t{1} << 31; incomplete_count > 0; ++key) {
    const GroupId group = map.GetGroupOfKey(GetName(key));
    if (counts[group] == keys[group].size()) continue;
    keys[group][counts[group]++] = key;
    if (counts[group] == keys[group].size()) --incomplete_count;
  }
  return keys;
}

}  // namespace kaskade
