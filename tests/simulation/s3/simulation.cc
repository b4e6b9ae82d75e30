// One run of the S3 simulator (docs/testing.md).

#include "simulation/simulation.h"

#include <algorithm>

#include "base/check.h"
#include "base/instrumentation.h"
#include "gateway/versions/version_keys.h"
#include "simulation/s3/expiry_checks.h"
#include "simulation/s3/part_checks.h"
#include "simulation/s3/record_rollback.h"
#include "simulation/s3/s3_model.h"
#include "simulation/s3/upload_checks.h"
#include "simulation/s3/version_checks.h"
#include "simulation/s3/workload.h"

namespace kaskade::simulation::s3 {
namespace {

// Longer than every lifetime, grace period and clock error of a scenario.
constexpr Duration kLongTime = 30 * 24h;
// Each gateway sweeps this often, kLongTime apart, before garbage counts as leaked.
constexpr int kSweepRoundCount = 8;

// Returns true for the positions of the background jobs, the markers of converted uploads, the index of bucket names
// and the tombstones of buckets.
bool IsPermanentKey(std::string_view key) {
  return IsGroupLocalKey(key) || key == gateway::kSweepKey || key == gateway::kEarlyCollectionKey ||
         key == gateway::legacy::kConversionKey || key.starts_with(gateway::kRangeStatePrefix) ||
         key.starts_with(gateway::kConversionMarkerPrefix) || key.starts_with(gateway::kBucketIndexPrefix) ||
         key.starts_with(gateway::kBucketTombstonePrefix);
}

bool HasAllRecordsOfABucket(const std::map<std::string, Object>& objects) {
  for (uint32_t bucket = 0; bucket < kMaxBucketCount; ++bucket) {
    size_t record_count = objects.count(gateway::GetBucketKey(GetBucketName(bucket)));
    for (size_t copy = 0; copy < gateway::kBucketCopyCount; ++copy) {
      record_count += objects.count(gateway::GetBucketCopyKey(GetBucketName(bucket), copy));
    }
    if (record_count == 1 + gateway::kBucketCopyCount) return true;
  }
  return false;
}

// Too few replicas of the index may remain to restore a bucket whose deletion has revoked its copies.
bool HasMostOfTheIndex(const std::map<std::string, Object>& objects) {
  const auto is_replica = [](const auto& item) { return item.first.starts_with(gateway::kBucketIndexPrefix); };
  return std::cmp_greater(std::ranges::count_if(objects, is_replica),
                          gateway::BucketIndex::kReplicaCount - gateway::BucketIndex::kReadQuorum);
}

// The bucket of a deletion whose only record is lost may exist again.
bool HasRecordOfADeletion(const std::map<std::string, Object>& objects) {
  return std::ranges::any_of(objects, [](const auto& item) {
    return item.first.starts_with(gateway::kBucketTombstonePrefix) ||
           item.second.info.metadata.contains(gateway::kDeletedBucketName);
  });
}

class Simulation {
 public:
  explicit Simulation(Environment& environment)
      : environment_(environment),
        scenario_(environment.scenario),
        cluster_(environment),
        gateways_(environment, cluster_),
        client_(environment, gateways_),
        workload_(environment, client_) {
    cluster_.observer = &part_checks_;
    cluster_.handle_expiry = [this](const std::string& key, TimePoint write_time) { HandleExpiry(key, write_time); };
    if (scenario_.has_versioning)
      cluster_.handle_write = std::bind_front(&VersionObserver::HandleWrite, &version_observer_);
  }

