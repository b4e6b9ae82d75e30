#include "net/frame.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "base/checksum.h"
#include "base/status.h"
#include "wire/message_codec.h"

namespace kaskade {
namespace {

constexpr size_t kMaxPoolCapacity = size_t{2} << 20;
constexpr size_t kMaxTailSize = size_t{256} << 10;  // Bounds the bytes that are copied when the tail grows.

uint32_t LoadUint32(const char* source) {
  return boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(source));
}

void StoreHeader(char* header, size_t body_size, uint32_t crc32c) {
  auto* bytes = reinterpret_cast<unsigned char*>(header);
  boost::endian::store_little_u32(bytes, static_cast<uint32_t>(body_size));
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
  StoreHeader(memory, body.size(), ComputeCrc32c(body));
  body.copy(memory + kFrameHeaderSize, body.size());
  return frame;
}

Bytes MakeMessageFrame(const Message& message) {
  std::string body;
  Encoder encoder(body);
  EncodeMessage(message, encoder);
  return MakeFrame(body);
}

Result<std::optional<Frame>> FrameReader::ReadFrame(std::string_view& input, size_t max_body_size) {
  header_size_ += MoveBytes(input, std::span(header_).subspan(header_size_));
  if (header_size_ < kFrameHeaderSize) return std::optional<Frame>();
  const size_t body_size = LoadUint32(header_.data());
  if (body_size == 0 || body_size > max_body_size) {
    return MakeError(StatusCode::kCorrupted, "frame size {} is outside the range from 1 to {} bytes", body_size,
                     max_body_size);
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
  header_size_ = 0;
  if (ComputeCrc32c(frame.body) != LoadUint32(header_.data() + 4)) {
    return MakeError(StatusCode::kCorrupted, "frame of {} bytes fails its CRC32C check", body_size);
  }
  return std::optional(std::move(frame));
}

std::string BufferPool::AcquireBuffer() {
  if (buffers_.empty()) return {};
  std::string buffer = std::move(buffers_.back());
  buffers_.pop_back();
  total_capacity_ -= buffer.capacity();
  return buffer;
}

void BufferPool::ReleaseBuffer(std::string buffer) {
  if (buffer.capacity() <= std::string().capacity() || total_capacity_ + buffer.capacity() > kMaxPoolCapacity) return;
  buffer.clear();
  total_capacity_ += buffer.capacity();
  buffers_.push_back(std::move(buffer));
}

void FrameQueue::AppendFrame(const Bytes& frame) {
  SealTail();
  AppendSegment(frame);
}

void FrameQueue::AppendMessage(const Message& message, BufferPool& pool) {
  if (tail_.size() >= kMaxTailSize) SealTail();
  if (tail_.capacity() <= std::string().capacity() && tail_.empty()) tail_ = pool.AcquireBuffer();
  const size_t header_offset = tail_.size();
  tail_.append(kFrameHeaderSize, '\0');
  std::vector<Encoder::Reference> references;
  Encoder encoder(tail_, &references);
  EncodeMessage(message, encoder);

  const std::string_view encoded = tail_;
  size_t offset = header_offset + kFrameHeaderSize;
  size_t body_size = encoded.size() - offset;
  uint32_t crc32c = 0;
  for (const Encoder::Reference& reference : references) {
    crc32c = ComputeCrc32c(encoded.substr(offset, reference.offset - offset), crc32c);
    crc32c = reference.crc32c ? CombineCrc32c(crc32c, *reference.crc32c, reference.bytes.size())
                              : ComputeCrc32c(reference.bytes.view(), crc32c);
    body_size += reference.bytes.size();
    offset = reference.offset;
  }
  StoreHeader(&tail_[header_offset], body_size, ComputeCrc32c(encoded.substr(offset), crc32c));

  offset = 0;
  for (Encoder::Reference& reference : references) {
    AppendSegment(Bytes::Copy(encoded.substr(offset, reference.offset - offset)));
    AppendSegment(std::move(reference.bytes));
    offset = reference.offset;
  }
  if (offset > 0) tail_.erase(0, offset);
}

void FrameQueue::AppendQueue(FrameQueue& other) {
  SealTail();
  other.SealTail();
  segments_.splice(segments_.end(), other.segments_);
  segments_size_ += std::exchange(other.segments_size_, 0);
}

std::span<iovec> FrameQueue::GatherBytes(std::span<iovec> vectors, size_t max_size) const {
  size_t count = 0;
  const auto add_vector = [&](std::string_view bytes) {
    if (count == vectors.size() || max_size == 0 || bytes.empty()) return false;
    vectors[count] = {const_cast<char*>(bytes.data()), std::min(bytes.size(), max_size)};
    max_size -= vectors[count++].iov_len;
    return true;
  };
  if (std::ranges::all_of(segments_, add_vector, &Bytes::view)) add_vector(tail_);
  return vectors.first(count);
}

void FrameQueue::ConsumeBytes(size_t size, BufferPool& pool) {
  while (size > 0 && !segments_.empty()) {
    Bytes& segment = segments_.front();
    const size_t consumed_size = std::min(size, segment.size());
    size -= consumed_size;
    segments_size_ -= consumed_size;
    segment = segment.Slice(consumed_size, segment.size() - consumed_size);
    if (segment.empty()) segments_.pop_front();
  }
  if (size == 0 && !tail_.empty()) return;
  AppendSegment(Bytes::Copy(std::string_view(tail_).substr(size)));
  pool.ReleaseBuffer(std::exchange(tail_, {}));
}

void FrameQueue::AppendSegment(Bytes segment) {
  if (segment.empty()) return;
  segments_size_ += segment.size();
  segments_.push_back(std::move(segment));
}

void FrameQueue::SealTail() {
  if (!tail_.empty()) AppendSegment(Bytes::FromString(std::exchange(tail_, {})));
}

}  // namespace kaskade
