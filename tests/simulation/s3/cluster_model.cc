#include "simulation/s3/cluster_model.h"

#include <algorithm>
#include <memory>

#include "base/check.h"
#include "base/checksum.h"
#include "base/codec.h"
#include "base/instrumentation.h"

namespace kaskade::simulation::s3 {
namespace {

std::string DescribeResult(const Result<Version>& result) {
  return result.ok() ? fmt::format("v{}", result->index) : DescribeStatusCode(result.code());
}

bool IsConditionTrue(const Condition& condition, const Object* current) {
  if (condition.kind == Condition::Kind::kAbsent) return current == nullptr;
  return condition.kind == Condition::Kind::kNone || (current != nullptr && current->info.version == condition.version);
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
    : groups(environment.scenario.group_count),
      environment_(environment),
      placement_seed_(environment.random.DrawBits()) {
  for (Group& group : groups) {
    group.last_index = uint64_t{1000} * environment.random.DrawIndex(9);  // Versions of two groups are unrelated.
    group.clock_error = environment.random.DrawFlag(0.3) ? environment.DrawClockError() : 0s;
  }
}

KeyLocation ClusterModel::Locate(const std::string& key) const {
  KASKADE_CHECK(!key.empty() && key.size() <= kMaxKeySize);
  const uint32_t group = Random(HashKey(key) ^ placement_seed_).DrawIndex(groups.size());
  return {group, groups[group].lineage};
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
    const auto found = group.objects.find(key);
    Result<Object> result = Status(StatusCode::kNotFound, "");
    if (found != group.objects.end()) result = found->second;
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
    const Result<Version> result = ApplyWrite(caller, write);
    if (done) return SendReply(done, result);
    if (result.ok()) KASKADE_COVER("s3_write_of_unknown_outcome_applied");
  });
}

bool ClusterModel::HasSpace(const Write& write, const Object* current) const {
  if (!write.data || !IsFull()) return true;
  const auto& [metadata, condition, batch] = write.options;
  if (condition.kind == Condition::Kind::kNone || metadata.empty() || metadata.begin()->first != kReclaimMetadataName) {
    return false;
  }
  if (!environment_.scenario.is_exhausted || !IsConditionTrue(condition, current)) return true;
  return write.data->empty() && current != nullptr &&
         CountMetadataBytes(metadata) <= CountMetadataBytes(current->info.metadata) + current->data.size();
}

Result<Version> ClusterModel::ApplyWrite(uint32_t caller, const Write& write) {
  Group& group = GetGroup(write.key);
  const auto found = group.objects.find(write.key);
  const Object* current = found != group.objects.end() ? &found->second : nullptr;
  const Condition& condition = write.options.condition;
  Result<Version> result = Version{std::max<uint64_t>(group.lineage, 1), ++group.last_index};
  if (!HasSpace(write, current)) {
    result = Status(StatusCode::kNoSpace, "injected");
  } else if (!IsConditionTrue(condition, current)) {
    result = Status(StatusCode::kConditionFailed, "");
  } else if (write.data) {
    const uint64_t unix_us = environment_.GetUnixMicroseconds(group.clock_error);
    group.objects[write.key] = {{write.key, *result, write.data->size(), 0, unix_us, write.options.metadata},
                                *write.data};
  } else if (current != nullptr) {
    group.objects.erase(found);
  } else {
    result = Status(StatusCode::kNotFound, "");
  }
  KASKADE_TRACE(environment_, "    g{} {} {:?}{}: {}", caller, write.data ? "PUT" : "DELETE", write.key,
                condition.kind == Condition::Kind::kNone ? "" : fmt::format(" if v{}", condition.version.index),
                DescribeResult(result));
  return result;
}

void ClusterModel::StartListing(uint32_t caller, ListOptions options, Callback<Result<ListPage>> done) {
  KASKADE_CHECK(options.limit > 0 && options.limit <= 10'000 && options.start_after.size() <= kMaxKeySize);
  const auto listing = std::make_shared<Listing>(Listing{std::move(options), std::move(done), groups.size()});
  for (const Group& group : groups) {
    environment_.Schedule(environment_.DrawMessageDelay(), [this, caller, listing, &group] {
      const ListOptions& options = listing->options;
      std::vector<ObjectInfo>& objects = listing->page.objects;
      for (auto item = group.objects.lower_bound(options.prefix);
           item != group.objects.end() && item->first.starts_with(options.prefix); ++item) {
        if (item->first > options.start_after) objects.push_back(item->second.info);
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
