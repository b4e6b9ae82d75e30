#include "monitor/process/etcd_epoch_store.h"

#include <nlohmann/json.hpp>
#include <utility>

#include "base/status.h"

namespace kaskade {

EtcdEpochStore::EtcdEpochStore(const Config& config, uint32_t monitor_index,
                               std::shared_ptr<FaultSwitches> fault_switches, PostFunction post)
    : post_(std::move(post)),
      cluster_{config.etcd, config.injection.value_or(Config::Injection()), std::move(fault_switches),
               monitor_index % config.etcd.endpoints.size()},
      append_channel_{{cluster_, config.cluster_id, stop_source_.get_token()}},
      read_channel_{{cluster_, config.cluster_id, stop_source_.get_token()}},
      probe_channel_{{cluster_, config.cluster_id, stop_source_.get_token()}},
      background_channel_{{cluster_, config.cluster_id, stop_source_.get_token()}} {}

template <typename Outcome, typename Operation>
void EtcdEpochStore::RunOperation(Channel& channel, Operation operation, std::function<void(Outcome)> done) {
  channel.thread.Submit([this, &channel, operation = std::move(operation), done = std::move(done)]() mutable {
    const auto run = [&]() -> Outcome {
      try {
        return operation(channel.log);
      } catch (const nlohmann::json::exception& error) {
        return MakeError(StatusCode::kUnavailable, "malformed reply from etcd: {}", error.what());
      }
    };
    post_([outcome = run(), done = std::move(done)]() mutable { done(std::move(outcome)); });
  });
}

void EtcdEpochStore::Append(Epoch expected_head, StoredEpoch record, DoneCallback done) {
  RunOperation<Status>(
      append_channel_,
      [expected_head, record = std::move(record)](EtcdLog& log) { return log.Append(expected_head, record); },
      [this, start_time = ReadSystemClock().now, done = std::move(done)](const Status& status) {
        commit_seconds_.AddObservation(ToSeconds(ReadSystemClock().now - start_time));
        failed_commit_count_ += status.ok() ? 0 : 1;
        done(status);
      });
}

void EtcdEpochStore::Read(Epoch known_epoch, ReadCallback done) {
  RunOperation(read_channel_, [known_epoch](EtcdLog& log) { return log.Read(known_epoch); }, std::move(done));
}

void EtcdEpochStore::WriteProbe(DoneCallback done) {
  RunOperation(probe_channel_, [](EtcdLog& log) { return log.WriteProbe(); }, std::move(done));
}

void EtcdEpochStore::Compact(StoredEpoch snapshot, DoneCallback done) {
  RunOperation(
      background_channel_, [snapshot = std::move(snapshot)](EtcdLog& log) { return log.Compact(snapshot); },
      std::move(done));
}

void EtcdEpochStore::ExchangeSequences(uint32_t monitor_index, std::string value, SequencesCallback done) {
  RunOperation(
      background_channel_,
      [monitor_index, value = std::move(value)](EtcdLog& log) { return log.ExchangeSequences(monitor_index, value); },
      std::move(done));
}

}  // namespace kaskade
