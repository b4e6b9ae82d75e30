#include "client/operations/routed_listing.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "wire/common_prefix.h"

namespace kaskade {
namespace {

TEST(RoutedListingTest, PagesHaveEachEntryOnceAlsoIfHashesContainTheDelimiter) {
  std::mt19937 random(1);
  const auto draw_text = [&](size_t min_size, size_t max_size) {
    std::string text(min_size + (random() % (max_size - min_size + 1)), 'a');
    for (char& character : text) character = std::array{'\0', '/', '/', 'a', 'a', '\xFF'}.at(random() % 6);
    return text;
  };
  for (int round = 0; round < 2000; ++round) {
    std::set<std::string> keys;
    const std::string routed_prefix(kRoutedKeyPrefix);
    for (size_t count = random() % 40; count > 0; --count) {
      keys.insert(routed_prefix + draw_text(kKeyHashSize, kKeyHashSize + 3));
      keys.insert(*keys.rbegin() + draw_text(1, kKeyHashSize));
    }
    const auto list_keys = [&](const ListOptions& options, const Callback<Result<ListPage>>& done) {
      ListPage page;
      for (auto key = keys.upper_bound(options.start_after); key != keys.end() && !page.truncated; ++key) {
        if (!key->starts_with(options.prefix)) continue;
        page.truncated = page.objects.size() == options.limit;
        if (!page.truncated) page.objects.push_back({*key});
      }
      done(page);
    };
    ListOptions options{.prefix = routed_prefix + draw_text(0, 1), .limit = static_cast<uint32_t>(1 + (random() % 5))};
    const std::string delimiter = draw_text(1, 2);
    const CommonPrefixRule rule{options.prefix, delimiter};
    const auto get_entry = [&](const std::string& key) {
      return std::pair(std::string(rule.GetEntryName(key)), rule.FindCommonPrefix(key).empty());
    };
    std::set<std::pair<std::string, bool>> expected_entries;
    for (const std::string& key : keys) {
      if (key.starts_with(options.prefix)) expected_entries.insert(get_entry(key));
    }
    std::vector<std::pair<std::string, bool>> entries;
    for (bool has_more = true; has_more && entries.size() <= keys.size();) {
      ListRoutedKeys(list_keys, options, delimiter, [&](const Result<ListPage>& page) {
        for (const ObjectInfo& info : page->objects) entries.push_back(get_entry(info.key));
        has_more = page->truncated;
        if (has_more) options.start_after = page->objects.back().key;
      });
    }
    ASSERT_EQ(entries, std::vector(expected_entries.begin(), expected_entries.end())) << "round " << round;
  }
}

}  // namespace
}  // namespace kaskade
