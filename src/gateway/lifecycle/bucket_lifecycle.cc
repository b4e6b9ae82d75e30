#include "gateway/lifecycle/bucket_lifecycle.h"

#include "base/instrumentation.h"
#include "base/log.h"
#include "gateway/buckets/bucket_documents.h"
#include "gateway/lifecycle/lifecycle_configuration.h"
#include "gateway/multipart/garbage_collector.h"
#include "gateway/runtime/task_group.h"
#include "gateway/runtime/wait_list.h"

namespace kaskade::gateway {
namespace {

constexpr Duration kReadTimeout = 5s;
constexpr int kSecondsPerDay = 86'400;

// One revision of one bucket's configuration, and its actions.
class BucketLifecycle {
 public:
  BucketLifecycle(Storage& storage, BucketIdentity bucket, LifecycleConfiguration configuration, Duration day_length)
      : storage_(storage),
        bucket_(std::move(bucket)),
        configuration_(std::move(configuration)),
        day_length_(day_length) {}

  // Adds one rule for each kind of action and age.
  static void AddRules(const std::shared_ptr<BucketLifecycle>& lifecycle, std::vector<DelayedRule>& rules) {
    std::map<uint32_t, std::vector<std::string>> object_prefixes;
    std::map<uint32_t, std::vector<std::string>> upload_prefixes;
    const BucketIdentity& bucket = lifecycle->bucket_;
    for (const LifecycleRule& rule : lifecycle->configuration_.rules) {
      if (!rule.is_enabled) continue;
      const std::string prefix = rule.prefix.value_or("");
      if (rule.expiration_days) object_prefixes[*rule.expiration_days].push_back(bucket.GetObjectKey(prefix));
      if (rule.upload_days) {
        upload_prefixes[*rule.upload_days].push_back(bucket.GetKeyPrefix(kOpenUploadPrefix) +
                                                     EncodeSortableKey(prefix));
      }
    }
    const std::string& revision = lifecycle->configuration_.revision;
    for (auto& [days, prefixes] : object_prefixes) {
      rules.push_back({revision, days * lifecycle->day_length_, std::move(prefixes),
                       [lifecycle, days](ObjectInfo info) { return lifecycle->ExpireObject(days, std::move(info)); }});
    }
    for (auto& [days, prefixes] : upload_prefixes) {
      rules.push_back({revision, days * lifecycle->day_length_, std::move(prefixes),
                       [lifecycle](ObjectInfo info) { return lifecycle->AbortUpload(std::move(info)); },
                       kUploadActionCost});
    }
  }

 private:
  // The one place that deletes an expired object. A versioned bucket needs a delete marker here instead.
  Task<> ExpireObject(uint32_t days, ObjectInfo object) {
    const std::optional<ObjectRecord> record = FindRecord<ObjectRecord>(object, kRecordName);
    const std::string key = ParseObjectKey(object.key).second;
    const auto is_due = [&](const LifecycleRule& rule) {
      return rule.is_enabled && rule.expiration_days == days &&
             rule.Matches(key, record ? std::optional(record->content.size) : std::nullopt);
    };
    if ((record && record->placeholder) || std::ranges::none_of(configuration_.rules, is_due)) co_return;
    if (const bool is_current = co_await IsCurrent(); !is_current) co_return;
    const Condition condition =
        KASKADE_PLANTED_BUG("s3_expiry_ignores_version") ? Condition() : RequireVersion(object.version);
    co_await storage_.Delete(object.key, condition);
  }

  Task<> AbortUpload(ObjectInfo open_upload) {
    if (const bool is_current = co_await IsCurrent(); is_current)
      co_await ExpireUpload(storage_, std::move(open_upload));
  }

  // Returns whether the bucket still has this revision. Concurrent actions share a read, and its failure.
  Task<bool> IsCurrent() {
    const TimePoint min_read_time = storage_.GetExecutor().ReadClock().now - (day_length_ / kSecondsPerDay);
    while (read_time_ < min_read_time) {
      if (is_reading_) {
        co_await waiters_.Wait();
        continue;
      }
      is_reading_ = true;
      const TimePoint start_time = storage_.GetExecutor().ReadClock().now;
      BucketDocument document(storage_, bucket_, kLifecycleDocument);
      const std::optional<std::string> text = co_await RunWithTimeout(storage_, document.Read(), kReadTimeout);
      is_current_ = text ? std::optional(text->starts_with(configuration_.revision)) : std::nullopt;
      read_time_ = start_time;
      is_reading_ = false;
      waiters_.NotifyAll();
    }
    if (!is_current_) throw S3Error(kServiceUnavailable, "The lifecycle rules of '{}' cannot be read.", bucket_.name);
    co_return *is_current_ || KASKADE_PLANTED_BUG("s3_expiry_ignores_removed_rule");
  }

  Storage& storage_;
  const BucketIdentity bucket_;
  const LifecycleConfiguration configuration_;
  const Duration day_length_;
  std::optional<bool> is_current_;          // As of the latest read; nothing if that failed.
  TimePoint read_time_ = TimePoint::min();  // When it began.
  bool is_reading_ = false;
  WaitList waiters_{storage_.GetExecutor()};
};

// Yields null if the bucket has no configuration.
Task<std::shared_ptr<BucketLifecycle>> ReadLifecycle(Storage& storage, BucketCatalog& buckets, std::string name,
                                                     Duration day_length) {
  const std::optional<Bucket> bucket = co_await buckets.Find(name);
  if (!bucket) co_return nullptr;
  BucketDocument document(storage, *bucket, kLifecycleDocument);
  const std::string text = co_await document.Read();
  if (text.empty()) co_return nullptr;
  co_return std::make_shared<BucketLifecycle>(storage, *bucket, LifecycleConfiguration::ParseDocument(text),
                                              day_length);
}

}  // namespace

Task<DelayedRules> LoadDelayedRules(Storage& storage, BucketCatalog& buckets, SweepOptions options,
                                    Duration day_length) {
  const std::optional<std::set<std::string>> name_set =
      co_await RunWithTimeout(storage, buckets.ListNames(), kReadTimeout);
  DelayedRules rules{MakeUploadRules(storage, options.reader_grace_period, options.upload_lifetime),
                     name_set.has_value()};
  if (!name_set) co_return rules;
  const std::vector<std::string> names(name_set->begin(), name_set->end());
  const auto add_bucket = [&](size_t index) -> Task<> {
    const std::optional<std::shared_ptr<BucketLifecycle>> lifecycle =
        co_await RunWithTimeout(storage, ReadLifecycle(storage, buckets, names[index], day_length), kReadTimeout);
    if (!lifecycle && std::exchange(rules.is_complete, false)) {
      spdlog::warn("the lifecycle rules of the bucket {} cannot be read, so they wait for the next pass", names[index]);
    }
    if (lifecycle && *lifecycle) BucketLifecycle::AddRules(*lifecycle, rules.rules);
  };
  co_await RunConcurrently(storage.GetExecutor(), names.size(), add_bucket);
  co_return rules;
}

}  // namespace kaskade::gateway
