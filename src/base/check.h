#pragma once

// Aborts if `condition` is false, in release builds too. For programming errors, never for bad input.
#define KASKADE_CHECK(condition) \
  (__builtin_expect(static_cast<bool>(condition), 1) ? void() : ::kaskade::FailCheck(#condition, __FILE__, __LINE__))

namespace kaskade {

using CheckFailureHandler = void (*)(const char* message);

// Makes failed checks call `handler` before they abort. The handler may throw.
void SetCheckFailureHandler(CheckFailureHandler handler);

[[noreturn]] void FailCheck(const char* condition, const char* file, int line);

}  // namespace kaskade
