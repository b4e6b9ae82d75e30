#include "gateway/objects/copy_source.h"

#include "gateway/request_options.h"

namespace kaskade::gateway {
namespace {

ByteRange GetCopyRange(const S3Request& request) {
  const auto header = request.FindHeader("x-amz-copy-source-range");
  if (!header) return {};
  const std::optional<RangeHeader> range = ParseRange(*header);
  if (!range || !range->first || !range->last || *range->last - *range->first >= kMaxObjectSize) {
    throw S3Error(kInvalidArgument, "x-amz-copy-source-range must be bytes=FIRST-LAST, of at most 5 GiB.");
  }
  return {*range->first, *range->last - *range->first + 1};
}

}  // namespace

// The client verifies each chunk of the source, so the stored digests of a whole single-part object still hold.
ContentSource CopySource::MakeContentSource(Algorithm checksum_algorithm) const {
  ContentSource source{*reader, size, checksum_algorithm};
  const ObjectRecord& record = reader->GetObject().record;
  if (record.part_count != 0 || size != record.content.size) return source;
  source.known_digests.md5 = record.content.md5;
  if (record.content.checksum.algorithm == checksum_algorithm)
    source.known_digests.checksum = record.content.checksum.digest;
  return source;
}

Task<CopySource> OpenCopySource(Context& context) {
  const ObjectName name = ParseCopySource(context.request.FindHeader("x-amz-copy-source").value_or(""));
  const ByteRange requested = GetCopyRange(context.request);
  ByteRange expected_range = requested;
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    CopySource source;
    try {
      source.reader = co_await OpenAuthorizedObject(context, name, expected_range);
    } catch (const DeleteMarkerError& error) {  // Its headers would describe the target.
      throw S3Error(name.version_id ? kInvalidRequest : kNoSuchKey, "Cannot copy the source: {}", error.what());
    }
    const StoredObject& object = source.reader->GetObject();
    if (!CheckReadConditions(context.request, "x-amz-copy-source-", object)) ThrowPreconditionFailed();
    const uint64_t size = object.record.content.size;
    source.size = requested.length == ByteRange().length ? size : requested.length;
    if (requested.offset > size || source.size > size - requested.offset) {
      throw S3Error(kInvalidRange, "x-amz-copy-source-range exceeds the source's {} bytes.", size);
    }
    const ByteRange range{requested.offset, source.size};
    const bool selected = co_await source.reader->SelectRange(range, ContentWriter::GetMemorySize(source.size));
    if (selected) co_return source;
    expected_range = object.record.part_count == 0 ? requested : ObjectReader::kManifestRange;
  }
  ThrowTooManyConflicts();
}

}  // namespace kaskade::gateway
