#include "gateway/buckets/bucket_fences.h"

#include <fmt/compile.h>

#include <charconv>
#include <vector>

#include "base/checksum.h"
#include "base/instrumentation.h"
#include "gateway/runtime/task_group.h"

namespace kaskade::gateway {
namespace {

constexpr size_t kMaxConcurrentWriteCount = 1024;
constexpr size_t kDigitCount = 16;
constexpr size_t kMaxLowerValueCount = 16'384;
// No restore of the site, which stops all nodes and replaces their disks' contents, takes less time.
constexpr Duration kMaxObservationAge = 1s;

std::string MakeFenceKey(std::string_view name_prefix, std::string_view bucket_name, uint64_t hash) {
  return MakeGroupLocalKey(fmt::format(FMT_COMPILE("{}{}"), name_prefix, BucketFences::GetSlot(bucket_name)), hash);
}

// Tags sort like their values, and have one size, so that a full disk admits their replacement.
std::string FormatTag(FenceValue value) {
  return fmt::format(FMT_COMPILE("{:016x}{:016x}"), value.lineage, value.count);
}

FenceValue ParseTag(const ObjectInfo& fence) {
  const auto entry = fence.metadata.find(kTagMetadataName);
  const std::string tag = entry != fence.metadata.end() ? entry->second : std::string();
  FenceValue value;
  if (tag.size() == 2 * kDigitCount) {
    std::from_chars(tag.data(), tag.data() + kDigitCount, value.lineage, 16);
    std::from_chars(tag.data() + kDigitCount, tag.data() + tag.size(), value.count, 16);
  }
  if (FormatTag(value) != tag) throw S3Error(kInternalError, "The bucket fence {:?} has a malformed tag.", fence.key);
  return value;
}

}  // namespace

size_t BucketFences::GetSlot(std::string_view bucket_name) { return HashKey(bucket_name) % kSlotCount; }

KnownFence BucketFences::GetKnown(std::string_view bucket_name) const {
  const auto observation = observations_.find(GetSlot(bucket_name));
  return {observation != observations_.end() ? observation->second.value : FenceValue(), lineage_, read_count_};
}

Task<KnownFence> BucketFences::ConfirmKnown(std::string bucket_name) {
  Observation& known = observations_[GetSlot(bucket_name)];
  const TimePoint start_time = storage_.GetExecutor().ReadClock().now;
  if (known.value != FenceValue() && known.expiry_time <= start_time) {
    co_await RunWithTimeout(storage_, ReadFence(bucket_name, known.hash), 2 * storage_.GetReadLatency());
    if (known.expiry_time <= start_time) known = Observation();
  }
  if (const uint64_t hash = lineage_hash_; lineage_ != 0) {
    const uint64_t lineage = co_await ReadLineage(hash);
    if (hash == lineage_hash_) lineage_ = lineage;
  }
  co_return GetKnown(bucket_name);
}

Task<FenceValue> BucketFences::GetExpectedValue(std::string bucket_name, uint64_t hash, KnownFence known) {
  if (lower_values_.empty()) co_return known.value;
  const KeyLocation location = co_await storage_.Locate(MakeRoutedKey({}, hash));
  const auto lower = lower_values_.find({GetSlot(bucket_name), location.last_hash});
  if (lower == lower_values_.end() || lower->second.read_number > known.read_count) co_return known.value;
  co_return lower->second.value;
}

KeyCondition BucketFences::RequireValue(std::string_view bucket_name, uint64_t hash, FenceValue value) {
  KeyCondition condition = RequireAtMost(bucket_name, hash, value);
  condition.kind = KeyCondition::Kind::kTagStartsWith;
  return condition;
}

KeyCondition BucketFences::RequireAtMost(std::string_view bucket_name, uint64_t hash, FenceValue value,
                                         std::string_view name_prefix) {
  return {.key = MakeFenceKey(name_prefix, bucket_name, hash),
          .kind = KeyCondition::Kind::kTagAtMost,
          .tag = FormatTag(value),
          .or_absent = true};
}

// No fence has this name, and an absent key is unchanged only since versions of the group's current lineage.
KeyCondition BucketFences::RequireLineageAtMost(uint64_t hash, uint64_t lineage) {
  if (KASKADE_PLANTED_BUG("s3_fence_is_never_lost")) lineage = UINT64_MAX;
  return {.key = MakeGroupLocalKey(kFenceNamePrefix, hash),
          .kind = KeyCondition::Kind::kUnchangedSince,
          .version = {lineage, UINT64_MAX}};
}

Task<FenceValue> BucketFences::ReadFence(std::string bucket_name, uint64_t hash) {
  const std::optional<ObjectInfo> fence = co_await storage_.Head(MakeFenceKey(name_prefix_, bucket_name, hash));
  const FenceValue value = fence ? ParseTag(*fence) : FenceValue();
  const TimePoint now = storage_.GetExecutor().ReadClock().now;
  Observation& known = observations_[GetSlot(bucket_name)];
  if (value >= known.value || known.expiry_time <= now) known = {value, hash, now + kMaxObservationAge};
  const bool is_lower = fence && value < known.value;
  if (!is_lower && lower_values_.empty()) co_return value;
  const KeyLocation location = co_await storage_.Locate(MakeRoutedKey({}, hash));
  const std::pair group(GetSlot(bucket_name), location.last_hash);
  if (!is_lower) {
    lower_values_.erase(group);
    co_return value;
  }
  if (lower_values_.size() >= kMaxLowerValueCount && !lower_values_.contains(group))
    lower_values_.erase(lower_values_.begin());
  if (LowerValue& lower = lower_values_[group]; lower.value != value) lower = {value, ++read_count_};
  co_return value;
}

Task<uint64_t> BucketFences::ReadLineage(uint64_t hash) {
  const KeyLocation location = co_await storage_.Locate(MakeRoutedKey({}, hash));
  if (location.lineage > lineage_) std::tie(lineage_, lineage_hash_) = std::pair(location.lineage, hash);
  co_return location.lineage;
}

Task<bool> BucketFences::WriteFence(std::string bucket_name, uint64_t hash, FenceValue limit, FenceValue value) {
  Batch batch;
  batch.conditions.push_back(RequireAtMost(bucket_name, hash, limit, name_prefix_));
  const Metadata metadata = AddReclaimEntry({{kTagMetadataName, FormatTag(value)}});
  const WriteResult write =
      co_await storage_.PutBatch(MakeFenceKey(name_prefix_, bucket_name, hash), Bytes(), metadata, std::move(batch));
  co_return write.version.has_value();
}

// After one whole pass `highest` covers every earlier value, so a higher one in the next pass is of a later call.
Task<> BucketFences::Raise(std::string bucket_name) {
  FenceValue highest = co_await ReadFence(bucket_name, 0);  // All groups usually agree, and then one pass suffices.
  bool knows_all_values = KASKADE_PLANTED_BUG("s3_fence_trusts_one_group");
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    const PassResult result = co_await RunPass(bucket_name, highest);
    if (result == PassResult::kLineageChanged) continue;
    if (result == PassResult::kRaisedAll || std::exchange(knows_all_values, true)) co_return;
    KASKADE_COVER("s3_fence_needs_a_second_pass");
  }
  ThrowTooManyConflicts();
}

