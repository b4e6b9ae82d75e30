#pragma once

// Rule C: a node deletes its copy of a group whose row omits it only once the present voters confirm that they hold
// the group. They may have been destroyed while the node was down, which makes its copy the last one.

#include "replication/primary.h"

namespace kaskade {

// Asks the primary for that confirmation, if the row of `replica` omits its node. The primary knows of the copy only
// from this request, so it is sent also while the copy is in use.
void RequestCopyRelease(const Replica& replica);

// Whether a blob transfer needs the copy, so that the node must ignore a confirmation.
bool IsCopyInUse(const Replica& replica);

// Whether an unfinished put may have staged bytes in the copy, or a download holds a lease on it.
bool HasOpenTransfer(const Replica& replica);

// Sends that request to the other voters too, if the row omits this node. They may have to pull payloads from it.
void AnnounceFormerCopy(const Replica& replica);

// Makes the sender of `request` a source of payloads for some sweeps.
void RecordFormerHolder(Replica& replica, const ReleaseRequest& request);

// Confirms once a pair of voters has answered after `request`, if the row omits its sender, all voters are complete,
// and the ReleaseCheck has passed.
void AnswerCopyRelease(Primary& primary, const ReleaseRequest& request);

}  // namespace kaskade