  Task<> Run() {
    KASKADE_TRACE(environment_, "SCENARIO {}", Describe(scenario_));
    co_await SendToBuckets(Action::kCreateBucket);
    if (scenario_.is_exhausted && client_.HasUpgradeEnded()) {
      co_await gateways_.DrawGateway().RunSweep();  // The first pass creates a record.
    }
    record_rollback_.SaveRecords();
    co_await RunPhase();
    Task<> check = scenario_.loses_group_under_load ? SendToObjects(Action::kGetObject) : CheckStoredBytes();
    co_await check;
    if (scenario_.loses_group) {
      const bool has_all_buckets = co_await LoseGroup();
      if (!has_all_buckets) co_return;
      co_await RunPhase();
      co_await SendToObjects(Action::kGetObject);
    }
    if (CanRollBackRecords()) {
      if (environment_.random.DrawFlag(0.5)) {
        record_rollback_.SaveRecords();
        co_await RunPhase();
      }
      record_rollback_.RestartGroups();
      co_await RunPhase();
    }
    co_await DeleteEverything();
  }

  // A wrong answer is often the cause of a later failure, so it takes precedence.
  void CheckHistory() const {
    const History& history = client_.history;
    if (std::ranges::any_of(history.operations,
                            [](const Operation& operation) { return operation.interval.end == 0; })) {
      return;  // A request threw, which has failed the run.
    }
    CheckLinearizability(history,
                         FindMinUploadLifetime(history, scenario_.sweep.upload_lifetime, scenario_.day_length));
    CheckUploads(history);
    CheckVersions(history);
  }

  Duration GetFaultTime() const { return fault_time_; }

 private:
  bool CanRollBackRecords() const {
    return (scenario_.has_versioning || scenario_.day_length != Duration::zero()) && !scenario_.ends_full &&
           scenario_.released_request_count == 0 && std::ranges::count(scenario_.actions, Action::kDeleteBucket) == 0;
  }

  // Runs requests and faults, and then lets the sweepers reclaim all garbage.
  Task<> RunPhase() {
    const TimePoint start_time = environment_.GetTime();
    environment_.are_faults_active = is_workload_running_ = true;
    for (size_t index = 0; index < scenario_.gateway_count; ++index) environment_.Spawn(RunSweeps(index));
    environment_.Spawn(InjectFaults());
    if (scenario_.loses_group_under_load) environment_.Spawn(LoseGroupUnderLoad());
    co_await workload_.Run(scenario_.request_count);
    environment_.are_faults_active = is_workload_running_ = false;
    client_.EndUpgrade();
    cluster_.full_end = std::min(cluster_.full_end, environment_.GetTime());
    fault_time_ += environment_.GetTime() - start_time;
    KASKADE_TRACE(environment_, "FAULTS END");
    while (!cluster_.IsSettled()) co_await environment_.Sleep(1s);
    if (!environment_.failure.empty()) throw Failure("{}", environment_.failure);
    if (scenario_.ends_full) {
      KASKADE_TRACE(environment_, "FAULT the cluster is full");
      cluster_.full_end = kNever;
      co_await SendToBuckets(Action::kHeadBucket);
    }
    co_await FinishUploads();
    co_await SweepRepeatedly();
  }

  void HandleExpiry(const std::string& key, TimePoint write_time) {
    KASKADE_COVER("s3_object_expires");
    const uint32_t object = *std::ranges::find(scenario_.objects, gateway::ParseObjectKey(key).second, GetKeyName);
    CheckExpiry(client_.history, object, write_time, environment_.GetTime(), scenario_.day_length);
    if (!IsInDeletedBucket(key)) client_.RecordDeletion(object);
  }

  // A rule for all keys must empty its bucket.
  Task<> ExpireEverything() {
    for (uint32_t bucket = 0; bucket <= GetBucketIndex(scenario_.objects.back()); ++bucket) {
      const Request rule{
          .action = Action::kSetLifecycle, .object = bucket * kMaxKeysPerBucket, .day_count = 3, .covers_bucket = true};
      co_await RequireAnswer(rule);
    }
    co_await SweepRepeatedly();
    for (const uint32_t object : scenario_.objects) {
      const Request read{Action::kHeadObject, object};
      const Response response = co_await RequireAnswer(read);
      if (response.IsOk()) throw Failure("not expired: {}", GetKeyName(object));
    }
  }

  bool IsWorkloadRunning() const { return is_workload_running_ && environment_.failure.empty(); }

