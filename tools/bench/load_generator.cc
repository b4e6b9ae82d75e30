#include "bench/load_generator.h"

#include <algorithm>

#include "base/status.h"
#include "bench/native_request_runner.h"
#include "bench/payload.h"
#include "bench/s3_request_runner.h"
#include "client/library/client_loop.h"
#include "testbed/core_partition.h"

namespace kaskade {
namespace {

// Returns the size of part `index` when `total` is split into `count` nearly equal parts.
uint32_t ComputeShare(uint32_t total, uint32_t index, uint32_t count) { return (total + count - 1 - index) / count; }

}  // namespace

LoadGenerator::LoadGenerator(const Load& load, RunRecord& record)
    : record_(record),
      context_{.load = load,
               .keys = KeySpace(record.run_id, record.native_key_prefix),
               .size_hints = SizeHints(load),
               .population = Population(load.preload_objects, record.generator_index, record.generator_count)} {}

Status LoadGenerator::OpenClients(const std::string& config_path, const ClientOptions& options,
                                  const ClusterLayout& layout, const std::optional<S3Endpoint>& s3) {
  for (uint32_t index = 0; index < record_.client_count; ++index) {
    const ScopedCoreAffinity affinity = ScopedCoreAffinity::CreateForClient(layout, index);
    Result<std::unique_ptr<Client>> client = Client::Open(config_path, options);
    if (!client.ok()) return client.status();
    const RequestRunner::Options runner_options{context_.keys, context_.load, context_.listings,
                                                record_.generator_index * kMaxClientCount + index, options.timeout};
    std::unique_ptr<RequestRunner> runner;
    if (s3) {
      runner = std::make_unique<S3RequestRunner>(runner_options, GetClientLoop(**client), *s3, record_.client_count);
    } else {
      runner = std::make_unique<NativeRequestRunner>(runner_options, **client);
    }
    workers_.push_back(
        std::make_unique<LoadWorker>(std::move(*client), std::move(runner), context_, runner_options.writer));
  }
  return {};
}

void LoadGenerator::RunBatch(Sample::Purpose purpose, const std::vector<uint32_t>& keys, uint32_t concurrency) {
  for (size_t index = 0; index < workers_.size(); ++index) {
    std::vector<uint32_t> share;
    for (size_t position = index; position < keys.size(); position += workers_.size()) share.push_back(keys[position]);
    runs_.push_back(workers_[index]->RunBatch(purpose, std::move(share), concurrency / record_.client_count + 1));
  }
  CollectResults();
}

void LoadGenerator::CollectResults() {
  for (const std::future<void>& run : runs_) run.wait();
  runs_.clear();
  for (const auto& worker : workers_) worker->MoveResults(record_);
}

Status LoadGenerator::Preload(uint32_t concurrency) {
  std::vector<uint32_t> keys;
  for (uint32_t key = record_.generator_index; key < context_.load.preload_objects; key += record_.generator_count) {
    keys.push_back(key);
  }
  RunBatch(Sample::Purpose::kPreload, keys, concurrency);
  return record_.errors.empty() ? Status() : MakeError(StatusCode::kUnavailable, "preload: {}", record_.errors[0]);
}

void LoadGenerator::StartLoad(uint64_t start_ns) {
  record_.load_start_ns = start_ns;
  context_.start_ns = start_ns;
  context_.end_ns = start_ns + ToNanoseconds(context_.load.duration_s);
  const uint32_t concurrency =
      ComputeShare(context_.load.concurrency, record_.generator_index, record_.generator_count);
  for (uint32_t index = 0; index < record_.client_count; ++index) {
    runs_.push_back(workers_[index]->RunLoad(1.0 / (record_.generator_count * record_.client_count),
                                             ComputeShare(concurrency, index, record_.client_count)));
  }
}

void LoadGenerator::EndLoadEarly() {
  context_.end_ns = std::min<uint64_t>(context_.end_ns, std::max<uint64_t>(ReadClockNs(), context_.start_ns + 1));
}

void LoadGenerator::WaitForLoad() {
  CollectResults();
  record_.load_end_ns = context_.end_ns;
}

void LoadGenerator::ProbeGroup(const ProbeOrder& order) { GetProbingWorker(order.group).ProbeGroup(order); }

void LoadGenerator::ProbeWriteOnce(GroupId group, const ProbeKeys& keys) {
  GetProbingWorker(group).ProbeWriteOnce(keys);
}

void LoadGenerator::ReadEveryKey(uint32_t concurrency) {
  std::vector<uint32_t> keys;
  for (const Sample& sample : record_.samples) {
    if (sample.operation.IsWrite()) keys.push_back(sample.operation.key);
  }
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  RunBatch(Sample::Purpose::kFinalRead, keys, concurrency);
  if (!context_.load.HasListings()) return;
  // A page covers at least kListingPageSize numbers.
  std::vector<uint32_t> first_keys;
  for (const uint32_t key : keys) {
    if (first_keys.empty() || key - first_keys.back() >= kListingPageSize) first_keys.push_back(key);
  }
  RunBatch(Sample::Purpose::kFinalListing, first_keys, /*concurrency=*/1);
  record_.listed_keys = context_.listings.TakeOperations();
}

}  // namespace kaskade
