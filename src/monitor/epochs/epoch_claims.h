#pragma once

#include <functional>
#include <map>

#include "monitor/state.h"

namespace kaskade {

// The epochs that nodes or monitors have reported as certified, and that a monitor's state lacks. Usually that state is
// merely old. Such an epoch is *abandoned* once an epoch that skips it has been created after the report, and
// certified: the state was then still the newest, so the report is of another history (rule E6).
class EpochClaims {
 public:
  explicit EpochClaims(const MonitorState& state) : state_(state) {}

  // Returns whether the state lacks `epoch`, and it has not been reported before.
  bool AddClaim(Epoch epoch);
  // Call after each change of the state.
  void HandleRecord();
  // Call when this monitor creates an epoch above GetHighestEpoch, and then if that is certified.
  void StartCommit();
  void FinishCommit();
  // Rule E6: marks each reported epoch for which `is_outvoted` returns true.
  void MarkOutvotedEpochs(const std::function<bool(Epoch)>& is_outvoted);

  bool IsAbandoned(Epoch epoch) const { return IsClaimed(epoch) && claims_.at(epoch).stage == Stage::kAbandoned; }
  // Whether a witness file that ends at `epoch` may be overwritten, although the state lacks that epoch.
  bool IsAbandonedOrOutvoted(Epoch epoch) const {
    return IsAbandoned(epoch) || (IsClaimed(epoch) && claims_.at(epoch).is_outvoted);
  }
  bool IsClaimed(Epoch epoch) const { return claims_.contains(epoch); }
  // Whether a reported epoch is neither in the state nor abandoned.
  bool HasOpenClaim() const;
  // Whether a reported epoch is above that of the state, and not outvoted.
  bool HasLaterClaim() const;
  // Of the reports and the state.
  Epoch GetHighestEpoch() const { return std::max(state_.map.epoch, claims_.empty() ? 0 : claims_.rbegin()->first); }

 private:
  enum class Stage : uint8_t { kReported, kSkippedByCommit, kAbandoned };

  struct Claim {
    Stage stage = Stage::kReported;
    bool is_outvoted = false;
  };

  const MonitorState& state_;
  std::map<Epoch, Claim> claims_;
};

}  // namespace kaskade
