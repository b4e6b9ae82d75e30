#pragma once

#include <optional>
#include <span>
#include <string>

#include "gateway/storage.h"

namespace kaskade::gateway::legacy {

inline constexpr std::string_view kConversionKey = ".s3/conversion";

struct ConversionRecord {
  std::string cursor;  // The last native key that a gateway has claimed; empty between passes.
  // This pass has found something to convert, so another must check the result. Between the passes of a finished
  // conversion, its repetition is still to come.
  bool has_work = false;
  bool is_finished = false;
};

// Returns false if the conversion is finished, or if no earlier release has left a part. Throws S3Error.
Task<bool> HasUnconvertedUploads(Storage& storage);

// Converts all multipart uploads of earlier releases. Every gateway has one, and each claims the next page of keys by
// compare-and-swap. The conversion is finished once a whole pass has found only the bytes of parts. A day later one
// more pass looks for late writes of old gateways. Not thread-safe.
class ConversionPass {
 public:
  // A pass starts once this gateway has seen none for `pause`. By then the last writes of old gateways have arrived.
  ConversionPass(Storage& storage, Duration pause) : storage_(storage), pause_(pause) {}

  // Works on the cluster's current pass until that ends. Throws S3Error.
  Task<> RunIfDue();

 private:
  // Handles the page after `record.cursor`. Returns whether to go on with the next one.
  Task<bool> RunStep(ConversionRecord record, std::optional<Version> version);
  // Returns the keys of some whole uploads.
  Task<ListPage> ListUploads(std::string cursor);
  // Returns false if any upload has failed.
  Task<bool> ConvertUploads(std::span<const ObjectInfo> entries);

  Storage& storage_;
  const Duration pause_;
  std::optional<Version> idle_version_;
  std::optional<TimePoint> idle_start_time_;  // When this gateway first read `idle_version_`.
};

}  // namespace kaskade::gateway::legacy
