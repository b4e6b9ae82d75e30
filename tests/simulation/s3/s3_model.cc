#include "simulation/s3/s3_model.h"

#include <algorithm>

#include "base/check.h"
#include "simulation/event_queue.h"
#include "simulation/s3/linearizer.h"
#include "simulation/s3/upload_checks.h"

namespace kaskade::simulation::s3 {
namespace {

// A bucket's cell is 1 while it exists. An object's cell holds its value, or kAbsent. An upload's cell holds kOpen, the
// value that completed it, or kAbsent. Each further cell holds the value that one copy has read.
constexpr size_t kFirstObjectCell = kMaxBucketCount;
constexpr size_t kFirstUploadCell = kFirstObjectCell + kMaxObjectCount;
constexpr size_t kFirstCopyCell = kFirstUploadCell + kMaxUploadCount;
constexpr uint16_t kAbsent = 0;
constexpr uint16_t kOpen = 1;

uint64_t GetBit(size_t cell) { return uint64_t{1} << cell; }

// A value is the number of an ETag, from 1, and a tag.
uint16_t MakeValue(uint32_t etag_number, uint32_t tag) {
  KASKADE_CHECK(etag_number < 256 && tag < 256);
  return etag_number << 8 | tag;
}
uint32_t GetEtagNumber(uint16_t value) { return value >> 8; }
uint32_t GetTag(uint16_t value) { return value & 255; }

// The ETags of a history, by number.
class EtagTable {
 public:
  explicit EtagTable(const History& history) {
    for (const auto& [etag, data] : history.contents) numbers_.emplace(etag, numbers_.size() + 1);
    for (const auto& [etag, data] : history.contents) {
      entries_.push_back({data.size(), GetNumber(etag.find('-') == std::string::npos ? etag : ComputeEtag(data))});
    }
  }

  // Returns a number that no value has if `etag` is unknown.
  uint32_t GetNumber(const std::string& etag) const {
    const auto found = numbers_.find(etag);
    return found != numbers_.end() ? found->second : numbers_.size() + 1;
  }
  uint64_t GetSize(uint16_t value) const { return entries_.at(GetEtagNumber(value) - 1).size; }
  // A copy of a multipart object has the ETag of a single put.
  uint32_t GetNumberOfCopy(uint16_t value) const { return entries_.at(GetEtagNumber(value) - 1).number_of_copy; }

 private:
  struct Entry {
    uint64_t size = 0;
    uint32_t number_of_copy = 0;
  };

  std::map<std::string, uint32_t> numbers_;
  std::vector<Entry> entries_;
};

// What the steps of all operations share.
struct Model {
  const History& history;
  const Duration upload_lifetime;
  const EtagTable etags{history};
  std::vector<Step> steps;
  size_t next_copy_cell = kFirstCopyCell;
};

// Adds the steps of one operation, which refer to this object.
class StepBuilder {
 public:
  StepBuilder(Model& model, const Operation& operation)
      : model_(model),
        operation_(operation),
        request_(operation.request),
        response_(operation.response),
        bucket_(GetBucketIndex(request_.object)),
        object_(kFirstObjectCell + request_.object),
        source_(kFirstObjectCell + request_.source),
        upload_(kFirstUploadCell + request_.upload),
        if_match_(request_.if_match.empty() ? 0 : model.etags.GetNumber(request_.if_match)),
        response_etag_(model.etags.GetNumber(response_.etag)) {
    if (response_.IsOk()) AddResults();
    if (operation.MayHaveSucceeded()) {
      AddEffect();
    } else if (!response_.IsRefusal()) {
      AddError();
    }
  }

 private:
  using Function = std::function<bool(State&)>;

  void AddRead(uint64_t cells, Function is_true) {
    model_.steps.push_back({&operation_, operation_.interval, cells, 0, std::move(is_true)});
  }

