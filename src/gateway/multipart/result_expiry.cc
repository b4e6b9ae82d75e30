#include "gateway/multipart/result_expiry.h"

#include "base/instrumentation.h"
#include "gateway/buckets/bucket_fences.h"
#include "gateway/buckets/release_records.h"

namespace kaskade::gateway {
namespace {

// The horizons are counters with the format of fences. All buckets share this slot name, so a group has one.
constexpr std::string_view kHorizonNamePrefix = ".s3/e/";
constexpr const char* kHorizonSlotName = "";

// The ID of an upload starts with its creation time.
FenceValue GetCreationTime(const UploadKeys& keys) {
  return {.count = std::stoull(keys.id.substr(0, kUploadIdTimeSize), nullptr, 16)};
}

}  // namespace

Task<> ExpireResult(Storage& storage, ObjectInfo result) {
  const UploadKeys keys = UploadKeys::Parse(result.key);
  const ListOptions options{.prefix = keys.GetRecordPrefix(), .limit = 1, .hash = keys.hash};
  const ListPage records = co_await storage.List(options);
  if (!records.objects.empty()) co_return;
  // After a loss the object may exist without those records, and its result keeps a restore from freeing its parts.
  const uint64_t loss_lineage = co_await ReadLossLineage(storage, keys.hash);
  if (result.version.term < loss_lineage) co_return;
  BucketFences horizons(storage, kHorizonNamePrefix);
  if (!KASKADE_PLANTED_BUG("s3_expired_result_is_denied"))
    co_await horizons.WriteFence(kHorizonSlotName, keys.hash, GetCreationTime(keys), GetCreationTime(keys));
  const bool is_deleted = co_await storage.Delete(result.key, RequireVersion(result.version));
  if (is_deleted) KASKADE_COVER("s3_result_expires");
}

Task<bool> MayResultBeExpired(Storage& storage, const UploadKeys& keys) {
  BucketFences horizons(storage, kHorizonNamePrefix);
  const FenceValue horizon = co_await horizons.ReadFence(kHorizonSlotName, keys.hash);
  co_return horizon != FenceValue() && GetCreationTime(keys) <= horizon;
}

}  // namespace kaskade::gateway
