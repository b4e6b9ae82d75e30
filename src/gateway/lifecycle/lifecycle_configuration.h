#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "gateway/http/http.h"

namespace kaskade::gateway {

inline constexpr const char* kMinimumSizeHeader = "x-amz-transition-default-minimum-object-size";

struct LifecycleRule {
  // `size` is unknown for an object whose metadata a salvage has lost.
  bool Matches(std::string_view key, std::optional<uint64_t> size) const;
  // Returns the days after which it deletes a delete marker that is its key's only version, if it does.
  std::optional<uint32_t> FindMarkerDays() const;

  std::string id;
  bool is_enabled = false;
  bool has_filter = false;  // Otherwise it has the older form, with <Prefix> in <Rule>.
  std::optional<std::string> prefix;
  std::optional<uint64_t> size_greater_than;
  std::optional<uint64_t> size_less_than;
  std::optional<uint32_t> expiration_days;
  std::optional<uint32_t> upload_days;  // Of AbortIncompleteMultipartUpload.
  std::optional<uint32_t> noncurrent_days;
  std::optional<bool> expires_markers;  // ExpiredObjectDeleteMarker.
};

// A bucket's lifecycle rules (docs/s3.md).
struct LifecycleConfiguration {
  static constexpr size_t kRevisionSize = 16;

  // Throws S3Error: NotImplemented for any element that the gateways would not enforce. A rule without an ID gets one.
  static LifecycleConfiguration Parse(std::string_view xml, std::string revision);
  static LifecycleConfiguration ParseDocument(std::string_view document);
  HttpResponse Format() const;
  // Returns the text of its BucketDocument: the revision, the XML, and a comment if `varies_by_storage_class` is set.
  std::string FormatDocument() const;
  // Takes the value of kMinimumSizeHeader. Throws S3Error.
  void SetMinimumSizeOption(std::optional<std::string_view> value);
  void AddMinimumSizeHeader(HttpResponse& response) const;

  // Random for each write. A cursor skips objects while its rule is gone, so a rule that returns must be a new one.
  std::string revision;
  std::vector<LifecycleRule> rules;
  bool varies_by_storage_class = false;  // It concerns only transitions, but clients expect to read it back.
};

}  // namespace kaskade::gateway
