#include "gateway/buckets/release_records.h"

#include "gateway/buckets/bucket_fences.h"
#include "gateway/runtime/task_group.h"

namespace kaskade::gateway {
namespace {

// A record has the format of a fence: `lineage` is that of the release, and `count` the loss lineage at that time.
constexpr std::string_view kReleaseNamePrefix = ".s3/x/";
constexpr size_t kMaxConcurrentWriteCount = 1024;

uint64_t GetLossLineage(FenceValue record, uint64_t lineage) {
  return record.lineage == lineage ? record.count : lineage;
}

}  // namespace

Task<> WriteReleaseRecords(Storage& storage, std::vector<ReleasedGroup> groups) {
  BucketFences records(storage, kReleaseNamePrefix);
  std::exception_ptr failure;
  const auto write_record = [&](size_t index) -> Task<> {
    const ReleasedGroup group = groups[index];
    try {
      const FenceValue previous = co_await records.ReadFence(std::string(), group.hash);
      if (previous.lineage >= group.lineage) co_return;
      const FenceValue value{.lineage = group.lineage, .count = GetLossLineage(previous, group.previous_lineage)};
      co_await records.WriteFence(std::string(), group.hash, previous, value);
    } catch (const S3Error&) {
      failure = std::current_exception();
    }
  };
  co_await RunConcurrently(storage.GetExecutor(), groups.size(), write_record, kMaxConcurrentWriteCount);
  if (failure) std::rethrow_exception(failure);
}

Task<uint64_t> ReadLossLineage(Storage& storage, uint64_t hash) {
  BucketFences records(storage, kReleaseNamePrefix);
  uint64_t lineage = co_await records.ReadLineage(hash);
  if (lineage == 0) co_return 0;
  const FenceValue record = co_await records.ReadFence(std::string(), hash);
  lineage = co_await records.ReadLineage(hash);  // The read may have brought a newer map.
  co_return GetLossLineage(record, lineage);
}

}  // namespace kaskade::gateway
