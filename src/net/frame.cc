#include "net/frame.h"

#include <algorithm>
#include <boost/endian/buffers.hpp>
#include <boost/endian/conversion.hpp>

#include "base/checksum.h"
#include "base/status.h"
#include "wire/message_codec.h"

namespace kaskade {
namespace {

constexpr size_t kMaxPoolCapacity = size_t{2} << 20;
constexpr size_t kMaxTailSize = size_t{256} << 10;  // Bounds the bytes that are copied when the tail grows.

// In a header's size: the body ends with the size of an attachment, which follows it.
constexpr uint32_t kAttachmentFlag = uint32_t{1} << 31;
// In a header's size: a check of its other bits, or 0. A receiver cannot verify a body's CRC32C before it has the body,
// and would wait for ever for one whose size was damaged.
constexpr int kSizeCheckShift = 27;
constexpr uint32_t kSizeCheckMask = uint32_t{15} << kSizeCheckShift;
static_assert(kMaxChunkSize <= AttachmentPool::kMaxBufferSize);

uint32_t LoadUint32(const char* source) {
  return boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(source));
}

// Any single changed bit of `size_field` changes the result.
uint32_t AddSizeCheck(uint32_t size_field) { return size_field | ((size_field % 13 + 1) << kSizeCheckShift); }

void StoreHeader(char* header, uint32_t size_field, uint32_t crc32c) {
  auto* bytes = reinterpret_cast<unsigned char*>(header);
  boost::endian::store_little_u32(bytes, size_field);
  boost::endian::store_little_u32(bytes + 4, crc32c);
}

// Moves as many bytes as possible from the front of `input` to `destination`, and returns their count.
size_t MoveBytes(std::string_view& input, std::span<char> destination) {
  const size_t size = input.copy(destination.data(), destination.size());
  input.remove_prefix(size);
  return size;
}

}  // namespace

Bytes MakeFrame(std::string_view body) {
  char* memory = nullptr;
  Bytes frame = Bytes::Allocate(kFrameHeaderSize + body.size(), &memory);
  StoreHeader(memory, static_cast<uint32_t>(body.size()), ComputeCrc32c(body));
  body.copy(memory + kFrameHeaderSize, body.size());
  return frame;
}

Bytes MakeMessageFrame(const Message& message) {
  std::string body;
  Encoder encoder(body);
  EncodeMessage(message, encoder);
  return MakeFrame(body);
}

Result<std::optional<Frame>> FrameReader::ReadFrame(std::string_view& input, size_t max_body_size,
                                                    AttachmentPool& pool) {
  if (!attachment_.empty()) return ReadAttachment(input);
  header_size_ += MoveBytes(input, std::span(header_).subspan(header_size_));
  if (header_size_ < kFrameHeaderSize) return std::optional<Frame>();
  const uint32_t size_field = LoadUint32(header_.data());
  const size_t body_size = size_field & ~(kAttachmentFlag | kSizeCheckMask);
  if (body_size == 0 || body_size > max_body_size) {
    return MakeError(StatusCode::kCorrupted, "frame size {} is outside the range from 1 to {} bytes", body_size,
                     max_body_size);
  }
  if ((size_field & kSizeCheckMask) != 0 && size_field != AddSizeCheck(size_field & ~kSizeCheckMask)) {
    return MakeError(StatusCode::kCorrupted, "frame size {} fails its check", body_size);
  }

  Frame frame;
  if (body_.empty() && input.size() >= body_size) {
    frame.body = input.substr(0, body_size);
    input.remove_prefix(body_size);
  } else {
    if (body_.empty()) {
      char* memory = nullptr;
      body_ = Bytes::Allocate(body_size, &memory);
      missing_body_ = {memory, body_size};
    }
    CommitBytes(MoveBytes(input, missing_body_));
    if (!missing_body_.empty()) return std::optional<Frame>();
    frame.owner = std::exchange(body_, {});
    frame.body = frame.owner.view();
  }
  if (ComputeCrc32c(frame.body) != LoadUint32(header_.data() + 4)) {
    return MakeError(StatusCode::kCorrupted, "frame of {} bytes fails its CRC32C check", body_size);
  }
  if ((size_field & kAttachmentFlag) != 0) {
    KASKADE_RETURN_IF_ERROR(StartAttachment(frame.body, max_body_size - body_size, pool));
    return ReadAttachment(input);
  }
  header_size_ = 0;
  return std::optional(std::move(frame));
}

