#include "base/config/address.h"

#include "base/log.h"
#include "base/status.h"
#include "base/text.h"

namespace kaskade {

Result<HostAndPort> ParseAddress(std::string_view address) {
  const size_t colon = address.rfind(':');
  std::string_view host = address.substr(0, colon);
  const std::string_view port = colon == std::string_view::npos ? "" : address.substr(colon + 1);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) host = host.substr(1, host.size() - 2);

  HostAndPort result{.host = std::string(host), .port = ParseUnsigned<uint16_t>(port).value_or(0)};
  if (host.empty() || host.find_first_of(has_brackets ? " /" : " /:") != std::string_view::npos || result.port == 0) {
    return MakeError(StatusCode::kInvalidArgument, "address '{}' is not HOST:PORT with a port from 1 to 65535",
                     EscapeText(address));
  }
  return result;
}

}  // namespace kaskade
