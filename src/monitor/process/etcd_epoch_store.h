#pragma once

#include <functional>
#include <memory>
#include <stop_token>

#include "base/worker_pool.h"
#include "monitor/epochs/epoch_store.h"
#include "monitor/process/etcd_log.h"
#include "net/metrics/metrics.h"

namespace kaskade {

// The EpochStore of a real monitor. Appends have a thread and a connection of their own, so that a failover never waits
// behind a read or a snapshot.
class EtcdEpochStore final : public EpochStore {
 public:
  // Runs a callback on the monitor's thread; thread-safe.
  using PostFunction = std::function<void(std::function<void()>)>;

  // Requires: `config.etcd.endpoints` is not empty. `fault_switches` may be null.
  EtcdEpochStore(const Config& config, uint32_t monitor_index, std::shared_ptr<FaultSwitches> fault_switches,
                 PostFunction post);
  ~EtcdEpochStore() override { stop_source_.request_stop(); }

  void Append(Epoch expected_head, StoredEpoch record, DoneCallback done) override;
  void Read(Epoch known_epoch, ReadCallback done) override;
  void WriteProbe(DoneCallback done) override;
  void Compact(StoredEpoch snapshot, DoneCallback done) override;
  void ExchangeSequences(uint32_t monitor_index, std::string value, SequencesCallback done) override;

  const MetricHistogram& GetCommitSeconds() const { return commit_seconds_; }
  uint64_t GetFailedCommitCount() const { return failed_commit_count_; }

 private:
  struct Channel {
    EtcdLog log;
    WorkerPool thread{"etcd", 1, WorkerPool::kNoIdleTimeout};
  };

  template <typename Outcome, typename Operation>
  void RunOperation(Channel& channel, Operation operation, std::function<void(Outcome)> done);

  const PostFunction post_;
  EtcdCluster cluster_;
  std::stop_source stop_source_;
  MetricHistogram commit_seconds_;
  uint64_t failed_commit_count_ = 0;
  Channel append_channel_;
  Channel read_channel_;
  Channel probe_channel_;
  Channel background_channel_;
};

}  // namespace kaskade
