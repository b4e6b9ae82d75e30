#include "simulation/monitor_process.h"

namespace kaskade::simulation {

Actor& MonitorProcess::CreateActor() {
  known_sequences_.clear();
  MonitorOptions options = environment_.scenario.monitor;
  options.index = GetId().id;
  options.seed = environment_.random.DrawBits();
  options.on_certified = [this](const EpochRecord& record) { history_.HandleCertifiedRecord(record); };
  monitor_ = Monitor::Create(options, clock_, *this, *this);
  if (backup_.delta.epoch != 0) monitor_->SetBackup(backup_);
  return *monitor_;
}

void MonitorProcess::Flush() {
  if (environment_.GetTime() < next_backup_time_) return;
  if (monitor_->GetMap().epoch <= backup_.delta.epoch || !monitor_->IsMapVerified()) return;
  backup_ = monitor_->GetState().MakeSnapshot();
  next_backup_time_ = environment_.GetTime() + environment_.random.DrawDuration(1ms, 1s);
}

template <typename Call, typename Done>
void MonitorProcess::CallEtcd(const Call& call, Done done) {
  const auto is_same_cluster = [this, id = etcd_.GetClusterId()] { return etcd_.GetClusterId() == id; };
  Random& random = environment_.random;
  const Duration delay = random.AddJitter(environment_.scenario.etcd_delay);
  if (environment_.GetTime() < etcd_.unavailable_until ||
      (environment_.AreFaultsActive() && random.DrawFlag(environment_.scenario.etcd_failure_probability))) {
    if (random.DrawFlag(0.5))
      environment_.ScheduleAt(environment_.GetFaultEnd(random.DrawDuration(delay, 1s)), [call, is_same_cluster] {
        if (is_same_cluster()) (void)call();
      });
    return RunLater(random.DrawDuration(delay, 200ms),
                    [done = std::move(done)] { done(Status(StatusCode::kUnavailable, "timeout")); });
  }
  environment_.Schedule(delay, [this, delay, instance = GetInstance(), call, is_same_cluster, done = std::move(done)] {
    if (!is_same_cluster()) return;
    auto result = call();
    if (GetInstance() == instance) RunLater(delay, [done, result = std::move(result)] { done(result); });
  });
}

void MonitorProcess::Append(Epoch expected_head, StoredEpoch record, DoneCallback done) {
  // No witness guards a first epoch, so a delayed one would start another history in an emptied etcd.
  const bool is_first_epoch = monitor_->GetMap().epoch == 0 && !etcd_.WasRestored();
  CallEtcd(
      [=, this] {
        if (is_first_epoch && etcd_.WasRestored()) return Status(StatusCode::kUnavailable, "timeout");
        return etcd_.Append(expected_head, record);
      },
      std::move(done));
}

void MonitorProcess::Read(Epoch known_epoch, ReadCallback done) {
  CallEtcd([=, this] { return etcd_.Read(known_epoch); }, std::move(done));
}

void MonitorProcess::WriteProbe(DoneCallback done) {
  CallEtcd([] { return Status(); }, std::move(done));
}

void MonitorProcess::Compact(StoredEpoch snapshot, DoneCallback done) {
  CallEtcd(
      [=, this] {
        etcd_.Compact(snapshot);
        return Status();
      },
      std::move(done));
}

void MonitorProcess::ExchangeSequences(uint32_t monitor_index, std::string value, SequencesCallback done) {
  CallEtcd([=, this, known = known_sequences_] { return etcd_.ExchangeSequences(monitor_index, value, known); },
           [this, done = std::move(done)](const Result<std::vector<std::string>>& values) {
             if (values.ok()) known_sequences_ = *values;
             done(values);
           });
}

}  // namespace kaskade::simulation
