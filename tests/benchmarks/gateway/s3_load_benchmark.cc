// An S3 load generator for any endpoint: one thread and one connection for each concurrent request.
// It signs with Signature V4, payload hash included, and verifies every byte that it reads. tests/s3/benchmark.py runs
// it.

#include <arpa/inet.h>
#include <netinet/tcp.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <atomic>
#include <mutex>
#include <random>
#include <thread>

#include "base/check.h"
#include "base/clock.h"
#include "base/file_descriptor.h"
#include "gateway/auth/signature.h"
#include "gateway/http/date.h"
#include "gateway/objects/digest.h"
#include "gateway/s3_error.h"
#include "gateway/text.h"

namespace kaskade::gateway {
namespace {

struct Options {
  std::string host;
  uint16_t port = 0;
  std::string access_key;
  std::string secret_key;
  std::string path_prefix = "/load/object-";
  std::string method = "GET";
  size_t connection_count = 96;
  size_t object_count = 10'000;
  size_t object_size = 4096;
  double seconds = 5;
  double rate = 0;  // Of all connections; 0 for a closed loop.
  int64_t start_unix_s = 0;
  bool is_uniform = false;
};

class Connection {
 public:
  Connection(const Options& options, std::string content)
      : options_(options), socket_(::socket(AF_INET, SOCK_STREAM, 0)), content_(std::move(content)) {
    sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(options.port)};
    KASKADE_CHECK(inet_pton(AF_INET, options.host.c_str(), &address.sin_addr) == 1);
    KASKADE_CHECK(::connect(socket_.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) == 0);
    const int enabled = 1;
    KASKADE_CHECK(::setsockopt(socket_.get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled)) == 0);
    timestamp_ = FormatCompactDate(ReadSystemClock().unix_us);
    scope_ = timestamp_.substr(0, 8) + "/us-east-1/s3/aws4_request";
    chain_ = SignatureChain(DeriveSigningKey(options.secret_key, scope_), timestamp_, scope_);
  }

  // An object's bytes start with its index, so that the bytes of another object are detected.
  void RunRequest(uint64_t index) {
    std::memcpy(content_.data(), &index, sizeof(index));
    const bool is_put = options_.method == "PUT";
    SendRequest(fmt::format("{}{}", options_.path_prefix, index), is_put ? std::string_view(content_) : "");
    ReceiveResponse(is_put ? "" : std::string_view(content_));
  }

 private:
  void SendRequest(const std::string& path, std::string_view body) {
    constexpr std::string_view kSignedHeaders = "host;x-amz-content-sha256;x-amz-date";
    const std::string hash = EncodeHex(ComputeDigest(Algorithm::kSha256, body));
    const std::string& signature =
        chain_.SignRequest(fmt::format("{0}\n{1}\n\nhost:{2}\nx-amz-content-sha256:{3}\nx-amz-date:{4}\n\n{5}\n{3}",
                                       options_.method, path, options_.host, hash, timestamp_, kSignedHeaders));
    const std::string request = fmt::format(
        "{} {} HTTP/1.1\r\nHost: {}\r\nx-amz-content-sha256: {}\r\nx-amz-date: {}\r\nContent-Length: {}\r\n"
        "Authorization: AWS4-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, Signature={}\r\n\r\n{}",
        options_.method, path, options_.host, hash, timestamp_, body.size(), options_.access_key, scope_,
        kSignedHeaders, signature, body);
    KASKADE_CHECK(::send(socket_.get(), request.data(), request.size(), 0) == std::ssize(request));
  }

  std::string_view Receive(size_t offset) {
    const ssize_t size = ::recv(socket_.get(), buffer_.data() + offset, buffer_.size() - offset, 0);
    KASKADE_CHECK(size > 0);
    return {buffer_.data(), offset + size};
  }

  void ReceiveResponse(std::string_view expected) {
    std::string_view data;
    while (data.find("\r\n\r\n") == std::string_view::npos) data = Receive(data.size());
    if (!data.starts_with("HTTP/1.1 200") ||
        data.find(fmt::format("Content-Length: {}\r\n", expected.size())) == std::string_view::npos) {
      throw std::runtime_error(fmt::format("unexpected response: {:?}", data.substr(0, 1000)));
    }
    data.remove_prefix(data.find("\r\n\r\n") + 4);
    while (true) {
      KASKADE_CHECK(expected.starts_with(data));
      expected.remove_prefix(data.size());
      if (expected.empty()) return;
      data = Receive(0);
    }
  }

