#pragma once

// Messages of rule T (docs/protocol.md).

#include <vector>

#include "wire/group_messages.h"

namespace kaskade {

// The sender has promised the receiver's ballot `term`. `header` carries the sender's row, whose term is lower.
struct Offer {
  GroupHeader header;
  Term term = 0;
  Report report;
};

// A primary that cannot use its disk sends this to its successor, which sends it to the third voter. That one offers
// the successor a ballot.
struct HandoverRequest {
  GroupHeader header;
};

// The primary asks a voter to confirm that it still follows this term, once its map shows what happened to `node` by
// `epoch`. A higher epoch alone does not prove that, since it may be one that etcd has lost (rule E).
// From cluster version 4, one with kNoNode is a *waiver*, which has no reply: the primary will admit nobody on the
// confirmation of a down mark up to `epoch`.
struct EpochRequest {
  GroupHeader header;
  Epoch epoch = 0;
  NodeId node = kNoNode;
  bool is_boot = false;  // Whether `node` booted in `epoch`. Otherwise it was down.
};

struct EpochReply {
  GroupHeader header;
  Epoch epoch = 0;  // Of the request.
};

// A voter asks the monitors for a term above `term` and all its ballots. There is no reply but that term.
struct TermRequest {
  GroupId group = 0;
  Term term = 0;
  NodeId primary = kNoNode;  // The node that leads in `term`, unless the sender knows that it has failed.
};

struct TermRequestBatch {
  std::vector<TermRequest> requests;
};

}  // namespace kaskade
