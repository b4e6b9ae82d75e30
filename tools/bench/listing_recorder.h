#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <mutex>
#include <span>
#include <vector>

#include "bench/population.h"
#include "history/operation.h"

namespace kaskade {

inline constexpr uint32_t kListingPageSize = 1000;

struct ListedKey {
  uint32_t key = 0;
  ValueId value = kNoValue;  // Never kNoValue. Through S3 it is a fingerprint (bench/listed_etags.h).
};

// Turns the pages of one generator into operations of the history: a page reads each key of its range, also those that
// it omits. Thread-safe.
//
// Of consecutive pages that agree on a key, it keeps the first to end and the last to start. The others are
// linearizable if these two are, so memory grows with the keys and their versions, and not with the pages
// (journal/listing-check.md).
class ListingRecorder {
 public:
  // `population` must outlive this object.
  explicit ListingRecorder(const Population& population) : population_(population) {}

  // `listing.key` is the first key of the page's range. Requires: `keys` ascend from there, and a truncated page has
  // one.
  void RecordPage(const Operation& listing, std::span<const ListedKey> keys, bool is_truncated);
  // Call it before a delete of `key` starts, since pages that omit a key before and after a delete prove different
  // facts.
  void RecordDeleteStart(uint32_t key);

  // Returns the operations of all pages so far, and forgets those.
  std::vector<Operation> TakeOperations();

 private:
  static constexpr uint32_t kBlockSize = 256;
  static constexpr uint32_t kNoPage = UINT32_MAX;

  struct PageInterval {
    uint64_t start_ns = 0;
    uint64_t end_ns = 0;
  };

  // Consecutive pages with the same value for one key, by their indexes into `pages_`.
  struct Run {
    ValueId value = kNoValue;
    uint32_t first_ended_page = kNoPage;
    uint32_t last_started_page = kNoPage;
  };

  void AddToRun(uint32_t key, ValueId value, Run& run);
  void FinishRun(uint32_t key, Run& run);

  const Population& population_;
  std::mutex mutex_;
  std::vector<PageInterval> pages_;
  std::map<uint32_t, std::array<Run, kBlockSize>> blocks_;  // By key / kBlockSize.
  std::vector<Operation> operations_;                       // Of the finished runs.
};

}  // namespace kaskade
