#pragma once

#include <chrono>
#include <cstddef>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "gateway/http.h"
#include "gateway/s3_error.h"
#include "net/event_loop.h"

namespace kaskade::gateway {

// Serves the requests of one of the server's loops.
class HttpHandler {
 public:
  virtual ~HttpHandler() = default;
  // The first read of `body` answers "Expect: 100-continue". If the body is not read to its end, the connection closes.
  virtual Task<HttpResponse> HandleRequest(const HttpRequest& request, ByteSource& body) = 0;
  // Returns the response to a request that could not be parsed.
  virtual HttpResponse MakeErrorResponse(const S3Error& error) = 0;
};

struct HttpServerOptions {
  std::string address;  // "host:port".
  // PEM files. With them, the server speaks only TLS 1.2 and later.
  std::string certificate_file;
  std::string private_key_file;
  size_t max_connections = 4096;
  // The limit for a whole header, and for a body or a response to make no progress. A connection may be idle between
  // requests for three times as long.
  std::chrono::seconds stall_timeout{30};
};

// An HTTP/1.1 server. Each connection stays on one event loop.
class HttpServer {
 public:
  // Called once for each of `loops`, with its index and an executor that runs on it.
  using HandlerFactory = std::function<std::unique_ptr<HttpHandler>(size_t, Executor&)>;

  // Accepts on `accept_loop`, whose thread must create and destroy the server, and serves on `loops`, which must run on
  // other threads until the server is destroyed.
  static Result<std::unique_ptr<HttpServer>> Start(const HttpServerOptions& options, EventLoop& accept_loop,
                                                   const std::vector<EventLoop*>& loops, const HandlerFactory& factory);

  // Stops accepting, lets running requests finish for up to `stall_timeout`, and waits for their handlers.
  virtual ~HttpServer() = default;

  virtual size_t GetConnectionCount() const = 0;
};

}  // namespace kaskade::gateway
