#include "gateway/buckets/configuration_cache.h"

#include "gateway/buckets/bucket_documents.h"
#include "gateway/runtime/task_group.h"
#include "gateway/s3_request.h"

namespace kaskade::gateway {
namespace {

// Unsigned requests can name any number of buckets.
constexpr size_t kMaxEntryCount = 2048;

}  // namespace

std::shared_ptr<const BucketConfiguration> ConfigurationCache::FindCached(const std::string& bucket_name) {
  const auto found = entries_.find(bucket_name);
  const TimePoint now = storage_.GetExecutor().ReadClock().now;
  if (found == entries_.end() || !found->second->IsValid(now, change_count_)) return nullptr;
  const std::shared_ptr<Entry>& entry = found->second;
  if (!entry->is_refreshing && now >= entry->next_refresh_time) StartDetached(Refresh(bucket_name, entry));
  return entry->configuration;
}

Task<std::shared_ptr<const BucketConfiguration>> ConfigurationCache::Get(std::string bucket_name) {
  if (auto configuration = FindCached(bucket_name)) co_return configuration;
  if (!IsValidBucketName(bucket_name)) co_return std::make_shared<const BucketConfiguration>();
  const uint64_t min_change_count = change_count_;
  const std::shared_ptr<Entry> entry = FindOrAddEntry(bucket_name);
  // The first read may have begun before the latest change.
  for (int attempt = 0; attempt < 2; ++attempt) {
    if (!entry->is_refreshing) StartDetached(Refresh(bucket_name, entry));
    co_await entry->waiters.Wait();
    if (entry->IsValid(storage_.GetExecutor().ReadClock().now, min_change_count)) co_return entry->configuration;
    if (entry->has_failed) break;
  }
  throw S3Error(kServiceUnavailable, "The policy and the CORS rules of the bucket '{}' cannot be read.", bucket_name);
}

std::shared_ptr<ConfigurationCache::Entry> ConfigurationCache::FindOrAddEntry(const std::string& bucket_name) {
  if (const auto found = entries_.find(bucket_name); found != entries_.end()) return found->second;
  if (entries_.size() >= kMaxEntryCount) {
    std::erase_if(entries_, [](const auto& item) { return !item.second->is_refreshing; });
  }
  if (entries_.size() >= kMaxEntryCount) {
    throw S3Error(kSlowDown, "The configurations of {} other buckets are being read.", kMaxEntryCount);
  }
  return entries_[bucket_name] = std::make_shared<Entry>(storage_.GetExecutor());
}

Task<> ConfigurationCache::Refresh(std::string bucket_name, std::shared_ptr<Entry> entry) {
  const TimePoint start_time = storage_.GetExecutor().ReadClock().now;
  const uint64_t change_count = change_count_;
  entry->is_refreshing = true;
  entry->next_refresh_time = start_time + kRefreshInterval;
  std::optional<BucketConfiguration> configuration =
      co_await RunWithTimeout(storage_, ReadConfiguration(bucket_name), kMaxAge);
  entry->has_failed = !configuration;
  if (configuration) {
    entry->configuration = std::make_shared<const BucketConfiguration>(*std::move(configuration));
    entry->read_time = start_time;
    entry->change_count = change_count;
  }
  entry->is_refreshing = false;
  entry->waiters.NotifyAll();
}

// A document that this release cannot parse fails the read, and so allows nothing.
Task<BucketConfiguration> ConfigurationCache::ReadConfiguration(std::string bucket_name) {
  BucketConfiguration configuration;
  const std::optional<Bucket> bucket = co_await buckets_.Find(bucket_name);
  if (!bucket) co_return configuration;
  configuration.bucket = {bucket->name, bucket->id};
  const auto read_document = [&](size_t index) -> Task<> {
    const bool is_policy = index == 0;
    BucketDocument document(storage_, configuration.bucket, is_policy ? kPolicyDocument : kCorsDocument);
    const std::string text = co_await document.Read();
    if (text.empty()) co_return;
    if (is_policy) configuration.policy = BucketPolicy::Parse(text, bucket_name);
    if (!is_policy) configuration.cors_rules = CorsRules::Parse(text);
  };
  co_await RunConcurrently(storage_.GetExecutor(), 2, read_document);
  co_return configuration;
}

}  // namespace kaskade::gateway
