#pragma once

#include <cstdint>
#include <vector>

#include "store/disk/store_state.h"

namespace kaskade {

// What the running and the last finished pass of the scrub read. It is stored with the scrub's cursor.
struct ScrubCoverage {
  struct Group {
    GroupInstance instance = 0;
    Epoch lineage = 0;
    LogIndex applied_index = 0;
  };
  struct Pass {
    uint64_t start_unix_us = 0;
    std::vector<Group> groups;  // Those that lacked no payload at the start.
  };

  // Requires: the pass will read the payloads of all records that `state` has now.
  void StartPass(const StoreState& state);
  void FinishPass();
  // See Store::GetScrubbedIndex. A pass counts until the next one is due to end, two periods after its own start.
  LogIndex GetScrubbedIndex(const StoreState& state, GroupId group, uint64_t now_unix_us) const;

  Pass running;
  Pass finished;
};

}  // namespace kaskade
