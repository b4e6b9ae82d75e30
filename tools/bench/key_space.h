#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/checksum.h"
#include "map/cluster_map.h"

namespace kaskade {

// A probe writes these keys of its group in turn, and reads the one that it wrote longest ago. So its reads check
// recent writes, but in normal operation do not wait for one in flight.
using ProbeKeys = std::array<uint32_t, 8>;

// A read and a write of one of `keys` every `interval_ns`, from `next_ns` until `end_ns`.
struct ProbeOrder {
  GroupId group = 0;
  ProbeKeys keys{};
  uint64_t next_ns = 0;
  uint64_t interval_ns = 0;
  uint64_t end_ns = 0;
};

// Returns the index of the generator that probes `group` around a fault.
inline uint32_t GetProbingGenerator(GroupId group, uint32_t generator_count) { return group % generator_count; }

// Names the keys of a run by number: preloaded keys from 0, then created keys, and probe keys from 2^31.
// Names sort like numbers.
class KeySpace {
 public:
  // A gateway stores the object NAME as the native object `native_prefix` + NAME.
  explicit KeySpace(uint32_t run_id, std::string native_prefix = "");

  const std::string& GetPrefix() const { return prefix_; }
  std::string GetName(uint32_t key) const;
  // The inverse of GetName.
  std::optional<uint32_t> ParseName(std::string_view name) const;
  uint64_t GetHash(uint32_t key) const { return HashKey(native_prefix_ + GetName(key)); }

  // Returns the probe keys of each group of `map`.
  std::map<GroupId, ProbeKeys> FindProbeKeys(const ClusterMap& map) const;

 private:
  std::string prefix_;
  std::string native_prefix_;
};

}  // namespace kaskade
