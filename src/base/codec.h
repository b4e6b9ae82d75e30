#pragma once

// The binary encoding of all wire and disk structures (docs/formats.md). A struct is its fields in declaration order,
// so a change to the fields of an encoded struct changes the format.

#include <array>
#include <bit>
#include <boost/endian/conversion.hpp>
#include <boost/pfr/core.hpp>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/records.h"
#include "kaskade/bytes.h"

namespace kaskade {

template <typename T>
concept EncodedAsSequence = requires(T& sequence) { sequence.emplace_back(); };

template <typename T>
concept EncodedAsOptional = requires(T& optional) { optional.has_value(); };

// The rest of the input, without a length. It must be the last field of the outermost value.
struct TrailingBytes {
  Bytes bytes;
};

// Precedes the value of an Extension. No other value starts with it, since it is an overlong encoding of 0.
inline constexpr std::string_view kExtensionMark("\x80\x00", 2);

// Appends encoded values to a string.
class Encoder {
 public:
  // A Bytes value that belongs at `offset` of the output and was not copied there.
  struct Reference {
    size_t offset = 0;
    Bytes bytes;
    std::optional<uint32_t> crc32c;  // Of `bytes`, if they are a Chunk's.
  };

  static constexpr size_t kMinReferenceSize = 2048;

  // If `references` is not null, it receives Bytes values of kMinReferenceSize or more, for a gathering write.
  // The bytes of the Chunk at `attachment`, if any, are left out.
  explicit Encoder(std::string& output, std::vector<Reference>* references = nullptr, const Chunk* attachment = nullptr)
      : output_(output), references_(references), attachment_(attachment) {}

  template <typename T>
  void Write(const T& value) {
    Flush(Buffer(buffer_.data(), value));
  }

 private:
  static constexpr size_t kMaxVarintSize = 10;

  // Small fields collect in `buffer_`, because a string checks and stores its size for each byte. Each function takes
  // the end of the buffered bytes, and returns their new end.

  [[gnu::noinline]] char* Flush(const char* end) {
    output_.append(buffer_.data(), end - buffer_.data());
    return buffer_.data();
  }

  size_t GetFreeSize(const char* end) const { return buffer_.data() + buffer_.size() - end; }

  [[gnu::noinline]] char* BufferBytes(char* end, std::string_view bytes) {
    if (bytes.size() <= GetFreeSize(end)) return end + bytes.copy(end, bytes.size());
    end = Flush(end);
    output_.append(bytes);
    return end;
  }

  template <std::unsigned_integral T>
  char* Buffer(char* end, T value) {
    if (GetFreeSize(end) < kMaxVarintSize) [[unlikely]] {
      end = Flush(end);
    }
    uint64_t rest = value;
    for (; rest >= 0x80; rest >>= 7) *end++ = static_cast<char>(rest | 0x80);
    *end++ = static_cast<char>(rest);
    return end;
  }

  template <typename T>
    requires std::is_enum_v<T>
  char* Buffer(char* end, T value) {
    return Buffer(end, static_cast<std::underlying_type_t<T>>(value));
  }

  char* Buffer(char* end, IsEpochNumber auto number) { return Buffer(end, number.value()); }

  char* Buffer(char* end, std::string_view value) { return BufferBytes(Buffer(end, value.size()), value); }
  char* Buffer(char* end, const std::string& value) { return Buffer(end, std::string_view(value)); }

  char* Buffer(char* end, const Bytes& value, std::optional<uint32_t> crc32c = std::nullopt) {
    return BufferOrReference(Buffer(end, value.size()), value, crc32c);
  }

  char* Buffer(char* end, const TrailingBytes& value) { return BufferOrReference(end, value.bytes, std::nullopt); }

  [[gnu::noinline]] char* BufferOrReference(char* end, const Bytes& value, std::optional<uint32_t> crc32c) {
    if (references_ == nullptr || value.size() < kMinReferenceSize) return BufferBytes(end, value.view());
    end = Flush(end);
    references_->push_back({output_.size(), value, crc32c});
    return end;
  }

  char* Buffer(char* end, const Chunk& chunk) {
    if (&chunk == attachment_) return Buffer(Buffer(end, chunk.size()), chunk.crc32c);
    KASKADE_CHECK(!chunk.extent);
    return Buffer(Buffer(end, chunk.data, chunk.crc32c), chunk.crc32c);
  }

  template <EncodedAsOptional T>
  char* Buffer(char* end, const T& value) {
    end = Buffer(end, value.has_value());
    return value ? Buffer(end, *value) : end;
  }

  template <typename T>
  char* Buffer(char* end, const Extension<T>& value) {
    return value ? BufferExtension(end, *value) : end;
  }

  template <typename T>
  [[gnu::noinline]] char* BufferExtension(char* end, const T& value) {
    return Buffer(BufferBytes(end, kExtensionMark), value);
  }

  template <EncodedAsSequence T>
  char* Buffer(char* end, const T& values) {
    end = Buffer(end, values.size());
    for (const auto& value : values) end = Buffer(end, value);
    return end;
  }

  template <typename T>
    requires std::is_aggregate_v<T>
  char* Buffer(char* end, const T& value) {
    boost::pfr::for_each_field(value, [&](const auto& field) { end = this->Buffer(end, field); });
    return end;
  }

  std::string& output_;
  std::vector<Reference>* references_;
  const Chunk* attachment_;
  std::array<char, 256> buffer_;
};

// Reads values from untrusted bytes. After malformed input ok() is false and the values read are unspecified. Enum
// values are not range-checked.
class Decoder {
 public:
  // If `owner` is not null it must contain `input`; large Bytes values then share its memory instead of being copied.
  // If `attachment` is not null, it holds the bytes of the first Chunk.
  explicit Decoder(std::string_view input, const Bytes* owner = nullptr, const Bytes* attachment = nullptr)
      : input_(input), owner_(owner), attachment_(attachment) {}

