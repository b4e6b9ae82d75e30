#include "simulation/s3/cluster_model.h"

#include <algorithm>
#include <memory>

#include "base/check.h"
#include "base/codec.h"
#include "base/instrumentation.h"
#include "gateway/versions/version_keys.h"
#include "support/gateway/feed_model.h"

namespace kaskade::simulation::s3 {
namespace {

constexpr size_t kMaxLeafCount = 16;

std::string DescribeResult(const Result<Version>& result) {
  return result.ok() ? fmt::format("v{}", result->index) : DescribeStatusCode(result.code());
}

size_t CountMetadataBytes(const Metadata& metadata) {
  size_t size = 0;
  for (const auto& [name, value] : metadata) {
    if (name != kReclaimMetadataName) size += Encode(name).size() + Encode(value).size();
  }
  return size;
}

// The replies of the groups to one listing.
struct Listing {
  ListOptions options;
  Callback<Result<ListPage>> done;
  size_t missing_count = 0;
  bool has_failed = false;
  ListPage page;
};

}  // namespace

ClusterModel::ClusterModel(Environment& environment)
    : groups(environment.scenario.group_count), environment_(environment) {
  // The ranges have random boundaries, so that each seed places the fixed keys differently.
  const size_t range_size = UINT32_MAX / groups.size();
  for (size_t index = 0; index + 1 < groups.size(); ++index) {
    groups[index].range.last = index * range_size + range_size / 2 + environment.random.DrawBits() % range_size;
    groups[index + 1].range.first = groups[index].range.last + 1;
  }
  for (Group& group : groups) {
    group.last_index = uint64_t{1000} * environment.random.DrawIndex(9);  // Versions of two groups are unrelated.
    group.clock_error = environment.random.DrawFlag(0.3) ? environment.DrawClockError() : 0s;
    leaves_.emplace(group.range.last, leaves_.size());
  }
}

KeyLocation ClusterModel::Locate(const std::string& key) const {
  KASKADE_CHECK(!key.empty() && key.size() <= kMaxKeySize);
  const uint32_t group = GetGroupOfHash(GetKeyHash(key));
  return {group,
          groups[group].lineage,
          (uint64_t{groups[group].range.last} << 32) | UINT32_MAX,
          true,
          environment_.scenario.supports_moves,
          static_cast<uint32_t>(last_term_)};
}

uint32_t ClusterModel::GetGroupOfHash(uint64_t hash) const { return leaves_.lower_bound(hash >> 32)->second; }

std::vector<GroupId> ClusterModel::ListLeaves(HashRange range) const {
  std::vector<GroupId> leaves;
  for (const auto& [last_hash, group] : leaves_) {
    if (groups[group].range.Overlaps(range)) leaves.push_back(group);
  }
  return leaves;
}

GroupId ClusterModel::DrawLeaf() const { return ListLeaves()[environment_.random.DrawIndex(leaves_.size())]; }

void ClusterModel::SplitGroup(GroupId group) {
  Group& parent = groups[group];
  const auto [first, last] = parent.range;
  const uint32_t quarter = (last - first) / 4;
  if (quarter == 0 || leaves_.size() >= kMaxLeafCount) return;
  KASKADE_COVER("s3_group_split");
  KASKADE_TRACE(environment_, "FAULT group {} splits into {} and {}", group, groups.size(), groups.size() + 1);
  const auto middle = static_cast<uint32_t>(first + quarter + (environment_.random.DrawBits() % (2 * quarter)));
  for (const HashRange range : {HashRange{first, middle}, HashRange{middle + 1, last}}) {
    leaves_[range.last] = groups.size();
    Group& child = groups.emplace_back(parent);
    child.range = range;
    std::erase_if(child.objects, [&](const auto& item) {
      const bool is_shared = IsGroupLocalKey(item.first) && !KASKADE_PLANTED_BUG("s3_split_routes_fences");
      return !is_shared && !range.ContainsHash(GetKeyHash(item.first));
    });
  }
  parent.objects.clear();
  parent.is_retired = true;
}

std::map<std::string, Object> ClusterModel::LoseGroup(size_t group) {
  for (const auto& [key, object] : groups[group].objects) KASKADE_TRACE(environment_, "FAULT {:?} is lost", key);
  groups[group].lineage = ++last_term_;
  return std::exchange(groups[group].objects, {});
}

std::map<std::string, size_t> ClusterModel::ListDataKeys() const {
  std::map<std::string, size_t> sizes;
  for (const Group& group : groups) {
    for (const auto& [key, object] : group.objects) {
      if (object.data.view().starts_with(kDataMarker)) sizes[key] = object.data.size();
    }
  }
  return sizes;
}

bool ClusterModel::DrawFailure(const Group& group) {
  return environment_.DrawFault(environment_.GetTime() < group.outage_end ? 1
                                                                          : environment_.scenario.failure_probability);
}

template <typename T>
void ClusterModel::SendReply(Callback<Result<T>> done, Result<T> result) {
  environment_.Schedule(environment_.DrawMessageDelay(),
                        [done = std::move(done), result = std::move(result)]() mutable { done(std::move(result)); });
}

void ClusterModel::StartRead(uint32_t caller, std::string key, Callback<Result<Object>> done) {
  environment_.Schedule(environment_.DrawMessageDelay(), [this, caller, key = std::move(key), done = std::move(done)] {
    const Group& group = GetGroup(key);
    Result<Object> result = Status(StatusCode::kNotFound, "");
    if (const Object* object = gateway::FindObject(group.objects, key)) result = *object;
    if (DrawFailure(group)) result = Status(StatusCode::kUnavailable, "injected");
    KASKADE_TRACE(environment_, "    g{} read {:?}: {}", caller, key,
                  DescribeResult(result.ok() ? Result<Version>(result->info.version) : result.status()));
    SendReply(done, std::move(result));
  });
}

void ClusterModel::StartWrite(uint32_t caller, Write write, Callback<Result<Version>> done) {
  Duration delay = environment_.DrawMessageDelay();
  if (DrawFailure(GetGroup(write.key))) {
    const bool is_unknown = environment_.random.DrawFlag(0.8);
    const Status status(is_unknown ? StatusCode::kOutcomeUnknown : StatusCode::kUnavailable, "injected");
    KASKADE_TRACE(environment_, "    g{} write {:?}: {}", caller, write.key, DescribeResult(status));
    SendReply<Version>(std::exchange(done, nullptr), status);
    if (!is_unknown || environment_.random.DrawFlag(0.2)) return;
    delay = environment_.random.DrawFlag(0.5) ? environment_.DrawLongDelay() : 0s;
  }
  ++pending_write_count_;
  environment_.Schedule(delay, [this, caller, write = std::move(write), done = std::move(done)] {
    --pending_write_count_;
    const double split_probability = environment_.scenario.split_probability * (IsGroupLocalKey(write.key) ? 5 : 1);
    if (split_probability != 0 && environment_.DrawFault(split_probability)) SplitGroup(Locate(write.key).group);
    const Result<Version> result = ApplyWrite(caller, write);
    if (result.ok()) observer->HandleWrite(write);
    if (done) return SendReply(done, result);
    if (result.ok()) KASKADE_COVER("s3_write_of_unknown_outcome_applied");
  });
}

bool ClusterModel::HasSpace(const Write& write, const Object* current) const {
  if (!write.data || !IsFull()) return true;
  const auto& [metadata, condition, batch] = write.options;
  if ((condition.kind == Condition::Kind::kNone && batch.conditions.empty()) ||
      !metadata.contains(kReclaimMetadataName))
    return false;
  if (IsGroupLocalKey(write.key)) return true;  // The fences of a few buckets fit the growth that any disk admits.
  if (!environment_.scenario.is_exhausted || !gateway::IsConditionTrue(condition, current)) return true;
  return write.data->empty() && current != nullptr &&
         CountMetadataBytes(metadata) <= CountMetadataBytes(current->info.metadata) + current->data.size();
}

Result<Version> ClusterModel::ApplyWrite(uint32_t caller, const Write& write) {
  Group& group = GetGroup(write.key);
  const Condition& condition = write.options.condition;
  const Version version{std::max<uint64_t>(group.lineage, 1), ++group.last_index};
  Result<Version> result = Status(StatusCode::kNoSpace, "injected");
  if (HasSpace(write, gateway::FindObject(group.objects, write.key))) {
    result = ApplyNativeWrite(group.objects, write, version, environment_.GetUnixMicroseconds(group.clock_error),
                              group.lineage);
  }
  KASKADE_TRACE(environment_, "    g{} {} {:?}{}: {}", caller, write.data ? "PUT" : "DELETE", write.key,
                condition.kind == Condition::Kind::kNone ? "" : fmt::format(" if v{}", condition.version.index),
                DescribeResult(result));
  for (const SideRecord& record : write.options.batch.side_records) {
    if (result.ok()) KASKADE_TRACE(environment_, "       and {} {:?}", record.is_delete ? "DELETE" : "PUT", record.key);
  }
  if (!result.ok()) return result;
  if (handle_write) handle_write(write, group.objects);
  std::string object_key = write.key;
  if (write.options.batch.options.appends_version) {
    const auto [bucket, key] = gateway::VersionKeys::ParseName(write.key);
    object_key = bucket.GetObjectKey(key);
  }
  // The move of a null version does not change the object.
  if (object_key.starts_with(gateway::kObjectPrefix) && !write.options.metadata.contains(gateway::kVersionIdName)) {
    if (write.is_expiry) handle_expiry(object_key, write_times_.at(object_key));
    write_times_[object_key] = environment_.GetTime();
  }
  return result;
}

void ClusterModel::StartFeedRead(FeedQuery query, uint32_t limit, const FeedFilter& filter,
                                 const Callback<Result<FeedPage>>& done) {
  environment_.Schedule(environment_.DrawMessageDelay(), [=, this] {
    const Group& group = groups.at(query.group);
    if (group.is_retired) return SendReply<FeedPage>(done, Status(StatusCode::kNotFound, "the group is split"));
    if (DrawFailure(group)) return SendReply<FeedPage>(done, Status(StatusCode::kUnavailable, "injected"));
    const FeedPage page{.range = group.range,
                        .lineage = group.lineage,
                        .applied = {std::max<uint64_t>(group.lineage, 1), group.last_index},
                        .unix_us = environment_.GetUnixMicroseconds(group.clock_error)};
    SendReply<FeedPage>(done, gateway::FillModelPage(page, group.objects, query, limit, filter));
  });
}

void ClusterModel::StartListing(uint32_t caller, ListOptions options, Callback<Result<ListPage>> done) {
  KASKADE_CHECK(options.limit > 0 && options.limit <= 10'000 && options.start_after.size() <= kMaxKeySize);
  const std::vector<GroupId> listed_groups = options.hash ? std::vector{GetGroupOfHash(*options.hash)} : ListLeaves();
  const auto listing = std::make_shared<Listing>(Listing{std::move(options), std::move(done), listed_groups.size()});
  for (const GroupId id : listed_groups) {
    environment_.Schedule(environment_.DrawMessageDelay(), [this, caller, listing, &group = groups[id]] {
      const ListOptions& options = listing->options;
      std::vector<ObjectInfo>& objects = listing->page.objects;
      for (const GroupId leaf : ListLeaves(group.range)) {
        const gateway::NativeObjects& stored = groups[leaf].objects;
        for (auto item = stored.lower_bound(options.prefix);
             item != stored.end() && item->first.starts_with(options.prefix); ++item) {
          if (gateway::IsListed(item->first, options)) objects.push_back(item->second.info);
        }
      }
      listing->has_failed = listing->has_failed || environment_.GetTime() < group.outage_end;
      if (--listing->missing_count > 0) return;
      if ((listing->has_failed && environment_.are_faults_active) || DrawFailure(group)) {
        return SendReply<ListPage>(listing->done, Status(StatusCode::kUnavailable, "injected"));
      }
      std::ranges::sort(objects, {}, &ObjectInfo::key);
      const size_t limit = std::min(options.limit, environment_.scenario.max_page_size);
      listing->page.truncated = objects.size() > limit;
      objects.resize(std::min(objects.size(), limit));
      KASKADE_TRACE(environment_, "    g{} list {:?} after {:?}: {} keys", caller, options.prefix, options.start_after,
                    objects.size());
      SendReply<ListPage>(listing->done, std::move(listing->page));
    });
  }
}

}  // namespace kaskade::simulation::s3