  // Every write requires its bucket, except the one that creates it.
  void AddWrite(uint64_t cells, const Function& apply) {
    const uint16_t bucket_state = request_.action == Action::kCreateBucket ? 0 : 1;
    model_.steps.push_back({&operation_, operation_.GetEffectInterval(), GetBit(bucket_), cells,
                            [=, this](State& state) { return state[bucket_] == bucket_state && apply(state); }});
  }

  bool IsConditionTrue(const State& state) const {
    return (if_match_ == 0 || GetEtagNumber(state[object_]) == if_match_) &&
           (!request_.if_none_match || state[object_] == kAbsent);
  }

  bool WriteObject(State& state, uint16_t value) const {
    const bool is_allowed = IsConditionTrue(state);
    state[object_] = value;
    return is_allowed;
  }

  uint64_t GetObjectCells() const {
    return (GetBit(kMaxKeysPerBucket) - 1) << (kFirstObjectCell + bucket_ * kMaxKeysPerBucket);
  }

  bool IsBucketEmpty(const State& state) const {
    return std::count(&state[kFirstObjectCell + bucket_ * kMaxKeysPerBucket],
                      &state[kFirstObjectCell + (bucket_ + 1) * kMaxKeysPerBucket], kAbsent) == kMaxKeysPerBucket;
  }

  std::vector<uint32_t> ListUploadsOfBucket() const {
    std::vector<uint32_t> uploads;
    for (uint32_t upload = 0; upload < model_.history.uploads.size(); ++upload) {
      if (GetBucketIndex(model_.history.uploads[upload]->request.object) == bucket_) uploads.push_back(upload);
    }
    return uploads;
  }

  uint16_t GetCompletedValue() const {
    return MakeValue(model_.etags.GetNumber(request_.etag), model_.history.uploads.at(request_.upload)->request.tag);
  }

  // What a successful response reveals without changing it.
  void AddResults() {
    switch (request_.action) {
      case Action::kListBuckets:
        for (uint32_t bucket = 0; bucket < kMaxBucketCount; ++bucket) {
          const bool is_listed = response_.entries.contains(GetBucketName(bucket));
          if (!is_listed && response_.is_truncated) continue;
          AddRead(GetBit(bucket), [=](State& state) { return (state[bucket] == 1) == is_listed; });
        }
        return;
      case Action::kGetObject:
      case Action::kHeadObject:
        return AddRead(GetBit(object_), [this](State& state) {
          return state[object_] == MakeValue(response_etag_, response_.tag) && IsConditionTrue(state);
        });
      case Action::kUploadPartCopy:
        return AddRead(GetBit(source_), [this](State& state) {
          return state[source_] != kAbsent && model_.etags.GetNumberOfCopy(state[source_]) == response_etag_;
        });
      case Action::kListObjects:
        AddListedObjects();
        break;
      case Action::kListUploads:
        for (const uint32_t upload : ListUploadsOfBucket()) {
          const Operation& creation = *model_.history.uploads[upload];
          if (creation.interval.Precedes(operation_.interval) && !response_.is_truncated &&
              !response_.entries.contains(creation.response.upload_id)) {
            AddEndedUpload(upload);
          }
        }
        break;
      case Action::kListParts:
        if (model_.history.IsUploadDamaged(request_.upload)) break;
        if (HasUploadEnded(model_.history, request_.upload, operation_)) break;  // CheckUploads reports this.
        AddRead(GetBit(upload_), [this](State& state) { return state[upload_] == kOpen; });
        break;
      case Action::kHeadBucket:
        break;
      default:
        return;
    }
    AddRead(GetBit(bucket_), [this](State& state) { return state[bucket_] == 1; });
  }

  void AddListedObjects() {
    size_t listed_count = 0;
    for (uint32_t object = bucket_ * kMaxKeysPerBucket; GetBucketIndex(object) == bucket_; ++object) {
      const auto entry = response_.entries.find(GetKeyName(object));
      const bool is_listed = entry != response_.entries.end();
      listed_count += static_cast<size_t>(is_listed);
      if (!is_listed && response_.is_truncated) continue;
      const uint32_t etag = is_listed ? model_.etags.GetNumber(entry->second) : 0;
      const size_t cell = kFirstObjectCell + object;
      AddRead(GetBit(cell), [=](State& state) { return GetEtagNumber(state[cell]) == etag; });
    }
    if (listed_count != response_.entries.size()) throw Failure("unknown key: {}", Describe(operation_));
  }

