#pragma once

#include <cstdint>

namespace kaskade {

// Names the bytes of one put. No two puts of a key have the same ID.
using ValueId = uint64_t;
inline constexpr ValueId kNoValue = 0;

// One request as its client saw it, retries included. Every key is absent at the start of a history.
struct Operation {
  // kList is what a page of a listing tells about one key of its range.
  enum class Type : uint8_t { kPut, kGet, kHead, kDelete, kList };
  enum class Precondition : uint8_t { kNone, kAbsent, kValueEquals };
  enum class Outcome : uint8_t {
    kOk,
    kNotFound,         // A read or a delete found the key absent.
    kConditionFailed,  // A write found its precondition false.
    kFailed,           // It had no effect and observed nothing.
    kUnknown,          // A write may take effect at any time after `start_ns`, or never. A read observed nothing.
  };

  // On one clock, read before the request is submitted and after its result is known.
  uint64_t start_ns = 0;
  uint64_t end_ns = 0;
  // What a put wrote, or what a read with outcome kOk returned. Record damaged bytes as an ID that no put has.
  // A listing with kNoValue has shown the key without identifying the put.
  ValueId value = kNoValue;
  ValueId expected_value = kNoValue;  // With kValueEquals: the put whose version the request named.
  uint32_t key = 0;                   // Any number that identifies the key.
  Type type = Type::kGet;
  Precondition precondition = Precondition::kNone;
  Outcome outcome = Outcome::kOk;

  bool IsWrite() const { return type == Type::kPut || type == Type::kDelete; }
  bool operator==(const Operation&) const = default;
};

}  // namespace kaskade
