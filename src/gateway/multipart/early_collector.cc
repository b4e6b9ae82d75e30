#include "gateway/multipart/early_collector.h"

#include "base/instrumentation.h"
#include "base/log.h"
#include "gateway/lifecycle/feed_reads.h"
#include "gateway/multipart/garbage_collector.h"

namespace kaskade::gateway {
namespace {

// Clients may pause their puts after a refusal, and delete objects meanwhile.
constexpr Duration kShortageDuration = 1min;
constexpr uint32_t kPageSize = 64;

}  // namespace

Task<> EarlyCollector::RunPassIfDue() {
  if (const bool is_needed = co_await IsSpaceNeeded(); !is_needed) co_return;
  std::optional<std::string> cursor = co_await cursor_.FindIfDue();
  while (cursor) {
    if (const bool has_turn = co_await TakeTurn(*cursor); !has_turn) co_return;
    // An index server may still have a record that a restore of the site has undone.
    const ListOptions options{
        .prefix = std::string(kGarbagePrefix), .start_after = *cursor, .limit = kPageSize, .bypasses_index = true};
    const ListPage page = co_await storage_.List(options);
    if (const bool is_needed = co_await IsSpaceNeeded(); !is_needed) co_return;
    const auto collect = [&](size_t index) -> Task<> {
      KASKADE_COVER("s3_garbage_is_collected_early");
      try {
        co_await CollectGarbage(storage_, page.objects[index]);
      } catch (const S3Error& error) {  // One unavailable group must not keep the pass from the others.
        spdlog::debug("left garbage to the next pass: {}", EscapeText(error.what()));
      }
    };
    co_await RunConcurrently(storage_.GetExecutor(), page.objects.size(), collect);
    if (page.truncated && !page.objects.empty()) {
      cursor = page.objects.back().key;
      continue;
    }
    if (!cursor->empty()) co_await TakeTurn(std::string());
    co_return;
  }
}

Task<bool> EarlyCollector::IsSpaceNeeded() {
  const TimePoint now = storage_.GetExecutor().ReadClock().now;
  if (const uint64_t count = refusal_count_; std::exchange(seen_refusal_count_, count) != count)
    shortage_end_time_ = now + kShortageDuration;
  if (now < shortage_end_time_) co_return true;
  const std::vector<FeedGroup> groups = co_await AwaitGroups(storage_.GetExecutor(), feed_, HashRange());
  co_return std::ranges::any_of(groups, &FeedGroup::is_full);
}

Task<bool> EarlyCollector::TakeTurn(std::string cursor) {
  try {
    co_return co_await cursor_.Save(std::move(cursor));
  } catch (const S3Error& error) {
    if (error.code() != kInsufficientStorage) throw;
  }
  co_return true;  // Full disks refuse the record when the collection is needed most.
}

}  // namespace kaskade::gateway
