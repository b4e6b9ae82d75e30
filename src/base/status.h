#pragma once

#include <fmt/format.h>

#include <cerrno>
#include <system_error>
#include <utility>

#include "kaskade/status.h"

// Returns the status `expression` from the calling function unless it is ok.
#define KASKADE_RETURN_IF_ERROR(expression)                                        \
  do {                                                                             \
    if (::kaskade::Status returned_status = (expression); !returned_status.ok()) { \
      return returned_status;                                                      \
    }                                                                              \
  } while (false)

namespace kaskade {

template <typename... Args>
Status MakeError(StatusCode code, fmt::format_string<Args...> format, Args&&... args) {
  return {code, fmt::format(format, std::forward<Args>(args)...)};
}

// Returns a kIoError whose message ends with the description of `errno`.
template <typename... Args>
Status MakeErrnoError(fmt::format_string<Args...> format, Args&&... args) {
  const int error = errno;
  return {StatusCode::kIoError,
          fmt::format(format, std::forward<Args>(args)...) + ": " + std::generic_category().message(error)};
}

}  // namespace kaskade
