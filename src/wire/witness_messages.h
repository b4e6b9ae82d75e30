#pragma once

// Rule E (docs/protocol.md): single-decree Paxos on the successor of each epoch. The monitors propose. The acceptors
// are the nodes that the epoch names as witnesses, and the monitors.

#include <compare>
#include <optional>
#include <string>
#include <vector>

#include "base/types.h"

namespace kaskade {

// Ballot 0 is the default value. Only the process that wrote the base uses it, once.
struct WitnessBallot {
  uint64_t round = 0;
  uint64_t process_nonce = 0;  // Of the proposer.

  auto operator<=>(const WitnessBallot&) const = default;
};

// Turns the monitors' state of `base_epoch` into that of `epoch`. With `base_epoch` 0 it is a snapshot. No two records
// share an `epoch`, except a snapshot and the record that led to its state.
struct StateRecord {
  Epoch base_epoch = 0;
  Epoch epoch = 0;
  std::string value;  // Opaque to an acceptor.

  bool operator==(const StateRecord&) const = default;
};

struct WitnessRequest {
  enum class Kind : uint8_t {
    kQuery,    // Asks for a WitnessStatus. A file without a history ID takes `history_id`.
    kFetch,    // Asks for the records after `base_epoch`, or for the whole state if the acceptor lacks those.
    kStore,    // States that `base_epoch` is certified. The acceptor stores it, as for the next two kinds.
    kPrepare,  // Asks for a promise of `ballot`.
    kAccept,   // Proposes `proposal` in `ballot`.
  };

  Kind kind = Kind::kQuery;
  uint64_t history_id = 0;
  Epoch base_epoch = 0;
  // Consecutive certified records that end at `base_epoch`. An acceptor needs none if it has stored or accepted that.
  std::vector<StateRecord> records;
  // If `records` start with a snapshot, they replace only the state of this epoch. The monitor judges the ancestry.
  Epoch replaced_epoch = 0;
  WitnessBallot ballot;
  std::optional<StateRecord> proposal;
};

// Names an acceptor, and offers its state. A node sends it to every monitor until it has booted, and on a kQuery.
struct WitnessStatus {
  uint64_t file_id = 0;         // Random; a file that was lost or damaged gets another.
  uint64_t process_nonce = 0;   // Random, and fixed for the life of the process.
  uint64_t history_id = 0;      // 0 until the node has joined a cluster with witnesses.
  Epoch epoch = 0;              // Of the stored state, or 0.
  bool needs_snapshot = false;  // The records after its snapshot have outgrown that.
};

// Answers all requests but kQuery. Except for kFetch, it is sent only once all that it shows is durable.
struct WitnessReply {
  WitnessRequest::Kind kind = WitnessRequest::Kind::kStore;
  Epoch base_epoch = 0;  // As in the request.
  WitnessBallot ballot;  // Likewise.
  WitnessStatus status;
  bool is_granted = false;  // Otherwise `status.epoch` is not `base_epoch`, or `promised_ballot` exceeds `ballot`.
  WitnessBallot promised_ballot;
  WitnessBallot accepted_ballot;
  // For kFetch, consecutive records that end at `status.epoch`. For a granted kPrepare, the accepted record, if any.
  std::vector<StateRecord> records;
};

}  // namespace kaskade
