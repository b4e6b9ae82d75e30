#pragma once

#include <curl/curl.h>

#include <atomic>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <stop_token>
#include <string>

#include "base/clock.h"
#include "base/config/config.h"
#include "base/fault_switches.h"
#include "kaskade/status.h"

namespace kaskade {

// What the EtcdClients of one process share.
struct EtcdCluster {
  Config::Etcd config;
  Config::Injection injection;
  std::shared_ptr<FaultSwitches> fault_switches;
  std::atomic<size_t> preferred_endpoint = 0;  // The one that answered last.
};

// A blocking client of etcd's JSON gateway, for one thread.
class EtcdClient {
 public:
  enum class Access : uint8_t { kRead, kWrite };

  // `cluster` must outlive the client. Calls fail once `stop_token` is set.
  EtcdClient(EtcdCluster& cluster, std::stop_token stop_token);

  // Posts `request` to /v3/`method`. A member that is slow or fails gets a short timeout and the request goes to the
  // next, so it may run several times. Fails with kUnavailable after some seconds, or at once with kNoSpace.
  Result<nlohmann::json> Call(const std::string& method, const nlohmann::json& request, Access access);

 private:
  Result<nlohmann::json> Post(const std::string& url, const std::string& body, Access access, Duration timeout);

  EtcdCluster& cluster_;
  const std::stop_token stop_token_;
  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> curl_;
  const std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers_;
  Duration typical_latency_{};
};

}  // namespace kaskade
