#include "gateway/multipart/completion_request.h"

#include "base/base64.h"
#include "gateway/text.h"

namespace kaskade::gateway {
namespace {

bool MatchesPart(const RequestedPart& requested, const PartRecord& part) {
  const Checksum& checksum = part.content.checksum;
  return requested.number == part.number && RemoveQuotes(requested.etag) == EncodeHex(part.content.md5) &&
         (requested.checksum_algorithm == Algorithm::kNone ||
          (requested.checksum_algorithm == checksum.algorithm && requested.checksum == FormatChecksum(checksum)));
}

// `checksum` has the upload's kind of checksum, which all `parts` have.
Content CombineParts(const Manifest& parts, Checksum checksum) {
  Hasher md5(Algorithm::kMd5);
  Hasher composite(checksum.algorithm);
  uint64_t size = 0;
  checksum.digest = composite.Finish();
  for (const PartRecord& part : parts) {
    size += part.content.size;
    md5.Update(part.content.md5);
    if (checksum.composite) {
      composite.Update(part.content.checksum.digest);
    } else if (checksum.algorithm != Algorithm::kNone) {
      checksum.digest =
          CombineCrcs(checksum.algorithm, checksum.digest, part.content.checksum.digest, part.content.size);
    }
  }
  if (checksum.composite) checksum.digest = composite.Finish();
  return {size, md5.Finish(), std::move(checksum)};
}

}  // namespace

void ThrowInvalidPart(uint64_t number) {
  throw S3Error(kInvalidPart, "Part {} was not uploaded, or has another ETag or checksum.", number);
}

Manifest CompletionRequest::SelectParts(const Manifest& stored_parts, uint64_t min_part_size) const {
  Manifest manifest;
  for (const RequestedPart& requested : parts) {
    const auto stored = std::ranges::lower_bound(stored_parts, requested.number, {}, &PartRecord::number);
    if (stored == stored_parts.end() || !MatchesPart(requested, *stored)) ThrowInvalidPart(requested.number);
    manifest.push_back(*stored);
  }
  for (size_t index = 0; index + 1 < manifest.size(); ++index) {
    if (manifest[index].content.size < min_part_size) {
      throw S3Error(kEntityTooSmall, "Part {} has {} bytes; each part but the last needs {}.", manifest[index].number,
                    manifest[index].content.size, min_part_size);
    }
  }
  return manifest;
}

ObjectRecord CompletionRequest::BuildObject(ObjectRecord object, const Manifest& manifest) const {
  object.content = CombineParts(manifest, object.content.checksum);
  object.part_count = manifest.size();
  VerifyObject(object);
  return object;
}

bool CompletionRequest::MatchesObject(const ObjectRecord& object) const {
  Hasher md5(Algorithm::kMd5);
  for (const RequestedPart& part : parts) md5.Update(DecodeHex(RemoveQuotes(part.etag)).value_or(""));
  return parts.size() == object.part_count && md5.Finish() == object.content.md5;
}

void CompletionRequest::VerifyObject(const ObjectRecord& object) const {
  if (size && *size != object.content.size) {
    throw S3Error(kInvalidRequest, "x-amz-mp-object-size is {}, but the parts have {} bytes.", *size,
                  object.content.size);
  }
  const Checksum& actual = object.content.checksum;
  if (composite_checksum && *composite_checksum != actual.composite) {
    throw S3Error(kBadDigest, "x-amz-checksum-type differs from that of the upload.");
  }
  if (checksum_algorithm == Algorithm::kNone) return;
  if (checksum_algorithm != actual.algorithm) {
    throw S3Error(kInvalidRequest, "The upload was not created with the checksum algorithm {}.",
                  GetAlgorithmName(checksum_algorithm));
  }
  if (checksum != FormatChecksum(actual, object.part_count) && checksum != EncodeBase64(actual.digest)) {
    throw S3Error(kBadDigest, "{} does not match the parts.", GetChecksumHeaderName(actual.algorithm));
  }
}

}  // namespace kaskade::gateway
