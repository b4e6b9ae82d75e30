#pragma once

#include <chrono>
#include <cstddef>
#include <functional>
#include <memory>
#include <string>

#include "gateway/http.h"
#include "gateway/s3_error.h"
#include "kaskade/status.h"

namespace kaskade::gateway {

// Serves the requests of one of the server's threads.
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
  size_t thread_count = 1;
  // PEM files. With them, the server speaks only TLS 1.2 and later.
  std::string certificate_file;
  std::string private_key_file;
  size_t max_connections = 4096;
  // The limit for a whole header, and for a body or a response to make no progress. A connection may be idle between
  // requests for three times as long.
  std::chrono::seconds stall_timeout{30};
};

// An HTTP/1.1 server. Each connection stays on one thread.
class HttpServer {
 public:
  // Called once for each thread, with its index and its executor, before any thread starts.
  using HandlerFactory = std::function<std::unique_ptr<HttpHandler>(size_t, Executor&)>;

  static Result<std::unique_ptr<HttpServer>> Start(const HttpServerOptions& options, const HandlerFactory& factory);

  // Stops accepting, lets running requests finish for up to `stall_timeout`, and waits for their handlers.
  virtual ~HttpServer() = default;

  virtual size_t GetConnectionCount() const = 0;
};

}  // namespace kaskade::gateway
