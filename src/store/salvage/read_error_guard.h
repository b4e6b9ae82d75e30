#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "store/disk/store_context.h"

namespace kaskade {

// Distinguishes a bad sector from a device that cannot read at all, for the reads of the constructing thread while the
// guard exists. A start commits a checkpoint without what it could not read, which only a bad sector justifies.
// Files of blobs are exempt: their records stay, and their bytes are read again later.
class ReadErrorGuard {
 public:
  explicit ReadErrorGuard(StoreContext& context);
  ReadErrorGuard(const ReadErrorGuard&) = delete;
  ReadErrorGuard& operator=(const ReadErrorGuard&) = delete;
  ~ReadErrorGuard();

  // Returns the final result of `read`, which has yielded the kUnavailable `error` for `file`. Under a guard it repeats
  // `read`, and yields kUnavailable only if that fails between two successful probes of the file's
  // directory. If one of those fails too, it yields kIoError.
  static Status RetryRead(const File& file, const Status& error, const std::function<Status()>& read);
  // Under a guard, adds `path` to unreadable_paths if it is a file of the index, which a salvage would drop.
  static void RecordFailedOpen(const std::filesystem::path& path);

  // An error once a read has failed without evidence of a bad sector. Some readers ignore errors, so the start must
  // check this before it commits what they returned.
  const Status& status() const { return status_; }
  // The files with a read error that counts as a bad sector, and those of RecordFailedOpen.
  const std::set<std::filesystem::path>& unreadable_paths() const { return unreadable_paths_; }

 private:
  Status RetryBetweenProbes(const std::filesystem::path& directory, const std::function<Status()>& read);
  // Reads a temporary file in `directory` from the device, or an existing file if there is no space for that.
  Status ProbeDirectory(const std::filesystem::path& directory);

  StoreContext& context_;
  std::optional<TimePoint> retry_deadline_;  // Shared by all reads, so that many bad sectors delay a start only once.
  Status status_;
  std::map<std::filesystem::path, std::shared_ptr<File>> probe_files_;  // By directory, so that each is synced once.
  std::set<std::filesystem::path> unreadable_paths_;
};

}  // namespace kaskade
