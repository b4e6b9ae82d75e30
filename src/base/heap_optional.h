#pragma once

#include <memory>
#include <optional>
#include <utility>

namespace kaskade {

// A std::optional with the size of a pointer, for a large value that is nearly always absent. It has the same encoding.
template <typename T>
class HeapOptional {
 public:
  HeapOptional() = default;
  HeapOptional(const T& value) : value_(std::make_unique<T>(value)) {}
  HeapOptional(const std::optional<T>& other) : value_(other ? std::make_unique<T>(*other) : nullptr) {}
  HeapOptional(const HeapOptional& other) : value_(other ? std::make_unique<T>(*other) : nullptr) {}
  HeapOptional(HeapOptional&&) noexcept = default;

  HeapOptional& operator=(HeapOptional other) noexcept {
    value_ = std::move(other.value_);
    return *this;
  }

  bool has_value() const { return value_ != nullptr; }
  explicit operator bool() const { return has_value(); }
  T& operator*() { return *value_; }
  const T& operator*() const { return *value_; }
  T* operator->() { return value_.get(); }
  const T* operator->() const { return value_.get(); }

  T& emplace() { return *(value_ = std::make_unique<T>()); }
  void reset() { value_.reset(); }

  bool operator==(const HeapOptional& other) const { return *this && other ? **this == *other : !*this && !other; }

 private:
  std::unique_ptr<T> value_;
};

// A field that was added to an encoded struct. It has no bytes while it is absent, so older programs decode the struct
// as long as the cluster version keeps it so. The next field must be neither an Extension nor TrailingBytes.
template <typename T>
class Extension : public HeapOptional<T> {
 public:
  using HeapOptional<T>::HeapOptional;
};

}  // namespace kaskade
