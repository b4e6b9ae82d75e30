#include "index/row_scan.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "base/status.h"
#include "map/retained_key.h"
#include "wire/batch_rules.h"
#include "wire/common_prefix.h"
#include "wire/key_access.h"

namespace kaskade {
namespace {

constexpr size_t kSeekCost = 16;  // In rows.
// After this many rows of a prefix, a seek is probably cheaper than passing the rest.
constexpr size_t kMaxPassedCount = 4;
constexpr size_t kTypicalRowSize = 160;

class PageScanner {
 public:
  PageScanner(RowStore& store, const IndexOptions& options, PageQuery&& query)
      : options_(options),
        query_(std::move(query)),
        request_(query_.request),
        rule_{request_.prefix, request_.delimiter},
        iterator_(store.OpenIterator(MakePrefixEnd(MakeRowKey(kObjectSpace, request_.prefix)))) {}

  Result<IndexPage> Scan() {
    std::vector<std::string>& tail_keys = query_.tail_keys;
    std::erase_if(tail_keys, [&](const std::string& key) { return !FindSkippedPrefix(key).empty(); });
    std::ranges::sort(tail_keys);
    tail_keys.erase(std::unique(tail_keys.begin(), tail_keys.end()), tail_keys.end());
    rows_.reserve(std::min(request_.share * kTypicalRowSize, options_.max_page_bytes));
    row_ = iterator_->Seek(MakeRowKey(kObjectSpace, std::max(request_.prefix, request_.start_key)));
    while (row_ && !page_.next_key) VisitRow();
    KASKADE_RETURN_IF_ERROR(iterator_->GetStatus());
    while (!page_.next_key && tail_index_ < tail_keys.size()) TakeTailKey();
    page_.rows = Bytes::FromString(std::move(rows_));
    return std::move(page_);
  }

 private:
  std::string_view GetKey() const { return row_->key.substr(kObjectSpace.size()); }
  const std::string* GetTailKey() const {
    return tail_index_ < query_.tail_keys.size() ? &query_.tail_keys[tail_index_] : nullptr;
  }

  // Returns a prefix of `key` whose keys the listing omits, or an empty view.
  std::string_view FindSkippedPrefix(std::string_view key) const {
    if (IsKeyHidden(query_.map, key, request_.prefix))
      return IsRetainedKey(key) ? kRetainedKeyPrefix : kRoutedKeyPrefix;
    return FindHiddenPrefix(query_.map, request_.prefix, key);
  }

  void VisitRow() {
    const std::string_view key = GetKey();
    if (const std::string_view hidden_prefix = FindSkippedPrefix(key); !hidden_prefix.empty()) {
      SkipPrefix(std::string(hidden_prefix));
      return;
    }
    if (const std::string* tail_key = GetTailKey(); tail_key != nullptr && *tail_key <= key) {
      if (*tail_key == key) MoveToNextRow();
      return TakeTailKey();
    }
    if (entry_count_ >= request_.limit || single_count_ >= request_.share || rows_.size() >= options_.max_page_bytes ||
        cost_ >= options_.max_scan_row_count) {
      page_.next_key = key;
      return;
    }
    const ObjectRow row(row_->value);
    if (query_.stale_ranges->IsStale(key, row.generation) || query_.omitted_ranges.IsStale(key, row.generation)) {
      KASKADE_COVER("index: scan skips a row");
      return MoveToNextRow();
    }
    Encoder(rows_).Write(key);
    rows_.append(row.encoded_record);
    ++entry_count_;
    const std::string_view common_prefix = rule_.FindCommonPrefix(key);
    if (!common_prefix.empty()) return FinishCommonPrefix(std::string(common_prefix));
    ++single_count_;
    MoveToNextRow();
  }

  void TakeTailKey() {
    std::string& key = query_.tail_keys[tail_index_++];
    if (page_.tail_keys.size() < request_.limit) return page_.tail_keys.push_back(std::move(key));
    KASKADE_COVER("index: tail keys end a page");
    page_.next_key = std::move(key);
  }

  // Its tail keys need no read, since it has an entry.
  void FinishCommonPrefix(const std::string& prefix) {
    while (!page_.tail_keys.empty() && rule_.FindCommonPrefix(page_.tail_keys.back()) == prefix) {
      page_.tail_keys.pop_back();
    }
    while (GetTailKey() != nullptr && GetTailKey()->starts_with(prefix)) ++tail_index_;
    if (SkipPrefix(prefix) == 1) ++single_count_;
  }

  // Returns how many rows it has passed, up to kMaxPassedCount.
  size_t SkipPrefix(std::string_view prefix) {
    size_t count = 0;
    for (; row_ && GetKey().starts_with(prefix); ++count) {
      if (count < kMaxPassedCount) {
        MoveToNextRow();
        continue;
      }
      cost_ += kSeekCost;
      row_ = iterator_->Seek(MakePrefixEnd(MakeRowKey(kObjectSpace, prefix)));
      break;
    }
    return count;
  }

  void MoveToNextRow() {
    ++cost_;
    row_ = iterator_->Next();
  }

  const IndexOptions& options_;
  PageQuery query_;
  const IndexListRequest& request_;
  const CommonPrefixRule rule_;
  const std::unique_ptr<RowIterator> iterator_;
  std::optional<RowIterator::Row> row_;
  size_t tail_index_ = 0;
  size_t entry_count_ = 0;
  size_t single_count_ = 0;  // See IndexListRequest::share.
  size_t cost_ = 0;
  std::string rows_;
  IndexPage page_;
};

}  // namespace

Result<IndexPage> ScanPage(RowStore& store, const IndexOptions& options, PageQuery query) {
  return PageScanner(store, options, std::move(query)).Scan();
}

Status ScanUsage(RowStore& store, const IndexOptions& options, std::string_view first_bucket, IndexStatusReply& reply) {
  const std::unique_ptr<RowIterator> iterator = store.OpenIterator(MakePrefixEnd(std::string(kUsageSpace)));
  for (auto row = iterator->Seek(MakeRowKey(kUsageSpace, first_bucket)); row; row = iterator->Next()) {
    std::string name(row->key.substr(kUsageSpace.size()));
    if (reply.buckets.size() == options.max_usage_bucket_count) {
      reply.next_bucket = std::move(name);
      break;
    }
    const std::optional<StoredUsage> usage = Decode<StoredUsage>(row->value);
    if (!usage) return {StatusCode::kCorrupted, "a usage row is malformed"};
    reply.buckets.push_back({std::move(name), usage->object_count, usage->byte_count});
  }
  return iterator->GetStatus();
}

}  // namespace kaskade