  // Makes a sequence malformed if its elements would take more than `size` bytes of memory. An element may take 30
  // times the size of its encoding.
  void LimitSequenceMemory(size_t size) { max_sequence_memory_ = size; }

  bool ok() const { return ok_; }
  bool HasUnusedAttachment() const { return attachment_ != nullptr; }
  std::string_view remaining() const { return input_; }

  template <std::unsigned_integral T>
  void Read(T& value) {
    uint64_t result = 0;
    if (!input_.empty() && static_cast<uint8_t>(input_.front()) < 0x80) {
      result = static_cast<uint8_t>(input_.front());
      input_.remove_prefix(1);
    } else {
      result = ReadLongVarint();
    }
    if (result > std::numeric_limits<T>::max()) return Fail();
    value = static_cast<T>(result);
  }

  template <typename T>
    requires std::is_enum_v<T>
  void Read(T& value) {
    std::underlying_type_t<T> number = 0;
    Read(number);
    value = static_cast<T>(number);
  }

  template <IsEpochNumber T>
  void Read(T& number) {
    uint64_t value = 0;
    Read(value);
    number = T(value);
  }

  [[gnu::noinline]] void Read(std::string& value) { value = ReadView(); }

  void Read(Bytes& value) { value = ShareOrCopy(ReadView()); }

  void Read(TrailingBytes& value) { value.bytes = ShareOrCopy(std::exchange(input_, {})); }

  void Read(Chunk& chunk) {
    if (attachment_ == nullptr) {
      Read(chunk.data);
    } else {
      size_t size = 0;
      Read(size);
      chunk.data = *std::exchange(attachment_, nullptr);
      if (size != chunk.data.size()) Fail();
    }
    Read(chunk.crc32c);
  }

  template <EncodedAsOptional T>
  void Read(T& value) {
    bool present = false;
    Read(present);
    value.reset();
    if (present) Read(value.emplace());
  }

  template <typename T>
  void Read(Extension<T>& value) {
    value.reset();
    if (input_.starts_with(kExtensionMark)) ReadExtension(value.emplace());
  }

  template <EncodedAsSequence T>
  void Read(T& values) {
    size_t count = 0;
    Read(count);
    values.clear();
    if (count > input_.size() || count > values.max_size()) return Fail();
    if (count * sizeof(typename T::value_type) > max_sequence_memory_) return Fail();
    for (size_t index = 0; index < count && ok_; ++index) Read(values.emplace_back());
  }

  template <typename T>
    requires std::is_aggregate_v<T>
  void Read(T& value) {
    boost::pfr::for_each_field(value, [this](auto& field) { this->Read(field); });
  }

  // Reads a length-prefixed string without copying it.
  std::string_view ReadView() {
    size_t size = 0;
    Read(size);
    if (size > input_.size()) {
      Fail();
      return {};
    }
    const std::string_view view = input_.substr(0, size);
    input_.remove_prefix(size);
    return view;
  }

 private:
  static constexpr size_t kMinSharedSize = size_t{16} * 1024;

  template <typename T>
  [[gnu::noinline]] void ReadExtension(T& value) {
    input_.remove_prefix(kExtensionMark.size());
    Read(value);
  }

  [[gnu::noinline]] Bytes ShareOrCopy(std::string_view view) const {
    const bool share = owner_ != nullptr && view.size() >= kMinSharedSize;
    return share ? owner_->Slice(view.data() - owner_->data(), view.size()) : Bytes::Copy(view);
  }

  [[gnu::noinline]] uint64_t ReadLongVarint() {
    constexpr uint64_t kContinuationBits = 0x8080808080808080;
    // Up to 8 bytes are decoded without a loop, whose end the CPU would often mispredict.
    uint64_t word = kContinuationBits;
    if (input_.size() >= sizeof(word))
      word = boost::endian::load_little_u64(reinterpret_cast<const unsigned char*>(input_.data()));
    if (const uint64_t end_bits = ~word & kContinuationBits; end_bits != 0) {
      input_.remove_prefix((std::countr_zero(end_bits) / 8) + 1);
      word &= (end_bits ^ (end_bits - 1)) & ~kContinuationBits;
      word = (word & 0x007F007F007F007F) | ((word & 0x7F007F007F007F00) >> 1);
      word = (word & 0x00003FFF00003FFF) | ((word & 0x3FFF00003FFF0000) >> 2);
      return (word & 0x000000000FFFFFFF) | ((word & 0x0FFFFFFF00000000) >> 4);
    }
    uint64_t result = 0;
    for (size_t length = 0; length < input_.size() && length < 10; ++length) {
      const auto byte = static_cast<uint8_t>(input_[length]);
      result |= static_cast<uint64_t>(byte & 0x7F) << (7 * length);
      if (byte >= 0x80) continue;
      input_.remove_prefix(length + 1);
      return result;
    }
    Fail();
    return 0;
  }

  void Fail() {
    ok_ = false;
    input_ = {};
  }

  std::string_view input_;
  const Bytes* owner_;
  const Bytes* attachment_;
  size_t max_sequence_memory_ = SIZE_MAX;
  bool ok_ = true;
};

template <typename T>
std::string Encode(const T& value) {
  std::string output;
  Encoder(output).Write(value);
  return output;
}

// Returns nothing if `input` is malformed or has trailing bytes.
template <typename T>
std::optional<T> Decode(std::string_view input) {
  std::optional<T> value(std::in_place);
  Decoder decoder(input);
  decoder.Read(*value);
  if (!decoder.ok() || !decoder.remaining().empty()) value.reset();
  return value;
}

}  // namespace kaskade