Status FrameReader::StartAttachment(std::string_view body, size_t max_size, AttachmentPool& pool) {
  max_size = std::min<size_t>(max_size, kMaxChunkSize);
  const size_t message_size = body.size() - std::min(body.size(), sizeof(uint32_t));
  const size_t size = message_size == 0 ? 0 : LoadUint32(body.data() + message_size);
  if (size < Chunk::kMinAttachmentSize || size > max_size) {
    return MakeError(StatusCode::kCorrupted, "attachment size {} is outside the range from {} to {} bytes", size,
                     Chunk::kMinAttachmentSize, max_size);
  }
  body_ = Bytes::Copy(body.substr(0, message_size));
  char* memory = nullptr;
  attachment_ = pool.AllocateBuffer(size, &memory);
  missing_body_ = {memory, size};
  return {};
}

std::optional<Frame> FrameReader::ReadAttachment(std::string_view& input) {
  CommitBytes(MoveBytes(input, missing_body_));
  if (!missing_body_.empty()) return std::nullopt;
  header_size_ = 0;
  return Frame{body_.view(), std::exchange(body_, {}), std::exchange(attachment_, {})};
}

std::unique_ptr<FrameBuffer> BufferPool::AcquireBuffer() {
  if (buffers_.empty()) return std::make_unique<FrameBuffer>();
  std::unique_ptr<FrameBuffer> buffer = std::move(buffers_.back());
  buffers_.pop_back();
  total_capacity_ -= buffer->GetCapacity();
  return buffer;
}

void BufferPool::ReleaseBuffer(std::unique_ptr<FrameBuffer> buffer) {
  if (total_capacity_ + buffer->GetCapacity() > kMaxPoolCapacity) return;
  buffer->bytes.clear();
  buffer->references.clear();
  total_capacity_ += buffer->GetCapacity();
  buffers_.push_back(std::move(buffer));
}

void FrameQueue::AppendFrame(const Bytes& frame) {
  SealTail();
  char* memory = nullptr;
  Bytes header = Bytes::Allocate(kFrameHeaderSize, &memory);
  StoreHeader(memory, MakeSizeField(LoadUint32(frame.data())), LoadUint32(frame.data() + 4));
  AppendSegment(std::move(header));
  AppendSegment(frame.Slice(kFrameHeaderSize, frame.size() - kFrameHeaderSize));
  size_ += frame.size();
}

void FrameQueue::AppendMessage(const Message& message, BufferPool& pool, const Chunk* attachment) {
  if (!tail_) tail_ = pool.AcquireBuffer();
  auto& [bytes, references] = *tail_;
  const size_t header_offset = bytes.size();
  const size_t first_reference = references.size();
  bytes.append(kFrameHeaderSize, '\0');
  Encoder encoder(bytes, &references, attachment);
  EncodeMessage(message, encoder);
  if (attachment != nullptr) {
    const boost::endian::little_uint32_buf_t size(static_cast<uint32_t>(attachment->size()));
    bytes.append(reinterpret_cast<const char*>(size.data()), sizeof(size));
  }

  const std::string_view encoded = bytes;
  size_t offset = header_offset + kFrameHeaderSize;
  size_t body_size = encoded.size() - offset;
  uint32_t crc32c = 0;
  for (const Encoder::Reference& reference : std::span(references).subspan(first_reference)) {
    crc32c = ComputeCrc32c(encoded.substr(offset, reference.offset - offset), crc32c);
    crc32c = reference.crc32c ? CombineCrc32c(crc32c, *reference.crc32c, reference.bytes.size())
                              : ComputeCrc32c(reference.bytes.view(), crc32c);
    body_size += reference.bytes.size();
    offset = reference.offset;
  }
  size_ += kFrameHeaderSize + body_size;
  if (attachment != nullptr) body_size |= kAttachmentFlag;
  StoreHeader(&bytes[header_offset], MakeSizeField(body_size), ComputeCrc32c(encoded.substr(offset), crc32c));

  if (attachment != nullptr || bytes.size() >= kMaxTailSize) SealTail();
  if (attachment == nullptr) return;
  AppendSegment(attachment->data, attachment->extent);
  size_ += attachment->size();
  if (attachment->extent) extent_size_ += attachment->size();
}

