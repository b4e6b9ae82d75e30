#include "base/checksum.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <string>

namespace kaskade {
namespace {

TEST(ChecksumTest, CombinedCrcEqualsCrcOfConcatenation) {
  std::string data(size_t{1} << 20, '\0');
  std::ranges::generate(data, [random = std::mt19937()]() mutable { return static_cast<char>(random()); });
  const std::string_view view = data;
  for (const size_t prefix_size : {0, 1, 7, 4096, 333'333, 1 << 19, (1 << 20) - 1, 1 << 20}) {
    const std::string_view suffix = view.substr(prefix_size);
    EXPECT_EQ(CombineCrc32c(ComputeCrc32c(view.substr(0, prefix_size)), ComputeCrc32c(suffix), suffix.size()),
              ComputeCrc32c(view))
        << "prefix_size " << prefix_size;
  }
}

}  // namespace
}  // namespace kaskade
