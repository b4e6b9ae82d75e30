#include "gateway/buckets/key_listing.h"

#include "gateway/legacy/open_upload_converter.h"
#include "gateway/s3_request.h"
#include "wire/common_prefix.h"

namespace kaskade::gateway {
namespace {

// Each native listing asks every node, so a page ends early rather than take more of them.
constexpr int kMaxNativeListings = 64;
constexpr size_t kMinNativeLimit = 32;
constexpr size_t kMaxNativeLimit = 1001;

std::string_view FindCommonPrefix(const KeyQuery& query, std::string_view key) {
  if (query.native_prefix.starts_with(kRoutedKeyPrefix)) key = key.substr(0, key.find('\0'));
  return CommonPrefixRule{query.prefix, query.delimiter}.FindCommonPrefix(key);
}

// Returns the entry of the native object `info`, or nothing if the query omits it.
Task<std::optional<KeyEntry>> MakeEntry(Storage& storage, const KeyQuery& query, ObjectInfo info) {
  if (legacy::IsTentative(info)) {
    std::optional<ObjectInfo> confirmed = co_await legacy::ConfirmObject(storage, info);
    if (!confirmed) co_return std::nullopt;
    info = std::move(*confirmed);
  }
  std::string key = info.key.substr(query.native_prefix.size());
  if (query.is_hidden && query.is_hidden(info)) co_return std::nullopt;
  const std::string_view common_prefix = FindCommonPrefix(query, key);
  if (!common_prefix.empty()) co_return KeyEntry{std::string(common_prefix), std::nullopt};
  co_return KeyEntry{std::move(key), std::move(info)};
}

std::string GetInitialCursor(const KeyQuery& query, std::string_view marker) {
  if (marker.empty()) return {};
  // Cutting a longer marker does not change how it compares with any key.
  marker = marker.substr(0, kMaxKeySize - query.native_prefix.size() - kAfterAllKeys.size());
  const std::string_view common_prefix = FindCommonPrefix(query, marker);
  if (!common_prefix.empty()) return fmt::format("{}{}{}", query.native_prefix, common_prefix, kAfterAllKeys);
  return fmt::format("{}{}", query.native_prefix, marker);
}

// Where common prefixes are large, most of a native page is skipped, so the next listing asks for less.
size_t ComputeNativeLimit(size_t useful_count) {
  return std::clamp(4 * useful_count, kMinNativeLimit, kMaxNativeLimit);
}

}  // namespace

Task<KeyPage> ListKeys(Storage& storage, const KeyQuery& query) {
  KeyPage page;
  if (query.max_count == 0 || query.prefix.size() > kMaxS3KeySize) co_return page;
  std::string cursor = GetInitialCursor(query, query.marker);
  const std::string native_prefix = query.native_prefix + query.prefix;
  std::string native_delimiter = query.delimiter.size() <= kMaxS3KeySize ? query.delimiter : std::string();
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
      if (!entry->info) cursor = fmt::format("{}{}{}", query.native_prefix, entry->key, kAfterAllKeys);
      page.entries.push_back(*std::move(entry));
    }
    // The client ends a page early if its common prefixes are costly to pass.
    const bool is_costly = !native_delimiter.empty() && native_page.objects.size() < limit;
    if (!page.truncated || ((is_costly || listing_count >= kMaxNativeListings) && !page.entries.empty()))
      co_return page;
    limit = ComputeNativeLimit(useful_count);
  }
}

Task<KeyPage> ListOpenUploads(Storage& storage, KeyQuery query, std::string id_marker) {
  for (std::string* text : {&query.prefix, &query.delimiter, &query.marker}) *text = EncodeSortableKey(*text);
  // A zero byte follows the ID, so a byte of 1 sorts after the rest of its key.
  if (!query.marker.empty()) query.marker += fmt::format("{}{}\1", '\0', id_marker.empty() ? kAfterAllKeys : id_marker);
  KeyPage page = co_await ListKeys(storage, query);
  for (KeyEntry& entry : page.entries) entry.key = DecodeSortableKey(entry.key);
  co_return page;
}

}  // namespace kaskade::gateway
