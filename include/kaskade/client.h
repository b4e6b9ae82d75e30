#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "kaskade/batch.h"
#include "kaskade/bytes.h"
#include "kaskade/object.h"
#include "kaskade/status.h"

namespace kaskade {

// Runs exactly once, on the client's thread, and never inside the call that received it. It must not block.
template <typename T>
using Callback = std::function<void(T)>;

enum class ReadPolicy : uint8_t {
  kPair,     // Ask two voters at once. A dead primary costs one hedge delay.
  kPrimary,  // Ask the primary, which confirms its term with another voter.
};

struct ClientOptions {
  // Limit for a request, retries included. For a large transfer, limit for the time without progress.
  std::chrono::milliseconds timeout = std::chrono::seconds(60);
  ReadPolicy read_policy = ReadPolicy::kPair;
  // Connect to every node at start instead of on first use. For long-running, busy clients.
  bool connect_eagerly = false;
};

struct PutOptions {
  Metadata metadata;
  Condition condition;
  Batch batch;
};

// Clipped to the object's size; an offset at or past the end yields no bytes.
struct ByteRange {
  uint64_t offset = 0;
  uint64_t length = std::numeric_limits<uint64_t>::max();
};

struct Object {
  ObjectInfo info;
  Bytes data;  // The requested range.
};

struct ListOptions {
  std::string prefix;
  std::string start_after;  // Exclusive lower bound.
  uint32_t limit = 1000;    // 1 to 10,000.
  // Lists only the group that has the keys of this hash (GetKeyHash), with one request. It has other hashes too.
  std::optional<uint64_t> hash;
  // Asks every group even if the cluster has index servers. The page is the same, at a far higher cost to the nodes.
  bool bypasses_index = false;
};

struct ListPage {
  std::vector<ObjectInfo> objects;  // In bytewise key order.
  bool truncated = false;           // More keys may follow the last of `objects`.
};

struct KeyLocation {
  // Of two writes to keys of one group, the one that commits later has the greater version. A split may end the
  // group at any time, so only keys with one hash always share a group.
  uint32_t group = 0;
  // 0 unless an operator has accepted the loss of the group's copies. Then writes whose version has a lower term may be
  // missing, and all later writes have this term or a higher one.
  uint64_t lineage = 0;
  uint64_t last_hash = 0;         // The group has a range of hashes, which ends with this one.
  bool supports_batches = false;  // The cluster version is 3 or more.
  bool supports_moves = false;    // It is 4 or more.
  // Changes when a node first replies to this client under another epoch of the map. If two calls give one value, no
  // restore of the site lies between the requests that started after the first and completed before the second.
  uint32_t reply_epoch_count = 0;
};

// A put of unknown size with bounded memory. Make one call at a time. Destruction before Finish abandons the put.
class Upload {
 public:
  virtual ~Upload() = default;
  // Appends `data`. `done` runs when the upload has room for more.
  virtual void Write(Bytes data, Callback<Status> done) = 0;
  // Optional. Ends the input, and has the nodes store it, so that Finish takes only the time of a small put. Finish
  // must follow within seconds, or it may fail with kUnavailable.
  virtual void Prepare(Callback<Status> done) = 0;
  // Makes the object visible, atomically.
  virtual void Finish(PutOptions options, Callback<Result<Version>> done) = 0;
};

// A get of one version with bounded memory. Make one call at a time.
class Download {
 public:
  virtual ~Download() = default;
  virtual const ObjectInfo& GetInfo() const = 0;
  // Yields the next verified bytes of the range, and empty bytes at its end.
  virtual void Read(Callback<Result<Bytes>> done) = 0;
};

// An asynchronous connection to a cluster, with one thread of its own. Thread-safe; calls from its own thread are the
// cheapest. Each key is linearizable, and a write that is retried through a failover is applied once.
class Client {
 public:
  // Reads the TOML file at `config_path`, and blocks until it has the cluster map.
  static Result<std::unique_ptr<Client>> Open(const std::string& config_path, const ClientOptions& options = {});

  // Completes pending requests with kCancelled or kOutcomeUnknown, and waits for their callbacks. Requests that those
  // start are cancelled too; if they never stop doing so, callbacks beyond the first 100,000 may be dropped. An Upload
  // or Download may outlive the client, and then fails with kCancelled. Must not run on the client's thread.
  virtual ~Client() = default;

  virtual void Put(std::string key, Bytes data, PutOptions options, Callback<Result<Version>> done) = 0;
  virtual void Get(std::string key, ByteRange range, Callback<Result<Object>> done) = 0;
  virtual void Head(std::string key, Callback<Result<ObjectInfo>> done) = 0;
  // Fails with kNotFound if `key` does not exist.
  virtual void Delete(std::string key, Condition condition, Batch batch, Callback<Result<Version>> done) = 0;
  void Delete(std::string key, Condition condition, Callback<Result<Version>> done) {
    Delete(std::move(key), condition, Batch(), std::move(done));
  }
  // Each key is read linearizably, but a page is not a snapshot. Fails rather than omit a group.
  virtual void List(ListOptions options, Callback<Result<ListPage>> done) = 0;

  virtual std::shared_ptr<Upload> StartUpload(std::string key) = 0;
  virtual void StartDownload(std::string key, ByteRange range, Callback<Result<std::shared_ptr<Download>>> done) = 0;

  // Runs `task` on the client's thread at `time` or soon after. Tasks pending at destruction are dropped.
  virtual void Schedule(std::chrono::steady_clock::time_point time, std::function<void()> task) = 0;

  // Answers from the client's map, without a request. The result is at least as new as every completed read of `key`.
  virtual void Locate(std::string key, Callback<Result<KeyLocation>> done) = 0;

  // Like List, but a key that contains `delimiter` after the prefix has a common prefix, which ends with that
  // delimiter. A page has one object, any one, for each common prefix, and none for that of `options.start_after`. A
  // truncated page may have fewer objects than the limit, but not none. An empty `delimiter` matches no key.
  virtual void ListDelimited(ListOptions options, std::string delimiter, Callback<Result<ListPage>> done) = 0;
};

}  // namespace kaskade
