#pragma once

#include <memory>

#include "monitor/monitor.h"
#include "simulation/etcd.h"
#include "simulation/map_history.h"
#include "simulation/process.h"

namespace kaskade::simulation {

// A monitor, and its unreliable connection to etcd.
class MonitorProcess final : public Process, private EpochStore {
 public:
  MonitorProcess(Environment& environment, Fabric& fabric, Etcd& etcd, MapHistory& history, uint32_t index)
      : Process(environment, fabric, MakeMonitorPeer(index)), etcd_(etcd), history_(history) {}

  // Returns null unless it is running.
  const Monitor* GetMonitor() const { return monitor_.get(); }
  // Returns the values of the latest ExchangeSequences of the running process.
  const std::vector<std::string>& GetKnownSequences() const { return known_sequences_; }
  void DeleteBackup() { backup_ = {}; }
  void SubmitEdit(const std::function<Status(EpochBuilder&)>& edit) {
    Run([this, edit] { monitor_->SubmitEdit(edit); });
  }

 private:
  Actor& CreateActor() override;
  void DestroyActor() override { monitor_.reset(); }
  // Saves the backup, which lags behind the map.
  void Flush() override;

  void Append(Epoch expected_head, StoredEpoch record, DoneCallback done) override;
  void Read(Epoch known_epoch, ReadCallback done) override;
  void WriteProbe(DoneCallback done) override;
  void Compact(StoredEpoch snapshot, DoneCallback done) override;
  void ExchangeSequences(uint32_t monitor_index, std::string value, SequencesCallback done) override;

  // Runs `call` at etcd and passes its result to `done`. A call that fails may still run, also much later.
  template <typename Call, typename Done>
  void CallEtcd(const Call& call, Done done);

  Etcd& etcd_;
  MapHistory& history_;
  std::vector<std::string> known_sequences_;
  EpochRecord backup_;
  TimePoint next_backup_time_;
  std::unique_ptr<Monitor> monitor_;
};

}  // namespace kaskade::simulation
