#pragma once

#include <memory>
#include <vector>

#include "base/worker_pool.h"
#include "store/files/file_system.h"

namespace kaskade {

// Brings many ranges into the page cache in the order of their files and offsets, with few and large requests. It only
// prepares later reads, which find any error. Not thread-safe.
class ReadPlan {
 public:
  // The kernel shortens a much larger request, and a client's request waits for one of these on a hard disk.
  static constexpr uint64_t kMaxRequestBytes = uint64_t{256} << 10;

  void AddRange(std::shared_ptr<File> file, uint64_t offset, uint64_t size);

  // Queues all requests at the device.
  void StartLoading();
  // Returns when all are done. It keeps the device busy, but its queue so short that other requests hardly wait. On a
  // slow device it also pauses briefly while a task of `urgent_readers` runs.
  void Load(const WorkerPool& urgent_readers);

 private:
  struct Range {
    std::shared_ptr<File> file;
    uint64_t offset = 0;
    uint64_t end = 0;
  };

  // Sorts, merges and splits `ranges_`, and empties it.
  std::vector<Range> TakeRequests();

  std::vector<Range> ranges_;
};

}  // namespace kaskade
