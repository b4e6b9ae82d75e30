#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "gateway/runtime/task.h"

namespace kaskade::gateway {

// A header or a query parameter.
struct Field {
  std::string name;
  std::string value;
};

// Returns the value of the first field called `name`.
inline std::optional<std::string_view> FindField(const std::vector<Field>& fields, std::string_view name) {
  for (const Field& field : fields) {
    if (field.name == name) return field.value;
  }
  return std::nullopt;
}

// For a form: the 28 KiB buffer of its reader, and two copies of its fields.
inline constexpr size_t kPreambleMemorySize = size_t{96} * 1024;

class ByteSource {
 public:
  virtual ~ByteSource() = default;
  // Yields the next bytes, valid until the next call, and an empty view at the end. Throws S3Error.
  virtual Task<std::string_view> Read() = 0;
  // Like Read, but it may put the bytes at the start of `output`, which spares the caller a copy.
  virtual Task<std::string_view> ReadInto(std::span<char> /*output*/) { return Read(); }
  // Like Read, for the start of a body that is not authenticated yet: a connection uses neither a larger buffer nor
  // more time than for the request's header, and reserves kPreambleMemorySize for the reader.
  virtual Task<std::string_view> ReadPreamble() { return Read(); }
  // Whether the bytes of the last Read are from AllocateSealedBytes.
  virtual bool IsSealed() const { return false; }
  // Returns when the first byte of the request with this body reached this machine, if it came from a connection.
  virtual TimePoint GetArrivalTime() const { return {}; }
  // Whether that time is the opening of the connection, for a client that may not wait for responses. Call it before
  // the first read.
  virtual bool IsOrderedByConnection() const { return false; }
};

// A connection reads this much of a chunked body through the buffer that it has anyway.
inline constexpr size_t kMaxBodyPrefixSize = size_t{128} * 1024;

// Returns the size of the buffer through which a connection reads a body of `size` bytes, which is unset if it is
// unknown. Whoever reads the body reserves that memory.
inline size_t GetBodyBufferSize(std::optional<uint64_t> size) {
  constexpr uint64_t kMaxSize = uint64_t{256} * 1024;
  return std::min(size.value_or(kMaxSize), kMaxSize);
}

// The other end of a connection.
struct HttpPeer {
  std::string_view address;  // "host:port".
  bool has_tls = false;
};

struct HttpRequest {
  std::string method;
  std::string target;  // The scheme and the authority of an absolute target are removed; the latter becomes the Host.
  std::vector<Field> headers;  // Names are lowercase and unique: repeated headers are joined with commas.
  std::optional<uint64_t> content_length;
  bool chunked = false;
  bool expects_continue = false;
  HttpPeer peer;
  std::optional<uint64_t> max_content_length;  // Set for the file in a form, whose size is unknown.
};

struct HttpResponse {
  // Requires: `name` and `value` contain no line break.
  void AddHeader(std::string_view name, std::string_view value) {
    constexpr size_t kTypicalSize = 400;
    if (header_lines.empty()) header_lines.reserve(kTypicalSize);
    header_lines.append(name).append(": ").append(value).append("\r\n");
  }

  int status = 200;
  std::string header_lines;
  std::string body;
  // If set, the body has this size and comes from `stream`, which may be null in the response to a HEAD request.
  std::optional<uint64_t> stream_size;
  std::unique_ptr<ByteSource> stream;
};

}  // namespace kaskade::gateway
