#pragma once

#include <optional>
#include <vector>

#include "store/witness_storage.h"
#include "wire/witness_messages.h"
#include "witness/witness_proof.h"

namespace kaskade {

// Rule E2: holds the newest certified state of the monitors, and the Paxos fields for its successor. It cannot read
// that state, and so changes it only by compare-and-swap on its epoch. No I/O or clock; not thread-safe.
class Acceptor {
 public:
  // Recovers from `storage`, which must outlive it. It is null in a monitor, which counts only while its process runs.
  Acceptor(uint64_t process_nonce, WitnessStorage* storage);

  // The reply to a kStore, kPrepare or kAccept may be sent only once `storage` has reached GetWrittenSequence.
  // Requires: FindViolation accepts `request`.
  WitnessReply HandleRequest(const WitnessRequest& request);
  Sequence GetWrittenSequence() const { return written_sequence_; }

  WitnessStatus GetStatus() const;
  WitnessProof MakeProof() const;
  // Takes the process nonce of `proof` if the recovered state has reached that of `proof`. Call it before any request.
  void ResumeProcess(const WitnessProof& proof);
  // Returns the records after `epoch`, or all of them, starting with the snapshot, unless one follows `epoch`.
  std::vector<StateRecord> ListRecordsAfter(Epoch epoch) const;

 private:
  // What a request has changed.
  enum class Change : uint8_t { kNone, kAppended, kReplaced };

  Epoch GetEpoch() const { return records_.empty() ? 0 : records_.back().epoch; }
  Change ApplyRequest(const WitnessRequest& request);
  Change StoreBase(const WitnessRequest& request);
  void AppendRecord(StateRecord record);
  void RewriteStorage();

  uint64_t process_nonce_;
  WitnessStorage* const storage_;
  uint64_t history_id_ = 0;
  std::vector<StateRecord> records_;  // A snapshot, and its certified successors.
  size_t state_size_ = 0;             // Of the values of `records_`.
  WitnessBallot promised_ballot_;
  WitnessBallot accepted_ballot_;
  std::optional<StateRecord> accepted_record_;
  size_t stored_size_ = 0;  // Of the entries in `storage_`.
  Sequence written_sequence_ = 0;
};

}  // namespace kaskade
