#pragma once

#include <memory>

#include "client/transfer_handles.h"

namespace kaskade {

// Starts to download `range` of the version that a read has found. `is_restartable` is as in DownloadOperation.
Result<std::shared_ptr<DownloadHandle>> OpenDownload(const std::shared_ptr<ClientContext>& context,
                                                     ReadOutcome&& outcome, ByteRange range, bool is_restartable);

// Downloads that range into one buffer. If it spans several chunks, it first waits until the buffer fits the memory.
void CollectDownload(const std::shared_ptr<ClientContext>& context, ReadOutcome&& outcome, ByteRange range,
                     Callback<Result<Object>> done);

}  // namespace kaskade
