#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "client/feed/feed_source.h"
#include "kaskade/client.h"
#include "simulation/s3/environment.h"
#include "support/gateway/batch_model.h"

namespace kaskade::simulation::s3 {

// A cluster that promises no more than include/kaskade/client.h does: each key is linearizable, a listing reads each
// group at another time, and a write of unknown outcome is applied at once, much later or never.
class ClusterModel {
 public:
  struct Group {
    gateway::NativeObjects objects;
    HashRange range;
    uint64_t lineage = 0;
    uint64_t last_index = 0;
    Duration clock_error{};
    TimePoint outage_end;
    bool is_retired = false;  // It is then empty.
  };

  using Write = gateway::NativeWrite;

  class Observer {
   public:
    virtual ~Observer() = default;
    // Runs after `write` has been applied.
    virtual void HandleWrite(const Write& write) = 0;
  };

  explicit ClusterModel(Environment& environment);

  // `caller` is for the trace.
  void StartRead(uint32_t caller, std::string key, Callback<Result<Object>> done);
  void StartWrite(uint32_t caller, Write write, Callback<Result<Version>> done);
  void StartListing(uint32_t caller, ListOptions options, Callback<Result<ListPage>> done);
  void StartFeedRead(FeedQuery query, uint32_t limit, const FeedFilter& filter, const Callback<Result<FeedPage>>& done);

  KeyLocation Locate(const std::string& key) const;

  // Returns the groups that are not retired and overlap `range`, in hash order.
  std::vector<GroupId> ListLeaves(HashRange range = {}) const;
  GroupId DrawLeaf() const;

  // Retires `group`, and adds two children that divide its range at a random hash, unless there are many groups.
  void SplitGroup(GroupId group);
  // Empties `group`, as an operator's declare-lost does, and returns what it held.
  std::map<std::string, Object> LoseGroup(size_t group);
  // Returns the size of each native value that holds bytes of an object or a part, by key.
  std::map<std::string, size_t> ListDataKeys() const;
  bool IsFull() const { return environment_.GetTime() < full_end; }
  // Returns true if no write is on its way.
  bool IsSettled() const { return pending_write_count_ == 0; }

  std::deque<Group> groups;      // By ID.
  Observer* observer = nullptr;  // Must be set.
  // Runs after a lifecycle rule has deleted the object at `key`, which was written at `write_time`.
  std::function<void(const std::string& key, TimePoint write_time)> handle_expiry;
  // Runs after each successful write, with the objects of its group. May be empty.
  std::function<void(const Write&, const gateway::NativeObjects&)> handle_write;
  TimePoint full_end;  // Until then the disks are full.

 private:
  Group& GetGroup(const std::string& key) { return groups[Locate(key).group]; }
  uint32_t GetGroupOfHash(uint64_t hash) const;
  bool DrawFailure(const Group& group);
  bool HasSpace(const Write& write, const Object* current) const;
  Result<Version> ApplyWrite(uint32_t caller, const Write& write);
  template <typename T>
  void SendReply(Callback<Result<T>> done, Result<T> result);

  Environment& environment_;
  std::map<uint32_t, GroupId> leaves_;            // By the last hash of their range.
  std::map<std::string, TimePoint> write_times_;  // Of the objects, by key.
  uint64_t last_term_ = 1;
  size_t pending_write_count_ = 0;
};

}  // namespace kaskade::simulation::s3
