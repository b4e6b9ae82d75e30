#include "base/checksum.h"

#include <isa-l/crc.h>

#include <algorithm>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace kaskade {

uint32_t ComputeCrc32c(std::string_view data, uint32_t prefix_crc) {
  constexpr size_t kMaxCallSize = size_t{1} << 30;  // crc32_iscsi takes an int length.
  uint32_t state = ~prefix_crc;
  while (!data.empty()) {
    const size_t size = std::min(data.size(), kMaxCallSize);
    state =
        crc32_iscsi(reinterpret_cast<unsigned char*>(const_cast<char*>(data.data())), static_cast<int>(size), state);
    data.remove_prefix(size);
  }
  return ~state;
}

uint64_t HashKey(std::string_view key) { return XXH3_64bits(key.data(), key.size()); }

}  // namespace kaskade
