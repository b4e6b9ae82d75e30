#pragma once

#include <optional>
#include <utility>

#include "witness/witness_proof.h"

namespace kaskade {

// For tests and the simulator: the memory of one machine.
class VolatileWitnessProof final : public WitnessProofMemory {
 public:
  std::optional<WitnessProof> TakeProof() override { return std::exchange(proof_, std::nullopt); }
  void SaveProof(const WitnessProof& proof) override { proof_ = proof; }

  void Reboot() { proof_.reset(); }

 private:
  std::optional<WitnessProof> proof_;
};

}  // namespace kaskade
