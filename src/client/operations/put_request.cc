#include "client/operations/put_request.h"

#include <utility>

#include "base/checksum.h"
#include "base/status.h"
#include "client/object_codec.h"
#include "client/operations/write_operation.h"
#include "wire/batch_rules.h"

namespace kaskade {

Result<WriteRequest> MakeWriteRequest(EntryKind kind, std::string key, const PutOptions& options) {
  KASKADE_RETURN_IF_ERROR(ValidateKey(key));
  Result<std::string> metadata = EncodeMetadata(options.metadata);
  if (!metadata.ok()) return metadata.status();
  WriteRequest request{
      .kind = kind, .key = std::move(key), .condition = options.condition, .metadata = *std::move(metadata)};
  if (options.batch.IsEmpty()) return request;
  WriteBatch& batch = request.batch.emplace();
  batch = {.conditions = options.batch.conditions, .options = options.batch.options};
  for (const SideRecord& record : options.batch.side_records) {
    metadata = EncodeMetadata(record.metadata);
    if (!metadata.ok()) return metadata.status();
    batch.side_writes.push_back(
        {record.is_delete ? EntryKind::kDelete : EntryKind::kPut, record.key, *std::move(metadata), record.options});
  }
  if (const char* violation = FindBatchViolation(request)) return Status(StatusCode::kInvalidArgument, violation);
  return request;
}

void StartInlinePut(ClientContext& context, TimePoint deadline, WriteRequest&& request, Bytes payload,
                    Callback<Result<Version>>&& done) {
  request.request = context.CreateRequestId();
  request.digest = {.size = payload.size(), .crc32c = ComputeCrc32c(payload.view())};
  request.payload = std::move(payload);
  context.StartOperation(std::make_shared<WriteOperation>(context, deadline, std::move(request), std::move(done)));
}

}  // namespace kaskade
