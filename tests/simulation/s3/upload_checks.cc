#include "simulation/s3/upload_checks.h"

#include <algorithm>
#include <set>

#include "simulation/event_queue.h"

namespace kaskade::simulation::s3 {
namespace {

bool IsForUpload(const Operation& operation, uint32_t upload) {
  return !operation.request.upload_id.empty() && operation.request.upload == upload;
}

// Returns true if `operation` ends `upload` when it succeeds.
bool EndsUpload(const History& history, const Operation& operation, uint32_t upload) {
  const Operation& creation = *history.uploads[upload];
  const Action action = operation.request.action;
  if (action == Action::kDeleteBucket) {
    return GetBucketIndex(operation.request.object) == GetBucketIndex(creation.request.object);
  }
  return IsForUpload(operation, upload) && (action == Action::kCompleteUpload || action == Action::kAbortUpload);
}

// The ETags that a part may have had during an operation.
struct PartValues {
  bool Contains(const std::string& etag) const { return etags.contains(etag) || (has_unknown_etag && !etag.empty()); }

  std::set<std::string> etags;    // The empty string stands for a part that does not exist.
  bool has_unknown_etag = false;  // From a copy without a response.
};

PartValues FindPartValues(const History& history, const Operation& reader, uint32_t number) {
  std::vector<const Operation*> writes;
  Interval last_write;  // Of those acknowledged before `reader`, the one that started last.
  for (const Operation& write : history.operations) {
    if (!IsForUpload(write, reader.request.upload) || write.request.part_number != number) continue;
    if (write.MayHaveSucceeded() && !reader.interval.Precedes(write.interval)) writes.push_back(&write);
    if (write.response.IsOk() && write.interval.Precedes(reader.interval)) last_write = write.interval;
  }
  PartValues values;
  if (last_write.end == 0) values.etags.insert("");
  for (const Operation* write : writes) {
    if (write->GetEffectInterval().Precedes(last_write)) continue;
    const std::string& etag = write->response.IsOk() ? write->response.etag : write->request.etag;
    values.has_unknown_etag = values.has_unknown_etag || etag.empty();
    if (!etag.empty()) values.etags.insert(etag);
  }
  return values;
}

bool MayHaveFoundParts(const History& history, const Operation& completion) {
  return std::ranges::all_of(completion.request.part_etags, [&](const auto& part) {
    return FindPartValues(history, completion, part.first).Contains(part.second);
  });
}

bool MayHaveMissedPart(const History& history, const Operation& completion) {
  return std::ranges::any_of(completion.request.part_etags, [&](const auto& part) {
    const PartValues values = FindPartValues(history, completion, part.first);
    return values.has_unknown_etag || values.etags != std::set{part.second};
  });
}

// Returns true if a part that `completion` names was replaced for good by a request that succeeded, and so came first.
bool UsesReplacedPart(const History& history, const Operation& completion) {
  return std::ranges::any_of(history.operations, [&](const Operation& write) {
    const auto used = completion.request.part_etags.find(write.request.part_number);
    if (!IsForUpload(write, completion.request.upload) || !write.response.IsOk() ||
        used == completion.request.part_etags.end()) {
      return false;
    }
    return std::ranges::none_of(history.operations, [&](const Operation& other) {
      const std::string& etag = other.response.IsOk() ? other.response.etag : other.request.etag;
      return IsForUpload(other, completion.request.upload) && other.request.part_number == used->first &&
             other.MayHaveSucceeded() && (etag.empty() || etag == used->second) &&
             !other.GetEffectInterval().Precedes(write.interval);
    });
  });
}

void CheckCompletion(const History& history, const Operation& completion) {
  const auto is_valid_attempt = [&](const Operation& attempt) {
    return IsForUpload(attempt, completion.request.upload) && attempt.MayHaveSucceeded() &&
           attempt.request.etag == completion.request.etag && !completion.interval.Precedes(attempt.interval) &&
           MayHaveFoundParts(history, attempt) && !UsesReplacedPart(history, attempt);
  };
  if (completion.response.IsOk() && std::ranges::none_of(history.operations, is_valid_attempt)) {
    throw Failure("completion with a wrong part: {}", Describe(completion));
  }
  if (completion.response.error == "InvalidPart" && !MayHaveMissedPart(history, completion)) {
    throw Failure("lost part: {}", Describe(completion));
  }
}

void CheckPartListing(const History& history, const Operation& listing) {
  for (uint32_t number = 1; number <= kMaxPartCount; ++number) {
    const auto entry = listing.response.entries.find(std::to_string(number));
    const bool is_listed = entry != listing.response.entries.end();
    if (FindPartValues(history, listing, number).Contains(is_listed ? entry->second : "")) continue;
    if (is_listed || !listing.response.is_truncated) {
      throw Failure("wrong listing of parts: part {} in {}", number, Describe(listing));
    }
  }
}

}  // namespace

bool HasUploadEnded(const History& history, uint32_t upload, const Operation& operation) {
  return std::ranges::any_of(history.operations, [&](const Operation& other) {
    if (!other.interval.Precedes(operation.interval) || !history.uploads[upload]->interval.Precedes(other.interval)) {
      return false;
    }
    return other.response.IsOk() ? EndsUpload(history, other, upload)
                                 : IsForUpload(other, upload) && other.response.error == "NoSuchUpload";
  });
}

bool MayUploadEndUnobserved(const History& history, uint32_t upload, const Operation& operation, Duration lifetime) {
  return operation.end_time >= history.uploads[upload]->start_time + lifetime ||
         std::ranges::any_of(history.operations, [&](const Operation& other) {
           return other.request.action == Action::kAbortUpload && IsForUpload(other, upload) &&
                  other.response.IsOutcomeUnknown() && !operation.interval.Precedes(other.interval);
         });
}

void CheckUploads(const History& history) {
  for (const Operation& operation : history.operations) {
    const Action action = operation.request.action;
    if (!operation.request.upload_id.empty() && history.IsUploadDamaged(operation.request.upload)) continue;
    if (action == Action::kCompleteUpload) CheckCompletion(history, operation);
    if (!operation.response.IsOk()) continue;
    if (action == Action::kListParts) CheckPartListing(history, operation);
    for (uint32_t upload = 0; upload < history.uploads.size(); ++upload) {
      const bool is_shown_open = IsForUpload(operation, upload)
                                     ? !EndsUpload(history, operation, upload)
                                     : operation.response.entries.contains(history.uploads[upload]->response.upload_id);
      if (is_shown_open && !history.IsUploadDamaged(upload) && HasUploadEnded(history, upload, operation)) {
        throw Failure("ended upload is open: {}", Describe(operation));
      }
    }
  }
}

}  // namespace kaskade::simulation::s3
