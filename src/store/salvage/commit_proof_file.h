#pragma once

// Rule S: the operation that proves an entry's commit may be in a later segment than the entry. So the store keeps the
// proofs in a file outside the index and the journal, which it writes before it removes a journal segment. It also
// writes it after a truncation, so that a salvage that has lost the truncation can still omit those entries.

#include <string>

#include "store/disk/store_state.h"

namespace kaskade {

// Adds the proofs in the file to `state.commit_proofs`. An absent or damaged file has none.
void LoadCommitProofs(StoreState& state);
// Adds those that the recovered `groups` and their term ends hold. The journal of release 34df209 has no others.
void AddCommitProofs(StoreState& state, const std::vector<StoredGroup>& groups);

// Returns the content of the file for the present `state`.
std::string EncodeCommitProofs(const StoreState& state);
// Replaces the file, unless the disk is full. For the maintenance thread.
Status WriteCommitProofs(StoreContext& context, const std::string& content);

}  // namespace kaskade
