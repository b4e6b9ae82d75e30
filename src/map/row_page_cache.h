#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <mutex>
#include <vector>

#include "kaskade/bytes.h"
#include "map/group_row.h"

namespace kaskade {

// Lets the LeafTables of several threads share the decoded rows of equal pages. Thread-safe.
class RowPageCache {
 public:
  // Returns the rows of `block`, which must be well-formed, and may replace it by an equal one that is shared too.
  std::shared_ptr<const GroupRow> DecodePage(uint32_t page_index, Bytes& block);

 private:
  struct Entry {
    Bytes block;
    std::weak_ptr<const GroupRow> rows;
  };

  std::mutex mutex_;
  boost::unordered_flat_map<uint32_t, Entry> entries_;  // The block that was decoded last, by page index.
};

}  // namespace kaskade
