#include "monitor_process/etcd_client.h"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/check.h"
#include "base/log.h"
#include "base/status.h"

namespace kaskade {
namespace {

// A request to a frozen member, or to a follower of a frozen leader, hangs for seconds. Short timeouts bound the stall
// by the election time (journal/map-commit.md).
constexpr Duration kMinAttemptTimeout = 75ms;
constexpr Duration kTimeoutPerKilobyte = 500us;
constexpr int kLatencyFactor = 4;
constexpr size_t kShortAttemptCount = 8;  // The timeout doubles with each later attempt.
constexpr size_t kMaxAttemptCount = 13;
constexpr Duration kRetryDelay = 10ms;

size_t AppendResponse(const char* data, size_t size, size_t count, void* response) {
  static_cast<std::string*>(response)->append(data, size * count);
  return size * count;
}

}  // namespace

EtcdClient::EtcdClient(EtcdCluster& cluster, std::stop_token stop_token)
    : cluster_(cluster),
      stop_token_(std::move(stop_token)),
      curl_(library_.easy_init(), library_.easy_cleanup),
      headers_(library_.slist_append(library_.slist_append(nullptr, "Expect:"), "Content-Type: application/json"),
               library_.slist_free_all) {
  KASKADE_CHECK(curl_ != nullptr);
  CURL* curl = curl_.get();
  library_.easy_setopt(curl, CURLOPT_HTTPHEADER, headers_.get());
  library_.easy_setopt(curl, CURLOPT_WRITEFUNCTION, AppendResponse);
  library_.easy_setopt(curl, CURLOPT_NOSIGNAL, 1L);
  library_.easy_setopt(curl, CURLOPT_PROXY, "");
  library_.easy_setopt(curl, CURLOPT_PROTOCOLS_STR, "http,https");
  library_.easy_setopt(curl, CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
  library_.easy_setopt(curl, CURLOPT_MAXAGE_CONN, 86400L);  // A failover should not wait for a TLS handshake.
  const Config::Etcd& config = cluster.config;
  if (!config.ca_file.empty()) library_.easy_setopt(curl, CURLOPT_CAINFO, config.ca_file.c_str());
  if (!config.certificate_file.empty()) library_.easy_setopt(curl, CURLOPT_SSLCERT, config.certificate_file.c_str());
  if (!config.key_file.empty()) library_.easy_setopt(curl, CURLOPT_SSLKEY, config.key_file.c_str());
}

Result<nlohmann::json> EtcdClient::Call(const std::string& method, const nlohmann::json& request, Access access) {
  const std::string body = request.dump();
  const std::vector<std::string>& endpoints = cluster_.config.endpoints;
  Duration timeout = std::max(kMinAttemptTimeout, kLatencyFactor * typical_latency_) +
                     kTimeoutPerKilobyte * static_cast<int64_t>(body.size() / 1024);
  const size_t first_endpoint = cluster_.preferred_endpoint;
  Status error(StatusCode::kUnavailable, "the monitor is stopping");
  for (size_t attempt = 0; attempt < kMaxAttemptCount && !stop_token_.stop_requested(); ++attempt) {
    const size_t endpoint = (first_endpoint + attempt) % endpoints.size();
    if (attempt > 0 && endpoint == first_endpoint) std::this_thread::sleep_for(kRetryDelay);
    if (attempt >= kShortAttemptCount) timeout *= 2;
    const TimePoint start_time = ReadSystemClock().now;
    Result<nlohmann::json> response = Post(endpoints[endpoint] + "/v3/kv/" + method, body, access, timeout);
    if (response.ok()) {
      typical_latency_ += (ReadSystemClock().now - start_time - typical_latency_) / 8;
      if (attempt > 0) cluster_.preferred_endpoint = endpoint;
      return response;
    }
    error = Status(StatusCode::kUnavailable, response.status().AddContext("etcd at " + endpoints[endpoint]).message());
    if (response.code() == StatusCode::kInvalidArgument) break;
  }
  return error;
}

Result<nlohmann::json> EtcdClient::Post(const std::string& url, const std::string& body, Access access,
                                        Duration timeout) {
  const FaultSwitches* switches = cluster_.fault_switches.get();
  // etcd itself injects nothing. A request takes two hops to the followers, they sync, and the reply takes two back.
  const std::chrono::microseconds two_hops(2 * cluster_.injection.network_delay_us);
  const uint32_t switched_sync_us = switches != nullptr ? switches->sync_delay_us.load() : 0;
  const std::chrono::microseconds sync(switched_sync_us != 0 ? switched_sync_us : cluster_.injection.sync_delay_us);
  if (switches != nullptr && (switches->drop_outgoing || switches->drop_incoming)) {
    std::this_thread::sleep_for(timeout);
    return MakeError(StatusCode::kUnavailable, "the network drops this monitor's traffic");
  }
  std::this_thread::sleep_for(access == Access::kWrite ? two_hops + sync : two_hops);

  std::string response;
  std::array<char, CURL_ERROR_SIZE> error = {};
  CURL* curl = curl_.get();
  library_.easy_setopt(curl, CURLOPT_URL, url.c_str());
  library_.easy_setopt(curl, CURLOPT_POSTFIELDS, body.c_str());
  library_.easy_setopt(curl, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(body.size()));
  library_.easy_setopt(curl, CURLOPT_TIMEOUT_MS, static_cast<long>(ToMicroseconds(timeout) / 1000));
  library_.easy_setopt(curl, CURLOPT_WRITEDATA, &response);
  library_.easy_setopt(curl, CURLOPT_ERRORBUFFER, error.data());
  const CURLcode code = library_.easy_perform(curl);
  library_.easy_setopt(curl, CURLOPT_ERRORBUFFER, nullptr);
  if (code != CURLE_OK) {
    return MakeError(StatusCode::kUnavailable, "{}", error[0] != '\0' ? error.data() : library_.easy_strerror(code));
  }
  std::this_thread::sleep_for(two_hops);

  long http_status = 0;
  library_.easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &http_status);
  nlohmann::json parsed = nlohmann::json::parse(response, nullptr, /*allow_exceptions=*/false);
  if (http_status == 200 && parsed.is_object()) return parsed;
  constexpr size_t kMaxQuotedSize = 200;
  return MakeError(http_status == 400 ? StatusCode::kInvalidArgument : StatusCode::kUnavailable, "HTTP status {}: {}",
                   http_status, EscapeText(response.substr(0, kMaxQuotedSize)));
}

}  // namespace kaskade
