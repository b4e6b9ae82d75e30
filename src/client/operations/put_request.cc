#include "client/operations/put_request.h"

#include <utility>

#include "base/checksum.h"
#include "base/status.h"
#include "client/object_codec.h"
#include "client/operations/write_operation.h"

namespace kaskade {

Result<WriteRequest> MakePutRequest(std::string key, const PutOptions& options) {
  KASKADE_RETURN_IF_ERROR(ValidateKey(key));
  Result<std::string> metadata = EncodeMetadata(options.metadata);
  if (!metadata.ok()) return metadata.status();
  return WriteRequest{.key = std::move(key), .condition = options.condition, .metadata = *std::move(metadata)};
}

void StartInlinePut(ClientContext& context, TimePoint deadline, WriteRequest&& request, Bytes payload,
                    Callback<Result<Version>>&& done) {
  request.request = context.CreateRequestId();
  request.digest = {.size = payload.size(), .crc32c = ComputeCrc32c(payload.view())};
  request.payload = std::move(payload);
  context.StartOperation(std::make_shared<WriteOperation>(context, deadline, std::move(request), std::move(done)));
}

}  // namespace kaskade
