#include "gateway/key_listing.h"

#include "gateway/layout.h"
#include "gateway/s3_request.h"

namespace kaskade::gateway {
namespace {

// Each native listing asks every node, so a page ends early rather than take more of them.
constexpr int kMaxNativeListings = 64;
constexpr size_t kMinNativeLimit = 32;
constexpr size_t kMaxNativeLimit = 1001;

// Returns the common prefix that `key` is rolled up into, or an empty view.
std::string_view FindCommonPrefix(const KeyQuery& query, std::string_view key) {
  if (query.delimiter.empty() || !key.starts_with(query.prefix)) return {};
  const size_t position = key.find(query.delimiter, query.prefix.size());
  return position == std::string_view::npos ? std::string_view() : key.substr(0, position + query.delimiter.size());
}

std::string GetInitialCursor(const KeyQuery& query) {
  if (query.marker.empty()) return {};
  // Cutting a longer marker does not change how it compares with any key.
  const std::string_view marker = std::string_view(query.marker).substr(0, kMaxS3KeySize + 1);
  const std::string_view common_prefix = FindCommonPrefix(query, marker);
  if (!common_prefix.empty()) return fmt::format("{}{}{}", query.native_prefix, common_prefix, kAfterAllKeys);
  return fmt::format("{}{}{}", query.native_prefix, marker, query.marker_suffix.substr(0, query.suffix_size + 1));
}

}  // namespace

Task<KeyPage> ListKeys(Storage& storage, const KeyQuery& query) {
  KeyPage page;
  if (query.max_count == 0 || query.prefix.size() > kMaxS3KeySize) co_return page;
  std::string cursor = GetInitialCursor(query);
  size_t limit = query.delimiter.empty() ? std::min(query.max_count + 1, kMaxNativeLimit) : kMaxNativeLimit;
  for (int listing_count = 1;; ++listing_count) {
    ListPage native_page = co_await storage.List(query.native_prefix + query.prefix, cursor, limit);
    size_t useful_count = 0;  // The native keys up to the last one that was not skipped.
    for (size_t index = 0; index < native_page.objects.size(); ++index) {
      ObjectInfo& info = native_page.objects[index];
      if (info.key <= cursor) continue;
      useful_count = index + 1;
      cursor = info.key;
      std::string key = info.key.substr(query.native_prefix.size());
      key.resize(key.size() - std::min(key.size(), query.suffix_size));
      if (!key.starts_with(query.prefix) || (query.is_hidden && query.is_hidden(info))) continue;
      if (page.entries.size() == query.max_count) {
        page.truncated = true;
        co_return page;
      }
      const std::string_view common_prefix = FindCommonPrefix(query, key);
      if (common_prefix.empty()) {
        page.entries.push_back({std::move(key), std::move(info)});
      } else {
        cursor = fmt::format("{}{}{}", query.native_prefix, common_prefix, kAfterAllKeys);
        page.entries.push_back({std::string(common_prefix), std::nullopt});
      }
    }
    page.truncated = native_page.truncated;
    if (!page.truncated || (listing_count >= kMaxNativeListings && !page.entries.empty())) co_return page;
    // Where common prefixes are large, most of a native page is skipped, so ask for less.
    limit = std::clamp(4 * useful_count, kMinNativeLimit, kMaxNativeLimit);
  }
}

}  // namespace kaskade::gateway
