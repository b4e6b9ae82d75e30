#include "replication/quarantine/quarantine_server.h"

#include <memory>

#include "kaskade/batch.h"
#include "replication/group.h"
#include "replication/log/divergence.h"

namespace kaskade {
namespace {

constexpr size_t kMaxUnsyncedReplyCount = 64;

// Whether each tombstone that `log` has purged also precedes `version` in the history that wrote that version. Two
// histories agree through an index if both continue in one term from there.
bool DoPurgedTombstonesPrecede(const GroupLog& log, LogPosition version) {
  if (log.purge_horizon() == 0) return true;
  return log.purge_horizon() < version.index &&
         FindRequestInHistory({.results = log.ListTermEnds()}, {version.term, log.purge_horizon()}) ==
             RequestPresence::kPresent;
}

// Whether the group ran requests without `version` before its restart. A delete among them may have left no tombstone.
bool HasServedBeforeRestart(const Replica& replica, LogPosition version) {
  return version.term != 0 && std::ranges::any_of(replica.log.ListTermEnds(), [&](const RequestResult& end) {
           return end.position.term > version.term && end.position.term < replica.row().lineage;
         });
}

}  // namespace

void QuarantineServer::HandleRequest(PeerId sender, QuarantineRequest request) {
  QuarantineArea& area = context_.quarantine.GetArea(request.is_truncated);
  if (request.action == QuarantineRequest::Action::kList) return ListVersions(sender, request, area.group());
  if (request.action == QuarantineRequest::Action::kLookUp) return LookUpRecord(sender, request);
  // The lookups that follow must not wait for the disk.
  const auto shared = std::make_shared<QuarantineRequest>(std::move(request));
  const auto pending_count = std::make_shared<size_t>(shared->versions.size());
  for (const ObjectReference& version : shared->versions) {
    context_.store.Prefetch(area.group(), MakeQuarantineKey(version), [=, this, &area] {
      const bool is_last = --*pending_count == 0;
      if (shared->action == QuarantineRequest::Action::kRead) return ReadPayload(sender, *shared, area);
      area.EraseVersion(version);
      // The sender repeats a request that gets no reply.
      if (is_last && unsynced_replies_.size() < kMaxUnsyncedReplyCount)
        unsynced_replies_.push_back({sender, shared->tag, context_.store.RequestSync()});
    });
  }
}

void QuarantineServer::Poll() {
  while (!unsynced_replies_.empty() && unsynced_replies_.front().sequence <= context_.store.GetDurableSequence()) {
    context_.network.Send(unsynced_replies_.front().receiver, QuarantineReply{unsynced_replies_.front().tag});
    unsynced_replies_.pop_front();
  }
}

void QuarantineServer::ListVersions(PeerId sender, const QuarantineRequest& request, GroupId group) {
  const ScanQuery query{.kind = ScanQuery::Kind::kByKey,
                        .prefix = request.prefix,
                        .start_after = request.versions.empty() ? "" : MakeQuarantineKey(request.versions.front()),
                        .limit = kMaxQuarantinePageSize};
  context_.store.PrefetchScan(group, query, [this, sender, group, query, tag = request.tag] {
    QuarantineReply reply{tag};
    for (const ObjectRecord& record : context_.store.ScanByKey(group, query.prefix, query.start_after, query.limit)) {
      reply.versions.push_back(ParseQuarantinedVersion(context_.store.Lookup(group, record.key).value()));
    }
    context_.network.Send(sender, std::move(reply));
  });
}

void QuarantineServer::LookUpRecord(PeerId sender, const QuarantineRequest& request) {
  if (context_.map.groups.empty()) return;
  ObjectReference version = request.versions.front();
  const GroupId group = context_.map.GetGroupOfKey(version.key);
  if (context_.map.HasVersion(ClusterVersion::kUpgradedClients) && IsGroupLocalKey(version.key))
    version.key = ReplaceGroupLocalHash(version.key, 0);
  context_.store.Prefetch(group, version.key, [this, sender, group, version, tag = request.tag] {
    QuarantineReply reply{tag};
    const Group* copy = groups_.Find(group);
    if (const std::optional<StoredObject> stored = context_.store.Lookup(group, version.key))
      reply.versions.push_back({stored->record, group});
    else if (copy == nullptr || !DoPurgedTombstonesPrecede(copy->replica().log, version.position) ||
             HasServedBeforeRestart(copy->replica(), version.position))
      reply.code = StatusCode::kOutcomeUnknown;
    context_.network.Send(sender, std::move(reply));
  });
}

void QuarantineServer::ReadPayload(PeerId sender, const QuarantineRequest& request, QuarantineArea& area) {
  const std::optional<StoredObject> stored = area.FindVersion(request.versions.front());
  if (!stored) return context_.network.Send(sender, QuarantineReply{request.tag, StatusCode::kNotFound});
  context_.store.ReadPayload(area.group(), *stored, request.offset, kMaxChunkSize,
                             [this, sender, tag = request.tag](Result<Chunk> chunk) {
                               QuarantineReply reply{tag, chunk.code()};
                               if (chunk.ok()) reply.chunk = *std::move(chunk);
                               context_.network.Send(sender, std::move(reply));
                             });
}

}  // namespace kaskade
