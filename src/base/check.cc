#include "base/check.h"

#include <fmt/format.h>

#include <atomic>
#include <cstdlib>
#include <string>

namespace kaskade {
namespace {

std::atomic<CheckFailureHandler> failure_handler = nullptr;

}  // namespace

void SetCheckFailureHandler(CheckFailureHandler handler) { failure_handler = handler; }

void FailCheck(const char* condition, const char* file, int line) {
  const std::string message = fmt::format("{}:{}: check failed: {}", file, line, condition);
  if (const CheckFailureHandler handler = failure_handler) handler(message.c_str());
  fmt::print(stderr, "{}\n", message);
  std::abort();
}

}  // namespace kaskade
