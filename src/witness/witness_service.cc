#include "witness/witness_service.h"

#include "base/instrumentation.h"

namespace kaskade {
namespace {

// Bounds the writes that wait for a hung disk too. The monitors repeat their requests.
constexpr size_t kMaxPendingReplyCount = 64;

}  // namespace

WitnessService::WitnessService(uint64_t process_nonce, WitnessStorage& storage, WitnessProofMemory& proof_memory,
                               Network& network)
    : storage_(storage), proof_memory_(proof_memory), network_(network), acceptor_(process_nonce, &storage) {
  if (const std::optional<WitnessProof> proof = proof_memory.TakeProof()) acceptor_.ResumeProcess(*proof);
  proof_memory.SaveProof(acceptor_.MakeProof());
}

bool WitnessService::HandleMessage(PeerId sender, const Message& message) {
  using enum WitnessRequest::Kind;
  const auto* request = std::get_if<WitnessRequest>(&message);
  if (request == nullptr) return false;
  if (sender.role != Role::kMonitor) return true;
  if (request->kind == kQuery) {
    network_.Send(sender, acceptor_.HandleRequest(*request).status);
  } else if (request->kind == kFetch) {
    network_.Send(sender, acceptor_.HandleRequest(*request));
  } else if (pending_replies_.size() < kMaxPendingReplyCount) {
    WitnessReply reply = acceptor_.HandleRequest(*request);
    const bool skips_sync = (request->kind == kAccept && KASKADE_PLANTED_BUG("skip_acceptance_sync")) ||
                            (request->kind == kPrepare && KASKADE_PLANTED_BUG("skip_promise_sync"));
    pending_replies_.push_back(
        {skips_sync ? 0 : acceptor_.GetWrittenSequence(), sender, std::move(reply), acceptor_.MakeProof()});
  }
  return true;
}

void WitnessService::Poll() {
  while (!pending_replies_.empty() && pending_replies_.front().sequence <= storage_.GetDurableSequence()) {
    proof_memory_.SaveProof(pending_replies_.front().proof);
    network_.Send(pending_replies_.front().monitor, std::move(pending_replies_.front().reply));
    pending_replies_.pop_front();
  }
}

}  // namespace kaskade
