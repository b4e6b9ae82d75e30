#pragma once

#include <string>
#include <utility>
#include <vector>

#include "monitor/epochs/epoch_store.h"
#include "monitor/process/etcd_client.h"

namespace kaskade {

// The operations of EpochStore on etcd's keys (docs/formats.md). Blocking, for one thread.
class EtcdLog {
 public:
  EtcdLog(EtcdCluster& cluster, const std::string& cluster_id, std::stop_token stop_token);

  // Each of these may throw nlohmann::json::exception if etcd's reply is malformed.
  Status Append(Epoch expected_head, const StoredEpoch& record);
  Result<EpochRange> Read(Epoch known_epoch);
  Status WriteProbe();
  Status Compact(const StoredEpoch& snapshot);
  Result<std::vector<std::string>> ExchangeSequences(uint32_t monitor_index, const std::string& value);

 private:
  using KeyValues = std::vector<std::pair<std::string, std::string>>;

  // Runs `transaction`, with puts of `key_values` before its other operations on success. Reads them back in the same
  // transaction, and puts them again if they were damaged on their way and the first has not changed since. Returns the
  // response, in which the results of the other operations come last.
  Result<nlohmann::json> PutValues(const KeyValues& key_values, const nlohmann::json& transaction);
  // Returns what to store under the key of `record`: the value itself, or the name of the chunks that it was written
  // to.
  Result<std::string> PackValue(const StoredEpoch& record);
  // Leaves the value of the result empty if it is damaged.
  Result<StoredEpoch> UnpackValue(const nlohmann::json& key_value, const std::string& revision);
  std::string MakeEpochKey(const char* directory, Epoch epoch) const;
  void DiscardOldRevisions(const std::string& revision);

  EtcdClient client_;
  const std::string prefix_;
  uint64_t exchange_revision_ = 0;  // Of etcd, at the latest ExchangeSequences that succeeded.
  std::string noted_revision_;
  TimePoint next_discard_time_;
};

}  // namespace kaskade
