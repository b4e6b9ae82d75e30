#include "gateway/lifecycle/bucket_lifecycle.h"

#include "base/log.h"
#include "gateway/buckets/bucket_documents.h"
#include "gateway/lifecycle/lifecycle_configuration.h"
#include "gateway/lifecycle/rule_permission.h"
#include "gateway/multipart/garbage_collector.h"
#include "gateway/objects/object_writer.h"
#include "gateway/runtime/task_group.h"
#include "gateway/versions/version_store.h"

namespace kaskade::gateway {
namespace {

constexpr Duration kReadTimeout = 5s;
constexpr int kSecondsPerDay = 86'400;
constexpr size_t kVersionActionCost = 2;  // A listing of one group, and a delete.

// One revision of one bucket's configuration, and its actions.
class BucketLifecycle {
 public:
  BucketLifecycle(Storage& storage, BucketCatalog& buckets, Bucket bucket, LifecycleConfiguration configuration,
                  Duration day_length)
      : storage_(storage),
        buckets_(buckets),
        bucket_(std::move(bucket)),
        configuration_(std::move(configuration)),
        day_length_(day_length) {}

  // Adds one rule for each kind of action and age.
  static void AddRules(const std::shared_ptr<BucketLifecycle>& lifecycle, std::vector<DelayedRule>& rules) {
    const Bucket& bucket = lifecycle->bucket_;
    const auto add_rules = [&](std::string_view native_prefix, auto find_days, auto action, size_t cost) {
      std::map<uint32_t, std::vector<std::string>> prefixes_by_days;
      for (const LifecycleRule& rule : lifecycle->configuration_.rules) {
        const std::optional<uint32_t> days = std::invoke(find_days, rule);
        if (!rule.is_enabled || !days) continue;
        const std::string prefix = rule.prefix.value_or("");
        prefixes_by_days[*days].push_back(bucket.GetKeyPrefix(native_prefix) +
                                          (native_prefix == kObjectPrefix ? prefix : EncodeSortableKey(prefix)));
      }
      for (auto& [days, prefixes] : prefixes_by_days) {
        rules.push_back(
            {lifecycle->configuration_.revision, days * lifecycle->day_length_, std::move(prefixes), {}, cost});
        if constexpr (std::is_same_v<decltype(action), Action>) {
          rules.back().action = std::bind_front(action, lifecycle, days);
        } else {
          rules.back().batch_action = std::bind_front(action, lifecycle, days);
        }
      }
    };
    add_rules(kObjectPrefix, &LifecycleRule::expiration_days, &BucketLifecycle::ExpireCurrentVersion, 1);
    add_rules(kOpenUploadPrefix, &LifecycleRule::upload_days, &BucketLifecycle::AbortUpload, kUploadActionCost);
    if (!bucket.IsVersioned()) return;
    add_rules(kVersionPrefix, &LifecycleRule::noncurrent_days, &BucketLifecycle::ExpireOlderVersions,
              kVersionActionCost);
    add_rules(kMarkerGuardPrefix, &LifecycleRule::FindMarkerDays, &BucketLifecycle::ExpireMarker, kVersionActionCost);
  }

 private:
  using Action = Task<> (BucketLifecycle::*)(uint32_t days, ObjectInfo);

  // Returns whether a rule whose `action_days` are `days` selects `record`, a version of `key`.
  bool IsDue(std::optional<uint32_t> LifecycleRule::* action_days, uint32_t days, std::string_view key,
             const ObjectInfo& record) const {
    const std::optional<ObjectRecord> object = FindRecord<ObjectRecord>(record, kRecordName);
    return std::ranges::any_of(configuration_.rules, [&](const LifecycleRule& rule) {
      return rule.is_enabled && rule.*action_days == days &&
             rule.Matches(key, object ? std::optional(object->content.size) : std::nullopt);
    });
  }

  Task<> ExpireCurrentVersion(uint32_t days, ObjectInfo object) {
    const std::string key = ParseObjectKey(object.key).second;
    if (IsPlaceholder(object) || !IsDue(&LifecycleRule::expiration_days, days, key, object)) co_return;
    // A rule that is gone must not move an object to its version `null` either.
    if (const bool is_current = co_await permission_.IsCurrent(); is_current)
      co_await ExpireObject(storage_, buckets_, permission_, std::move(object));
  }

  // Every version that is older than one of `successors` has been noncurrent since that was written.
  Task<> ExpireOlderVersions(uint32_t days, std::vector<ObjectInfo> successors) {
    std::map<std::string, std::vector<ObjectInfo>> successors_by_key;  // Several keys may have one hash.
    for (ObjectInfo& successor : successors)
      successors_by_key[VersionKeys::ParseName(successor.key).second].push_back(std::move(successor));
    for (auto& item : successors_by_key) {
      const VersionKeys keys(bucket_, item.first);
      const std::function<bool(const ObjectInfo&)> is_due = [&](const ObjectInfo& version) {
        return IsDue(&LifecycleRule::noncurrent_days, days, item.first, version);
      };
      co_await DeleteOlderVersions(storage_, permission_, keys, std::move(item.second), is_due);
    }
  }

  Task<> ExpireMarker(uint32_t /*days*/, ObjectInfo guard) {
    const VersionKeys keys(bucket_, VersionKeys::ParseName(guard.key).second);
    co_await DeleteExpiredMarker(storage_, permission_, keys, guard.version);
  }

  Task<> AbortUpload(uint32_t /*days*/, ObjectInfo open_upload) {
    co_await ExpireUpload(storage_, std::move(open_upload), &permission_);
  }

  Storage& storage_;
  BucketCatalog& buckets_;
  const Bucket bucket_;
  const LifecycleConfiguration configuration_;
  const Duration day_length_;
  RulePermission permission_{storage_, buckets_, bucket_, configuration_.revision, day_length_ / kSecondsPerDay};
};

// Yields null if the bucket has no configuration.
Task<std::shared_ptr<BucketLifecycle>> ReadLifecycle(Storage& storage, BucketCatalog& buckets, std::string name,
                                                     Duration day_length) {
  const std::optional<Bucket> bucket = co_await buckets.Find(name);
  if (!bucket) co_return nullptr;
  BucketDocument document(storage, *bucket, kLifecycleDocument);
  const std::string text = co_await document.Read();
  if (document.IsSuspended()) {
    spdlog::warn("the lifecycle rules of the bucket {} may have lost a change, and wait until they are put again",
                 name);
  }
  if (text.empty()) co_return nullptr;
  co_return std::make_shared<BucketLifecycle>(storage, buckets, *bucket, LifecycleConfiguration::ParseDocument(text),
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