  Task<> RunSweeps(size_t index) {
    while (true) {
      co_await environment_.Sleep(environment_.random.AddJitter(scenario_.sweep.interval));
      if (!IsWorkloadRunning()) co_return;
      const bool is_released = !client_.HasUpgradeEnded() && environment_.random.DrawFlag(0.5);
      if (is_released || client_.HasUpgradeStarted()) co_await gateways_.GetGateway(index, is_released).RunSweep();
    }
  }

  Task<> InjectFaults() {
    while (!scenario_.faults.empty()) {
      co_await environment_.Sleep(environment_.random.AddJitter(scenario_.fault_gap));
      if (!IsWorkloadRunning() || !environment_.are_faults_active) co_return;
      const Duration duration = environment_.DrawLongDelay();
      const bool has_duration = InjectFault(environment_.random.DrawElement(scenario_.faults), duration);
      if (has_duration) co_await environment_.Sleep(duration);
    }
  }

  Task<> LoseGroupUnderLoad() {
    const size_t operation_count = environment_.random.DrawIndex(scenario_.request_count);
    while (client_.history.operations.size() < operation_count && IsWorkloadRunning()) {
      co_await environment_.Sleep(environment_.random.AddJitter(scenario_.network_delay * 10));
    }
    const size_t group = cluster_.DrawLeaf();
    const std::map<std::string, Object>& objects = cluster_.groups[group].objects;
    const bool deletes_buckets = std::ranges::count(scenario_.actions, Action::kDeleteBucket) != 0;
    if (!IsWorkloadRunning() || HasAllRecordsOfABucket(objects) || HasRecordOfADeletion(objects) ||
        MayCreationReplaceRecord(objects) || (deletes_buckets && HasMostOfTheIndex(objects))) {
      co_return;
    }
    std::set<std::string> garbage_keys;
    for (const auto& [key, object] : objects) {
      if (IsInDeletedBucket(key)) garbage_keys.insert(key);
    }
    std::map<std::string, Object> lost = EmptyGroup(group);
    for (const std::string& key : garbage_keys) lost.erase(key);
    for (const std::string& key : ListLegacyUploadsOfGroup(group)) lost.try_emplace(key);
    client_.RecordLoss(std::move(lost));
  }

  // Returns the keys of the unfinished uploads of release 0.2.0 whose objects are in `group`. The loss of that group
  // ends those that are being converted, as it ends the uploads of this release.
  std::vector<std::string> ListLegacyUploadsOfGroup(size_t group) const {
    namespace legacy = gateway::legacy;
    std::vector<std::string> keys;
    for (const ClusterModel::Group& record_group : cluster_.groups) {
      for (const auto& [key, object] : record_group.objects) {
        if (key != legacy::GetUploadKey(key.starts_with(legacy::kUploadPrefix) ? legacy::ExtractUploadId(key) : ""))
          continue;
        const char* name = gateway::HasRecord(object.info) ? gateway::kRecordName : legacy::kFrozenRecordName;
        const auto record = gateway::DecodeRecord<legacy::UploadRecord>(object.info, name);
        if (record.IsActive() && cluster_.Locate(record.GetObjectKey()).group == group) keys.push_back(key);
      }
    }
    return keys;
  }

  // The write of a creation that found no bucket applies once the record of another creation is lost.
  bool MayCreationReplaceRecord(const std::map<std::string, Object>& objects) const {
    return std::ranges::any_of(client_.history.operations, [&](const Operation& operation) {
      return operation.request.action == Action::kCreateBucket &&
             (operation.interval.end == 0 || operation.response.IsOutcomeUnknown()) &&
             objects.contains(gateway::GetBucketKey(GetBucketName(GetBucketIndex(operation.request.object))));
    });
  }

  // Requires: no group has been lost.
  bool IsInDeletedBucket(const std::string& key) const {
    if (!key.starts_with(gateway::kObjectPrefix)) return false;
    const gateway::BucketIdentity bucket = gateway::ParseObjectKey(key).first;
    const std::string primary_key = gateway::GetBucketKey(bucket.name);
    const std::map<std::string, Object>& objects = cluster_.groups[cluster_.Locate(primary_key).group].objects;
    if (!objects.contains(primary_key)) return true;
    const auto current = gateway::BucketRecords::DecodeBucket(bucket.name, objects.at(primary_key).info);
    return !current || current->id != bucket.id;
  }

