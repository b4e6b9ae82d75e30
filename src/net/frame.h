#pragma once

// Frames on a byte stream (docs/wire.md).

#include <sys/uio.h>

#include <array>
#include <cstdint>
#include <list>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "kaskade/bytes.h"
#include "kaskade/status.h"
#include "net/attachment_pool.h"
#include "wire/message.h"

namespace kaskade {

inline constexpr size_t kFrameHeaderSize = 8;

struct Frame {
  std::string_view body;
  Bytes owner;       // Contains `body`, unless `body` points into the reader's input.
  Bytes attachment;  // Empty, or bytes that follow the body and that no checksum has verified.
};

// Both return a header and a body.
Bytes MakeFrame(std::string_view body);
Bytes MakeMessageFrame(const Message& message);

// Splits a byte stream into verified frames. It holds memory only while a frame is incomplete.
class FrameReader {
 public:
  // Consumes `input` through the end of the next frame and returns that frame, or consumes all of it and returns
  // nothing. After an error the stream is unusable. `max_body_size` includes the attachment.
  Result<std::optional<Frame>> ReadFrame(std::string_view& input, size_t max_body_size, AttachmentPool& pool);

  // Returns the missing part of an incomplete frame's body or attachment, which the caller may fill directly. It must
  // then call CommitBytes and ReadFrame.
  std::span<char> GetMissingBody() const { return missing_body_; }
  void CommitBytes(size_t size) { missing_body_ = missing_body_.subspan(size); }

  bool IsInsideFrame() const { return header_size_ > 0; }
  size_t GetMemorySize() const { return body_.size() + attachment_.size(); }

 private:
  // Keeps the message in the verified `body`, which ends with the size of the attachment.
  Status StartAttachment(std::string_view body, size_t max_size, AttachmentPool& pool);
  std::optional<Frame> ReadAttachment(std::string_view& input);

  std::array<char, kFrameHeaderSize> header_{};
  size_t header_size_ = 0;
  Bytes body_;
  Bytes attachment_;
  std::span<char> missing_body_;
};

// Encoded frames, and the payloads that belong between their bytes.
struct FrameBuffer {
  size_t GetCapacity() const { return bytes.capacity() + (references.capacity() * sizeof(Encoder::Reference)); }

  std::string bytes;
  std::vector<Encoder::Reference> references;
};

// Keeps the buffers of drained FrameQueues for reuse, up to a fixed total capacity.
class BufferPool {
 public:
  std::unique_ptr<FrameBuffer> AcquireBuffer();
  void ReleaseBuffer(std::unique_ptr<FrameBuffer> buffer);

 private:
  std::vector<std::unique_ptr<FrameBuffer>> buffers_;
  size_t total_capacity_ = 0;
};

// Frames that wait to be written. Small ones share a buffer; large Bytes values are referenced, not copied. An empty
// queue holds no memory.
class FrameQueue {
 public:
  // `frame` is a result of MakeFrame or MakeMessageFrame.
  void AppendFrame(const Bytes& frame);

  // `attachment` is null, or the chunk inside `message`, of at least Chunk::kMinAttachmentSize bytes.
  void AppendMessage(const Message& message, BufferPool& pool, const Chunk* attachment = nullptr);
  // The headers of all later frames get a check of their size, which release 0244dab would refuse.
  void EnableSizeChecks() { adds_size_checks_ = true; }

  // Describes at most `max_size` leading bytes in `vectors`, and returns the part of `vectors` that it used. It stops
  // before the first file extent.
  std::span<iovec> GatherBytes(std::span<iovec> vectors, size_t max_size) const;
  // Returns the unconsumed part of the file extent at the front, if there is one.
  std::optional<FileExtent> GetLeadingExtent() const;
  void ConsumeBytes(size_t size, BufferPool& pool);

  size_t size() const { return size_; }
  bool empty() const { return size() == 0; }
  // The size without file extents.
  size_t GetMemorySize() const { return size_ - extent_size_; }

 private:
  struct Segment {
    Bytes bytes;
    std::shared_ptr<const FileExtent> extent;  // Instead of `bytes`.
    size_t consumed_size = 0;

    size_t GetRemainingSize() const { return (extent ? extent->size : bytes.size()) - consumed_size; }
  };

  uint32_t MakeSizeField(size_t size_and_flag) const;
  // Neither changes `size_`.
  void AppendSegment(Bytes bytes, std::shared_ptr<const FileExtent> extent = nullptr);
  void SealTail();

  std::list<Segment> segments_;
  std::unique_ptr<FrameBuffer> tail_;  // Follows `segments_`. Null or not empty, and never partly consumed.
  size_t size_ = 0;
  size_t extent_size_ = 0;
  bool adds_size_checks_ = false;
};

}  // namespace kaskade
