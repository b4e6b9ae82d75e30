#pragma once

// A minimal S3 client for generated payloads. It makes and verifies them in pieces, so it holds no object in memory.

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "bench/s3_endpoint.h"
#include "history/operation.h"
#include "kaskade/client.h"
#include "net/event_loop.h"

namespace kaskade {

struct S3Call {
  std::string_view method;
  std::string key;                 // In kBenchBucket; empty for the bucket itself. It needs no URI encoding.
  ValueId value = kNoValue;        // For the metadata of a new object, and for the payload.
  uint64_t offset = 0;             // Of the payload in its object.
  uint64_t size = 0;               // Of the payload.
  std::string query;               // In canonical form.
  std::string document;            // A body in place of a payload.
  std::optional<ByteRange> range;  // For a get.
  bool is_part = false;            // A part has no metadata.
};

struct S3Response {
  bool HasErrorCode(std::string_view code) const;
  std::string Describe() const;

  unsigned status = 0;
  uint64_t size = 0;         // Of the object.
  ValueId value = kNoValue;  // From the metadata; kDamagedValue if the body differs from it.
  std::string etag;
  std::string text;  // The body, unless that is a payload.
};

// What the connections of one loop share.
class S3Session {
 public:
  // `loop` must outlive the connections' use.
  S3Session(EventLoop& loop, S3Endpoint endpoint) : loop_(loop), endpoint_(std::move(endpoint)) {}

  EventLoop& GetLoop() const { return loop_; }
  const S3Endpoint& GetEndpoint() const { return endpoint_; }

 private:
  friend class S3Connection;

  // Signs the header but not the payload.
  std::string FormatHeader(const S3Call& call);

  EventLoop& loop_;
  const S3Endpoint endpoint_;
  std::vector<char> buffer_ = std::vector<char>(size_t{256} << 10);
  uint64_t signing_unix_s_ = 0;  // Of the next three.
  std::string timestamp_;
  std::string scope_;
  std::string signing_key_;
};

// Runs one request at a time, and connects again when necessary. Destroy it only after its loop has stopped.
class S3Connection final : private DescriptorHandler {
 public:
  using Callback = std::function<void(const Result<S3Response>&)>;

  explicit S3Connection(S3Session& session) : session_(session) {}

  // `done` runs later. Its error is kOutcomeUnknown if the whole request was sent, and otherwise kUnavailable.
  void Send(const S3Call& call, Callback done);
  // Closes the connection, and fails the request in progress, if any.
  void Abort(const std::string& cause);

 private:
  void HandleEvents(uint32_t events) override;
  // Makes at most one system call in each direction, so that a large transfer does not delay the other connections.
  void Advance();
  void ScheduleAdvance();
  Status Connect();
  Status WriteRequest();
  Status ReadResponse();
  // Removes from `input` what belongs to the header.
  Status ParseHeader(std::string_view& input);
  void Close();
  bool IsRequestSent() const { return sent_size_ == request_header_.size() + call_.size; }
  bool HasPayload() const;

  S3Session& session_;
  FileDescriptor socket_;
  bool readable_ = false;
  bool writable_ = false;
  bool hung_up_ = false;
  bool advance_scheduled_ = false;

  Callback done_;  // Set during a request.
  S3Call call_;
  std::string request_header_;  // And the document.
  uint64_t sent_size_ = 0;
  std::string response_header_;
  std::optional<S3Response> response_;  // Set once its header is complete.
  uint64_t body_size_ = 0;
  uint64_t received_size_ = 0;  // Of the body.
  bool keep_alive_ = false;
};

}  // namespace kaskade
