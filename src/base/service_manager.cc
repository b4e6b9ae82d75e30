#include "base/service_manager.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <cstddef>
#include <cstdlib>
#include <string_view>

#include "base/file_descriptor.h"
#include "base/log.h"
#include "base/status.h"

namespace kaskade {

// The protocol of sd_notify(3). libsystemd would load five more libraries into every node for this one datagram.
void NotifyServiceReady() {
  const char* path = std::getenv("NOTIFY_SOCKET");
  if (path == nullptr) return;
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t path_size = std::string_view(path).copy(address.sun_path, sizeof(address.sun_path));
  if (address.sun_path[0] == '@') address.sun_path[0] = '\0';
  constexpr std::string_view kMessage = "READY=1";
  const FileDescriptor socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (::sendto(socket.get(), kMessage.data(), kMessage.size(), MSG_NOSIGNAL, reinterpret_cast<sockaddr*>(&address),
               offsetof(sockaddr_un, sun_path) + path_size) < 0) {
    spdlog::warn("{}", MakeErrnoError("cannot notify NOTIFY_SOCKET {}", EscapeText(path)).message());
  }
}

}  // namespace kaskade
