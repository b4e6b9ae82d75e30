#pragma once

// Logging goes through spdlog's default logger: spdlog::info("...", ...).

#include <spdlog/spdlog.h>

#include <string>
#include <string_view>

namespace kaskade {

// Makes the default logger write to standard error through a BackgroundLogSink, with `process_name` in each line. The
// environment variable SPDLOG_LEVEL (debug, info, warn, error or off) sets the level. For programs only, never for the
// client library.
void SetUpLogging(const std::string& process_name);

// Returns `text` in a form that is safe in a log line or on a terminal. A backslash becomes \\. Each byte of a control
// character, a line separator, a bidirectional override or invalid UTF-8 becomes \xHH. Other text is unchanged.
std::string EscapeText(std::string_view text);

}  // namespace kaskade