  // Returns true if the fault lasts for `duration`.
  bool InjectFault(FaultKind kind, Duration duration) {
    const size_t group = cluster_.DrawLeaf();
    const bool is_released = !client_.HasUpgradeEnded() && environment_.random.DrawFlag(0.5);
    switch (kind) {
      case FaultKind::kCrash:
        gateways_.DrawGateway(is_released).Crash();
        return false;
      case FaultKind::kPause:
        gateways_.DrawGateway(is_released).Pause(duration);
        return true;
      case FaultKind::kStepGatewayClock:
        gateways_.DrawGateway().StepClock();
        return false;
      case FaultKind::kStepNodeClock:
        cluster_.groups[group].clock_error = environment_.DrawClockError();
        KASKADE_TRACE(environment_, "FAULT group {} has a clock error of {} s", group,
                      ToSeconds(cluster_.groups[group].clock_error));
        return false;
      case FaultKind::kSplitGroup:
        // No cluster splits while programs of release 0.2.0 may run.
        if (client_.HasUpgradeEnded()) cluster_.SplitGroup(group);
        return false;
      case FaultKind::kGroupOutage:
        KASKADE_TRACE(environment_, "FAULT group {} is unavailable for {} s", group, ToSeconds(duration / 4));
        cluster_.groups[group].outage_end = environment_.GetTime() + duration / 4;
        return true;
      default:
        KASKADE_TRACE(environment_, "FAULT the cluster is full for {} s", ToSeconds(duration / 4));
        cluster_.full_end = environment_.GetTime() + duration / 4;
        return true;
    }
  }

  // Without faults and concurrent requests, every request must get an answer.
  Task<Response> RequireAnswer(Request request) {
    Response response = co_await client_.Send(request);
    const bool is_damaged = request.action == Action::kGetObject && client_.history.HasLostPart(request.object);
    if (response.IsRetriable() && !is_damaged) {
      throw Failure("not serving: {} -> {}", Describe(request), Describe(response));
    }
    co_return response;
  }

  Task<> SendToObjects(Action action) {
    for (const uint32_t object : scenario_.objects) {
      const Request request{action, object};
      co_await RequireAnswer(request);
    }
  }

  Task<> SendToBuckets(Action action) {
    for (const uint32_t object : scenario_.objects) {
      const Request request{action, object};
      if (object % kMaxKeysPerBucket == 0) co_await RequireAnswer(request);
    }
  }

  // Shows that the open uploads still have their bytes, by completing some of them.
  Task<> FinishUploads() {
    co_await SendToObjects(Action::kGetObject);
    co_await environment_.Sleep(scenario_.max_delay);  // The last sweeps and pauses end.
    co_await SendToBuckets(Action::kListUploads);
    for (uint32_t upload = workload_.GetFirstUpload(); upload < client_.history.uploads.size(); ++upload) {
      if (cluster_.IsFull()) {
        co_await EndUploadWhileFull(upload);
        continue;
      }
      const Response parts = co_await RequireAnswer(workload_.MakeUploadRequest(Action::kListParts, upload));
      if (!parts.IsOk() || environment_.random.DrawFlag(0.5)) continue;
      const Request completion = workload_.MakeUploadRequest(Action::kCompleteUpload, upload);
      if (completion.part_etags.empty()) continue;
      const Request read{Action::kGetObject, completion.object};
      co_await client_.Send(completion);
      co_await RequireAnswer(read);
    }
  }

  // Aborts `upload`, or lets it expire.
  Task<> EndUploadWhileFull(uint32_t upload) {
    const Request abort = workload_.MakeUploadRequest(Action::kAbortUpload, upload);
    if (environment_.random.DrawFlag(0.5)) co_await RequireAnswer(abort);
  }

