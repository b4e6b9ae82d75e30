#pragma once

#include <map>
#include <span>
#include <utility>

#include "replication/group_table.h"

namespace kaskade {

// Rule L: releases the blobs of uploads that their client has discarded, or whose client has ended. The blobs of a
// client that is only silent are left to the store's timeout, since a partition must not end an upload.
class UploadTracker {
 public:
  UploadTracker(NodeContext& context, GroupTable& groups) : context_(context), groups_(groups) {}

  // Records that `client` has sent a request on a connection of its own.
  void RecordContact(PeerId client) { end_times_.erase(client); }
  void RecordDisconnect(PeerId client, const Status& cause);
  bool HasClientEnded(PeerId client) const;
  // Call after the store has taken the chunk or size query.
  void RecordChunk(PeerId client, GroupId group, RequestId blob);
  void RecordLastChunk(GroupId group, RequestId blob) { uploads_.erase({group, blob}); }

  void DiscardBlob(GroupId group, RequestId blob);
  // A forwarded chunk may arrive after the request to discard its blob.
  bool IsDiscarded(GroupId group, RequestId blob) const { return discard_times_.contains({group, blob}); }

  // Rule Y8: each of `leaves` has a claim on the blobs of `parent`, and releases it by itself.
  void ForkGroup(GroupId parent, std::span<const GroupId> leaves);

  void ReleaseAbandonedBlobs();

 private:
  using BlobKey = std::pair<GroupId, RequestId>;

  struct Upload {
    PeerId client;
    uint64_t staged_size = 0;
    TimePoint request_time;
  };

  // Returns whether `upload` needs no more tracking.
  bool ReleaseIfAbandoned(const BlobKey& key, const Upload& upload);
  void DeleteDiscardedBlob(const BlobKey& key);

  NodeContext& context_;
  GroupTable& groups_;
  std::map<BlobKey, Upload> uploads_;
  std::map<BlobKey, TimePoint> discard_times_;
  std::map<PeerId, TimePoint> end_times_;  // Of the clients that have lost a connection since their last request.
};

// Does nothing if `blob` has no staged bytes.
void DeleteIncompleteBlob(Store& store, GroupId group, RequestId blob);

}  // namespace kaskade
