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
  if (state_.MayDescendFrom(epoch) || epoch > kMaxClaimedEpoch || claims_.contains(epoch)) return false;
  if (claims_.size() == kMaxClaimCount) claims_.erase(claims_.begin());
  claims_[epoch] = {};
  return true;
}

void EpochClaims::HandleRecord() {
  std::erase_if(claims_, [&](const auto& claim) { return state_.MayDescendFrom(claim.first); });
}

void EpochClaims::StartCommit() {
  for (Claim& claim : claims_ | std::views::values) claim.stage = std::max(claim.stage, Stage::kSkippedByCommit);
}

void EpochClaims::FinishCommit() {
  for (auto& [epoch, claim] : claims_) {
    if (claim.stage != Stage::kSkippedByCommit) continue;
    claim.stage = Stage::kAbandoned;
    spdlog::warn("epoch {} is outside the certified history, and is abandoned", epoch);
  }
}

void EpochClaims::MarkOutvotedEpochs(const std::function<bool(Epoch)>& is_outvoted) {
  for (auto& [epoch, claim] : claims_) {
    if (claim.stage == Stage::kAbandoned || claim.is_outvoted || !is_outvoted(epoch)) continue;
    claim.is_outvoted = true;
    spdlog::warn("epoch {} is of another history than etcd and most witnesses hold", epoch);
  }
}

bool EpochClaims::HasOpenClaim() const {
  return std::ranges::any_of(claims_ | std::views::values,
                             [](Claim claim) { return claim.stage != Stage::kAbandoned; });
}

bool EpochClaims::HasLaterClaim() const {
  return std::any_of(claims_.upper_bound(state_.map.epoch), claims_.end(),
                     [](const auto& entry) { return !entry.second.is_outvoted; });
}

}  // namespace kaskade
