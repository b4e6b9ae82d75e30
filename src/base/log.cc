#include "base/log.h"

#include <spdlog/cfg/env.h>
#include <unistd.h>

#include <boost/nowide/utf/utf.hpp>
#include <cstdlib>

#include "base/check.h"
#include "base/log_sink.h"

namespace kaskade {
namespace {

bool NeedsEscape(boost::nowide::utf::code_point code) {
  return code < 0x20 || (code >= 0x7F && code <= 0x9F) || (code >= 0x2028 && code <= 0x202E) ||
         (code >= 0x2066 && code <= 0x2069);
}

}  // namespace

void SetUpLogging(const std::string& process_name) {
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>(process_name, std::make_shared<BackgroundLogSink>(STDERR_FILENO)));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %n %l: %v", spdlog::pattern_time_type::utc);
  spdlog::cfg::load_env_levels();
  SetCheckFailureHandler([](const char* message) {
    spdlog::critical("{}", message);
    spdlog::default_logger()->flush();
    std::abort();
  });
}

std::string EscapeText(std::string_view text) {
  namespace utf = boost::nowide::utf;
  std::string escaped;
  while (!text.empty()) {
    const auto* next = text.begin();
    const utf::code_point code = utf::utf_traits<char>::decode(next, text.end());
    const bool is_valid = code != utf::illegal && code != utf::incomplete;
    const std::string_view character = text.substr(0, is_valid ? next - text.begin() : 1);
    if (!is_valid || NeedsEscape(code)) {
      for (const char byte : character) escaped += fmt::format("\\x{:02x}", static_cast<uint8_t>(byte));
    } else {
      escaped += code == '\\' ? "\\\\" : character;
    }
    text.remove_prefix(character.size());
  }
  return escaped;
}

}  // namespace kaskade
