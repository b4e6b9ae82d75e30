#include "gateway/http/date.h"

#include <fmt/chrono.h>
#include <fmt/compile.h>

#include <array>
#include <ctime>

namespace kaskade::gateway {
namespace {

std::tm ConvertToUtc(uint64_t unix_us) {
  return fmt::gmtime(static_cast<std::time_t>(unix_us / kMicrosecondsPerSecond));
}

}  // namespace

std::string FormatHttpDate(uint64_t unix_us) {
  // Each download needs it, and fmt's formatter of times takes the names from a locale.
  static constexpr std::array kDays = {"Sun", "Mon", "Tue", "Wed", "Thu", "Fri", "Sat"};
  static constexpr std::array kMonths = {"Jan", "Feb", "Mar", "Apr", "May", "Jun",
                                         "Jul", "Aug", "Sep", "Oct", "Nov", "Dec"};
  const std::tm time = ConvertToUtc(unix_us);
  return fmt::format(FMT_COMPILE("{}, {:02} {} {} {:02}:{:02}:{:02} GMT"), kDays.at(time.tm_wday), time.tm_mday,
                     kMonths.at(time.tm_mon), time.tm_year + 1900, time.tm_hour, time.tm_min, time.tm_sec);
}

std::string FormatIsoDate(uint64_t unix_us) {
  return FormatIsoDateWithMilliseconds(unix_us - (unix_us % kMicrosecondsPerSecond));
}

std::string FormatIsoDateWithMilliseconds(uint64_t unix_us) {
  const std::tm time = ConvertToUtc(unix_us);
  return fmt::format(FMT_COMPILE("{:04}-{:02}-{:02}T{:02}:{:02}:{:02}.{:03}Z"), time.tm_year + 1900, time.tm_mon + 1,
                     time.tm_mday, time.tm_hour, time.tm_min, time.tm_sec, unix_us % kMicrosecondsPerSecond / 1000);
}

std::string FormatCompactDate(uint64_t unix_us) { return fmt::format("{:%Y%m%dT%H%M%S}Z", ConvertToUtc(unix_us)); }

std::optional<int64_t> ParseDate(std::string_view text) {
  std::string terminated(text);
  // Only the ISO format has a fraction of a second.
  constexpr size_t kFractionOffset = std::string_view("1994-11-06T08:49:37").size();
  if (text.find('.') == kFractionOffset)
    terminated.erase(kFractionOffset, text.find_first_not_of("0123456789", kFractionOffset + 1) - kFractionOffset);
  for (const char* format :
       {"%Y%m%dT%H%M%SZ", "%a, %d %b %Y %H:%M:%S GMT", "%a, %d %b %Y %H:%M:%S -0000", "%a, %d %b %Y %H:%M:%S +0000",
        "%a, %d %b %Y %H:%M:%S UTC", "%A, %d-%b-%y %H:%M:%S GMT", "%a %b %d %H:%M:%S %Y", "%Y-%m-%dT%H:%M:%SZ"}) {
    std::tm time{};
    if (strptime(terminated.c_str(), format, &time) != terminated.c_str() + terminated.size()) continue;
    // timegm would take the process-wide time zone lock.
    const auto date = std::chrono::year(time.tm_year + 1900) / (time.tm_mon + 1) / time.tm_mday;
    if (!date.ok()) break;
    return std::chrono::seconds(std::chrono::sys_days(date).time_since_epoch()).count() +
           (time.tm_hour * 3600 + time.tm_min * 60 + time.tm_sec);
  }
  return std::nullopt;
}

}  // namespace kaskade::gateway
