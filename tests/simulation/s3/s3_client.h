#pragma once

#include <deque>
#include <vector>

#include "simulation/s3/gateway_process.h"
#include "simulation/s3/history.h"

namespace kaskade::simulation::s3 {

// The running gateways. One that has crashed is replaced when it is next needed.
class GatewayPool {
 public:
  GatewayPool(Environment& environment, ClusterModel& cluster)
      : environment_(environment), cluster_(cluster), running_(environment.scenario.gateway_count) {}

  GatewayProcess& GetGateway(size_t index) {
    GatewayProcess*& process = running_.at(index);
    if (process == nullptr || process->HasCrashed()) {
      process = &processes_.emplace_back(environment_, cluster_, processes_.size());
    }
    return *process;
  }

  GatewayProcess& DrawGateway() { return GetGateway(environment_.random.DrawIndex(running_.size())); }

 private:
  Environment& environment_;
  ClusterModel& cluster_;
  std::deque<GatewayProcess> processes_;
  std::vector<GatewayProcess*> running_;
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

  History history;

 private:
  Task<Response> SendOperation(std::deque<Operation>& operations, Request request);
  Task<> ReadBody(const Operation& operation, gateway::HttpResponse& http, GatewayProcess& process, bool may_end_early);

  Environment& environment_;
  GatewayPool& gateways_;
  std::deque<Operation> unrecorded_operations_;
  uint32_t last_position_ = 0;
};

}  // namespace kaskade::simulation::s3
