#pragma once

#include <optional>
#include <string>

#include "index/index_server.h"
#include "simulation/cluster.h"
#include "support/index/memory_row_store.h"

namespace kaskade::simulation {

// An index server with its store, and the faults that only it meets.
class IndexProcess final : public Process, private TaskRunner {
 public:
  IndexProcess(Cluster& cluster, uint32_t index);

  // Injects faults until their time ends.
  void ScheduleFault();
  // Returns how the rows or the usage differ from what the primaries hold, or nothing. Requires: no write is running.
  std::optional<std::string> FindDifference() const;

 private:
  Actor& CreateActor() override;
  void DestroyActor() override;
  void RunWrite(std::function<void()> work, std::function<void()> done) override { RunTask(work, done); }
  void RunScan(std::function<void()> work, std::function<void()> done) override { RunTask(work, done); }
  void RunTask(const std::function<void()>& work, const std::function<void()>& done);
  void InjectFault();

  Cluster& cluster_;
  MemoryRowStore store_;
  std::optional<IndexServer> server_;
  TimePoint slow_store_end_time_;
};

}  // namespace kaskade::simulation
