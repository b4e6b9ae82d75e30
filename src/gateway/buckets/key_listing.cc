#include "gateway/buckets/key_listing.h"

#include <map>
#include <set>

#include "gateway/layout.h"
#include "gateway/multipart/upload_records.h"
#include "gateway/s3_request.h"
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

// Returns the entry of the native object `info`, or nothing if the query omits it.
Task<std::optional<KeyEntry>> MakeEntry(Storage& storage, const KeyQuery& query, ObjectInfo info) {
  if (IsTentative(info)) {
    std::optional<ObjectInfo> confirmed = co_await ConfirmObject(storage, *query.buckets, info);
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
  marker = marker.substr(0, kMaxS3KeySize + 1);
  const std::string_view common_prefix = FindCommonPrefix(query, marker);
  if (!common_prefix.empty()) return fmt::format("{}{}{}", query.native_prefix, common_prefix, kAfterAllKeys);
  return fmt::format("{}{}", query.native_prefix, marker);
}

std::string_view TruncateAtZeroByte(std::string_view key) { return key.substr(0, key.find('\0')); }

std::string ExtractIndexedKey(const KeyQuery& query, const ObjectInfo& info) {
  std::string key = info.key.substr(query.native_prefix.size());
  key.resize(key.size() - std::min(key.size(), 1 + kUploadIdSize));
  return key;
}

// Checks the first upload of each common prefix in `page`, concurrently, and returns the IDs of the active ones.
Task<std::set<std::string>> FindActiveFirstUploads(Storage& storage, const KeyQuery& query, const ListPage& page,
                                                   const UploadPredicate& is_active) {
  std::vector<std::string> ids;
  std::set<std::string> prefixes = {""};
  for (const ObjectInfo& info : page.objects) {
    const std::string key = ExtractIndexedKey(query, info);
    if (prefixes.emplace(FindCommonPrefix(query, key)).second) ids.push_back(ExtractUploadId(info.key));
  }
  std::set<std::string> active_ids;
  const auto check_upload = [&](size_t index) -> Task<> {
    const bool is_upload_active = co_await is_active(ids[index]);
    if (is_upload_active) active_ids.insert(ids[index]);
  };
  co_await RunConcurrently(storage.GetExecutor(), ids.size(), check_upload);
  co_return active_ids;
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

// A zero byte separates key and ID, but may also be in a key. So the native order is right only between keys that
// differ before their first zero byte. Each run of other keys is read to its end, and its lowest entries are kept.
Task<KeyPage> ListUploadKeys(Storage& storage, const KeyQuery& query, std::string id_marker,
                             UploadPredicate is_active) {
  KeyPage page;
  if (query.max_count == 0 || query.prefix.size() > kMaxS3KeySize) co_return page;
  using Position = std::pair<std::string, std::string>;  // A key and an ID, or a common prefix alone.
  const Position marker(query.marker, id_marker.empty() ? kAfterAllKeys : id_marker);
  std::map<Position, std::optional<ObjectInfo>> entries;
  std::string cursor = GetInitialCursor(query, TruncateAtZeroByte(query.marker));
  std::string run_name;
  size_t limit = std::min(query.max_count + 2, kMaxNativeLimit);
  for (int listing_count = 1; !page.truncated; ++listing_count) {
    const ListPage native_page = co_await storage.List(query.native_prefix + query.prefix, cursor, limit);
    const std::set<std::string> active_ids = co_await FindActiveFirstUploads(storage, query, native_page, is_active);
    size_t useful_count = 0;
    for (size_t index = 0; index < native_page.objects.size(); ++index) {
      const ObjectInfo& info = native_page.objects[index];
      if (info.key <= cursor) continue;
      useful_count = index + 1;
      const std::string key = ExtractIndexedKey(query, info);
      const bool starts_run = std::exchange(run_name, std::string(TruncateAtZeroByte(key))) != TruncateAtZeroByte(key);
      page.truncated = starts_run && entries.size() > (listing_count > kMaxNativeListings ? 0 : query.max_count);
      if (page.truncated) break;
      cursor = info.key;
      const std::string_view common_prefix = FindCommonPrefix(query, key);
      Position position =
          common_prefix.empty() ? Position(key, ExtractUploadId(info.key)) : Position(common_prefix, "");
      if (!key.starts_with(query.prefix) || position <= marker || entries.contains(position)) continue;
      if (!common_prefix.empty()) {
        bool has_upload = active_ids.contains(ExtractUploadId(info.key));
        if (!has_upload) has_upload = co_await is_active(ExtractUploadId(info.key));
        if (!has_upload) continue;
        if (common_prefix.size() <= run_name.size()) cursor = GetInitialCursor(query, run_name);
      }
      entries.try_emplace(std::move(position), common_prefix.empty() ? std::optional(info) : std::nullopt);
      if (entries.size() > query.max_count + 1) entries.erase(std::prev(entries.end()));
    }
    if (!native_page.truncated) break;
    limit = ComputeNativeLimit(useful_count);
  }
  page.truncated = page.truncated || entries.size() > query.max_count;
  for (auto& [position, info] : entries) {
    if (page.entries.size() < query.max_count) page.entries.push_back({position.first, std::move(info)});
  }
  co_return page;
}

}  // namespace kaskade::gateway
