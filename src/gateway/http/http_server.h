#pragma once

#include <atomic>
#include <chrono>
#include <cstddef>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "gateway/http/http.h"
#include "gateway/runtime/connection_slots.h"
#include "gateway/runtime/memory_budget.h"
#include "gateway/s3_error.h"
#include "net/event_loop.h"

namespace kaskade::gateway {

// Serves the requests of one of the server's loops.
class HttpHandler {
 public:
  virtual ~HttpHandler() = default;
  // The first read of `body` answers "Expect: 100-continue". If the body is not read to its end, the connection closes.
  virtual Task<HttpResponse> HandleRequest(const HttpRequest& request, ByteSource& body) = 0;
  // Returns the response to a request that could not be parsed in full.
  virtual HttpResponse RefuseRequest(const HttpRequest& request, const S3Error& error) = 0;
  // See Storage::GetReadLatency.
  virtual Duration GetReadLatency() const = 0;
};

struct HttpServerOptions {
  std::string address;  // "host:port".
  // PEM files. With them, the server speaks only TLS 1.2 and later.
  std::string certificate_file;
  std::string private_key_file;
  // As many more may have a request that has waited for the cluster for half a second.
  size_t max_connections = 4096;
  // The limit for a whole header, and for a body or a response to make no progress. A connection may be idle between
  // requests for three times as long.
  std::chrono::seconds stall_timeout{30};
  // The limit for a request to wait for the cluster without moving bytes of a payload. The default is below the 60 s
  // after which AWS SDKs stop waiting, so that they receive the error.
  std::chrono::seconds request_timeout{50};
};

struct ConnectionCounts {
  size_t GetActiveCount() const {
    const size_t waiting = waiting_count;
    return std::max<size_t>(open_count, waiting) - waiting;
  }

  // Whether waiting requests must close their connections to leave room for new ones.
  bool HasExcessWaiters() const { return open_count > capacity - (capacity / 8) && waiting_count > capacity / 2; }

  ConnectionSlotTable slots;
  std::atomic<size_t> capacity = SIZE_MAX;  // What the memory budget and the descriptors allowed at the latest accept.
  std::atomic<size_t> open_count = 0;
  std::atomic<size_t> waiting_count = 0;    // The open connections that do not count toward `max_connections`.
  std::atomic<uint64_t> dropped_count = 0;  // Closed at once, without a response.
};

// An HTTP/1.1 server. Each connection stays on one event loop.
class HttpServer {
 public:
  // Called once for each of `loops`, with its index and an executor that runs on it.
  using HandlerFactory = std::function<std::unique_ptr<HttpHandler>(size_t, Executor&)>;

  // Accepts on `accept_loop`, whose thread must create and destroy the server, and serves on `loops`, which must run on
  // other threads until the server has stopped.
  static Result<std::unique_ptr<HttpServer>> Start(const HttpServerOptions& options, MemoryBudget& budget,
                                                   EventLoop& accept_loop, const std::vector<EventLoop*>& loops,
                                                   const HandlerFactory& factory);

  // Calls Stop, and destroys the handlers.
  virtual ~HttpServer() = default;

  // Stops accepting, lets running requests finish for up to `stall_timeout`, and waits for them.
  virtual void Stop() = 0;

  // Reads the certificate and its key again, for new connections. After an error the previous ones stay in use.
  virtual Status LoadCertificate() = 0;

  virtual const ConnectionCounts& GetConnectionCounts() const = 0;
};

}  // namespace kaskade::gateway
