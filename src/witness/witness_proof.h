#pragma once

#include <optional>
#include <tuple>

#include "wire/witness_messages.h"

namespace kaskade {

// Rule E3: states that the processes with `process_nonce` have shown no later state of the witness file `file_id`. A
// process whose file has reached that state has forgotten no reply, and keeps the nonce.
struct WitnessProof {
  uint64_t file_id = 0;
  uint64_t process_nonce = 0;
  Epoch epoch = 0;
  WitnessBallot promised_ballot;
  WitnessBallot accepted_ballot;
  Epoch accepted_epoch = 0;  // 0 if no successor of `epoch` is accepted.

  // Within one history, each change of an acceptor raises it.
  auto GetProgress() const { return std::tuple(epoch, promised_ballot, accepted_ballot, accepted_epoch); }
};

// Holds one WitnessProof in memory that outlives the process, but not the machine's boot.
class WitnessProofMemory {
 public:
  virtual ~WitnessProofMemory() = default;

  // Removes the proof and returns it. Call it once, before SaveProof.
  virtual std::optional<WitnessProof> TakeProof() = 0;
  // Replaces the proof. After a failure there is none.
  virtual void SaveProof(const WitnessProof& proof) = 0;
};

}  // namespace kaskade
