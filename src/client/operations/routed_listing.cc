#include "client/operations/routed_listing.h"

#include <map>
#include <memory>
#include <utility>

#include "wire/common_prefix.h"
#include "wire/key_access.h"

namespace kaskade {
namespace {

constexpr uint32_t kMaxStepSize = 10'000;

class RoutedListing : public std::enable_shared_from_this<RoutedListing> {
 public:
  RoutedListing(ListFunction list_keys, ListOptions options, std::string delimiter, Callback<Result<ListPage>> done)
      : list_keys_(std::move(list_keys)),
        options_(std::move(options)),
        delimiter_(std::move(delimiter)),
        done_(std::move(done)) {}

  void Start() {
    // The entries of their own may precede the key that has stood for the common prefix.
    std::string start_after(rule_.GetEntryName(options_.start_after));
    if (start_after != options_.start_after) MoveBeforeKey(start_after);
    ListAfter(std::move(start_after));
  }

 private:
  // A common prefix precedes a key with the same bytes.
  using EntryName = std::pair<std::string, bool>;

  // Sets `key` to the highest possible key below it. Requires: `key` does not end with a zero byte.
  static void MoveBeforeKey(std::string& key) {
    --key.back();
    key.resize(kMaxKeySize, '\xFF');
  }

  EntryName MakeEntryName(std::string_view key) const {
    return {std::string(rule_.GetEntryName(key)), rule_.FindCommonPrefix(key).empty()};
  }

  // Returns a lower bound for the names of `key` and all later keys: its common prefix if its hash counted too.
  std::string_view GetLowestName(std::string_view key) const {
    const size_t position = key.substr(0, key.find('\0')).find(delimiter_, options_.prefix.size());
    return position == std::string_view::npos ? key : key.substr(0, position + delimiter_.size());
  }

  void ListAfter(std::string start_after) {
    ListOptions options = options_;
    options.start_after = std::move(start_after);
    options.limit = step_size_;
    step_size_ = std::min(4 * step_size_, kMaxStepSize);
    list_keys_(std::move(options),
               [self = shared_from_this()](Result<ListPage> page) { self->HandlePage(std::move(page)); });
  }

  void HandlePage(Result<ListPage> page) {
    if (!page.ok()) return done_(page.status());
    std::string last_key = page->truncated ? page->objects.back().key : std::string();
    for (ObjectInfo& info : page->objects) {
      EntryName name = MakeEntryName(info.key);
      if (name > start_name_) entries_.try_emplace(std::move(name), std::move(info));
      if (entries_.size() <= options_.limit) continue;
      entries_.erase(std::prev(entries_.end()));
      is_truncated_ = true;
    }
    if (page->truncated && !(is_truncated_ && IsPageFinal(last_key))) return ListAfter(std::move(last_key));
    ListPage result{.truncated = is_truncated_};
    for (auto& [name, info] : entries_) result.objects.push_back(std::move(info));
    done_(std::move(result));
  }

  // Whether no key after `last_key` can precede one of `entries_`.
  bool IsPageFinal(std::string_view last_key) const {
    const EntryName lowest_name{GetLowestName(last_key), false};
    return lowest_name <= start_name_ || lowest_name >= entries_.rbegin()->first || entries_.contains(lowest_name);
  }

  const ListFunction list_keys_;
  const ListOptions options_;
  const std::string delimiter_;
  const Callback<Result<ListPage>> done_;
  const CommonPrefixRule rule_{options_.prefix, delimiter_};
  const EntryName start_name_ = MakeEntryName(options_.start_after);
  uint32_t step_size_ = std::min(options_.limit + 1, kMaxStepSize);
  std::map<EntryName, ObjectInfo> entries_;  // The lowest so far.
  bool is_truncated_ = false;
};

}  // namespace

bool NeedsRoutedListing(std::string_view prefix, std::string_view delimiter) {
  return !delimiter.empty() && prefix.starts_with(kRoutedKeyPrefix) && FindS3Prefix(prefix).empty();
}

void ListRoutedKeys(ListFunction list_keys, ListOptions options, std::string delimiter,
                    Callback<Result<ListPage>> done) {
  std::make_shared<RoutedListing>(std::move(list_keys), std::move(options), std::move(delimiter), std::move(done))
      ->Start();
}

}  // namespace kaskade
