#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "base/instrumentation.h"
#include "base/rate_limiter.h"
#include "map/ballot.h"
#include "map/cluster_map.h"
#include "objects/records/modification_clock.h"
#include "replication/blob_digests.h"
#include "replication/election/disk_trust.h"
#include "replication/log/peer_credits.h"
#include "replication/options.h"
#include "replication/quarantine/quarantine.h"
#include "store/store.h"
#include "wire/network.h"

namespace kaskade {

class RecoveryPacer;

// A blob to copy, and the nodes that may hold it.
struct BlobSource {
  GroupId group = 0;
  RequestId blob;
  BlobDigest digest;
  std::vector<NodeId> nodes;
  LogPosition recovered_position;  // Of the record, if no client waits for the copy. The source then paces it.
  bool is_urgent = false;          // The group waits for this recovery, so neither node paces it.
};

// A read of the payloads of those records of `group` whose index is after `after_index`, through `through_index`.
struct Verification {
  bool IsDone() const { return verified_index >= through_index; }

  GroupId group = 0;
  LogIndex after_index = 0;
  LogIndex through_index = 0;
  bool is_urgent = false;                 // A write waits for it, so it is not paced.
  LogIndex verified_index = after_index;  // Each payload through it was intact, missing or replaced.
};

// What a group needs from the node around it. No call re-enters the group.
class GroupHost {
 public:
  virtual ~GroupHost() = default;

  virtual void SuspectNode(NodeId node) = 0;
  // Like SuspectNode, but this node may then start a takeover in the groups that `node` leads.
  virtual void SuspectPrimary(NodeId node) = 0;
  virtual bool IsMonitored() const = 0;  // See ControlPlane.
  virtual void RequestTerm(const TermRequest& request) = 0;
  virtual void RequestRowChange(const RowChangeRequest& request) = 0;
  // Like Network::Send, but `node` may be this node.
  virtual void SendToNode(NodeId node, Message message) = 0;
  // Handles `message` in a later poll, as if `sender` had sent it. Drops it if too many wait.
  virtual void QueueBackgroundMessage(PeerId sender, Message message) = 0;
  // Calls `done` with whether the store now holds the complete blob. Drops the call if too many wait.
  virtual void FetchBlob(BlobSource source, std::function<void(bool)> done) = 0;
  // Starts to pull the group's missing payloads; `urgent_record`, if not null, before the others.
  virtual void RecoverPayloads(GroupId group, const ObjectRecord* urgent_record) = 0;
  // Pulls the payload of `record` once, without pacing. `is_lost` means that every voter that may return, and every
  // other member that is up, has denied holding it.
  virtual void PullPayload(GroupId group, const ObjectRecord& record, std::function<void(bool is_lost)> done) = 0;
  // Starts `range`, and polls the group when the result is done. Destroying the result cancels it.
  virtual std::shared_ptr<Verification> VerifyPayloads(const Verification& range) = 0;
  virtual RecoveryPacer& GetRecoveryPacer() = 0;
};

// Totals since boot.
struct DataCounters {
  uint64_t reads = 0;
  uint64_t payload_reads = 0;
  uint64_t writes = 0;
  uint64_t duplicate_writes = 0;
  uint64_t appended_entries = 0;
  uint64_t appended_requests = 0;  // The entries other than no-ops.
  uint64_t refused_requests = 0;
  uint64_t peerings = 0;
  uint64_t peering_report_us = 0;  // From learning the term to having a blocking set of reports.
  uint64_t peering_adopt_us = 0;   // From there to serving.
  uint64_t peering_commit_us = 0;  // From there to the commit of the term's first entry.
  uint64_t takeovers = 0;          // Ballots that this node has won from another primary.
  uint64_t depositions = 0;        // Terms that it has lost to a ballot of another voter.
  uint64_t voter_changes = 0;
  uint64_t forks = 0;  // Running groups that it has replaced by their leaves.
  uint64_t catch_ups = 0;
  uint64_t catch_up_records = 0;
  uint64_t forwarded_bytes = 0;
  uint64_t recovery_bytes = 0;
  uint64_t recovered_payload_bytes = 0;
  uint64_t verified_payload_bytes = 0;
  uint64_t feed_polls = 0;
  uint64_t feed_records = 0;
};

// Spreads the incarnations over 63 bits by Fibonacci hashing, so that their ranges of tags lie far apart and never
// wrap.
inline uint64_t ComputeFirstTag(Incarnation incarnation) { return (incarnation.value() * 0x9E3779B97F4A7C15ULL) >> 1; }

// What all groups of one node share.
struct NodeContext {
  // Whether a request that needs the disk must be refused as overloaded.
  bool HasTooManyPendingReads() const { return pending_reads >= 16384; }

  const GroupOptions options;
  const Member self;
  const Incarnation incarnation;
  const Clock& clock;
  const ClusterMap& map;
  Store& store;
  DiskTrust& disk_trust;
  Network& network;
  GroupHost& host;
  DataCounters counters;
  uint64_t tombstone_bytes = 0;  // What all tombstones that were applied since the boot take in the index.
  size_t running_catch_ups = 0;
  size_t pending_reads = 0;           // Prefetches and payload reads that requests have started in the store.
  Epoch snapshot_epoch = 0;           // The node has seen every map from this one on, and none skips epochs.
  RateLimiter stand_in_limiter{1ms};  // For GroupOptions::stand_in_page_interval.
  // Source of tags and nonces. A late reply to an earlier incarnation must not match one.
  uint64_t last_tag = KASKADE_PLANTED_BUG("restart_tags_at_boot") ? 0 : ComputeFirstTag(incarnation);
  std::map<NodeId, uint64_t> answered_tags;  // The highest tag of a bulk reply from each node.
  // The nodes that have sent no bulk reply since a catch-up request timed out, with the time for the next request.
  std::map<NodeId, TimePoint> silent_sources;
  PeerCredits peer_credits;
  Quarantine quarantine{store, clock, map};
  ModificationClock modification_clock{clock};
  BlobDigests blob_digests;
};

// Returns the header of a reply that is given under `row`.
inline ReplyHeader MakeReplyHeader(const RequestHeader& request, ReplyCode code, const GroupRow& row, Epoch map_epoch) {
  ReplyHeader header{.tag = request.tag, .code = code, .map_epoch = map_epoch, .row_version = row.version};
  if (request.row_version != row.version) header.row = row;
  return header;
}

}  // namespace kaskade
