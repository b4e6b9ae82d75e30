#pragma once

#include <cstddef>
#include <memory>
#include <string_view>

#include "gateway/http/http.h"

namespace kaskade::gateway {

// The limit for the request line and the headers together, and for the framing of one HTTP chunk.
inline constexpr size_t kMaxHeaderSize = size_t{16} * 1024;

// Parses one HTTP/1.x request incrementally, with Beast. The Parse functions remove what they used from `input`; the
// caller passes the rest again with more bytes appended. They throw S3Error for malformed or oversized input.
class HttpParser {
 public:
  // The address of `peer` must outlive the parser.
  explicit HttpParser(HttpPeer peer = {});
  ~HttpParser();

  // Returns true once GetRequest() is complete.
  bool ParseHeader(std::string_view& input);
  // Returns the next body bytes, which lie in `input`. Empty if more input is needed or the body has ended.
  std::string_view ParseBody(std::string_view& input);

  const HttpRequest& GetRequest() const;
  bool IsDone() const;
  // Returns how many bytes of the body are still to be parsed, or 0 if it is chunked. Requires: the header is complete.
  uint64_t GetRemainingBodySize() const;
  // Requires: the header is complete.
  bool IsKeepAlive() const;
  // Throws if Host is repeated, or missing in HTTP/1.1. Requires: the header is complete.
  void ValidateHost() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace kaskade::gateway