  Task<> SweepRepeatedly() {
    for (int round = 0; round < kSweepRoundCount; ++round) {
      co_await environment_.Sleep(kLongTime);
      KASKADE_TRACE(environment_, "SWEEP ROUND {}", round);
      for (size_t index = 0; index < scenario_.gateway_count; ++index) co_await gateways_.GetGateway(index).RunSweep();
    }
  }

  // Returns the versions of all buckets, or nothing in a scenario without versioning.
  Task<std::vector<StoredVersion>> ListVersions() {
    std::vector<StoredVersion> versions;
    for (const uint32_t object : scenario_.objects) {
      if (!scenario_.has_versioning || object % kMaxKeysPerBucket != 0) continue;
      const Request request{Action::kListVersions, object};
      const Response response = co_await RequireAnswer(request);
      std::ranges::copy(response.versions, std::back_inserter(versions));
    }
    co_return versions;
  }

  // Reads every object and version, and checks that the cluster stores no other object's or part's bytes.
  Task<> CheckStoredBytes() {
    uint64_t live_size = 0;
    for (const uint32_t object : scenario_.objects) {
      const Request request{Action::kGetObject, object};
      const Response response = co_await RequireAnswer(request);
      live_data_[object] = response.IsOk() ? client_.history.contents.at(response.etag) : "";
      live_size += live_data_[object].size();
    }
    const std::vector<StoredVersion> versions = co_await ListVersions();
    if (scenario_.has_versioning) live_size = 0;
    for (const StoredVersion& version : versions) {
      if (version.etag.empty()) continue;
      const Request request{.action = Action::kGetVersion, .object = version.object, .version_id = version.id};
      co_await RequireAnswer(request);
      live_size += client_.history.contents.at(version.etag).size();
    }
    uint64_t stored_size = 0;
    std::string keys;
    for (const auto& [key, size] : cluster_.ListDataKeys()) {
      if (MayStayForEver(key)) continue;
      stored_size += size;
      keys += fmt::format(" {:?}", key);
    }
    if (stored_size == live_size) co_return;
    throw Failure("leaked bytes{}: the objects have {} bytes, but{} hold {}",
                  cluster_.IsFull() ? " in a full cluster" : "", live_size, keys, stored_size);
  }

  // The loss of a group may cost only the objects whose record or bytes it held. Returns false if it
  // held every record of a bucket. Requires: no garbage.
  Task<bool> LoseGroup() {
    const std::map<std::string, Object> lost = EmptyGroup(cluster_.DrawLeaf());
    const std::map<std::string, size_t> surviving_keys = cluster_.ListDataKeys();
    for (const auto& [key, object] : lost) client_.history.lost_keys.insert(key);
    const bool loses_bucket = HasAllRecordsOfABucket(lost);
    // Otherwise the first requests after the loss are concurrent ones.
    const bool inspects_loss = loses_bucket || environment_.random.DrawFlag(0.6);
    if (inspects_loss && environment_.random.DrawFlag(0.5)) {
      for (uint32_t bucket = 0; bucket <= GetBucketIndex(scenario_.objects.back()); ++bucket) {
        const Request creation{Action::kCreateBucket, bucket * kMaxKeysPerBucket};
        Task<Response> send = loses_bucket ? client_.SendUnrecorded(creation) : RequireAnswer(creation);
        co_await send;
      }
    }
    if (inspects_loss) co_await SweepRepeatedly();
    for (const auto& [key, size] : surviving_keys) {
      if (!cluster_.ListDataKeys().contains(key)) throw Failure("deleted after a loss: {:?}", key);
    }
    if (loses_bucket) co_return false;
    for (const uint32_t object : scenario_.objects) {
      const bool is_damaged =
          HasObjectRecord(lost, object) || std::ranges::any_of(lost, [&](const auto& item) {
            const std::string_view data = item.second.data.view();
            return data.starts_with(kDataMarker) && live_data_[object].find(data) != std::string::npos;
          });
      const Request read{Action::kGetObject, object};
      const Request deletion{Action::kDeleteObject, object};
      if (is_damaged) {
        co_await client_.SendUnrecorded(read);
        co_await RequireAnswer(deletion);
      } else if (inspects_loss) {
        co_await RequireAnswer(read);
      }
    }
    co_return true;
  }

