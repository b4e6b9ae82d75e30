#include "store/scrub/header_scrubber.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace kaskade {
namespace {

// The store works without these files, so a failure only waits for the next pass.
void LogFailure(const Status& status) {
  if (!status.ok()) spdlog::error("store: scrub: {}", status.message());
}

}  // namespace

TimePoint HeaderScrubber::Poll(TimePoint now) {
  StoreContext& context = state_.context;
  next_pass_time_ = std::min(next_pass_time_, now + pass_delay_);
  if (now < next_pass_time_) return next_pass_time_;
  pass_delay_ = context.options.scrub_interval;
  context.RunInBackground(context.maintenance, [&context] { return context.identity->Rewrite(); }, LogFailure);
  state_.journal->RunAfterSync([&journal = *state_.journal] { LogFailure(journal.RewriteSyncMark()); });
  return next_pass_time_ = now + pass_delay_;
}

}  // namespace kaskade
