#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <string>

#include "gateway/auth/bucket_policy.h"
#include "gateway/browser/cors.h"
#include "gateway/buckets/bucket_catalog.h"
#include "gateway/runtime/wait_list.h"

namespace kaskade::gateway {

// Allows nothing if the bucket does not exist.
struct BucketConfiguration {
  BucketIdentity bucket;
  BucketPolicy policy;
  CorsRules cors_rules;
};

// The policies and CORS rules of the buckets in use (journal/s3-public-reads.md). It returns a configuration only if
// its read began less than kMaxAge ago, and after every change through this gateway. It must outlive the client. Not
// thread-safe.
class ConfigurationCache {
 public:
  static constexpr Duration kMaxAge = 4s;
  // A configuration that is in use is read again in the background at this interval, so no request waits for it.
  static constexpr Duration kRefreshInterval = 1s;

  // The caches of a gateway's threads share `change_count`.
  ConfigurationCache(Storage& storage, BucketCatalog& buckets, std::atomic<uint64_t>& change_count)
      : storage_(storage), buckets_(buckets), change_count_(change_count) {}

  // Returns null if Get would have to wait.
  std::shared_ptr<const BucketConfiguration> FindCached(const std::string& bucket_name);
  // Throws ServiceUnavailable if a read fails or takes kMaxAge.
  Task<std::shared_ptr<const BucketConfiguration>> Get(std::string bucket_name);
  // Call after a write of a bucket's document.
  void RecordChange() { ++change_count_; }

 private:
  struct Entry {
    explicit Entry(Executor& executor) : waiters(executor) {}

    bool IsValid(TimePoint now, uint64_t min_change_count) const {
      return configuration && change_count >= min_change_count && now < read_time + kMaxAge;
    }

    std::shared_ptr<const BucketConfiguration> configuration;
    // These two are from the start of the read of `configuration`.
    TimePoint read_time;
    uint64_t change_count = 0;
    TimePoint next_refresh_time;
    bool is_refreshing = false;
    bool has_failed = false;  // The latest read that has ended.
    WaitList waiters;
  };

  std::shared_ptr<Entry> FindOrAddEntry(const std::string& bucket_name);
  Task<> Refresh(std::string bucket_name, std::shared_ptr<Entry> entry);
  Task<BucketConfiguration> ReadConfiguration(std::string bucket_name);

  Storage& storage_;
  BucketCatalog& buckets_;
  std::atomic<uint64_t>& change_count_;
  std::map<std::string, std::shared_ptr<Entry>> entries_;
};

}  // namespace kaskade::gateway
