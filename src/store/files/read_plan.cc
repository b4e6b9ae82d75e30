#include "store/files/read_plan.h"

#include <algorithm>
#include <thread>
#include <tuple>
#include <utility>

namespace kaskade {
namespace {

constexpr uint64_t kMaxMergedGapBytes = 4096;  // Such a gap rarely holds a whole page.
// The queued requests lie within this many bytes of one file, or are only two.
constexpr uint64_t kMaxQueuedSpanBytes = 2 * ReadPlan::kMaxRequestBytes;
// Flash takes far less for a request. On a hard disk, the first one after an urgent read would delay the next such read
// by its seek.
constexpr Duration kSlowRequestTime = 800us;
constexpr Duration kMaxPause = 50ms;  // Before each request, so that a busy disk still gives a rebuild a share.
constexpr Duration kPausePollInterval = 500us;

void WaitUntilIdle(const WorkerPool& pool) {
  const TimePoint deadline = std::chrono::steady_clock::now() + kMaxPause;
  while (pool.GetLongestTaskTime() != Duration() && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kPausePollInterval);
  }
}

}  // namespace

void ReadPlan::AddRange(std::shared_ptr<File> file, uint64_t offset, uint64_t size) {
  if (size != 0) ranges_.push_back({std::move(file), offset, offset + size});
}

std::vector<ReadPlan::Range> ReadPlan::TakeRequests() {
  std::ranges::sort(ranges_, [](const Range& left, const Range& right) {
    if (left.file == right.file) return left.offset < right.offset;
    return std::tie(left.file->path().native(), left.file) < std::tie(right.file->path().native(), right.file);
  });
  std::vector<Range> requests;
  for (const Range& range : std::exchange(ranges_, {})) {
    if (requests.empty() || requests.back().file != range.file ||
        requests.back().end + kMaxMergedGapBytes < range.offset) {
      requests.push_back(range);
    }
    requests.back().end = std::max(requests.back().end, range.end);
    while (requests.back().end - requests.back().offset > kMaxRequestBytes) {
      const uint64_t middle = requests.back().offset + kMaxRequestBytes;
      const uint64_t end = std::exchange(requests.back().end, middle);
      requests.push_back({range.file, middle, end});
    }
  }
  return requests;
}

void ReadPlan::StartLoading() {
  for (const Range& request : TakeRequests())
    request.file->StartReadahead(request.offset, request.end - request.offset);
}

void ReadPlan::Load(const WorkerPool& urgent_readers) {
  const std::vector<Range> requests = TakeRequests();
  auto next = requests.begin();
  for (auto oldest = requests.begin(); oldest != requests.end(); ++oldest) {
    for (; next != requests.end(); ++next) {
      const bool is_near = next->file == oldest->file && next->end - oldest->offset <= kMaxQueuedSpanBytes;
      if (!is_near && next - oldest >= 2) break;
      next->file->StartReadahead(next->offset, next->end - next->offset);
    }
    const uint64_t end = std::min(oldest->end, oldest->file->GetSize());
    const TimePoint start_time = std::chrono::steady_clock::now();
    if (end > oldest->offset) std::ignore = oldest->file->LoadIntoCache(end - 1, 1);
    const bool is_slow = std::chrono::steady_clock::now() - start_time >= kSlowRequestTime;
    if (is_slow && next != requests.end()) WaitUntilIdle(urgent_readers);
  }
}

}  // namespace kaskade
