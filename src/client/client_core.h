#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "client/core_options.h"
#include "client/feed/feed_source.h"
#include "client/flow_control/client_memory.h"
#include "kaskade/changes.h"
#include "wire/network.h"

namespace kaskade {

struct ChangeStreamState;

// The client's state machine: no I/O, no threads, not thread-safe. The request methods have the contracts of `Client`.
// Callbacks run inside HandleMessage, HandleDisconnect, Poll or CancelAll, and may start requests. The driver must call
// Poll once after construction and after every call of a request method, also of an Upload or a Download. Those two
// may be destroyed, but not used, after the core. Destruction drops pending callbacks.
class ClientCore : public Actor, public FeedSource {
 public:
  // `clock` and `network` must outlive the result. `seed` determines the request IDs, so it must be unique.
  static std::unique_ptr<ClientCore> Create(const Clock& clock, Network& network, const ClientCoreOptions& options,
                                            uint64_t seed, std::shared_ptr<ClientMemory> memory);

  // Runs `done` once the client has a map, or cannot get one within `timeout`. Optional: requests wait for the map.
  virtual void WaitForMap(Duration timeout, Callback<Status> done) = 0;

  virtual void Put(std::string key, Bytes data, PutOptions options, Callback<Result<Version>> done) = 0;
  virtual void Get(std::string key, ByteRange range, Callback<Result<Object>> done) = 0;
  virtual void Head(std::string key, Callback<Result<ObjectInfo>> done) = 0;
  virtual void Delete(std::string key, Condition condition, Batch batch, Callback<Result<Version>> done) = 0;
  virtual void ListDelimited(ListOptions options, std::string delimiter, Callback<Result<ListPage>> done) = 0;
  virtual std::shared_ptr<Upload> StartUpload(std::string key) = 0;
  virtual void StartDownload(std::string key, ByteRange range, Callback<Result<std::shared_ptr<Download>>> done) = 0;
  virtual void Locate(std::string key, Callback<Result<KeyLocation>> done) = 0;

  // See ChangeStream::Read.
  virtual void ReadChanges(std::shared_ptr<ChangeStreamState> stream, Callback<Result<ChangePage>> done) = 0;

  // The reads and writes since construction, and the requests of any kind that are not complete.
  virtual uint64_t GetStartedCount() const = 0;
  virtual size_t GetRunningCount() const = 0;

  // Reports the wall time of a batch, from the end of the wait for events. Without it the client never sheds load.
  virtual void RecordBusyTime(Duration time) = 0;

  // Completes all pending requests, and all later ones, with kCancelled or kOutcomeUnknown.
  virtual void CancelAll() = 0;
};

}  // namespace kaskade