  const Options& options_;
  FileDescriptor socket_;
  std::string content_;
  std::string timestamp_;
  std::string scope_;
  SignatureChain chain_;
  std::string buffer_ = std::string(size_t{256} * 1024, '\0');
};

// PUT writes new objects in order: at least `object_count`, and on until the time ends. GET draws from the first
// `object_count`, with a probability that is inversely proportional to the index unless `is_uniform`.
void RunLoad(const Options& options) {
  std::string content(options.object_size, '\0');
  std::ranges::generate(content, [random = std::mt19937_64(1)]() mutable { return static_cast<char>(random()); });
  std::vector<Connection> connections;
  connections.reserve(options.connection_count);
  while (connections.size() < options.connection_count) connections.emplace_back(options, content);
  std::this_thread::sleep_until(std::chrono::system_clock::time_point(std::chrono::seconds(options.start_unix_s)));
  const TimePoint start = std::chrono::steady_clock::now();
  const auto get_seconds = [start] { return ToSeconds(std::chrono::steady_clock::now() - start); };
  std::atomic<uint64_t> request_count = 0;
  std::mutex mutex;
  std::vector<double> all_latencies;
  const auto run_connection = [&](size_t seed) {
    std::mt19937_64 random(seed + (options.object_count << 16));
    std::uniform_real_distribution<double> exponent(0, 1);
    const bool is_put = options.method == "PUT";
    std::vector<double> latencies;
    for (double due_time = 0; get_seconds() < options.seconds || (is_put && request_count < options.object_count);) {
      if (options.rate > 0) {
        due_time += std::exponential_distribution(options.rate / static_cast<double>(connections.size()))(random);
        if (due_time >= options.seconds) break;
        std::this_thread::sleep_until(start + std::chrono::duration<double>(due_time));
      }
      const uint64_t index = request_count++;
      const auto rank = options.is_uniform
                            ? 1 + (random() % options.object_count)
                            : static_cast<uint64_t>(std::pow(options.object_count + 1, exponent(random)));
      const double start_time = get_seconds();
      connections[seed].RunRequest(is_put ? index : std::min(rank, options.object_count) - 1);
      latencies.push_back(get_seconds() - start_time);
    }
    const std::lock_guard lock(mutex);
    all_latencies.insert(all_latencies.end(), latencies.begin(), latencies.end());
  };
  std::vector<std::jthread> threads;
  for (size_t index = 0; index < connections.size(); ++index) threads.emplace_back(run_connection, index);
  threads.clear();
  const double seconds = get_seconds();
  std::ranges::sort(all_latencies);
  const auto get_percentile_ms = [&](size_t percent) {
    return all_latencies.empty() ? 0 : 1000 * all_latencies[all_latencies.size() * percent / 100];
  };
  fmt::print("{{\"requests\": {}, \"seconds\": {:.3f}, \"p50_ms\": {:.3f}, \"p99_ms\": {:.3f}}}\n",
             request_count.load(), seconds, get_percentile_ms(50), get_percentile_ms(99));
}

}  // namespace
}  // namespace kaskade::gateway

int main(int argc, char** argv) {
  kaskade::gateway::Options options;
  CLI::App parser("Measures the rate of S3 requests");
  parser.add_option("--host", options.host, "IPv4 address")->required();
  parser.add_option("--port", options.port)->required();
  parser.add_option("--access-key", options.access_key)->envname("AWS_ACCESS_KEY_ID")->required();
  parser.add_option("--secret-key", options.secret_key)->envname("AWS_SECRET_ACCESS_KEY")->required();
  parser.add_option("--path-prefix", options.path_prefix, "/BUCKET/KEY_PREFIX; the bucket must exist");
  parser.add_option("--method", options.method)->check(CLI::IsMember({"GET", "PUT"}));
  parser.add_option("--connections", options.connection_count)->check(CLI::PositiveNumber);
  parser.add_option("--objects", options.object_count)->check(CLI::PositiveNumber);
  parser.add_option("--size", options.object_size)->check(CLI::Range(8, 1 << 30));
  parser.add_option("--seconds", options.seconds);
  parser.add_option("--rate", options.rate, "Requests a second, at random times; the default is a closed loop");
  parser.add_flag("--uniform", options.is_uniform, "GET all objects equally often");
  parser.add_option("--start-unix-s", options.start_unix_s, "Start at this time, together with other generators");
  CLI11_PARSE(parser, argc, argv);
  kaskade::gateway::RunLoad(options);
}
