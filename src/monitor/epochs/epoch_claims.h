#pragma once

#include <map>
#include <vector>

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

  bool IsAbandoned(Epoch epoch) const { return stages_.contains(epoch) && stages_.at(epoch) == Stage::kAbandoned; }
  bool IsClaimed(Epoch epoch) const { return stages_.contains(epoch); }
  // Whether a reported epoch is neither in the state nor abandoned.
  bool HasOpenClaim() const;
  // Of the reports and the state.
  Epoch GetHighestEpoch() const { return std::max(state_.map.epoch, stages_.empty() ? 0 : stages_.rbegin()->first); }

 private:
  enum class Stage : uint8_t { kReported, kSkippedByCommit, kAbandoned };

  const MonitorState& state_;
  std::map<Epoch, Stage> stages_;
};

}  // namespace kaskade
