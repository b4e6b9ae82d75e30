#pragma once

// The checks of CompleteMultipartUpload that need no request to the cluster. Every function throws S3Error.

#include <optional>
#include <string>
#include <vector>

#include "gateway/objects/object_writer.h"

namespace kaskade::gateway {

// A part as CompleteMultipartUpload names it.
struct RequestedPart {
  uint64_t number = 0;
  std::string etag;
  Algorithm checksum_algorithm = Algorithm::kNone;
  std::string checksum;
};

struct CompletionRequest {
  // Returns the requested parts among `stored_parts`, which are in order.
  Manifest SelectParts(const Manifest& stored_parts, uint64_t min_part_size) const;
  // Returns the object of `manifest`. `object` is that of the open upload.
  ObjectRecord BuildObject(ObjectRecord object, const Manifest& manifest) const;
  // Whether `object` was built from parts with the requested ETags.
  bool MatchesObject(const ObjectRecord& object) const;
  // Throws unless `object` has the requested size and checksum.
  void VerifyObject(const ObjectRecord& object) const;

  std::vector<RequestedPart> parts;  // Not empty, and in order.
  WriteCondition condition;
  std::optional<uint64_t> size;
  Algorithm checksum_algorithm = Algorithm::kNone;
  std::string checksum;
  std::optional<bool> composite_checksum;
};

[[noreturn]] void ThrowInvalidPart(uint64_t number);

}  // namespace kaskade::gateway
