#pragma once

#include <atomic>
#include <filesystem>
#include <string>

#include "base/worker_pool.h"
#include "monitor/monitor.h"

namespace kaskade {

// Keeps a copy of a monitor's state in a local file, for the case that etcd and the witnesses are lost.
class MapBackup {
 public:
  MapBackup(std::filesystem::path path, std::string cluster_id, Monitor& monitor);

  // Hands the file's snapshot to the monitor. Creates the file if it does not exist.
  Status LoadFile();
  // Starts to write a newer state in the background, at most once a second. Returns when to call it again.
  TimePoint Poll(TimePoint now);
  // Writes the final state. No other call may follow.
  Status WriteFinalState();

 private:
  bool IsWriteNeeded() const;
  Status WriteSnapshot(const StateRecord& snapshot);

  const std::filesystem::path path_;
  const std::string cluster_id_;
  Monitor& monitor_;
  TimePoint next_write_time_;
  std::atomic<Epoch> saved_epoch_ = 0;
  std::atomic<bool> is_writing_ = false;
  WorkerPool thread_{"map-backup", 1};
};

}  // namespace kaskade
