#include "gateway/key_listing.h"

#include "gateway/layout.h"
#include "gateway/s3_request.h"
#include "gateway/upload_records.h"
#include "wire/common_prefix.h"

namespace kaskade::gateway {
namespace {

// Each native listing asks every node, so a page ends early rather than take more of them.
constexpr int kMaxNativeListings = 64;
constexpr size_t kMinNativeLimit = 32;
constexpr size_t kMaxNativeLimit = 1001;

std::string_view FindCommonPrefix(const KeyQuery& query, std::string_view key) {
  return CommonPrefixRule{query.prefix, query.delimiter}.FindCommonPrefix(key);
}

// Returns the start of the native keys of `key`, and of all keys that start with it.
std::string MakeNativePrefix(const KeyQuery& query, std::string_view key) {
  return query.native_prefix + (query.suffix_size == 0 ? std::string(key) : EncodeIndexedKey(key));
}

// Returns the entry of the native object `info`, or nothing if the query omits it.
Task<std::optional<KeyEntry>> MakeEntry(Storage& storage, const KeyQuery& query, ObjectInfo info) {
  if (IsTentative(info)) {
    std::optional<ObjectInfo> confirmed = co_await ConfirmObject(storage, *query.buckets, info);
    if (!confirmed) co_return std::nullopt;
    info = std::move(*confirmed);
  }
  std::string key = info.key.substr(query.native_prefix.size());
  key.resize(key.size() - std::min(key.size(), query.suffix_size));
  if (query.suffix_size != 0) key = DecodeIndexedKey(std::move(key));
  if (!key.starts_with(query.prefix) || (query.is_hidden && query.is_hidden(info))) co_return std::nullopt;
  const std::string_view common_prefix = FindCommonPrefix(query, key);
  if (!common_prefix.empty()) co_return KeyEntry{std::string(common_prefix), std::nullopt};
  co_return KeyEntry{std::move(key), std::move(info)};
}

std::string GetInitialCursor(const KeyQuery& query) {
  if (query.marker.empty()) return {};
  // Cutting a longer marker does not change how it compares with any key.
  const std::string_view marker = std::string_view(query.marker).substr(0, kMaxS3KeySize + 1);
  const std::string_view common_prefix = FindCommonPrefix(query, marker);
  if (!common_prefix.empty()) return MakeNativePrefix(query, common_prefix).append(kAfterAllKeys);
  return MakeNativePrefix(query, marker) + query.marker_suffix.substr(0, query.suffix_size + 1);
}

}  // namespace

Task<KeyPage> ListKeys(Storage& storage, const KeyQuery& query) {
  KeyPage page;
  if (query.max_count == 0 || query.prefix.size() > kMaxS3KeySize) co_return page;
  std::string cursor = GetInitialCursor(query);
  const std::string native_prefix = MakeNativePrefix(query, query.prefix);
  // The nodes would also find the delimiter in a suffix.
  std::string native_delimiter =
      query.suffix_size == 0 && query.delimiter.size() <= kMaxS3KeySize ? query.delimiter : std::string();
  size_t limit = native_delimiter == query.delimiter ? std::min(query.max_count + 1, kMaxNativeLimit) : kMaxNativeLimit;
  for (int listing_count = 1;; ++listing_count) {
    ListPage native_page = co_await storage.List(native_prefix, cursor, limit, native_delimiter);
    page.truncated = native_page.truncated;
    size_t useful_count = 0;  // The native keys up to the last one that was not skipped.
    for (size_t index = 0; index < native_page.objects.size(); ++index) {
      std::string native_key = native_page.objects[index].key;
      if (native_key <= cursor) continue;
      useful_count = index + 1;
      std::optional<KeyEntry> entry = co_await MakeEntry(storage, query, std::move(native_page.objects[index]));
      if (!entry && !CommonPrefixRule{native_prefix, native_delimiter}.FindCommonPrefix(native_key).empty()) {
        // This key stood for its common prefix, which may have others that are not hidden.
        native_delimiter.clear();
        page.truncated = true;
        break;
      }
      cursor = std::move(native_key);
      if (!entry) continue;
      if (page.entries.size() == query.max_count) {
        page.truncated = true;
        co_return page;
      }
      if (!entry->info) cursor = MakeNativePrefix(query, entry->key).append(kAfterAllKeys);
      page.entries.push_back(*std::move(entry));
    }
    // The client ends a page early if its common prefixes are costly to pass.
    const bool is_costly = !native_delimiter.empty() && native_page.objects.size() < limit;
    if (!page.truncated || ((is_costly || listing_count >= kMaxNativeListings) && !page.entries.empty()))
      co_return page;
    // Where common prefixes are large, most of a native page is skipped, so ask for less.
    limit = std::clamp(4 * useful_count, kMinNativeLimit, kMaxNativeLimit);
  }
}

}  // namespace kaskade::gateway
