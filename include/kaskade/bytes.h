#pragma once

#include <cstddef>
#include <cstring>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

namespace kaskade {

// An immutable, reference-counted byte range. Copies and slices share the memory, also across threads.
class Bytes {
 public:
  Bytes() = default;
  // `data` keeps the memory alive; use the aliasing constructor of std::shared_ptr for memory inside another object.
  Bytes(std::shared_ptr<const char> data, size_t size) : data_(std::move(data)), size_(size) {}

  // Allocates `size` uninitialized bytes. Fill them through `*memory` before the result is shared.
  static Bytes Allocate(size_t size, char** memory) {
    auto owner = std::make_shared_for_overwrite<char[]>(size);
    *memory = owner.get();
    return {std::shared_ptr<const char>(std::move(owner), *memory), size};
  }

  static Bytes Copy(std::string_view source) {
    if (source.empty()) return {};
    char* memory = nullptr;
    Bytes bytes = Allocate(source.size(), &memory);
    std::memcpy(memory, source.data(), source.size());
    return bytes;
  }

  // Takes ownership of `source` without copying it.
  static Bytes FromString(std::string source) {
    auto owner = std::make_shared<const std::string>(std::move(source));
    return {std::shared_ptr<const char>(owner, owner->data()), owner->size()};
  }

  // Requires: `offset + length <= size()`.
  Bytes Slice(size_t offset, size_t length) const {
    return {std::shared_ptr<const char>(data_, data() + offset), length};
  }

  const char* data() const { return data_.get(); }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  std::string_view view() const { return {data(), size_}; }

  bool operator==(const Bytes& other) const { return view() == other.view(); }

 private:
  std::shared_ptr<const char> data_;
  size_t size_ = 0;
};

}  // namespace kaskade
