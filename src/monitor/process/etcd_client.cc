#include "monitor/process/etcd_client.h"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/check.h"
#include "base/log.h"
#include "base/status.h"
#include "net/injection.h"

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
      curl_(curl_easy_init(), curl_easy_cleanup),
      headers_(curl_slist_append(curl_slist_append(nullptr, "Expect:"), "Content-Type: application/json"),
               curl_slist_free_all) {
  KASKADE_CHECK(curl_ != nullptr);
  CURL* curl = curl_.get();
  curl_easy_setopt(curl, CURLOPT_HTTPHEADER, headers_.get());
  curl_easy_setopt(curl, CURLOPT_WRITEFUNCTION, AppendResponse);
  curl_easy_setopt(curl, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(curl, CURLOPT_PROXY, "");
  curl_easy_setopt(curl, CURLOPT_PROTOCOLS_STR, "http,https");
  curl_easy_setopt(curl, CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
  curl_easy_setopt(curl, CURLOPT_MAXAGE_CONN, 86400L);  // A failover should not wait for a TLS handshake.
  const Config::Etcd& config = cluster.config;
  if (!config.ca_file.empty()) {
    curl_easy_setopt(curl, CURLOPT_CAINFO, config.ca_file.c_str());
    curl_easy_setopt(curl, CURLOPT_CAPATH, nullptr);  // The default is the directory of the system's authorities.
  }
  if (!config.certificate_file.empty()) curl_easy_setopt(curl, CURLOPT_SSLCERT, config.certificate_file.c_str());
  if (!config.key_file.empty()) curl_easy_setopt(curl, CURLOPT_SSLKEY, config.key_file.c_str());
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
    Result<nlohmann::json> response = Post(endpoints[endpoint] + "/v3/" + method, body, access, timeout);
    if (response.ok()) {
      typical_latency_ += (ReadSystemClock().now - start_time - typical_latency_) / 8;
      if (attempt > 0) cluster_.preferred_endpoint = endpoint;
      return response;
    }
    const Status cause = response.status().AddContext("etcd at " + endpoints[endpoint]);
    if (cause.code() == StatusCode::kNoSpace) return cause;
    error = Status(StatusCode::kUnavailable, cause.message());
    if (response.code() == StatusCode::kInvalidArgument) break;
  }
  return error;
}

Result<nlohmann::json> EtcdClient::Post(const std::string& url, const std::string& body, Access access,
                                        Duration timeout) {
  const FaultSwitches* switches = cluster_.fault_switches.get();
  // etcd itself injects nothing. A request takes two hops to the followers, they sync, and the reply takes two back.
  // One hop in each direction crosses this monitor's link.
  const NetworkInjection network{std::chrono::microseconds(cluster_.injection.network_delay_us),
                                 cluster_.fault_switches};
  const auto get_travel_time = [&](size_t size) {
    return 2 * network.delay + network.GetExtraDelay() +
           LinkLimiter::GetTransferTime(size, switches != nullptr ? switches->link_kbit_per_s.load() : 0);
  };
  const uint32_t switched_sync_us = switches != nullptr ? switches->sync_delay_us.load() : 0;
  const std::chrono::microseconds sync(switched_sync_us != 0 ? switched_sync_us : cluster_.injection.sync_delay_us);
  if (switches != nullptr && (switches->drop_outgoing || switches->drop_incoming)) {
    std::this_thread::sleep_for(timeout);
    return MakeError(StatusCode::kUnavailable, "the network drops this monitor's traffic");
  }
  std::this_thread::sleep_for(get_travel_time(body.size()) + (access == Access::kWrite ? sync : 0us));

  std::string response;
  std::array<char, CURL_ERROR_SIZE> error = {};
  CURL* curl = curl_.get();
  curl_easy_setopt(curl, CURLOPT_URL, url.c_str());
  curl_easy_setopt(curl, CURLOPT_POSTFIELDS, body.c_str());
  curl_easy_setopt(curl, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(body.size()));
  curl_easy_setopt(curl, CURLOPT_TIMEOUT_MS, static_cast<long>(ToMicroseconds(timeout) / 1000));
  curl_easy_setopt(curl, CURLOPT_WRITEDATA, &response);
  curl_easy_setopt(curl, CURLOPT_ERRORBUFFER, error.data());
  const CURLcode code = curl_easy_perform(curl);
  curl_easy_setopt(curl, CURLOPT_ERRORBUFFER, nullptr);
  if (code != CURLE_OK) {
    return MakeError(StatusCode::kUnavailable, "{}", error[0] != '\0' ? error.data() : curl_easy_strerror(code));
  }
  std::this_thread::sleep_for(get_travel_time(response.size()));

  long http_status = 0;
  curl_easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &http_status);
  nlohmann::json parsed = nlohmann::json::parse(response, nullptr, /*allow_exceptions=*/false);
  if (http_status == 200 && parsed.is_object()) return parsed;
  if (response.find("database space exceeded") != std::string::npos) {
    return MakeError(StatusCode::kNoSpace, "the NOSPACE alarm is active, so all writes are refused");
  }
  if (http_status == 404 && parsed.is_discarded()) {
    return MakeError(
        StatusCode::kUnavailable,
        "HTTP status 404: the JSON gateway is off; set `enable-grpc-gateway: true` in etcd's --config-file");
  }
  constexpr size_t kMaxQuotedSize = 200;
  return MakeError(http_status == 400 ? StatusCode::kInvalidArgument : StatusCode::kUnavailable, "HTTP status {}: {}",
                   http_status, EscapeText(response.substr(0, kMaxQuotedSize)));
}

}  // namespace kaskade
