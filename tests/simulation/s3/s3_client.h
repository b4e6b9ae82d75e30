#pragma once

#include <deque>
#include <vector>

#include "simulation/s3/gateway_process.h"
#include "simulation/s3/history.h"

namespace kaskade::simulation::s3 {

// The running gateways. One that has crashed is replaced when it is next needed.
class GatewayPool {
 public:
  GatewayPool(Environment& environment, ClusterModel& cluster) : environment_(environment), cluster_(cluster) {}

  GatewayProcess& GetGateway(size_t index, bool is_released = false) {
    GatewayProcess*& process = running_[{index, is_released}];
    if (process == nullptr || process->HasCrashed()) {
      process = &processes_.emplace_back(environment_, cluster_, processes_.size(), is_released);
    }
    return *process;
  }

  GatewayProcess& DrawGateway(bool is_released = false) {
    return GetGateway(environment_.random.DrawIndex(environment_.scenario.gateway_count), is_released);
  }

  // Their writes may still arrive.
  void CrashAll(bool is_released) {
    for (const auto& [name, process] : running_) {
      if (process->is_released == is_released) process->Crash();
    }
  }

 private:
  Environment& environment_;
  ClusterModel& cluster_;
  std::deque<GatewayProcess> processes_;
  std::map<std::pair<size_t, bool>, GatewayProcess*> running_;
};

// Sends requests to random gateways, checks their ETags and bytes, and records them.
class S3Client {
 public:
  S3Client(Environment& environment, GatewayPool& gateways) : environment_(environment), gateways_(gateways) {}

  // Throws Failure for wrong bytes, and for a download that ends early without a reason.
  Task<Response> Send(Request request) { return SendOperation(history.operations, std::move(request)); }
  // For an object whose keys were lost: its answer is not recorded, and its download may end early.
  Task<Response> SendUnrecorded(Request request) { return SendOperation(unrecorded_operations_, std::move(request)); }

  // Records the loss of `native_objects`, which deletes each object whose record is among them.
  void RecordLoss(std::map<std::string, Object> native_objects);

  // Records that `object` changes now, without a request. An empty `etag` deletes it.
  void RecordCurrentValue(uint32_t object, std::string etag, uint32_t tag);
  void RecordDeletion(uint32_t object) { RecordCurrentValue(object, "", 0); }

  // Whether new gateways run their background jobs, and whether those of release 0.2.0 run at all.
  bool HasUpgradeStarted() const {
    return has_upgrade_ended_ || history.operations.size() >= environment_.scenario.released_request_count;
  }
  bool HasUpgradeEnded() const { return has_upgrade_ended_; }
  void EndUpgrade();

  History history;

 private:
  Task<Response> SendOperation(std::deque<Operation>& operations, Request request);
  GatewayProcess& DrawGateway(const Request& request);
  Task<> ReadBody(const Operation& operation, gateway::HttpResponse& http, GatewayProcess& process, bool may_end_early);

  Environment& environment_;
  GatewayPool& gateways_;
  std::deque<Operation> unrecorded_operations_;
  uint32_t last_position_ = 0;
  bool has_upgrade_ended_ = environment_.scenario.released_request_count == 0;
};

}  // namespace kaskade::simulation::s3
