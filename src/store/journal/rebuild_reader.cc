#include "store/journal/rebuild_reader.h"

#include <algorithm>

#include "store/blob/stored_blobs.h"

namespace kaskade {
namespace {

// A hard disk transfers for 84% of a burst's time.
constexpr uint64_t kBurstBytes = uint64_t{8} << 20;
constexpr size_t kMaxBurstsAhead = 2;
constexpr size_t kMaxRememberedBurstCount = 4;
constexpr uint64_t kMaxCreditBytes = 4 * kBurstBytes;
constexpr uint64_t kMinChargedBytes = 256;  // Bounds the records of a burst.
constexpr size_t kMaxStreamCount = 16;
constexpr size_t kMaxLoadedWindowCount = 256;

struct Burst {
  LogIndex last_index = UINT64_MAX;
  uint64_t bytes = 0;
};

// Loads the sorted ones among about `max_bytes` of inline payloads after `after_index`. It reads no entry by key.
Burst LoadPayloads(const StoreState& state, const GroupIndex& group, LogIndex after_index, uint64_t max_bytes) {
  Burst burst;
  ReadPlan plan;
  std::map<SegmentId, Result<std::shared_ptr<File>>> files;
  const auto add_record = [&](std::string_view value) {
    const RecordView record = RecordView::ParseTrusted(value);
    const PayloadLocator locator = record.blob ? PayloadLocator() : group.FindLocator(record.key).first;
    if (!locator.IsEmpty()) {
      const SegmentId id = locator.GetSegmentId();
      if (!files.contains(id)) files.emplace(id, File::Open(state.context.layout.GetSegmentPath(id)));
      const uint64_t start = locator.GetStartOffset();
      if (files.at(id).ok()) plan.AddRange(*files.at(id), start, locator.GetEndOffset() - start);
    }
    burst.bytes += std::max(record.blob ? 0 : record.size, kMinChargedBytes);
    if (burst.bytes >= max_bytes) burst.last_index = record.position.index;
    return burst.bytes < max_bytes;
  };
  group.ScanValues(IndexRange::FromIndex(IndexKeySpace::kByIndex, after_index + 1), add_record);
  plan.Load(state.context.readers);
  return burst;
}

}  // namespace

void RebuildReader::PrefetchRange(GroupId group_id, LogIndex first_index, LogIndex last_index,
                                  std::function<void()> done) {
  const GroupStorage* group = state_.FindGroup(group_id);
  const bool may_load = group != nullptr && !state_.context.is_in_memory && state_.segments.sorted_count() != 0;
  if (!may_load || first_index == 0) return done();
  Stream* stream = FindStream(group->header.instance, first_index);
  if (stream == nullptr) stream = AddStream(group->header.instance, first_index);
  if (stream == nullptr) return done();
  stream->group_index = group->records.index();
  if (!stream->is_queued) stream->loaded_index = std::max(stream->loaded_index, first_index - 1);
  stream->requested_index = std::max(stream->requested_index, last_index);
  stream->waiters.emplace(last_index, std::move(done));
  UpdateStream(*stream);
}

void RebuildReader::CountRequestedBytes(uint64_t bytes, size_t record_count) {
  credit_bytes_ = std::min(credit_bytes_ + 2 * std::max(bytes, record_count * kMinChargedBytes), kMaxCreditBytes);
}

RebuildReader::Stream* RebuildReader::FindStream(GroupInstance instance, LogIndex index) {
  auto nearest = streams_.end();
  for (auto stream = streams_.begin(); stream != streams_.end(); ++stream) {
    if (stream->instance != instance || stream->first_index > index) continue;
    if (nearest == streams_.end() || stream->first_index > nearest->first_index) nearest = stream;
  }
  if (nearest == streams_.end()) return nullptr;
  streams_.splice(streams_.end(), streams_, nearest);
  return &*nearest;
}

RebuildReader::Stream* RebuildReader::AddStream(GroupInstance instance, LogIndex index) {
  if (streams_.size() == kMaxStreamCount) {
    const auto idle = std::ranges::find(streams_, false, &Stream::is_queued);
    if (idle == streams_.end()) return nullptr;
    streams_.erase(idle);
  }
  return &streams_.emplace_back(Stream{.instance = instance, .first_index = index});
}

void RebuildReader::UpdateStream(Stream& stream) {
  const auto ahead_count = static_cast<size_t>(
      std::ranges::count_if(stream.burst_ends, [&](LogIndex end) { return end > stream.requested_index; }));
  const bool is_awaited = stream.requested_index > stream.loaded_index;
  // A burst that nobody waits for yet is worth its seek only at its full size.
  if (!stream.is_queued && stream.loaded_index != UINT64_MAX && ahead_count < kMaxBurstsAhead &&
      credit_bytes_ >= (is_awaited ? 1 : kBurstBytes)) {
    stream.is_queued = true;
    queue_.push_back(&stream);
    StartNextBurst();
  }
  std::vector<std::function<void()>> callbacks;
  auto& waiters = stream.waiters;
  for (; !waiters.empty() && (!stream.is_queued || waiters.begin()->first <= stream.loaded_index);
       waiters.erase(waiters.begin())) {
    callbacks.push_back(std::move(waiters.begin()->second));
  }
  for (const auto& callback : callbacks) callback();
}

void RebuildReader::StartNextBurst() {
  if (is_running_ || queue_.empty()) return;
  is_running_ = true;
  Stream* stream = queue_.front();
  queue_.pop_front();
  stream != nullptr ? StartStreamBurst(*stream) : StartBlobBurst();
}

void RebuildReader::StartStreamBurst(Stream& stream) {
  state_.context.RunInBackground(
      state_.context.blob_readers,
      [this, group = stream.group_index, after_index = stream.loaded_index,
       max_bytes = std::min(credit_bytes_, kBurstBytes)] {
        return LoadPayloads(state_, *group, after_index, max_bytes);
      },
      [this, &stream](Burst burst) {
        is_running_ = stream.is_queued = false;
        credit_bytes_ = SubtractOrZero(credit_bytes_, burst.bytes);
        stream.loaded_index = stream.burst_ends.emplace_back(burst.last_index);
        if (stream.burst_ends.size() > kMaxRememberedBurstCount) {
          stream.first_index = stream.burst_ends.front() + 1;
          stream.burst_ends.pop_front();
        }
        StartNextBurst();
        UpdateStream(stream);
      });
}

void RebuildReader::PrefetchBlob(GroupId group_id, RequestId blob, uint64_t offset, std::function<void()> done) {
  const GroupStorage* group = state_.FindGroup(group_id);
  if (group == nullptr || state_.context.is_in_memory) return done();
  const BlobWindow window{{group->blob_instance, blob}, offset / kBurstBytes * kBurstBytes};
  if (std::ranges::count(loaded_windows_, window) != 0) return done();
  if (blob_requests_.empty()) queue_.push_back(nullptr);
  blob_requests_.push_back({window, std::move(done)});
  StartNextBurst();
}

// The requests stay in `blob_requests_` while their burst runs, and later ones for the same windows end with them.
void RebuildReader::StartBlobBurst() {
  std::vector<BlobWindow> windows;
  for (const BlobRequest& request : blob_requests_) {
    if (std::ranges::count(windows, request.window) == 0) windows.push_back(request.window);
  }
  state_.context.RunInBackground(
      state_.context.blob_readers,
      [this, windows = std::move(windows)]() mutable {
        ReadPlan plan;
        auto next = windows.begin();
        for (uint64_t bytes = 0; next != windows.end() && bytes < kBurstBytes; ++next) {
          bytes += PlanBlobRead(state_.context, next->key, next->offset, kBurstBytes, plan);
        }
        plan.Load(state_.context.readers);
        windows.erase(next, windows.end());
        return std::move(windows);
      },
      [this](const std::vector<BlobWindow>& windows) {
        is_running_ = false;
        loaded_windows_.insert(loaded_windows_.end(), windows.begin(), windows.end());
        while (loaded_windows_.size() > kMaxLoadedWindowCount) loaded_windows_.pop_front();
        std::vector<std::function<void()>> callbacks;
        for (BlobRequest& request : std::exchange(blob_requests_, {})) {
          if (std::ranges::count(windows, request.window) != 0) {
            callbacks.push_back(std::move(request.done));
          } else {
            blob_requests_.push_back(std::move(request));
          }
        }
        if (!blob_requests_.empty()) queue_.push_back(nullptr);
        StartNextBurst();
        for (const auto& callback : callbacks) callback();
      });
}

}  // namespace kaskade
