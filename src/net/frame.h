#pragma once

// Frames on a byte stream (docs/wire.md).

#include <sys/uio.h>

#include <array>
#include <cstdint>
#include <list>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "kaskade/bytes.h"
#include "kaskade/status.h"
#include "wire/message.h"

namespace kaskade {

inline constexpr size_t kFrameHeaderSize = 8;

struct Frame {
  std::string_view body;
  Bytes owner;  // Contains `body`, unless `body` points into the reader's input.
};

// Both return a header and a body.
Bytes MakeFrame(std::string_view body);
Bytes MakeMessageFrame(const Message& message);

// Splits a byte stream into verified frames. It holds memory only while a frame is incomplete.
class FrameReader {
 public:
  // Consumes `input` through the end of the next frame and returns that frame, or consumes all of it and returns
  // nothing. After an error the stream is unusable.
  Result<std::optional<Frame>> ReadFrame(std::string_view& input, size_t max_body_size);

  // Returns the missing part of an incomplete frame's body, which the caller may fill directly. It must then call
  // CommitBytes and ReadFrame.
  std::span<char> GetMissingBody() const { return missing_body_; }
  void CommitBytes(size_t size) { missing_body_ = missing_body_.subspan(size); }

  bool IsInsideFrame() const { return header_size_ > 0; }

 private:
  std::array<char, kFrameHeaderSize> header_{};
  size_t header_size_ = 0;
  Bytes body_;
  std::span<char> missing_body_;
};

// Keeps the buffers of drained FrameQueues for reuse, up to a fixed total capacity.
class BufferPool {
 public:
  std::string AcquireBuffer();
  void ReleaseBuffer(std::string buffer);

 private:
  std::vector<std::string> buffers_;
  size_t total_capacity_ = 0;
};

// Frames that wait to be written. Small ones share a buffer; large Bytes values are referenced, not copied. An empty
// queue holds no memory.
class FrameQueue {
 public:
  // `frame` is a result of MakeFrame or MakeMessageFrame.
  void AppendFrame(const Bytes& frame);

  void AppendMessage(const Message& message, BufferPool& pool);
  // Moves all of `other` to the end of this queue.
  void AppendQueue(FrameQueue& other);

  // Describes at most `max_size` leading bytes in `vectors`, and returns the part of `vectors` that it used.
  std::span<iovec> GatherBytes(std::span<iovec> vectors, size_t max_size) const;
  void ConsumeBytes(size_t size, BufferPool& pool);

  size_t size() const { return segments_size_ + tail_.size(); }
  bool empty() const { return size() == 0; }

 private:
  void AppendSegment(Bytes segment);
  void SealTail();

  std::list<Bytes> segments_;
  size_t segments_size_ = 0;
  std::string tail_;  // Follows `segments_`.
};

}  // namespace kaskade
