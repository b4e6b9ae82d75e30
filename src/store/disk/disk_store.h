#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/clock.h"
#include "base/fault_switches.h"
#include "store/store.h"

namespace kaskade {

class FileSystem;

// Why a store cannot continue.
enum class StoreFailure : uint8_t {
  kIoError,  // A write or sync failed. The process must exit.
  kDamaged,  // The index is damaged beyond its parity. That is recorded on disk, and the next Open salvages it.
};

struct DiskStoreOptions {
  // Holds everything durable; created if absent. It may be copied while the process is paused or dead.
  std::filesystem::path directory;
  std::string cluster_id;  // With `node_id`, recorded by the first Open and required to match by later ones.
  NodeId node_id = 0;

  uint64_t capacity_bytes = 0;                        // 0 means that only the file system limits the store.
  uint64_t record_cache_bytes = uint64_t{160} << 20;  // An upper bound; the cache grows only with use.
  uint64_t payload_cache_bytes = uint64_t{32} << 20;  // Likewise, for small payloads that are read often.

  // Called on any thread. If it returns or is empty, the store logs `message` and exits with status 1.
  std::function<void(StoreFailure failure, const std::string& message)> on_failure;

  // Called by Open before a salvage drops journal batches or index entries after a read error, which may be transient.
  // If it returns an error, Open fails and drops nothing. If it is empty, the salvage runs. `log_ends` has an
  // upper bound for the positions in each group that would be damaged. It is empty if any group may lose writes.
  std::function<Status(const std::map<GroupId, LogPosition>& log_ends)> check_salvage;

  // Runs the journal's writes and syncs off the node's thread, one at a time and in order. Called on any thread. If it
  // is empty, the store starts a thread for them.
  std::function<void(std::function<void()>)> post_blocking;

  // Fault injection.
  Duration sync_delay{};                          // Added to every sync.
  std::shared_ptr<FaultSwitches> fault_switches;  // May be null.

  // Tuning. Tests lower these values to reach rare paths.
  uint64_t segment_bytes = 0;                       // 0 derives it from the capacity, the use and the write rate.
  uint64_t index_file_bytes = 0;                    // 0 derives the size of index files from the reserve.
  uint64_t checkpoint_bytes = uint64_t{256} << 20;  // Bounds the journal bytes that a restart replays.
  uint64_t checkpoint_records = 100'000;            // Bounds the changed records that only memory and the journal hold.
  uint64_t separation_records = 50'000;  // Those that a checkpoint moves to the children of a fork; 0 moves none.
  uint64_t tolerated_garbage_bytes = uint64_t{16} << 20;  // Or as much as is live, unless space is short.
  // Zeros that a slowly growing journal keeps ahead of its end, for faster syncs. Unset means 256 KiB, or 0 on tmpfs.
  std::optional<uint64_t> prewrite_bytes;
  std::optional<bool> compresses_index;  // Unset means once the store is two thirds full.
  bool packs_blobs = true;               // Otherwise each blob gets a file, as in format 3 (journal/packed-blobs.md).
  size_t max_staged_blobs = 8192;        // A further incomplete blob replaces the one that has been idle longest.
  Duration scrub_period = 168h;          // A scrub pass is paced to end within this time.
  uint64_t scrub_bytes_per_second = uint64_t{4} << 20;  // The lowest rate of a pass.
  Duration scrub_interval = 10min;  // From the end of one scrub pass, or from Open, to the next pass.
  Duration sort_delay = 10min;      // A segment is sorted once it is one to two times as old. A start resets its age.
  uint64_t sort_window_bytes = uint64_t{512} << 20;  // The segments that are sorted together; 0 sorts none.
  Duration blob_retention = 10s;                     // How long the blob of a replaced record stays readable.
  std::shared_ptr<FileSystem> file_system;           // Null means the operating system's.
};

struct ScrubProgress {
  std::optional<double> finished_fraction;  // Of the running pass; unset between passes.
  uint64_t read_bytes = 0;                  // This and the next count since Open.
  uint64_t pass_count = 0;
};

// The Store on a local file system (docs/formats.md). The destructor is the clean close: it makes all mutations
// durable, stops the store's threads and drops pending callbacks. Tasks that it posted earlier may still be run.
class DiskStore : public Store {
 public:
  // Runs a task on the node's thread, later. Called on any thread, until the destructor returns. The store posts a task
  // whenever the durable sequence advances, so a driver that polls the node after each batch of events needs no more.
  using PostFunction = std::function<void(std::function<void()>)>;

  // Recovers or creates the store. Fails if the directory is in use, belongs to another cluster or node, or has a newer
  // format. Damage is no error, except by `check_salvage`. If it may have cost a synced mutation, the boot count rises
  // by 2, and each group has either a consistent older state or kDamagedLineage.
  static Result<std::unique_ptr<DiskStore>> Open(DiskStoreOptions options, const PostFunction& post);

  // Makes the boot count of GetIdentity durable, as the first mutation does. Call it before another process learns of
  // that count. Until then the next Open has the same count, so a failed start voids no proof (rule O).
  virtual void CountBoot() = 0;
  // The `boot_nonce` that Open found in the identity. It identifies the boot that last changed this copy of the store.
  virtual uint64_t GetPreviousBootNonce() const = 0;
  // The `boot_nonce` that the next Open finds. Requires: CountBoot has been called.
  virtual uint64_t GetBootNonce() const = 0;
  // Returns whether all mutations are durable, which a full disk can prevent. Only the destructor may follow.
  virtual bool CloseJournal() = 0;

  virtual ScrubProgress GetScrubProgress() const = 0;

  // Writes the mutations since the last call as one batch, and starts a requested sync and due background work. The
  // driver calls it after each batch of events, after polling the node. Returns when it must be called again at the
  // latest.
  virtual TimePoint Flush(TimePoint now) = 0;
};

}  // namespace kaskade
