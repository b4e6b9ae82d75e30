#pragma once

#include <memory>

#include "gateway/handlers.h"

namespace kaskade::gateway {

inline constexpr std::string_view kSourceVersionIdHeader = "x-amz-copy-source-version-id";

struct CopySource {
  // The result refers to `reader`.
  ContentSource MakeContentSource(Algorithm checksum_algorithm) const;

  std::unique_ptr<ObjectReader> reader;
  uint64_t size = 0;
};

// Opens the bytes that the x-amz-copy-source* headers select.
Task<CopySource> OpenCopySource(Context& context);

}  // namespace kaskade::gateway