  // An expiry, or an abort of unknown outcome, is applied by the first step that observes it.
  void AddEndedUpload(uint32_t upload) {
    const size_t cell = kFirstUploadCell + upload;
    if (model_.history.IsUploadDamaged(upload) || HasUploadEnded(model_.history, upload, operation_)) return;
    if (!MayUploadEndUnobserved(model_.history, upload, operation_, model_.upload_lifetime)) {
      return AddRead(GetBit(cell), [=](State& state) { return state[cell] != kOpen; });
    }
    model_.steps.push_back({&operation_, operation_.interval, 0, GetBit(cell), [=](State& state) {
                              if (state[cell] == kOpen) state[cell] = kAbsent;
                              return true;
                            }});
  }

  void AddEffect() {
    switch (request_.action) {
      case Action::kCreateBucket:
        return AddWrite(GetBit(bucket_), [this](State& state) { return ++state[bucket_] == 1; });
      case Action::kDeleteBucket:
        return AddBucketDeletion();
      case Action::kPutObject: {
        const uint16_t value = MakeValue(model_.etags.GetNumber(request_.etag), request_.tag);
        return AddWrite(GetBit(object_), [=, this](State& state) { return WriteObject(state, value); });
      }
      case Action::kDeleteObject:
      case Action::kDeleteObjects:
        return AddWrite(GetBit(object_), [this](State& state) { return WriteObject(state, kAbsent); });
      case Action::kCopyObject:
        return AddCopy();
      case Action::kCreateUpload: {
        if (!response_.IsOk()) return;  // No client knows the upload's ID.
        const std::vector<const Operation*>& uploads = model_.history.uploads;
        const size_t cell = kFirstUploadCell + (std::ranges::find(uploads, &operation_) - uploads.begin());
        return AddWrite(GetBit(cell), [=](State& state) { return std::exchange(state[cell], kOpen) == kAbsent; });
      }
      case Action::kCompleteUpload: {
        const uint16_t value = GetCompletedValue();
        return AddWrite(GetBit(object_) | GetBit(upload_), [this, value](State& state) {
          const uint16_t previous = std::exchange(state[upload_], value);
          return previous == value || (previous == kOpen && WriteObject(state, value));
        });
      }
      case Action::kAbortUpload:
        if (!response_.IsOk()) return;
        return AddWrite(GetBit(upload_),
                        [this](State& state) { return std::exchange(state[upload_], kAbsent) <= kOpen; });
      default:
        return;
    }
  }

  void AddBucketDeletion() {
    const std::vector<uint32_t> uploads = ListUploadsOfBucket();
    uint64_t cells = GetBit(bucket_) | GetObjectCells();
    for (const uint32_t upload : uploads) cells |= GetBit(kFirstUploadCell + upload);
    AddWrite(cells, [=, this](State& state) {
      state[bucket_] = 0;
      for (const uint32_t upload : uploads) state[kFirstUploadCell + upload] = kAbsent;
      return IsBucketEmpty(state);
    });
  }

  void AddCopy() {
    size_t cell = source_;
    if (source_ != object_) {
      cell = model_.next_copy_cell++;
      KASKADE_CHECK(cell < kCellCount);
      model_.steps.push_back({&operation_, operation_.interval, GetBit(source_), GetBit(cell), [=, this](State& state) {
                                state[cell] = state[source_];
                                return true;
                              }});
    }
    AddWrite(GetBit(object_) | GetBit(cell), [=, this](State& state) {
      const uint16_t value = state[cell];
      if (value == kAbsent) return false;
      const uint32_t etag = model_.etags.GetNumberOfCopy(value);
      if (cell != object_) state[cell] = kAbsent;
      return (!response_.IsOk() || etag == response_etag_) &&
             WriteObject(state, MakeValue(etag, request_.tag != 0 ? request_.tag : GetTag(value)));
    });
  }

