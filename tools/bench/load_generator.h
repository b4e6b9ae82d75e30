#pragma once

#include <memory>
#include <string>
#include <vector>

#include "bench/load_worker.h"
#include "bench/s3_endpoint.h"
#include "testbed/cluster_layout.h"

namespace kaskade {

// One generator's share of a workload, spread over several clients.
class LoadGenerator {
 public:
  // Takes the run's and the generator's identity and the client count from `record`, to which it adds the samples.
  // `load` and `record` must outlive this object.
  LoadGenerator(const Load& load, RunRecord& record);

  // With `s3`, the requests go to that endpoint.
  Status OpenClients(const std::string& config_path, const ClientOptions& options, const ClusterLayout& layout,
                     const std::optional<S3Endpoint>& s3);
  const KeySpace& GetKeys() const { return context_.keys; }

  Status Preload(uint32_t concurrency);

  void StartLoad(uint64_t start_ns);
  // These two are thread-safe.
  uint64_t GetLoadEndNs() const { return context_.end_ns; }
  void EndLoadEarly();
  // Returns when the load has ended and its requests are complete.
  void WaitForLoad();

  bool IsOwnProbe(GroupId group) const {
    return GetProbingGenerator(group, record_.generator_count) == record_.generator_index;
  }
  // Thread-safe. See LoadWorker::ProbeGroup.
  void ProbeGroup(const ProbeOrder& order);
  // Thread-safe. See LoadWorker::ProbeWriteOnce.
  void ProbeWriteOnce(GroupId group, const ProbeKeys& keys);

  // Reads every key that this generator tried to write. If the load has listings, it lists those keys too.
  void ReadEveryKey(uint32_t concurrency);

 private:
  void RunBatch(Sample::Purpose purpose, const std::vector<uint32_t>& keys, uint32_t concurrency);
  void CollectResults();
  LoadWorker& GetProbingWorker(GroupId group) { return *workers_[group / record_.generator_count % workers_.size()]; }

  RunRecord& record_;
  LoadContext context_;
  std::vector<std::future<void>> runs_;
  std::vector<std::unique_ptr<LoadWorker>> workers_;
};

}  // namespace kaskade
