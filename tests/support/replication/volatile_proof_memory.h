#pragma once

#include <optional>

#include "replication/election/disk_trust.h"

namespace kaskade {

// For tests and the simulator: the memory of one machine.
class VolatileProofMemory final : public ProofMemory {
 public:
  std::optional<DiskProof> LoadProof() override { return proof_; }
  void SaveProof(const DiskProof& proof) override { proof_ = proof; }
  void SaveSequence(Sequence sequence) override {
    if (proof_) proof_->sequence = sequence;
  }

  void Reboot() { proof_.reset(); }

 private:
  std::optional<DiskProof> proof_;
};

}  // namespace kaskade