  // Adds a read of a state that justifies the error.
  void AddError() {
    const std::string& error = response_.error;
    const bool is_copy = request_.action == Action::kCopyObject || request_.action == Action::kUploadPartCopy;
    const bool is_completion = request_.action == Action::kCompleteUpload;
    const bool is_read = request_.action == Action::kGetObject || request_.action == Action::kHeadObject;
    const size_t source_bucket = is_copy ? GetBucketIndex(request_.source) : bucket_;
    const uint64_t cells = GetBit(bucket_) | GetBit(source_bucket) | GetBit(object_) | (is_copy ? GetBit(source_) : 0);
    if (error == "NoSuchBucket") {
      return AddRead(cells, [=, this](State& state) { return state[bucket_] == 0 || state[source_bucket] == 0; });
    }
    // While its object exists, a repeated completion must succeed.
    const auto must_succeed = [=, this](const State& state) {
      return is_completion && !model_.history.IsUploadDamaged(request_.upload) &&
             state[upload_] == GetCompletedValue() && state[object_] == GetCompletedValue();
    };
    if (request_.action == Action::kGetVersion &&
        (error == "NoSuchKey" || error == "NoSuchVersion" || error == "MethodNotAllowed")) {
      return;  // CheckVersions judges these.
    }
    if (error == "NoSuchKey") {
      AddRead(cells, [=, this](State& state) {
        return (is_copy && state[source_bucket] == 1 && state[source_] == kAbsent) ||
               ((is_read || if_match_ != 0) && state[bucket_] == 1 && state[object_] == kAbsent);
      });
    } else if (error == "PreconditionFailed") {
      AddRead(cells | (is_completion ? GetBit(upload_) : 0), [=, this](State& state) {
        return state[bucket_] == 1 && !IsConditionTrue(state) && !must_succeed(state);
      });
    } else if (error == "InvalidRange" && request_.range) {
      AddRead(cells, [this, offset = request_.range->offset](State& state) {
        return state[object_] != kAbsent && model_.etags.GetSize(state[object_]) <= offset;
      });
    } else if (error == "BucketAlreadyOwnedByYou" && request_.action == Action::kCreateBucket) {
      AddRead(cells, [this](State& state) { return state[bucket_] == 1; });
    } else if (error == "BucketNotEmpty" && request_.action == Action::kDeleteBucket) {
      if (model_.history.HasVersionsDuring(operation_)) return;
      AddRead(GetObjectCells(), [this](State& state) { return !IsBucketEmpty(state); });
    } else if (error == "NoSuchUpload" && !request_.upload_id.empty()) {
      AddEndedUpload(request_.upload);
      if (is_completion) AddRead(cells | GetBit(upload_), [=](State& state) { return !must_succeed(state); });
    } else if (error != "InvalidPart" || !is_completion) {
      throw Failure("unexpected error: {}", Describe(operation_));
    }
  }

  Model& model_;
  const Operation& operation_;
  const Request& request_;
  const Response& response_;
  // Cells.
  const size_t bucket_;
  const size_t object_;
  const size_t source_;
  const size_t upload_;
  // ETag numbers.
  const uint32_t if_match_;
  const uint32_t response_etag_;
};

}  // namespace

void CheckLinearizability(const History& history, Duration upload_lifetime) {
  Model model{history, upload_lifetime};
  std::deque<StepBuilder> builders;
  for (const Operation& operation : history.operations) builders.emplace_back(model, operation);
  if (const Step* step = FindViolation(model.steps)) {
    const Operation& operation = *step->operation;
    const std::string request = Describe(operation.request);
    throw Failure("impossible {} of {}: {}", operation.response.IsOk() ? "success" : operation.response.error,
                  request.substr(0, request.find(' ')), Describe(operation));
  }
}

}  // namespace kaskade::simulation::s3
