#pragma once

#include <string>
#include <vector>

#include "history/batch_reduction.h"
#include "history/operation.h"
#include "kaskade/client.h"
#include "simulation/cluster.h"
#include "simulation/invariants.h"

namespace kaskade::simulation {

// What the clients asked for and were told.
class ClientHistory {
 public:
  // A put's value and the version that it got.
  struct SeenValue {
    ValueId value = kNoValue;
    Version version;
  };

  explicit ClientHistory(Cluster& cluster);

  const std::vector<std::string>& GetKeys() const { return keys_; }
  // What all keys start with, before their number.
  const std::string& GetKeyPrefix() const { return key_prefix_; }
  // In the order in which clients first saw them.
  const std::vector<SeenValue>& GetSeenValues(uint32_t key) const { return seen_values_[key]; }

  // Returns the ID of a new value of `size` bytes.
  ValueId CreateValue(size_t size);
  // Returns the ID of a new value with the payload of `value`.
  ValueId CopyValue(ValueId value) {
    payloads_.push_back(Bytes(payloads_.at(value)));
    return payloads_.size() - 1;
  }
  const Bytes& GetPayload(ValueId value) const { return payloads_.at(value); }
  static Metadata MakeMetadata(ValueId value);

  // Returns `operation` with its start time.
  Operation StartOperation(Operation operation);
  // `side_operations` are the other writes of its batch.
  void FinishWrite(Operation operation, const Result<Version>& result, std::span<const Operation> side_operations);
  // Checks `info` against the put that wrote it.
  void FinishRead(Operation operation, const Result<ObjectInfo>& info);
  // Checks that `data` is `range` of the value that `info` describes.
  void CheckData(const ObjectInfo& info, ByteRange range, std::string_view data) const;
  void FinishList(Operation operation, const ListOptions& options, std::string_view delimiter,
                  const Result<ListPage>& page);

  // Drops what is known about the keys of lost groups. The next operation on each must be a put.
  void ForgetLostKeys();
  // Checks linearizability, and that the outcome that each write was told agrees with the committed logs.
  void Check(const Invariants& invariants) const;

 private:
  // Requires: `operation` has its end.
  void AddOperation(Operation operation, StatusCode code, Version version);
  void CheckOutcomes(const Invariants& invariants) const;
  bool IsLost(uint32_t key) const;

  Cluster& cluster_;
  const std::string key_prefix_;
  std::vector<std::string> keys_;
  std::vector<Bytes> payloads_ = {Bytes()};  // By value ID.
  std::vector<std::vector<SeenValue>> seen_values_;
  std::vector<Operation> operations_;
  std::vector<BatchOperations> batches_;
  std::vector<Version> versions_;  // Of each of `operations_` with outcome kOk.
  // Orders starts and ends exactly, also within one instant of simulated time.
  uint64_t tick_count_ = 0;
};

}  // namespace kaskade::simulation
