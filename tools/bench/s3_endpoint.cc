#include "bench/s3_endpoint.h"

#include <map>
#include <thread>

#include "base/config/config.h"
#include "base/file.h"
#include "base/status.h"
#include "base/text.h"
#include "bench/s3_connection.h"
#include "client/library/client_loop.h"
#include "gateway/layout.h"
#include "kaskade/blocking.h"
#include "kaskade/client.h"
#include "wire/key_access.h"

namespace kaskade {
namespace {

constexpr size_t kMaxEnvironmentFileSize = 65'536;
constexpr int kMaxCreateAttempts = 20;

Result<S3Response> PutBucket(const S3Endpoint& endpoint, Duration timeout) {
  const Result<std::unique_ptr<EventLoop>> loop = EventLoop::Create();
  if (!loop.ok()) return loop.status();
  S3Session session(**loop, endpoint);
  S3Connection connection(session);
  Result<S3Response> result = MakeError(StatusCode::kUnavailable, "no answer within {} s", timeout / 1s);
  (*loop)->Schedule(ReadSystemClock().now + timeout, [&] { (*loop)->Stop(); });
  connection.Send({.method = "PUT"}, [&](const Result<S3Response>& response) {
    result = response;
    (*loop)->Stop();
  });
  (*loop)->Run();
  return result;
}

}  // namespace

Result<S3Endpoint> LoadS3Endpoint(const std::string& config_path) {
  const Result<Config> config = LoadConfig(config_path);
  if (!config.ok()) return config.status();
  const std::filesystem::path path = std::filesystem::path(config_path).replace_filename("s3.env");
  const Result<std::string> text = ReadFile(path, kMaxEnvironmentFileSize);
  if (!text.ok()) return text.status().AddContext("--interface s3 needs a cluster that was started with --s3");
  std::map<std::string_view, std::string> values = {{"AWS_DEFAULT_REGION", "us-east-1"}};
  for (std::string_view rest = RemoveByteOrderMark(*text); !rest.empty();) {
    std::string_view line = TakeToken(rest, '\n');
    const std::string_view name = TakeToken(line, '=');
    values[name] = TakeToken(line, '\r');
  }
  for (const char* name : {"AWS_ENDPOINT_URL", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"}) {
    if (values[name].empty()) return MakeError(StatusCode::kInvalidArgument, "{} lacks {}", path.string(), name);
  }
  constexpr std::string_view kScheme = "http://";
  std::string_view url = values["AWS_ENDPOINT_URL"];
  if (!url.starts_with(kScheme)) {
    return MakeError(StatusCode::kInvalidArgument, "AWS_ENDPOINT_URL in {} is {:?}; expected http://HOST:PORT",
                     path.string(), url);
  }
  url.remove_prefix(kScheme.size());
  const std::string host_and_port(TakeToken(url, '/'));
  const Result<SocketAddress> address = ResolveAddress(host_and_port);
  if (!address.ok()) return address.status().AddContext("AWS_ENDPOINT_URL in " + path.string());
  return S3Endpoint{host_and_port,
                    *address,
                    values["AWS_ACCESS_KEY_ID"],
                    values["AWS_SECRET_ACCESS_KEY"],
                    values["AWS_DEFAULT_REGION"],
                    std::chrono::microseconds(config->injection.value_or(Config::Injection{}).network_delay_us)};
}

Result<std::string> CreateBenchBucket(const S3Endpoint& endpoint, const std::string& config_path, Duration timeout) {
  const std::string context = fmt::format("cannot create bucket {} at {}", kBenchBucket, endpoint.host_and_port);
  for (int attempt = 1;; ++attempt) {
    const Result<S3Response> response = PutBucket(endpoint, timeout);
    if (!response.ok()) return response.status().AddContext(context);
    if (response->status == 200 || response->HasErrorCode("BucketAlreadyOwnedByYou")) break;
    // Another generator may be creating it.
    if (response->status != 409 || attempt == kMaxCreateAttempts) {
      return Status(StatusCode::kUnavailable, response->Describe()).AddContext(context);
    }
    std::this_thread::sleep_for(100ms);
  }
  const Result<std::unique_ptr<Client>> client = OpenClientAs(kAnyGateway, config_path, {});
  if (!client.ok()) return client.status();
  const auto info = WaitForCallback<Result<ObjectInfo>>(
      [&](auto done) { (*client)->Head(gateway::GetBucketKey(kBenchBucket), done); });
  if (!info.ok()) return info.status().AddContext("the gateway's bucket is not in the cluster of " + config_path);
  try {
    return gateway::BucketIdentity{std::string(kBenchBucket), gateway::DecodeRecord<gateway::BucketRecord>(*info).id}
        .GetObjectKey("");
  } catch (const gateway::S3Error& error) {
    return Status(StatusCode::kCorrupted, error.what());
  }
}

}  // namespace kaskade
