#include "monitor/epochs/epoch_claims.h"

#include <algorithm>
#include <ranges>

#include "base/log.h"
#include "map/map_limits.h"

namespace kaskade {
namespace {

constexpr size_t kMaxClaimCount = 1024;
// No monitor reaches this epoch, and a skip past it would leave too few numbers.
constexpr Epoch kMaxClaimedEpoch = kMaxCounter / 4 * 3;

}  // namespace

bool EpochClaims::AddClaim(Epoch epoch) {
  if (state_.MayDescendFrom(epoch) || epoch > kMaxClaimedEpoch || stages_.contains(epoch)) return false;
  if (stages_.size() == kMaxClaimCount) stages_.erase(stages_.begin());
  stages_[epoch] = Stage::kReported;
  return true;
}

void EpochClaims::HandleRecord() {
  std::erase_if(stages_, [&](const auto& claim) { return state_.MayDescendFrom(claim.first); });
}

void EpochClaims::StartCommit() {
  for (Stage& stage : stages_ | std::views::values) stage = std::max(stage, Stage::kSkippedByCommit);
}

void EpochClaims::FinishCommit() {
  for (auto& [epoch, stage] : stages_) {
    if (stage != Stage::kSkippedByCommit) continue;
    stage = Stage::kAbandoned;
    spdlog::warn("epoch {} is outside the certified history, and is abandoned", epoch);
  }
}

bool EpochClaims::HasOpenClaim() const {
  return std::ranges::any_of(stages_ | std::views::values, [](Stage stage) { return stage != Stage::kAbandoned; });
}

}  // namespace kaskade