Task<BucketFences::PassResult> BucketFences::RunPass(const std::string& bucket_name, FenceValue& highest) {
  uint64_t lineage = 0;
  std::vector<uint64_t> first_hashes = {0};  // Of each group, followed by 0.
  do {
    const KeyLocation location = co_await storage_.Locate(MakeRoutedKey({}, first_hashes.back()));
    lineage = std::max(lineage, location.lineage);
    first_hashes.push_back(location.last_hash + 1);
  } while (first_hashes.back() != 0);
  const FenceValue previous = std::max(highest, {KASKADE_PLANTED_BUG("s3_fence_without_lineage") ? 0 : lineage, 0});
  // The time normally exceeds the values that a restore of the site has undone. Otherwise the step avoids them.
  Executor& executor = storage_.GetExecutor();
  const uint64_t random_step = 1 + std::stoul(executor.GenerateRandomHex(2), nullptr, 16);
  const FenceValue next{previous.lineage, std::max(previous.count + random_step, executor.ReadClock().unix_us)};

  PassResult result = PassResult::kRaisedAll;
  RequestScope* scope = co_await CurrentScope();
  const auto raise_group = [&](size_t index) -> Task<> {
    // After a split the write may have reached only the first child, so the others follow.
    for (uint64_t hash = first_hashes[index];;) {
      const bool is_raised = co_await WriteFence(bucket_name, hash, previous, next);
      if (!is_raised) {
        const FenceValue value = co_await ReadFence(bucket_name, hash);
        highest = std::max(highest, value);
        result = std::max(result, PassResult::kFoundHigher);
      }
      // A loss may have taken the highest value.
      const KeyLocation location = co_await storage_.Locate(MakeRoutedKey({}, hash));
      if (location.lineage > lineage) result = PassResult::kLineageChanged;
      if (location.last_hash >= first_hashes[index + 1] - 1) break;
      hash = location.last_hash + 1;
    }
    if (scope != nullptr) scope->RecordProgress();
  };
  co_await RunConcurrently(executor, first_hashes.size() - 1, raise_group, kMaxConcurrentWriteCount);
  co_return result;
}

}  // namespace kaskade::gateway
