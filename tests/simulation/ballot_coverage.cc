#include "simulation/ballot_coverage.h"

#include "base/instrumentation.h"
#include "map/ballot.h"

namespace kaskade::simulation {
namespace {

bool IsInBallot(const GroupHeader& header) { return GetBallot(header.term) != 0; }

void CountCatchUpPage(const CatchUpReply& page) {
  if (IsInBallot(page.header) && page.is_last) KASKADE_COVER("ballot: a catch-up ends");
}

void CountWriteReply(const WriteReply& reply) {
  const bool is_inherited =
      reply.position.index != 0 && GetBallot(GetTerm(reply.position)) < GetBallot(reply.header.row_version);
  if (reply.header.code == ReplyCode::kOk && is_inherited) KASKADE_COVER("ballot: the winner answers a duplicate");
}

}  // namespace

BallotCoverage::BallotCoverage(Cluster& cluster) : cluster_(cluster) {
  cluster.fabric.AddObserver([this](PeerId sender, PeerId /*receiver*/, const Message& message) {
    std::visit(Overloaded{[&](const Append& append) { HandleAppend(sender, append); },
                          [](const WriteReply& reply) { CountWriteReply(reply); },
                          [](const CatchUpReply& page) { CountCatchUpPage(page); },
                          [](const RefillReply& reply) { CountCatchUpPage(reply.page); },
                          [](const Admission& admission) {
                            if (IsInBallot(admission.header)) KASKADE_COVER("ballot: the winner admits a member");
                          },
                          [](const auto& /*other*/) {}},
               message);
  });
  cluster.history.AddObserver(std::bind_front(&BallotCoverage::HandleEpoch, this));
}

void BallotCoverage::HandleAppend(PeerId sender, const Append& append) {
  const GroupHeader& header = append.header;
  if (!IsInBallot(header)) return;
  Term& newest_term = ballot_terms_[header.group];
  newest_term = std::max(newest_term, header.term);
  if (cluster_.GetMap().groups.IsRetired(header.group)) KASKADE_COVER("ballot: in a retired group");
  if (!cluster_.GetMap().groups.Contains(header.group)) return;
  const GroupRow& row = cluster_.GetMap().groups[header.group];
  if (row.lineage != 0 && header.term.value() > row.lineage) KASKADE_COVER("ballot: in a new lineage");
  if (cluster_.etcd.WasRestored()) KASKADE_COVER("ballot: after a restore of etcd");
  const bool is_relayed = row.term == RemoveBallot(header.term) && AllowsTakeover(row) &&
                          GetBallotOwner(row, header.term).node != sender.id;
  if (is_relayed) KASKADE_COVER("ballot: a relayed append");
  for (const LogEntry& entry : append.entries) {
    if (entry.record.blob && entry.term() == header.term) KASKADE_COVER("ballot: the winner appends a blob");
  }
}

void BallotCoverage::HandleEpoch(const ClusterMap& previous, const MapDelta& delta) const {
  for (const auto& [group, row] : delta.rows) {
    const auto term = ballot_terms_.find(group);
    if (term == ballot_terms_.end() || !previous.groups.Contains(group) ||
        RemoveBallot(term->second) != previous.groups[group].term)
      continue;
    if (row.lineage != previous.groups[group].lineage) KASKADE_COVER("ballot: a new lineage ends its term");
  }
}

}  // namespace kaskade::simulation
