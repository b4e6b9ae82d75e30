#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <list>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "client/operations/list_operation.h"
#include "client/operations/slice_request.h"

namespace kaskade {

// Produces one page of a listing from the index servers (rules I3 to I5).
//
// It merges sorted *sources*: each slice, and a ListOperation for the groups that a slice's server has omitted. A
// source is asked for little more than its share of the page, and continues if the page may need its next keys. Last,
// the operation reads those tail keys that would be in the page. Must be owned by a shared_ptr.
class IndexedListOperation final : public ClientOperation,
                                   public std::enable_shared_from_this<IndexedListOperation>,
                                   private ListTicket {
 public:
  // Requires: `options` is valid, and the cluster has index servers.
  IndexedListOperation(ClientContext& context, ListOptions options, std::string delimiter,
                       Callback<Result<ListPage>> done);

  void HandleReply(IndexListReply&& reply) override;
  bool HandleDisconnect(NodeId /*node*/) override { return false; }
  bool HandleIndexDisconnect(uint32_t server) override;
  void Advance() override;
  void Fail(const Status& cause) override;

 private:
  struct Source {
    uint32_t share = 0;
    // For a slice the first key that may follow, and otherwise the last one that it has returned. Unset at its end.
    std::optional<std::string> cursor;
    uint32_t slice = 0;
    std::optional<SliceRequest> request;  // While it runs.
    // Only for groups that the slice's server has omitted.
    std::vector<GroupId> groups;
    TimePoint omission_time;
    std::shared_ptr<ListOperation> listing;  // While it is queued or runs.
  };

  enum class Phase : uint8_t { kNew, kQueued, kAdmitted, kRunning };

  void HandleAdmission() override;
  std::string_view GetName(std::string_view key) const {
    return CommonPrefixRule{options_.prefix, delimiter_}.GetEntryName(key);
  }
  uint32_t ComputeShare(double fraction) const;

  void AddSlices();
  void StartSource(Source& source);
  // Returns whether one is still running.
  bool AdvanceSources();
  // Returns whether it has started one.
  bool ContinueSources();
  void HandleIndexPage(Source& source, IndexPage&& page);
  void HandleDirectPage(Source& source, Result<ListPage>&& page);
  // Returns whether all pending work is queued direct listings, and their slices have served complete pages since.
  bool ShouldReturnToIndex() const;
  void RestartPage();
  void CancelDirectListings();
  void StartTailReads();

  // Whether an entry with the name of `key` could still enter the page.
  bool IsBeforeEnd(std::string_view key) const;
  // `entries` are sorted.
  void MergeEntries(std::vector<ObjectInfo>&& entries);

  std::optional<std::string> DescribeUnavailableGroup() const;
  std::string DescribeWait() const;
  void Complete(Result<ListPage> result);

  ListOptions options_;
  const std::string delimiter_;
  Callback<Result<ListPage>> done_;
  const TimePoint start_time_ = context_.clock.now;
  Phase phase_ = Phase::kNew;
  std::list<Source> sources_;
  boost::unordered_flat_set<GroupId> direct_groups_;  // Those that are listed without an index server.
  std::set<std::string> tail_keys_;                   // Not yet read.
  std::multiset<GroupId> read_groups_;                // Of the reads in flight.
  std::vector<ObjectInfo> entries_;                   // The lowest so far by name, at most the limit.
  bool truncated_ = false;
};

}  // namespace kaskade