  // A gateway with a stale cache may still write there, and nothing proves to the sweeper that this is garbage.
  bool IsInBucketWithLostTombstone(const std::string& key) const {
    return key.starts_with(gateway::kObjectPrefix) &&
           client_.history.lost_keys.contains(gateway::ParseObjectKey(key).first.GetTombstoneKey());
  }

  // The keys of an earlier release's parts do not name their bucket, so only their upload's records lead to them.
  bool MayStayForEver(const std::string& key) const {
    if (!key.starts_with(gateway::legacy::kUploadPrefix)) return IsInBucketWithLostTombstone(key);
    const std::string data_id = gateway::legacy::ExtractDataId(key);
    return !data_id.empty() && lost_data_ids_.contains(data_id);
  }

  std::map<std::string, Object> EmptyGroup(size_t group) {
    std::map<std::string, Object> lost = cluster_.LoseGroup(group);
    for (const auto& [key, object] : lost) {
      if (key.starts_with(gateway::kPartRecordPrefix))
        lost_data_ids_.insert(gateway::FindPartRecord(object.info).value().data_id);
    }
    return lost;
  }

  Task<> DeleteEverything() {
    if (scenario_.day_length != Duration::zero() && !(cluster_.IsFull() && scenario_.is_exhausted))
      co_await ExpireEverything();
    // A request's delete marker needs free space.
    if (!scenario_.has_versioning || !cluster_.IsFull()) co_await SendToObjects(Action::kDeleteObject);
    const std::vector<StoredVersion> versions = co_await ListVersions();
    for (const StoredVersion& version : versions) {
      const Request deletion{.action = Action::kDeleteVersion, .object = version.object, .version_id = version.id};
      co_await RequireAnswer(deletion);
    }
    // The parts of an object whose record was lost may stay until their bucket is deleted.
    if (!scenario_.LosesData() && environment_.random.DrawFlag(0.5)) {
      co_await SweepRepeatedly();
      co_await CheckStoredBytes();
    }
    co_await SendToBuckets(Action::kDeleteBucket);
    co_await SweepRepeatedly();
    co_await CheckStoredBytes();
    if (cluster_.IsFull()) {
      cluster_.full_end = TimePoint();
      co_await SweepRepeatedly();
    }
    for (const ClusterModel::Group& group : cluster_.groups) {
      for (const auto& [key, object] : group.objects) {
        if (!IsPermanentKey(key) && !MayStayForEver(key)) throw Failure("leaked key {:.6}: {:?}", key, key);
      }
    }
  }

  Environment& environment_;
  const Scenario& scenario_;
  ClusterModel cluster_;
  PartChecks part_checks_{environment_, cluster_};
  GatewayPool gateways_;
  S3Client client_;
  Workload workload_;
  RecordRollback record_rollback_{environment_, cluster_};
  VersionObserver version_observer_{environment_, client_};
  std::array<std::string, kMaxObjectCount> live_data_;
  std::set<std::string> lost_data_ids_;  // Of the lost records of parts and attempts.
  bool is_workload_running_ = false;
  Duration fault_time_{};
};

}  // namespace
}  // namespace kaskade::simulation::s3

namespace kaskade::simulation {

RunResult RunSimulation(uint64_t seed, bool trace) {
  SetCheckFailureHandler([](const char* message) { throw Failure("{}", message); });
  s3::Environment environment(seed, trace);
  s3::Simulation simulation(environment);
  try {
    environment.Spawn(simulation.Run());
    environment.RunUntil(kNever);
    simulation.CheckHistory();
  } catch (const std::exception& error) {
    environment.failure = error.what();
  }
  return {environment.failure, environment.GetEventCount(), simulation.GetFaultTime(),
          environment.random.DrawBits() ^ environment.GetEventCount()};
}

}  // namespace kaskade::simulation
