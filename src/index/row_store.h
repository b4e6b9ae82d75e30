#pragma once

// The boundary between the index and its storage: RocksDB and threads in a process, a map and events in the simulator.

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "kaskade/status.h"

namespace kaskade {

struct RowWrite {
  std::string key;
  std::optional<std::string> value;  // Unset for a delete.
};

// Reads the rows as of its creation, in bytewise key order.
class RowIterator {
 public:
  struct Row {
    std::string_view key;
    std::string_view value;
  };

  virtual ~RowIterator() = default;

  // Both return nothing at the end or after an error. The row is valid until the next call.
  virtual std::optional<Row> Seek(std::string_view key) = 0;
  virtual std::optional<Row> Next() = 0;
  virtual Status GetStatus() const = 0;
};

// A sorted table. All methods may block, and are thread-safe.
class RowStore {
 public:
  virtual ~RowStore() = default;

  // Requires: `keys` are sorted.
  virtual Result<std::vector<std::optional<std::string>>> ReadRows(std::span<const std::string> keys) = 0;
  // Atomic, and not synced. A power loss or damage may drop any calls, not only the last ones.
  virtual Status WriteRows(std::span<const RowWrite> writes) = 0;
  // The iterator ends before `end_key`.
  virtual std::unique_ptr<RowIterator> OpenIterator(std::string end_key) = 0;
};

// Runs `work` outside the event loop, and later `done` inside it.
class TaskRunner {
 public:
  virtual ~TaskRunner() = default;

  // These tasks never wait for scans.
  virtual void RunWrite(std::function<void()> work, std::function<void()> done) = 0;
  virtual void RunScan(std::function<void()> work, std::function<void()> done) = 0;
};

}  // namespace kaskade
