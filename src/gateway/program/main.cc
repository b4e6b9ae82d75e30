// The program that `kaskade gateway` and `kaskade gateway-key` run.

#include <fmt/format.h>

#include <filesystem>

#include "base/config/config.h"
#include "base/log.h"
#include "base/memory_limit.h"
#include "cli/command.h"
#include "gateway/auth/credentials.h"
#include "gateway/gateway.h"

// Options of jemalloc. Payloads move between threads, and each arena keeps freed ones.
extern "C" {
const char* malloc_conf = "narenas:4";
}

namespace kaskade {
namespace {

// Without `retain`, jemalloc maps and unmaps each slab by itself, and all threads wait for each of those calls
// (journal/gateway-heap.md). With it, each arena keeps the address space of its peak, which a limit may not allow.
void ChooseAllocatorOptions() {
  if (GetAddressSpaceLimit() != SIZE_MAX) malloc_conf = "narenas:4,retain:false";
}

// jemalloc reads its options at the first allocation, which the initializer of a shared library makes.
[[gnu::section(".preinit_array"), gnu::used]] void (*const kPreinitHook)() = ChooseAllocatorOptions;

Result<std::string> GetCredentialsPath(const CommandLine& command_line, const std::string& option) {
  if (!option.empty()) return option;
  const Result<std::string> config_path = command_line.GetConfigPath();
  if (!config_path.ok()) return config_path.status();
  return std::filesystem::path(*config_path).replace_filename("s3.keys").string();
}

void AddS3CredentialsOption(CLI::App& command, std::string& path) {
  command.add_option("--credentials", path, "The file of S3 keys (default: s3.keys beside the configuration)");
}

void AddSecondsOption(CLI::App& command, const std::string& name, std::chrono::seconds& value,
                      const std::string& description) {
  command
      .add_option_function<int64_t>(
          name, [&value](int64_t seconds) { value = std::chrono::seconds(seconds); }, description)
      ->check(CLI::Range(int64_t{1}, int64_t{365} * 24 * 3600))
      ->default_str(std::to_string(value.count()));
}

Status ServeS3(const CommandLine& command_line, gateway::GatewayOptions options) {
  const Result<std::string> config_path = command_line.GetConfigPath();
  if (!config_path.ok()) return config_path.status();
  options.credentials_file = *GetCredentialsPath(command_line, options.credentials_file);
  options.config_path = *config_path;
  options.cursors.interval = options.sweep.interval;
  options.sweep.result_lifetime = gateway::kResultLifetimeDayCount * options.cursors.day_length;
  if (options.cursors.day_length != gateway::DelayedCursorOptions().day_length) {
    const Result<Config> config = LoadConfig(*config_path);
    if (!config.ok()) return config.status();
    if (!config->injection) {
      return {StatusCode::kInvalidArgument,
              "--lifecycle-day-s deletes objects early, and so needs the table [injection] in the configuration"};
    }
  }
  SetUpLogging("gateway");
  return gateway::RunGateway(options);
}

void AddServeCommand(CommandLine& command_line) {
  const auto options = std::make_shared<gateway::GatewayOptions>();
  gateway::HttpServerOptions& server = options->server;
  server.address = "127.0.0.1:9000";
  CLI::App& command = command_line.AddCommand(command_line.GetRoot(), "gateway", "Serve the S3 API",
                                              [&command_line, options] { return ServeS3(command_line, *options); });
  command.add_option("--listen", server.address, "HOST:PORT to serve on")->capture_default_str();
  AddS3CredentialsOption(command, options->credentials_file);
  CLI::Option* certificate =
      command.add_option("--tls-certificate", server.certificate_file, "Serve HTTPS with this PEM certificate chain");
  CLI::Option* private_key = command.add_option("--tls-key", server.private_key_file, "The certificate's PEM key");
  certificate->check(CLI::ExistingFile)->needs(private_key);
  private_key->check(CLI::ExistingFile)->needs(certificate);
  command.add_option("--domain", options->domains, "Take the bucket from a Host of the form BUCKET.DOMAIN");
  command
      .add_option("--threads", options->thread_count,
                  "Threads that serve requests (default: one for each core, at most 16)")
      ->check(CLI::Range(1, 256));
  command.add_option("--max-node-connections", options->max_node_connection_count,
                     "The threads share their connections to nodes if they would need more than this (default: "
                     "half of the descriptor limit)");
  command
      .add_option_function<size_t>(
          "--memory-budget-mib", [options](size_t size) { options->memory_budget_size = size << 20; },
          "Memory for connections and requests (default: a third of the process's limit)")
      ->check(CLI::Range(16, 1 << 24));
  command
      .add_option_function<size_t>(
          "--cache-mib", [options](size_t size) { options->cache_size = size << 20; },
          "Memory for popular objects, or 0 (default: a quarter of the memory budget, at most 1024)")
      ->check(CLI::Range(0, 1 << 24));
  command.add_option("--max-connections", server.max_connections, "Further connections are answered with SlowDown")
      ->check(CLI::Range(1, 1'000'000))
      ->capture_default_str();
  command.add_option("--metrics-address", options->metrics_address, "HOST:PORT for Prometheus metrics");
  command.add_option("--access-log", options->access_log_file, "Append a line of JSON for each request to this file");
  AddSecondsOption(command, "--stall-timeout-s", server.stall_timeout, "Close a connection that stalls this long");
  AddSecondsOption(command, "--request-timeout-s", server.request_timeout,
                   "Fail a request that waits this long for the cluster without moving a payload");
  AddSecondsOption(command, "--upload-lifetime-s", options->sweep.upload_lifetime,
                   "Abort multipart uploads that are unfinished this long after their creation");
  AddSecondsOption(command, "--reader-grace-period-s", options->sweep.reader_grace_period,
                   "Keep the parts of a replaced or deleted object this long, for downloads in progress");
  AddSecondsOption(command, "--sweep-interval-s", options->sweep.interval,
                   "Time between passes of collection and expiry");
  command
      .add_option_function<int64_t>(
          "--lifecycle-day-s",
          [options](int64_t seconds) { options->cursors.day_length = std::chrono::seconds(seconds); },
          "For tests: the length of a day in lifecycle rules; needs [injection] in the configuration")
      ->check(CLI::Range(1, 86'400));
  command
      .add_option("--lifecycle-rate", options->cursors.max_cost_per_s,
                  "The most objects and parts that this gateway expires or collects each second")
      ->check(CLI::Range(1000, 10'000'000))
      ->capture_default_str();
}

void AddKeyCommand(CommandLine& command_line) {
  struct Options {
    std::string credentials_file;
    bool read_only = false;
    std::vector<gateway::KeyScope> scopes;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = command_line.AddCommand(
      command_line.GetRoot(), "gateway-key", "Add an S3 key and print it", [&command_line, options]() -> Status {
        const Result<std::string> path = GetCredentialsPath(command_line, options->credentials_file);
        if (!path.ok()) return path.status();
        const auto key = gateway::AddS3Credential(*path, options->read_only, options->scopes);
        if (!key.ok()) return key.status();
        fmt::print("AWS_ACCESS_KEY_ID={}\nAWS_SECRET_ACCESS_KEY={}\n", key->first, key->second);
        return {};
      });
  AddS3CredentialsOption(command, options->credentials_file);
  command.add_flag("--read-only", options->read_only, "The key can only read and list");
  // Not bound to a vector: CLI11 converts "{}" to an empty one, which would give the key all buckets.
  command.add_option("--bucket", "Limit the key to this bucket, or to its objects with this prefix; repeatable")
      ->type_name("NAME[/PREFIX]")
      ->expected(1)
      ->take_all()
      ->each([options](const std::string& text) {
        const Result<gateway::KeyScope> scope = gateway::ParseKeyScope(text);
        if (!scope.ok())
          throw CLI::ValidationError(fmt::format("'{}': {}", EscapeText(text), scope.status().message()));
        options->scopes.push_back(*scope);
      });
}

}  // namespace
}  // namespace kaskade

int main(int argc, char** argv) {
  kaskade::CommandLine command_line;
  kaskade::AddServeCommand(command_line);
  kaskade::AddKeyCommand(command_line);
  return command_line.Run(argc, argv);
}
