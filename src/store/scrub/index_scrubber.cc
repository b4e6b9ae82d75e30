#include "store/scrub/index_scrubber.h"

#include <algorithm>

namespace kaskade {
namespace {

constexpr uint64_t kManifestId = 0;  // No file has it.
constexpr Duration kCheckInterval = 1s;
constexpr Duration kRetryInterval = 10s;

}  // namespace

TimePoint IndexScrubber::Poll(TimePoint now) {
  if (running_) return kNever;
  StoreContext& context = directory_.context();
  if (pending_ids_.empty()) {
    next_pass_time_ = std::min(next_pass_time_, now + pass_delay_);
    if (now >= next_pass_time_) {
      next_pass_time_ = kNever;
      pass_delay_ = context.options.scrub_interval;
      AddPendingIds(/*adds_all=*/true);
    }
  }
  if (now >= next_check_time_) {
    next_check_time_ = now + kCheckInterval;
    AddPendingIds(/*adds_all=*/false);
  }
  if (pending_ids_.empty()) return next_pass_time_;
  if (now < next_step_time_) return next_step_time_;

  running_ = true;
  const uint64_t id = pending_ids_.back();
  std::erase(pending_ids_, id);
  context.RunInBackground(
      context.compactor, [this, id, adds_parity = HasSpaceForParity()] { return RunStep(id, adds_parity); },
      [this, now, &context](const Result<uint64_t>& bytes) {
        running_ = false;
        next_step_time_ = now + kRetryInterval;
        if (bytes.code() == StatusCode::kNoSpace) return;
        context.RequireIntactIndex(bytes.status());
        const uint64_t rate = std::max<uint64_t>(context.options.scrub_bytes_per_second, 1);
        next_step_time_ = now + std::chrono::microseconds(*bytes * 1'000'000 / rate);
      });
  return kNever;
}

void IndexScrubber::AddPendingIds(bool adds_all) {
  const std::shared_ptr<const IndexVersion> version = directory_.GetVersion();
  std::vector<uint64_t> ids;
  for (const auto& file : version->ListFiles()) {
    if (adds_all || file->needs_rewrite() || (file->lacks_parity() && HasSpaceForParity()))
      ids.push_back(file->info().id);
  }
  if (version->id != 0 && (adds_all || directory_.needs_new_manifest())) ids.push_back(kManifestId);
  std::ranges::sort(ids, std::greater());
  std::erase_if(pending_ids_, [&](uint64_t id) { return std::ranges::binary_search(ids, id, std::greater()); });
  pending_ids_.insert(pending_ids_.end(), ids.begin(), ids.end());
}

Result<uint64_t> IndexScrubber::RunStep(uint64_t id, bool adds_parity) const {
  Status status;
  uint64_t bytes = 0;
  if (id == kManifestId) status = directory_.ScrubManifest();
  for (const auto& file : directory_.GetVersion()->ListFiles()) {
    if (file->info().id != id) continue;
    status = file->Scrub(directory_.context().file_system, adds_parity);
    bytes = file->info().GetFileBytes();
  }
  if (!status.ok()) return status;
  directory_.UpdateFileBytes();
  return bytes;
}

}  // namespace kaskade
