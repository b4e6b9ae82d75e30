#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <variant>

namespace kaskade {

// The values are also the return codes of the C API. For a write, every code except kOk and kOutcomeUnknown means that
// the write was not applied and never will be.
enum class StatusCode : uint8_t {
  kOk = 0,
  kNotFound = 1,
  kConditionFailed = 2,   // The condition of a conditional write did not hold.
  kInvalidArgument = 3,   // Malformed input, or input past a limit.
  kUnavailable = 4,       // The deadline passed, the queue was full, or an upload was lost.
  kOutcomeUnknown = 5,    // The write may have been applied, or may still be.
  kNoSpace = 6,           // The disks of the object's group are full.
  kPermissionDenied = 7,  // Wrong authentication key, or another cluster.
  kCorrupted = 8,         // A checksum or a format check failed.
  kIoError = 9,
  kObjectChanged = 10,  // The object was replaced during a download, and the old version is gone.
  kCancelled = 11,
};

// Returns a static description of `code`.
const char* DescribeStatusCode(StatusCode code);

// Success, or an error code with a message that names the cause.
class [[nodiscard]] Status {
 public:
  Status() = default;
  Status(StatusCode code, std::string message) : code_(code), message_(std::move(message)) {}
  Status(StatusCode code, std::string message, std::optional<uint8_t> failed_condition)
      : code_(code), failed_condition_(failed_condition), message_(std::move(message)) {}

  bool ok() const { return code_ == StatusCode::kOk; }
  StatusCode code() const { return code_; }
  const std::string& message() const { return message_; }
  // With kConditionFailed, the index into Batch::conditions; nothing if the write's own Condition has failed.
  std::optional<uint8_t> failed_condition() const { return failed_condition_; }

  // Returns this status with "`context`: " before its message.
  Status AddContext(const std::string& context) const {
    return ok() ? *this : Status(code_, context + ": " + message_, failed_condition_);
  }

 private:
  StatusCode code_ = StatusCode::kOk;
  std::optional<uint8_t> failed_condition_;
  std::string message_;
};

// A value or an error. Access to the value of an error throws std::bad_variant_access.
template <typename T>
class [[nodiscard]] Result {
 public:
  Result(T value) : state_(std::move(value)) {}
  // Requires: `!error.ok()`.
  Result(Status error) : state_(std::move(error)) {}

  bool ok() const { return state_.index() == 0; }
  Status status() const { return ok() ? Status() : std::get<1>(state_); }
  StatusCode code() const { return ok() ? StatusCode::kOk : std::get<1>(state_).code(); }

  T& operator*() & { return std::get<0>(state_); }
  const T& operator*() const& { return std::get<0>(state_); }
  T&& operator*() && { return std::get<0>(std::move(state_)); }
  T* operator->() { return &std::get<0>(state_); }
  const T* operator->() const { return &std::get<0>(state_); }

 private:
  std::variant<T, Status> state_;
};

}  // namespace kaskade