std::span<iovec> FrameQueue::GatherBytes(std::span<iovec> vectors, size_t max_size) const {
  size_t count = 0;
  const auto add_vector = [&](std::string_view bytes) {
    if (count == vectors.size() || max_size == 0) return false;
    if (bytes.empty()) return true;
    vectors[count] = {const_cast<char*>(bytes.data()), std::min(bytes.size(), max_size)};
    max_size -= vectors[count++].iov_len;
    return true;
  };
  const auto add_segment = [&](const Segment& segment) {
    return !segment.extent && add_vector(segment.bytes.view().substr(segment.consumed_size));
  };
  if (!std::ranges::all_of(segments_, add_segment) || !tail_) return vectors.first(count);
  const std::string_view encoded = tail_->bytes;
  size_t offset = 0;
  for (const Encoder::Reference& reference : tail_->references) {
    if (!add_vector(encoded.substr(offset, reference.offset - offset)) || !add_vector(reference.bytes.view())) break;
    offset = reference.offset;
  }
  add_vector(encoded.substr(offset));
  return vectors.first(count);
}

std::optional<FileExtent> FrameQueue::GetLeadingExtent() const {
  if (segments_.empty() || !segments_.front().extent) return std::nullopt;
  const Segment& segment = segments_.front();
  return FileExtent{segment.extent->descriptor, segment.extent->offset + segment.consumed_size,
                    segment.GetRemainingSize()};
}

void FrameQueue::ConsumeBytes(size_t size, BufferPool& pool) {
  size_ -= size;
  if (size_ == 0) {
    segments_.clear();
    extent_size_ = 0;
    if (tail_) pool.ReleaseBuffer(std::move(tail_));
    return;
  }
  while (size > 0) {
    if (segments_.empty()) SealTail();
    Segment& segment = segments_.front();
    const size_t consumed_size = std::min(size, segment.GetRemainingSize());
    size -= consumed_size;
    segment.consumed_size += consumed_size;
    if (segment.extent) extent_size_ -= consumed_size;
    if (segment.GetRemainingSize() == 0) segments_.pop_front();
  }
}

uint32_t FrameQueue::MakeSizeField(size_t size_and_flag) const {
  const auto size_field = static_cast<uint32_t>(size_and_flag);
  return adds_size_checks_ ? AddSizeCheck(size_field) : size_field;
}

void FrameQueue::AppendSegment(Bytes bytes, std::shared_ptr<const FileExtent> extent) {
  if (!bytes.empty() || extent) segments_.push_back({std::move(bytes), std::move(extent)});
}

void FrameQueue::SealTail() {
  if (!tail_) return;
  const Bytes encoded = Bytes::Copy(tail_->bytes);  // The buffer's capacity may be far larger than its contents.
  size_t offset = 0;
  for (Encoder::Reference& reference : tail_->references) {
    AppendSegment(encoded.Slice(offset, reference.offset - offset));
    AppendSegment(std::move(reference.bytes));
    offset = reference.offset;
  }
  AppendSegment(encoded.Slice(offset, encoded.size() - offset));
  tail_.reset();
}

}  // namespace kaskade
