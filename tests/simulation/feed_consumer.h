#pragma once

#include <map>
#include <memory>

#include "client/client_core.h"
#include "client/feed/change_operation.h"
#include "simulation/invariants.h"
#include "simulation/process.h"

namespace kaskade::simulation {

// Keeps a copy of all keys' versions from a change stream, and checks it against the committed logs (rules F1 to F4).
// After a restart it continues from the cursor and the copy that it saved last.
class FeedConsumer final : public Process {
 public:
  FeedConsumer(Cluster& cluster, const Invariants& invariants);

  // Counts the pages that were current.
  uint64_t GetRoundCount() const { return round_count_; }
  // Requires: the cluster is clean, and a whole round has run since its last write.
  void CheckFinalCopy() const;

 private:
  struct CopiedKey {
    Version version;
    bool is_unconfirmed = false;
  };
  using Copy = std::map<std::string, CopiedKey>;

  Actor& CreateActor() override;
  void DestroyActor() override;

  void StartRead();
  void HandlePage(const Result<ChangePage>& page);
  void ApplyChange(const Change& change);
  // The copy of a group whose cursor is complete is its state at that position.
  void CheckCompleteGroups() const;
  void CheckCompleteLeaf(GroupId group, LogIndex position) const;
  // A current page has shown every entry that was applied anywhere when its round began.
  void CheckRound() const;
  void CheckShownEntries(GroupId group, LogIndex through_index) const;
  bool IsLost(GroupId group) const { return cluster_.lost_groups.contains(group); }

  Cluster& cluster_;
  const Invariants& invariants_;
  ChangeOptions options_;  // With the saved cursor.
  Copy saved_copy_;
  Copy copy_;
  std::unique_ptr<ClientCore> core_;
  std::shared_ptr<ChangeStreamState> stream_;
  std::map<GroupId, LogIndex> round_start_indexes_;  // Of the leaves at the start of the round; empty between rounds.
  uint64_t round_count_ = 0;
};

}  // namespace kaskade::simulation
